#include "cluster/command.h"
#include "config/default_addresses.h"
#include "launcher/port_allocator.h"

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
  expect_failure(make_arguments("merger", "m", {"--listen", "127.0.0.1"}), 1, "127.0.0.1");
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

}  // namespace
}  // namespace tracksplit
