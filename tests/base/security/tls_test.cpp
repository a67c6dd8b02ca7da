#include <fcntl.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <thread>

#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"
#include "base/net/socket.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Text {
  static constexpr MessageType type = 999;
  Bytes content;
};

struct ExchangeResult {
  std::vector<std::string> received_by_server;
  std::vector<std::string> received_by_client;
  std::string close_reason;
};

class TlsTest : public testing::Test {
 protected:
  TlsFiles create_files(const std::string& authority, const std::string& name,
                        std::vector<std::string> hosts = {}) {
    create_credentials({directory_.get_path() / authority, directory_.get_path() / name, std::move(hosts)});
    return Credentials(directory_.get_path() / name).get_tls_files();
  }

  /// The client sends `messages` before the handshake; the server echoes them, and closes after the last.
  static ExchangeResult exchange(const EventLoopOptions& server_options,
                                 const EventLoopOptions& client_options,
                                 const std::vector<std::string>& messages = {"hello"},
                                 const std::string& host = "127.0.0.1") {
    ExchangeResult result;
    EventLoop server_loop(server_options);
    std::unique_ptr<Connection> accepted;
    const auto on_accept = [&](std::unique_ptr<Connection> connection) {
      accepted = std::move(connection);
      accepted->set_handlers({.on_frame =
                                  [&](const Frame& frame) {
                                    const auto text = decode<Text>(frame.body);
                                    result.received_by_server.emplace_back(text.content.as_text());
                                    accepted->send(text);
                                    if (result.received_by_server.size() == messages.size()) accepted.reset();
                                  },
                              .on_close = [&](const std::string&) { accepted.reset(); }});
    };
    const auto listener = server_options.client_port_tls
                              ? server_loop.listen_for_clients(host + ":0", on_accept)
                              : server_loop.listen(host + ":0", on_accept);
    EventLoop client_loop(client_options);
    const auto connection = client_loop.connect(listener->get_address());
    connection->set_handlers({.on_frame =
                                  [&](const Frame& frame) {
                                    dispatch_frame<Text>(frame, [&](const Text& text) {
                                      result.received_by_client.emplace_back(text.content.as_text());
                                    });
                                  },
                              .on_close =
                                  [&](const std::string& reason) {
                                    result.close_reason = reason;
                                    client_loop.stop();
                                  }});
    for (const std::string& message : messages) connection->send(Text{Bytes::copy_from(message)});
    std::thread server_thread([&] { server_loop.run(); });
    client_loop.run();
    server_loop.stop();
    server_thread.join();
    return result;
  }

  static std::shared_ptr<TlsContext> make_context(TlsUsage usage, const TlsFiles& files) {
    return std::make_shared<TlsContext>(usage, files);
  }

  TemporaryDirectory directory_;
  TlsFiles files_ = create_files("authority", "first");
  EventLoopOptions node_{.tls = make_context(TlsUsage::peer, files_)};
};

TEST_F(TlsTest, NodesOfOneAuthorityExchangeMessagesOfAnySize) {
  std::vector<std::string> messages;
  for (const size_t size : {0, 1, 1000, 16376, 16384, 16385, 70'000, 3, 9'000'000, 5}) {
    std::string& message = messages.emplace_back(size, 0);
    for (size_t index = 0; index < size; ++index) message[index] = static_cast<char>(index % 251);
  }
  const ExchangeResult result =
      exchange(node_, {.tls = make_context(TlsUsage::peer, create_files("authority", "second"))}, messages);
  EXPECT_TRUE(result.received_by_server == messages);
  EXPECT_TRUE(result.received_by_client == messages);
}

TEST_F(TlsTest, HandshakeThreadsPassOnTheInputThatFollowsTheHandshake) {
  const std::vector<std::string> messages{"first", std::string(70'000, 'x'), "last"};
  const ExchangeResult result =
      exchange({.handshake_thread_count = 2, .client_port_tls = make_context(TlsUsage::server, files_)},
               {.tls = make_context(TlsUsage::pinned_client, files_)}, messages);
  EXPECT_TRUE(result.received_by_client == messages);
}

TEST_F(TlsTest, ConnectionsThatAreAbandonedInAnyPhaseDoNotAffectTheOthers) {
  constexpr size_t connection_count = 200;
  EventLoop server_loop({.client_port_tls = std::make_shared<TlsContext>(TlsUsage::server, files_, 4)});
  std::vector<std::unique_ptr<Connection>> accepted;
  const auto listener = server_loop.listen_for_clients(
      "127.0.0.1:0", [&](auto connection) { accepted.emplace_back(std::move(connection))->send(Text{}); });
  EventLoop loop({.tls = make_context(TlsUsage::client, files_)});
  std::vector<std::unique_ptr<Connection>> kept;
  std::vector<std::unique_ptr<Connection>> abandoned;
  size_t served_count = 0;
  while (kept.size() < connection_count) {
    abandoned.push_back(loop.connect(listener->get_address()));
    kept.emplace_back(loop.connect(listener->get_address()))
        ->set_handlers({.on_frame =
                            [&](const Frame&) {
                              if (++served_count == connection_count) loop.stop();
                            },
                        .on_close =
                            [&](const std::string& reason) {
                              ADD_FAILURE() << reason;
                              loop.stop();
                            }});
  }
  const PeriodicTimer timer(loop, 500us, [&] {
    if (!abandoned.empty()) abandoned.pop_back();
  });
  std::thread server_thread([&] { server_loop.run(); });
  loop.run();
  server_loop.stop();
  server_thread.join();
  EXPECT_EQ(served_count, connection_count);
}

// The client sends no FIN until it has received the server's close_notify.
TEST_F(TlsTest, CloseNotifyClosesTheConnectionAfterItsInputAndIsAnswered) {
  const auto client_context = make_context(TlsUsage::client, {.authority = files_.authority});
  ByteQueue frames;
  for (const std::string_view text : {"first", "last"}) write_frame(frames, Text{Bytes::copy_from(text)});
  std::string input;
  for (const Bytes& slice : frames.get_slices()) input += slice.as_text();

  for (const size_t thread_count : {1, 2}) {
    EventLoop loop(
        {.handshake_thread_count = thread_count, .client_port_tls = make_context(TlsUsage::server, files_)});
    std::unique_ptr<Connection> accepted;
    std::vector<std::string> received;
    const auto resume_timer = loop.create_timer([&] { accepted->set_reading_paused(false); });
    const auto listener = loop.listen_for_clients("127.0.0.1:0", [&](auto connection) {
      accepted = std::move(connection);
      accepted->set_handlers({.on_frame =
                                  [&](const Frame& frame) {
                                    received.emplace_back(decode<Text>(frame.body).content.as_text());
                                    accepted->set_reading_paused(true);
                                    resume_timer->start_at(loop.now() + 5ms);
                                  },
                              .on_close = [&](const std::string&) { loop.stop(); }});
    });
    const UniqueDescriptor socket = start_connect(resolve_address(listener->get_address()));
    ASSERT_EQ(fcntl(socket.get(), F_SETFL, 0), 0);
    const timeval timeout{.tv_sec = 20};
    ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
    std::thread server_thread([&] { loop.run(); });

    const std::unique_ptr<SSL, decltype(&SSL_free)> client(SSL_new(client_context->get_handle()), SSL_free);
    SSL_set_fd(client.get(), socket.get());
    EXPECT_EQ(SSL_connect(client.get()), 1);
    EXPECT_EQ(SSL_write(client.get(), input.data(), static_cast<int>(input.size())), std::ssize(input));
    EXPECT_EQ(SSL_shutdown(client.get()), 0);
    EXPECT_EQ(SSL_shutdown(client.get()), 1) << "thread_count=" << thread_count;
    loop.stop();
    server_thread.join();
    EXPECT_THAT(received, testing::ElementsAre("first", "last")) << "thread_count=" << thread_count;
  }
}

TEST_F(TlsTest, SharedFramesStayInOrderWhenTheSocketFillsUp) {
  EventLoop loop(node_);
  std::unique_ptr<Connection> sender;
  const auto listener = loop.listen("127.0.0.1:0", [&](auto connection) { sender = std::move(connection); });
  const auto receiver = loop.connect(listener->get_address());
  const auto make_text = [](size_t index) { return std::to_string(index) + std::string(40'000, 'x'); };
  size_t sent_count = 0;
  size_t received_count = 0;
  bool is_full = false;
  receiver->set_handlers({.on_frame =
                              [&](const Frame& frame) {
                                EXPECT_TRUE(decode<Text>(frame.body).content.as_text() ==
                                            make_text(received_count++));
                                receiver->set_reading_paused(!is_full);
                                if (is_full && received_count == sent_count) loop.stop();
                              },
                          .on_close = [&](const std::string&) { loop.stop(); }});
  const PeriodicTimer timer(loop, 1ms, [&] {
    if (sender == nullptr || is_full || (sent_count > 0 && received_count == 0)) return;
    is_full = sender->get_queued_size() > 200'000;
    if (is_full) receiver->set_reading_paused(false);
    ByteQueue output;
    write_frame(output, Text{Bytes::copy_from(make_text(sent_count++))});
    const auto frames = std::make_shared<SharedFrames>();
    for (const Bytes& slice : output.get_slices()) frames->append(slice);
    sender->send_shared(frames);
  });
  loop.run();
  EXPECT_TRUE(is_full);
  EXPECT_EQ(received_count, sent_count);
}

TEST_F(TlsTest, APeerPortRefusesEveryoneWithoutACertificateOfItsAuthority) {
  TlsFiles foreign_files = create_files("other-authority", "foreign");
  foreign_files.authority = files_.authority;
  EXPECT_TRUE(exchange(node_, {}).received_by_server.empty());
  for (const auto& context :
       {make_context(TlsUsage::client, files_), make_context(TlsUsage::peer, foreign_files)}) {
    const ExchangeResult result = exchange(node_, {.tls = context});
    EXPECT_TRUE(result.received_by_server.empty());
    EXPECT_THAT(result.close_reason, HasSubstr("TLS failed"));
  }
}

TEST_F(TlsTest, ANodeSendsNothingToAServerOfAnotherAuthority) {
  TlsFiles foreign_files = create_files("other-authority", "foreign");
  foreign_files.authority = files_.authority;
  const ExchangeResult result = exchange({.tls = make_context(TlsUsage::peer, foreign_files)}, node_);
  EXPECT_TRUE(result.received_by_server.empty());
  EXPECT_THAT(result.close_reason, HasSubstr("certificate verify failed"));
}

TEST_F(TlsTest, AClientChecksTheServersHost) {
  const EventLoopOptions server{
      .client_port_tls = make_context(TlsUsage::server, create_files("authority", "edge", {"127.0.0.3"}))};
  const EventLoopOptions client{.tls = make_context(TlsUsage::client, {.authority = files_.authority})};
  EXPECT_EQ(exchange(server, client, {"hello"}, "127.0.0.3").received_by_client.size(), 1);
  EXPECT_THAT(exchange(server, client, {"hello"}, "127.0.0.4").close_reason,
              HasSubstr("IP address mismatch"));
}

TEST_F(TlsTest, APinnedClientAcceptsOnlyItsOwnCertificateOnAnyHost) {
  const EventLoopOptions client{.tls = make_context(TlsUsage::pinned_client, files_)};
  const auto count_received = [&](const TlsFiles& server_files) {
    return exchange({.client_port_tls = make_context(TlsUsage::server, server_files)}, client, {"hello"},
                    "127.0.0.4")
        .received_by_server.size();
  };
  EXPECT_EQ(count_received(files_), 1);
  EXPECT_EQ(count_received(create_files("authority", "second", {"127.0.0.4"})), 0);
}

TEST_F(TlsTest, CredentialsArePrivateAndNeverReplaced) {
  EXPECT_EQ(std::filesystem::status(files_.key).permissions(), std::filesystem::perms(0600));
  EXPECT_FALSE(std::filesystem::exists(files_.key.parent_path() / "ca.key"));
  EXPECT_THAT([&] { create_files("authority", "first"); },
              ThrowsMessage<std::system_error>(HasSubstr("File exists")));
  EXPECT_THAT([&] { create_files("authority", "third", {"a,DNS:b"}); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("neither a host name")));
  EXPECT_THAT(
      [&] { TlsContext(TlsUsage::peer, Credentials(directory_.get_path() / "missing").get_tls_files()); },
      ThrowsMessage<TlsError>(HasSubstr("missing/node.crt: No such file")));
}

}  // namespace
}  // namespace tracksplit
