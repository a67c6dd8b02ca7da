#include "base/net/event_loop.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "adapters/links/link_pool.h"
#include "base/net/tcp_listener.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

/// A connection that records what it receives.
struct Recorder {
  explicit Recorder(std::unique_ptr<Connection> recorded) : connection(std::move(recorded)) {
    connection->set_handlers(
        {.on_frame = [this](const Frame& frame) { messages.push_back(decode<Error>(frame.body)); },
         .on_close = [this](const std::string& reason) { close_reason = reason; }});
  }

  std::unique_ptr<Connection> connection;
  std::vector<Error> messages;
  std::optional<std::string> close_reason;
};

class EventLoopTest : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 60s;
    const PeriodicTimer timer(loop, 1ms, [&] {
      if (condition() || loop.now() > deadline) loop.stop();
    });
    loop.run();
    return condition();
  }
  Recorder& connect_and_accept() {
    const size_t count = servers.size();
    Recorder& client = clients.emplace_back(loop.connect(listener->get_address()));
    EXPECT_TRUE(run_until([&] { return servers.size() > count; }));
    return client;
  }

  EventLoop loop;
  std::deque<Recorder> clients;
  std::deque<Recorder> servers;
  std::unique_ptr<Listener> listener = loop.listen(
      "127.0.0.1:0",
      [this](std::unique_ptr<Connection> accepted) { servers.emplace_back(std::move(accepted)); });
};

std::string make_text(size_t index) {
  return std::string(index * index * 37 % 700'000, static_cast<char>('a' + index % 26));
}

TEST_F(EventLoopTest, DeliversQueuedOutputInOrderAfterTheSenderIsDestroyed) {
  constexpr size_t message_count = 200;
  auto connection = loop.connect(listener->get_address());
  for (size_t index = 0; index < message_count; ++index) connection->send(Error{.message = make_text(index)});
  connection.reset();
  ASSERT_TRUE(run_until([&] { return !servers.empty() && servers[0].close_reason; }));
  ASSERT_EQ(servers[0].messages.size(), message_count);
  for (size_t index = 0; index < message_count; ++index)
    ASSERT_TRUE(servers[0].messages[index].message == make_text(index));
}

TEST_F(EventLoopTest, InputThatIsReadAfterAPauseGetsTheCurrentTime) {
  for (int index = 0; index < 2; ++index) connect_and_accept().connection->send(Error{});
  ASSERT_TRUE(run_until([&] { return !servers[0].messages.empty() && !servers[1].messages.empty(); }));
  constexpr Duration pause = 400ms;
  std::vector<Instant> times;
  for (Recorder& server : servers) {
    server.connection->set_handlers({.on_frame =
                                         [&](const Frame&) {
                                           times.push_back(loop.now());
                                           if (times.size() == 1) std::this_thread::sleep_for(pause);
                                         },
                                     .on_close = [](const std::string&) {}});
  }
  for (Recorder& client : clients) client.connection->send(Error{});
  ASSERT_TRUE(run_until([&] { return times.size() == 2; }));
  EXPECT_GE((times[1] - times[0]) / 1ms, pause / 1ms);
}

SharedFramesPointer make_shared_frames(const std::string& text) {
  ByteQueue output;
  write_frame(output, Error{.message = text});
  auto frames = std::make_shared<SharedFrames>();
  for (const Bytes& slice : output.get_slices()) frames->append(slice);
  return frames;
}

TEST_F(EventLoopTest, SharedFramesKeepTheirOrderThroughPartialWritesAndClosing) {
  listener->set_transport_options({.max_unsent_size = 16 * 1024});
  for (int count = 0; count < 12; ++count) connect_and_accept();
  clients[0].connection->set_reading_paused(true);
  clients[1].connection->delay_acknowledgements();
  std::vector<std::string> expected_texts;
  for (size_t index = 0; index < 140; index += 7) {
    ASSERT_TRUE(run_until([&] { return clients[1].messages.size() == expected_texts.size(); }));
    const SharedFramesPointer frames = make_shared_frames(expected_texts.emplace_back(make_text(index)));
    for (Recorder& server : servers) server.connection->send_shared(frames);
    if (index % 2 == 0) continue;
    const SharedFramesPointer second_frames = make_shared_frames(expected_texts.emplace_back("shared"));
    const Error message{.message = expected_texts.emplace_back("queued")};
    for (Recorder& server : servers) {
      server.connection->send_shared(second_frames);
      server.connection->send(message);
    }
  }
  servers.clear();
  clients[0].connection->set_reading_paused(false);
  for (const Recorder& client : clients) {
    ASSERT_TRUE(run_until([&] { return client.close_reason.has_value(); }));
    EXPECT_TRUE(std::ranges::equal(client.messages, expected_texts, {}, &Error::message));
  }
}

TEST_F(EventLoopTest, AcceptedSocketsStartWithTheListenersCongestionControl) {
  std::string algorithm;
  TcpListener tcp_listener(loop, loop.get_poller(), "127.0.0.1:0", [&](UniqueDescriptor socket) {
    std::array<char, 16> name{};
    socklen_t size = name.size() - 1;
    getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    algorithm = name.data();
  });
  // Every kernel offers Reno to every user, and none has it as its default.
  tcp_listener.set_transport_options({.congestion_control = "reno"});
  const auto connection = loop.connect(tcp_listener.get_address());
  ASSERT_TRUE(run_until([&] { return !algorithm.empty(); }));
  EXPECT_EQ(algorithm, "reno");
}

TEST(SocketTest, LowersTheMinimumRetransmissionTimeout) {
  const UniqueDescriptor socket = create_listening_socket("127.0.0.1:0");
  set_min_retransmission_timeout(socket.get(), 40ms);
  constexpr int tcp_rto_min_us = 45;
  int timeout_us = 0;
  socklen_t size = sizeof timeout_us;
  if (getsockopt(socket.get(), IPPROTO_TCP, tcp_rto_min_us, &timeout_us, &size) != 0)
    GTEST_SKIP() << "this kernel has no TCP_RTO_MIN_US";
  EXPECT_EQ(timeout_us, 40'000);
}

TEST_F(EventLoopTest, EvictsTheLargestIncompleteMessagesBeyondTheBudget) {
  ByteQueue queue;
  write_frame(queue, Error{.message = "ordinary"});
  const Bytes ordinary = queue.take_all();
  Recorder& healthy_client = connect_and_accept();
  healthy_client.connection->send_encoded(ordinary.slice(0, 10));
  // 31 bodies of 4 MiB fit beside the ordinary one.
  for (int count = 0; count < 40; ++count)
    connect_and_accept().connection->send_encoded(encode_to_bytes(FrameHeader{.body_size = 4 << 20}));
  const auto count_evictions = [&] {
    return std::ranges::count_if(clients, [](const Recorder& client) {
      return client.close_reason && client.messages.at(0).code == ErrorCode::unavailable;
    });
  };
  ASSERT_TRUE(run_until([&] { return count_evictions() >= 9; }));
  healthy_client.connection->send_encoded(ordinary.slice(10, ordinary.size() - 10));
  ASSERT_TRUE(run_until([&] { return servers[0].messages.size() == 1; }));
  EXPECT_EQ(count_evictions(), 9);
}

TEST_F(EventLoopTest, UrgentMessageOvertakesQueuedPayloads) {
  std::vector<std::pair<LinkId, MessageType>> received;
  LinkPool acceptor(loop, {.node = NodeId{2}}, {.on_frame = [&](Link& link, const Frame& frame) {
                      received.emplace_back(link.get_id(), frame.type);
                    }});
  LinkPool dialer(loop, {.node = NodeId{1}}, {});
  Link& link = dialer.dial_peer(NodeId{2}, acceptor.listen("127.0.0.1:0"));
  dialer.enable_urgent_messages(link);
  ASSERT_TRUE(run_until([&] {
    link.send_urgent(WatchEnded{});
    return !received.empty() && received.back().first != LinkId{1};
  }));
  for (int count = 0; count < 2; ++count) link.send(StatusReply{std::string(16 << 20, 'x')});
  link.send_urgent(PublishEnd{});
  const auto find_type = [&](MessageType type) {
    return std::ranges::find(received, type, &std::pair<LinkId, MessageType>::second);
  };
  ASSERT_TRUE(run_until([&] { return find_type(StatusReply::type) != received.end(); }));
  EXPECT_LT(find_type(PublishEnd::type), find_type(StatusReply::type));
}

TEST_F(EventLoopTest, FramingErrorsReachTheSenderDespiteUnreadInputAndSpareOtherConnections) {
  const std::vector<std::pair<FrameHeader, ErrorCode>> cases{
      {{.version = 99}, ErrorCode::unsupported_version},
      {{.body_size = max_frame_body_size + 1}, ErrorCode::message_too_large},
      {{.body_size = 1, .type = Error::type}, ErrorCode::malformed_message},
  };
  Recorder& healthy_client = connect_and_accept();
  for (const auto& [header, expected_code] : cases) {
    Recorder& client = connect_and_accept();
    client.connection->send_encoded(encode_to_bytes(header));
    client.connection->send(Error{.message = std::string(8 << 20, 'x')});
    ASSERT_TRUE(run_until([&] { return client.close_reason && servers.back().close_reason; }));
    ASSERT_EQ(client.messages.size(), 1);
    EXPECT_EQ(client.messages[0].code, expected_code);
    EXPECT_EQ(client.messages[0].message, servers.back().close_reason);
  }
  healthy_client.connection->send(Error{});
  EXPECT_TRUE(run_until([&] { return servers[0].messages.size() == 1; }));
}

TEST_F(EventLoopTest, PauseHoldsBackBufferedFramesUntilResumed) {
  Recorder& client = connect_and_accept();
  Connection& server = *servers[0].connection;
  int frame_count = 0;
  server.set_handlers({.on_frame = [&](const Frame&) {
    ++frame_count;
    server.set_reading_paused(true);
  }});
  for (int index = 0; index < 3; ++index) client.connection->send(Heartbeat{});
  for (int expected_count = 1; expected_count <= 3; ++expected_count) {
    ASSERT_TRUE(run_until([&] { return frame_count >= expected_count; }));
    EXPECT_EQ(frame_count, expected_count);
    server.set_reading_paused(false);
  }
}

TEST_F(EventLoopTest, HandlerMayReplaceTheHandlersOrDestroyTheConnection) {
  Recorder& client = connect_and_accept();
  std::unique_ptr<Connection>& server = servers[0].connection;
  std::string calls;
  server->set_handlers({.on_frame = [&, first = std::string("first;")](const Frame&) {
    server->set_handlers({.on_frame = [&, second = std::string("second;")](const Frame&) {
      server.reset();
      calls += second;
    }});
    calls += first;
  }});
  for (int index = 0; index < 3; ++index) client.connection->send(Heartbeat{});
  ASSERT_TRUE(run_until([&] { return client.close_reason.has_value(); }));
  EXPECT_EQ(calls, "first;second;");
}

TEST_F(EventLoopTest, ReportsFailedConnectsThroughOnClose) {
  // A bound socket that does not listen refuses connections and keeps other tests off its port.
  const UniqueDescriptor bound_socket(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress address = resolve_address("127.0.0.1:0");
  ASSERT_EQ(bind(bound_socket.get(), address.get(), address.size), 0);
  Recorder refused(loop.connect(get_local_address(bound_socket.get())));
  Recorder malformed(loop.connect("127.0.0.1:99999"));
  ASSERT_TRUE(run_until([&] { return refused.close_reason && malformed.close_reason; }));
  EXPECT_THAT(*refused.close_reason, HasSubstr("refused"));
  EXPECT_THAT(*malformed.close_reason, HasSubstr("port must be"));
}

TEST_F(EventLoopTest, ResolvesHostNames) {
  const std::string address = listener->get_address();
  const auto connection = loop.connect("localhost" + address.substr(address.rfind(':')));
  connection->send(Error{});
  EXPECT_TRUE(run_until([&] { return !servers.empty() && servers[0].messages.size() == 1; }));
}

TEST_F(EventLoopTest, ListenThrowsForAnAddressInUse) {
  EXPECT_THROW(loop.listen(listener->get_address(), nullptr), std::system_error);
}

TEST_F(EventLoopTest, RefusesConnectionsAtTheDescriptorLimitAndRecovers) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers' own checks need free descriptors";
#endif
  Recorder client(loop.connect(listener->get_address()));
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit limit{static_cast<rlim_t>(UniqueDescriptor(dup(STDERR_FILENO)).get()),
                     original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(run_until([&] { return client.close_reason.has_value(); }));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_TRUE(servers.empty());
  connect_and_accept();
}

TEST_F(EventLoopTest, RunsPostedTasksAndSignalHandlersOnItsThread) {
  std::vector<std::thread::id> thread_ids;
  const auto record_thread = [&] { thread_ids.push_back(std::this_thread::get_id()); };
  loop.on_signal(SIGUSR1, record_thread);
  const std::jthread thread([&] {
    loop.post(record_thread);
    raise(SIGUSR1);
  });
  ASSERT_TRUE(run_until([&] { return thread_ids.size() == 2; }));
  EXPECT_THAT(thread_ids, testing::Each(std::this_thread::get_id()));
}

TEST_F(EventLoopTest, ObservedTimeExcludesAStopSignal) {
  const auto get_stalled_time = [&] { return loop.now() - loop.get_observed_time(); };
  const Duration initial_stalled_time = get_stalled_time();
  const pid_t test_process = getpid();
  const pid_t child = fork();
  if (child == 0) {
    usleep(50'000);
    kill(test_process, SIGSTOP);
    usleep(600'000);
    kill(test_process, SIGCONT);
    _exit(0);
  }
  ASSERT_TRUE(run_until([&] { return waitpid(child, nullptr, WNOHANG) != 0; }));
  EXPECT_GE(get_stalled_time() - initial_stalled_time, 400ms);
}

TEST(EventLoopLagTest, RisesWithTheLengthOfIterations) {
  EventLoop loop;
  EXPECT_EQ(loop.get_lag(), 0us);
  int iteration_count = 0;
  const PeriodicTimer timer(loop, 1us, [&] {
    std::this_thread::sleep_for(50ms);
    if (++iteration_count == 16) loop.stop();
  });
  loop.run();
  EXPECT_GT(loop.get_lag(), 10ms);
  EXPECT_LE(loop.get_lag(), 40ms);
}

TEST(EventLoopBatchingTest, SpacesIterationsByTheBatchInterval) {
  EventLoop loop({.batch_interval = 5ms, .min_batch_event_count = 0});
  std::vector<Instant> times;
  const PeriodicTimer timer(loop, 1us, [&] {
    times.push_back(loop.now());
    if (times.size() == 5) loop.stop();
  });
  loop.run();
  EXPECT_GE(times.back() - times.front(), 20ms);
}

}  // namespace
}  // namespace tracksplit
