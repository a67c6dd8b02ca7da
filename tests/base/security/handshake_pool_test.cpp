#include "base/net/handshake_pool.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <poll.h>
#include <sys/resource.h>

#include <future>
#include <latch>

#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"
#include "base/net/handshake_worker.h"
#include "base/net/monotonic_clock.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

constexpr int poll_timeout_ms = 30'000;

struct SocketPair {
  SocketPair() {
    std::array<int, 2> ends{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    client = UniqueDescriptor(ends[0]);
    server = UniqueDescriptor(ends[1]);
  }

  UniqueDescriptor client;
  UniqueDescriptor server;
};

/// Returns whether data arrives on `socket` before it closes.
bool is_answered(const UniqueDescriptor& socket) {
  pollfd entry{.fd = socket.get(), .events = POLLIN};
  EXPECT_EQ(poll(&entry, 1, poll_timeout_ms), 1);
  char byte = 0;
  return recv(socket.get(), &byte, 1, MSG_PEEK) == 1;
}

/// Rewrites the certificate at `path` so that it expires in an hour.
void shorten_certificate(const std::filesystem::path& path, const std::filesystem::path& authority_key_path) {
  using File = std::unique_ptr<BIO, decltype(&BIO_free_all)>;
  const auto open_file = [](const std::filesystem::path& file_path, const char* mode) {
    return File(BIO_new_file(file_path.c_str(), mode), BIO_free_all);
  };
  const std::shared_ptr<X509> certificate(
      PEM_read_bio_X509(open_file(path, "r").get(), nullptr, nullptr, nullptr), X509_free);
  const std::shared_ptr<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_file(authority_key_path, "r").get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
  ASSERT_EQ(PEM_write_bio_X509(open_file(path, "w").get(), certificate.get()), 1);
}

class HandshakePoolTest : public testing::Test {
 protected:
  HandshakePoolTest() {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }

  TlsFiles create_files(const std::string& name) {
    create_credentials({.authority_directory = directory_.get_path() / "authority",
                        .output_directory = directory_.get_path() / name});
    return Credentials(directory_.get_path() / name).get_tls_files();
  }

  UniqueDescriptor accept_connection(const Bytes& input) { return accept_connection(pool_, input); }
  /// Passes a connection to `pool`, and returns its client's end, which has sent `input`.
  static UniqueDescriptor accept_connection(HandshakePool& pool, const Bytes& input) {
    SocketPair sockets;
    EXPECT_EQ(send(sockets.client.get(), input.data(), input.size(), 0), std::ssize(input));
    pool.start_handshake(std::make_shared<Handshake>(std::move(sockets.server), "", [](const auto&) {}));
    return std::move(sockets.client);
  }

  /// Blocks the thread of `pool` until `release` opens.
  static void block_pool(HandshakePool& pool, std::latch& release) {
    SocketPair sockets;
    sockets.client = {};
    const auto blocked = std::make_shared<std::latch>(1);
    pool.start_handshake(
        std::make_shared<Handshake>(std::move(sockets.server), "", [blocked, &release](const auto&) {
          blocked->count_down();
          release.wait();
        }));
    blocked->wait();
  }

  TemporaryDirectory directory_;
  TlsFiles files_ = create_files("first");
  TlsContext tls_{TlsUsage::peer, files_};
  Bytes client_hello_ = TlsSession(tls_, "127.0.0.1:1").get_output().take_all();
  std::latch release_{1};
  HandshakePool pool_{tls_, 1};
};

TEST_F(HandshakePoolTest, SkipsPeersThatHaveClosed) {
  block_pool(pool_, release_);
  for (int count = 0; count < 100; ++count) accept_connection(client_hello_);
  const UniqueDescriptor client = accept_connection(client_hello_);
  release_.count_down();
  EXPECT_TRUE(is_answered(client));
  // The connection that blocked the pool had closed too.
  EXPECT_EQ(pool_.get_counts().skipped_count, 101);
}

TEST_F(HandshakePoolTest, RefusesTheExcessOfABurstAndServesTheRest) {
  block_pool(pool_, release_);
  std::vector<UniqueDescriptor> clients;
  while (clients.size() < HandshakeWorker::max_queued_count + 500)
    clients.push_back(accept_connection(client_hello_));
  release_.count_down();
  const size_t answered_count = std::ranges::count_if(clients, is_answered);
  EXPECT_GE(answered_count, 1000);
  // The thread serves one connection for each batch of events.
  EXPECT_LE(answered_count, HandshakeWorker::max_queued_count + 4);
  EXPECT_EQ(pool_.get_counts().refused_count, clients.size() - answered_count);
}

TEST_F(HandshakePoolTest, SilentConnectionsDoNotKeepAClientOut) {
  std::vector<UniqueDescriptor> silent_clients;
  while (silent_clients.size() < HandshakeWorker::max_idle_count + 10)
    silent_clients.push_back(accept_connection({}));
  EXPECT_TRUE(is_answered(accept_connection(client_hello_)));
  EXPECT_FALSE(is_answered(silent_clients.front()));
  EXPECT_GT(pool_.get_counts().refused_count, 0);
}

TEST_F(HandshakePoolTest, WaitingForTheOwnPoolIsProgressAndWaitingForThePeerIsNot) {
  block_pool(pool_, release_);
  SocketPair sockets;
  std::promise<std::string> failure_reason;
  const auto handshake = std::make_shared<Handshake>(
      std::move(sockets.client), "127.0.0.1:1",
      [&](const auto& result) { failure_reason.set_value(result->get_failure_reason()); });
  pool_.start_handshake(handshake);
  const Instant later = read_monotonic_clock() + 1h;
  EXPECT_EQ(handshake->get_last_progress_time(later), later);
  release_.count_down();
  ASSERT_TRUE(is_answered(sockets.server));
  // The pool's one thread has finished the first step once it serves another connection.
  ASSERT_TRUE(is_answered(accept_connection(client_hello_)));
  EXPECT_LE(handshake->get_last_progress_time(later), read_monotonic_clock());
  handshake->cancel();
  EXPECT_THAT(failure_reason.get_future().get(), HasSubstr("closed"));
}

TEST_F(HandshakePoolTest, AnAttemptThatIsAbandonedSendsNoPlaintext) {
  const UniqueDescriptor listener = create_listening_socket("127.0.0.1:0");
  EventLoop loop({.tls = std::make_shared<TlsContext>(TlsUsage::peer, files_)});
  auto connection = loop.connect(get_local_address(listener.get()));
  EXPECT_EQ(connection->get_phase(), ConnectionPhase::connecting);
  connection->send_encoded(Bytes::copy_from("secret"));
  connection.reset();
  pollfd entry{.fd = listener.get(), .events = POLLIN};
  ASSERT_EQ(poll(&entry, 1, poll_timeout_ms), 1);
  EXPECT_FALSE(is_answered(UniqueDescriptor(accept(listener.get(), nullptr, nullptr))));
}

class TlsResumptionTest : public HandshakePoolTest {
 protected:
  struct Result {
    bool is_resumed;
    CertificateNames client_names;
    CertificateNames server_names;
  };

  static Result connect(const TlsContext& client_context, const TlsContext& server_context,
                        const std::string& address = "127.0.0.1:1", size_t server_thread_index = 0) {
    TlsSession client(client_context, address);
    TlsSession server(server_context, "", server_thread_index);
    std::vector<uint8_t> plaintext(64 * 1024);
    while (!client.get_output().empty()) {
      server.decrypt(client.get_output().take_all(), plaintext);
      client.decrypt(server.get_output().take_all(), plaintext);
    }
    EXPECT_TRUE(client.is_established() && server.is_established());
    return {client.is_resumed(), client.get_certificate_names(), server.get_certificate_names()};
  }

  TlsFiles get_role_files(const std::string& role) const {
    return Credentials(directory_.get_path() / "first" / role).get_tls_files();
  }
};

TEST_F(TlsResumptionTest, PeersResumeRepeatedlyAndKeepTheirNames) {
  const TlsContext client(TlsUsage::peer, get_role_files("edge"));
  const TlsContext server(TlsUsage::peer, get_role_files("merger"));
  for (int index = 0; index < 4; ++index) {
    const Result result = connect(client, server);
    EXPECT_EQ(result.is_resumed, index > 0);
    EXPECT_EQ(result.client_names.local, "Tracksplit edge");
    EXPECT_EQ(result.client_names.remote, "Tracksplit merger");
    EXPECT_EQ(result.server_names.local, "Tracksplit merger");
    EXPECT_EQ(result.server_names.remote, "Tracksplit edge");
  }
}

TEST_F(TlsResumptionTest, ARestartedServerGetsOneFullHandshake) {
  connect(tls_, TlsContext(TlsUsage::peer, files_));
  const TlsContext restarted(TlsUsage::peer, files_);
  EXPECT_FALSE(connect(tls_, restarted).is_resumed);
  EXPECT_TRUE(connect(tls_, restarted).is_resumed);
}

TEST_F(TlsResumptionTest, AClientResumesOnAnyThreadOfTheServerButNotForAnotherHost) {
  const TlsContext client(TlsUsage::client, {.authority = files_.authority});
  const TlsContext server(TlsUsage::server, files_, 2);
  EXPECT_FALSE(connect(client, server, "127.0.0.1:1", 0).is_resumed);
  EXPECT_TRUE(connect(client, server, "127.0.0.1:1", 1).is_resumed);
  EXPECT_THAT([&] { connect(client, server, "127.0.0.4:1"); },
              testing::ThrowsMessage<TlsError>(HasSubstr("IP address mismatch")));
}

TEST_F(TlsResumptionTest, AViewerGetsNoTicketWhileManyOthersWait) {
  const TlsContext server(TlsUsage::server, files_);
  for (const int waiting_count : {0, 100}) {
    const TlsContext client(TlsUsage::client, {.authority = files_.authority});
    std::latch release(1);
    HandshakePool pool(server, 1);
    block_pool(pool, release);
    TlsSession session(client, "127.0.0.1:1");
    const Bytes hello = session.get_output().take_all();
    std::vector<UniqueDescriptor> clients;
    for (int count = 0; count <= waiting_count; ++count) clients.push_back(accept_connection(pool, hello));
    release.count_down();
    // The server closes the connection after the handshake and any ticket.
    const UniqueDescriptor& socket = clients[waiting_count / 10];
    for (std::string input; is_answered(socket);) {
      receive_plaintext(socket.get(), &session, input);
      send_queue(socket.get(), session.get_output());
    }
    ASSERT_TRUE(session.is_established());
    EXPECT_EQ(connect(client, server).is_resumed, waiting_count == 0);
  }
}

TEST_F(TlsResumptionTest, ASessionCannotOutlastEitherCertificate) {
  // Credentials last whole days, so this one is signed again with an earlier end.
  const TlsFiles expiring_files = create_files("expiring");
  shorten_certificate(expiring_files.certificate, directory_.get_path() / "authority" / "ca.key");
  const TlsContext expiring(TlsUsage::peer, expiring_files);
  for (int index = 0; index < 2; ++index) {
    EXPECT_FALSE(connect(expiring, tls_).is_resumed);
    EXPECT_FALSE(connect(tls_, expiring).is_resumed);
  }
}

}  // namespace
}  // namespace tracksplit
