#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>

#include "base/net/event_loop.h"
#include "base/net/socket.h"

namespace {

enum class NameServerState : uint8_t { working, failing, silent, moved };
std::atomic<NameServerState> name_server_state = NameServerState::working;

}  // namespace

/// Gives the name "edges.test" three loopback addresses.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** result) {
  static const auto look_up = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (std::string_view(name) != "edges.test" || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return look_up(name, service, hints, result);
  name_server_state.wait(NameServerState::silent);
  if (name_server_state == NameServerState::failing) return EAI_AGAIN;
  if (name_server_state == NameServerState::moved) return look_up("127.0.0.14", service, hints, result);
  for (const char* host : {"127.0.0.11", "127.0.0.12", "127.0.0.13"}) {
    if (const int error = look_up(host, service, hints, result)) return error;
    result = &(*result)->ai_next;
  }
  return 0;
}

namespace tracksplit {
namespace {

TEST(Resolver, ConnectionsSkipADeadAddressAndSpreadOverTheOthers) {
  EventLoop loop;
  std::array<int, 2> accepted_counts{};
  std::vector<std::unique_ptr<Connection>> connections;
  const auto listen = [&](const std::string& address, int& count) {
    return loop.listen(address, [&](std::unique_ptr<Connection> connection) {
      connections.push_back(std::move(connection));
      ++count;
      loop.stop();
    });
  };
  const auto second_listener = listen("127.0.0.12:0", accepted_counts[0]);
  const std::string port = second_listener->get_address().substr(second_listener->get_address().find(':'));
  const auto third_listener = listen("127.0.0.13" + port, accepted_counts[1]);
  for (int count = 0; count < 6; ++count) {
    connections.emplace_back(loop.connect("edges.test" + port))
        ->set_handlers({.on_close = [&](const std::string&) { loop.stop(); }});
    loop.run();
  }
  EXPECT_THAT(accepted_counts, testing::ElementsAre(4, 2));
}

TEST(Resolver, ALateResultReplacesAnOldAddressThatDoesNotAnswer) {
  EventLoop loop;
  bool is_accepted = false;
  const auto listener = loop.listen("127.0.0.14:0", [&](std::unique_ptr<Connection>) {
    is_accepted = true;
    loop.stop();
  });
  const std::string port = listener->get_address().substr(listener->get_address().find(':'));
  name_server_state = NameServerState::working;
  const auto refused = loop.connect("edges.test" + port);
  refused->set_handlers({.on_close = [&](const std::string&) { loop.stop(); }});
  loop.run();
  // A listener with a full backlog ignores further connections.
  std::vector<UniqueDescriptor> sockets;
  for (const std::string host : {"127.0.0.11", "127.0.0.12", "127.0.0.13"}) {
    ASSERT_EQ(::listen(sockets.emplace_back(create_listening_socket(host + port)).get(), 0), 0);
    sockets.push_back(start_connect(resolve_address(host + port)));
  }
  name_server_state = NameServerState::silent;
  const auto connection = loop.connect("edges.test" + port);
  const auto answer_timer = loop.create_timer([] {
    name_server_state = NameServerState::moved;
    name_server_state.notify_all();
  });
  answer_timer->start_at(loop.now() + 300ms);
  const auto timeout = loop.create_timer([&] { loop.stop(); });
  timeout->start_at(loop.now() + 20s);
  loop.run();
  EXPECT_TRUE(is_accepted);
  name_server_state = NameServerState::working;
}

TEST(Resolver, ConnectionsUseTheLastResultWhileTheNameServerFailsOrIsSilent) {
  EventLoop loop;
  int accepted_count = 0;
  const auto listener = loop.listen("127.0.0.12:0", [&](std::unique_ptr<Connection>) {
    ++accepted_count;
    loop.stop();
  });
  const std::string port = listener->get_address().substr(listener->get_address().find(':'));
  const auto timeout = loop.create_timer([&] { loop.stop(); });
  for (const auto state : {NameServerState::working, NameServerState::failing, NameServerState::silent}) {
    name_server_state = state;
    const auto connection = loop.connect("edges.test" + port);
    timeout->start_at(loop.now() + 20s);
    loop.run();
  }
  EXPECT_EQ(accepted_count, 3);
  name_server_state = NameServerState::failing;
  name_server_state.notify_all();
}

}  // namespace
}  // namespace tracksplit
