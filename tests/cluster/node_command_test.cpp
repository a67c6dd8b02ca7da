#include "app/config/default_addresses.h"
#include "app/launcher/port_allocator.h"
#include "cluster/command.h"

namespace tracksplit {
namespace {

class NodeCommandTest : public testing::Test {
 protected:
  /// The coordinator's port is reserved, and nothing listens on it.
  std::vector<std::string> make_arguments(const std::string& role, const std::string& name,
                                          const std::vector<std::string>& extra = {}) {
    std::vector<std::string> arguments{role,
                                       "--name",
                                       name,
                                       "--data-directory",
                                       directory_.get_path() / "data",
                                       "--coordinators",
                                       get_loopback_address(ports_.get_port("coordinator"))};
    arguments.insert(arguments.end(), extra.begin(), extra.end());
    return arguments;
  }

  TemporaryDirectory directory_;
  PortAllocator ports_{directory_.get_path() / "ports"};
};

TEST_F(NodeCommandTest, BadArgumentsNameTheirCause) {
  expect_failure({}, 2, "subcommand");
  expect_failure({"merger"}, 2, "--name");
  expect_failure(make_arguments("merger", "../x"), 2, "--name: expected 1 to 64 letters");
  expect_failure({"stauts"}, 2, "Unknown argument: stauts");
  expect_failure({"channel", "lsit"}, 2, "Unknown argument: lsit");
  expect_failure(make_arguments("merger", "m", {"--listen", "127.0.0.1"}), 2, "--listen: expected HOST:PORT");
  expect_failure(make_arguments("merger", "m", {"--advertise-host", "localhost:7430"}), 2,
                 "--advertise-host: expected a host without a port");
  for (const char* address :
       {"localhost", "localhost:65536", "localhost:1\r", " localhost:1", "http://localhost:1"}) {
    expect_failure(make_arguments("merger", "m", {"--coordinators", address}), 2,
                   "--coordinators: expected HOST:PORT");
    expect_failure({"watch", "news", "--edges", address}, 2, "--edges: expected HOST:PORT");
    expect_failure({"publish", "news", "--ingests", address}, 2, "--ingests: expected HOST:PORT");
  }
  for (const auto& [flag, value, text] : {std::tuple{"--etcd-namespace", "a/b", "expected 1 to 64 letters"},
                                          {"--etcd-user", "a", "requires --etcd-password-file"}}) {
    expect_failure(
        make_arguments("coordinator", "c",
                       {"--listen", "127.0.0.1:0", "--etcd-endpoints", "http://127.0.0.1:0", flag, value}),
        2, text);
  }
  const std::string config_path = directory_.get_path() / "site.toml";
  std::ofstream(config_path) << "[cluster]\nretension_s = 5\n";
  expect_failure(make_arguments("merger", "m", {"--config", config_path}), 1,
                 "site.toml:2: cluster.retension_s: unknown key");
  expect_failure({"local", "--config", config_path}, 1, "site.toml:2: cluster.retension_s: unknown key");
}

TEST_F(NodeCommandTest, ADataDirectoryKeepsItsIdentityAndRefusesOtherNodes) {
  const auto start_and_stop = [&] {
    Command node(make_arguments("merger", "first"));
    EXPECT_TRUE(node.wait_for_output("running"));
    node.get_processes().signal_leader(SIGINT);
    EXPECT_EQ(node.wait_for_exit(), 0);
    return read_text_file(directory_.get_path() / "data/identity.toml");
  };
  const std::string identity = start_and_stop();
  expect_failure(make_arguments("merger", "second"), 1, R"(belongs to "first", not to "second")");
  expect_failure(make_arguments("edge", "first"), 1, R"(belongs to "merger", not to "edge")");
  EXPECT_EQ(start_and_stop(), identity);
}

TEST_F(NodeCommandTest, AListenerBeyondLoopbackNeedsCredentials) {
  expect_failure(make_arguments("merger", "m", {"--listen", "0.0.0.0:0"}), 1,
                 "--listen 0.0.0.0:0 is beyond loopback");
  expect_failure(make_arguments("edge", "e", {"--client-listen", "[::]:0"}), 1,
                 "--client-listen [::]:0 is beyond loopback");
}

TEST_F(NodeCommandTest, AWildcardListenerNeedsAnAdvertisedHost) {
  expect_failure(make_arguments("merger", "m", {"--listen", "0.0.0.0:0", "--insecure"}), 1,
                 "--listen 0.0.0.0:0 needs --advertise-host");
}

TEST_F(NodeCommandTest, ANodeLogsWhyItHasNotJoined) {
  Command node(make_arguments("merger", "m"));
  EXPECT_TRUE(node.wait_for_output("coordinator=" + get_loopback_address(ports_.get_port("coordinator")) +
                                   " cause=\"connect failed"));
}

TEST_F(NodeCommandTest, ACoordinatorNeedsItsHostInItsCertificate) {
  const std::string credentials = directory_.get_path() / "credentials";
  expect_success(
      {"credentials", "--authority", directory_.get_path() / "authority", "--output", credentials});
  expect_failure(make_arguments("coordinator", "c",
                                {"--credentials", credentials, "--listen", "127.0.0.2:0",
                                 "--etcd-client-listen", "127.0.0.2:0", "--etcd-peer-listen", "127.0.0.2:0"}),
                 1, "is not valid for host 127.0.0.2");
}

TEST_F(NodeCommandTest, AnInterruptEndsAPublisherThatNeverConnectedWithoutWaiting) {
  Command publisher({"publish", "news", "--ingests", get_loopback_address(ports_.get_port("ingest"))});
  ASSERT_TRUE(publisher.wait_for_output("retrying"));
  publisher.get_processes().signal_leader(SIGINT);
  EXPECT_EQ(publisher.wait_for_exit(), 1);
  EXPECT_THAT(publisher.get_output(), testing::Not(testing::HasSubstr("no acknowledgement")));
}

}  // namespace
}  // namespace tracksplit
