#include "adapters/links/status_query.h"
#include "base/net/event_loop.h"
#include "base/security/credentials.h"
#include "cluster/command.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

class SecureClusterTest : public testing::Test {
 protected:
  std::string create_credentials(const std::string& name) {
    const std::filesystem::path output = directory_.get_path() / name;
    expect_success({"credentials", "--authority", output.string() + "-authority", "--output", output});
    return output;
  }

  std::string issue_token(const std::string& scope, const std::string& channel,
                          std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.begin(), {"token", scope, channel, "--credentials", credentials_});
    const std::string output = expect_success(arguments);
    return output.substr(0, output.find('\n'));
  }

  std::vector<std::string> make_environment(const std::string& token) const {
    return {"TRACKSPLIT_CA_FILE=" + credentials_ + "/ca.crt", "TRACKSPLIT_TOKEN=" + token};
  }

  TemporaryDirectory directory_;
  std::string credentials_ = create_credentials("own");
  Cluster cluster_{{.executable = get_built_program("tracksplit"),
                    .config_text = "security.require_playback_tokens = true",
                    .node_counts = {{Role::coordinator, 3},
                                    {Role::ingest, 1},
                                    {Role::merger, 3},
                                    {Role::video_processor, 2},
                                    {Role::audio_processor, 2},
                                    {Role::edge, 1}},
                    .credentials_directory = credentials_}};
};

TEST_F(SecureClusterTest, ServesOnlyClientsWithTheRightToken) {
  ASSERT_TRUE(cluster_.wait_until_ready());
  const std::vector<std::string> publish{"publish", "news", "--ingests",
                                         cluster_.get_node("ingest-0").client_address};
  const std::vector<std::string> watch{"watch",  "news",    "--wait",
                                       "--json", "--edges", cluster_.get_node("edge-0").client_address};
  const std::string publish_token = issue_token("publish", "news", {"--pipeline=synthetic"});
  const std::string playback_token = issue_token("playback", "news");
  expect_failure(publish, 1, "publish token is missing", make_environment(""));
  expect_failure(publish, 1, "not valid", make_environment(issue_token("publish", "sport")));
  expect_failure(publish, 1, "not valid", make_environment(playback_token));
  expect_failure(publish, 1, "only H.264", make_environment(issue_token("publish", "news")));
  expect_failure(watch, 1, "playback token is missing", make_environment(""));

  EXPECT_TRUE(Command(watch).wait_for_output("needs --ca-file"));
  EXPECT_TRUE(Command(publish).wait_for_output("needs --ca-file"));

  // As read from files with either line ending.
  Command viewer(watch, make_environment(playback_token + "\n"));
  Command publisher(publish, make_environment(publish_token + "\r\n"));
  expect_watched_until_interrupt(publisher, viewer);
  for (const NodeInfo& node : cluster_.get_nodes()) {
    for (const std::string& token : {publish_token, playback_token})
      EXPECT_THAT(read_text_file(node.log_path), testing::Not(HasSubstr(token)));
  }
}

TEST_F(SecureClusterTest, PeerPortsRefuseMissingAndForeignCredentials) {
  ASSERT_TRUE(cluster_.wait_until_ready());
  TlsFiles foreign_files = Credentials(create_credentials("foreign")).get_tls_files();
  foreign_files.authority = Credentials(credentials_).get_tls_files().authority;
  const auto is_answered = [](const std::string& address, const std::shared_ptr<const TlsContext>& tls) {
    EventLoop loop({.tls = tls});
    bool has_status = false;
    const auto query = query_status(loop, address, {}, 60s, [&](const StatusResult& result) {
      has_status = result.json.has_value();
      loop.stop();
    });
    loop.run();
    return has_status;
  };
  for (const NodeInfo& node : cluster_.get_nodes()) {
    SCOPED_TRACE(node.name);
    EXPECT_FALSE(is_answered(node.peer_address, nullptr));
    EXPECT_FALSE(is_answered(node.peer_address, std::make_shared<TlsContext>(TlsUsage::peer, foreign_files)));
    EXPECT_TRUE(is_answered(node.peer_address, node.tls));
  }
}

TEST_F(SecureClusterTest, EtcdRefusesClientsWithoutACertificate) {
  ASSERT_TRUE(cluster_.wait_until_ready());
  const TlsFiles files = Credentials(credentials_ + "/coordinator").get_etcd_tls_files();
  const auto is_answered = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"/usr/bin/curl", "--silent", "--fail", "--http1.1", "--noproxy", "*",
                                         "--cacert", files.authority});
    ProcessGroup curl({.arguments = arguments, .log_path = directory_.get_path() / "curl.log"});
    return wait_until([&] { return curl.poll_exit().has_value(); }) && curl.poll_exit() == 0;
  };
  for (const char* flag : {"--etcd-client-listen", "--etcd-peer-listen"}) {
    const std::string location = cluster_.get_node("coordinator-0").other_addresses.at(flag) + "/version";
    EXPECT_FALSE(is_answered({"http://" + location})) << flag;
    EXPECT_FALSE(is_answered({"https://" + location})) << flag;
    EXPECT_TRUE(is_answered({"https://" + location, "--cert", files.certificate, "--key", files.key}))
        << flag;
  }
}

}  // namespace
}  // namespace tracksplit
