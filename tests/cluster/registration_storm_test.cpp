// Many nodes with TLS register at once, and then follow a failover.

#include "cluster/command.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr int nodes_per_role = 20;
constexpr int node_count = 5 * nodes_per_role;

class RegistrationStormTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string credentials = directory_.get_path() / "credentials";
    expect_success({"credentials", "--authority", credentials + "-authority", "--output", credentials});
    cluster_.emplace(ClusterOptions{.executable = get_built_program("tracksplit"),
                                    .node_counts = {{Role::coordinator, 3},
                                                    {Role::ingest, nodes_per_role},
                                                    {Role::merger, nodes_per_role},
                                                    {Role::video_processor, nodes_per_role},
                                                    {Role::audio_processor, nodes_per_role},
                                                    {Role::edge, nodes_per_role}},
                                    .processor_cores = 1,
                                    .credentials_directory = credentials});
    ASSERT_TRUE(cluster_->wait_until_ready());
  }

  /// Returns the status of the one of `coordinators` that is active and has `expected_count` nodes in
  /// `state`.
  json wait_for_leader(const std::vector<NodeInfo>& coordinators, const std::string& state,
                       int expected_count) {
    json result;
    const auto has_leader = [&] {
      ++query_count_;
      for (json& status : query_statuses(coordinators, "", 10s)) {
        if (status.is_object() && status.value("is_leader", false) &&
            std::count_if(status["nodes"].begin(), status["nodes"].end(),
                          [&](const json& node) { return node.at("state") == state; }) == expected_count)
          result = std::move(status);
      }
      return result.is_object();
    };
    EXPECT_TRUE(wait_until(has_leader, 60s));
    return result;
  }

  /// Returns the handshakes of `coordinators`, without those of this test's queries.
  int count_handshakes(const std::vector<NodeInfo>& coordinators) {
    ++query_count_;
    int count = 0;
    for (const json& status : query_statuses(coordinators, "", 10s)) {
      const json& counts = status.at("process").at("peer_handshakes");
      count += counts.at("full_count").get<int>() + counts.at("resumed_count").get<int>() - query_count_;
    }
    return count;
  }

  TemporaryDirectory directory_;
  std::optional<Cluster> cluster_;
  int query_count_ = 0;
};

TEST_F(RegistrationStormTest, FailoverNeedsNoHandshakesAndDeclaresOnlyAKilledNodeDown) {
  std::vector<NodeInfo> coordinators = cluster_->get_nodes(Role::coordinator);
  const std::string leader_name = wait_for_leader(coordinators, "up", node_count).at("name");
  std::erase_if(coordinators, [&](const NodeInfo& node) { return node.name == leader_name; });
  const int previous_count = count_handshakes(coordinators);

  cluster_->pause_node(leader_name);
  cluster_->kill_nodes({"ingest-0"});
  const json status = wait_for_leader(coordinators, "down", 1);
  for (const json& node : status.at("nodes"))
    EXPECT_EQ(node.at("state"), node.at("name") == "ingest-0" ? "down" : "up");
  // The coordinators query each other, and a few nodes may have been dialing a standby still.
  EXPECT_LT(count_handshakes(coordinators) - previous_count, node_count / 2);
}

}  // namespace
}  // namespace tracksplit
