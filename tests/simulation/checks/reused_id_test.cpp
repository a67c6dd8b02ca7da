#include "adapters/status/status_document.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The metadata store and every directory cache are from before the channel "news" began.
class ReusedIdTest : public ScriptedRunTest {
 protected:
  void SetUp() override {
    plan.cluster.node_counts[Role::merger] = 7;
    run.emplace(plan);
    ASSERT_TRUE(run->get_simulation().run_until([this] { return get_cluster().is_ready(); }, 10s));
    run_for(2s);
    backup = get_cluster().get_metadata();
    for (const SimulatedNode& node : get_cluster().get_nodes())
      caches[node.data.id] = node.data.directory_cache;
  }

  /// Restarts all nodes but `replicas`.
  void restore_backup() {
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      SimulatedCluster::cut_power(node);
      node.data.directory_cache = caches.at(node.data.id);
      node.data.metadata_copies.clear();
    }
    get_cluster().get_metadata() = backup;
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      if (std::ranges::count(replicas, &node) == 0) get_cluster().start_node(node);
    }
    run_for(5s);
  }

  /// A time before 1970 counts as zero, so only a random step separates the ids of two restores.
  void stop_clocks() { get_cluster().set_unix_time_offset(-24h); }

  ChannelId find_channel_id(const std::string& name) {
    const ChannelEntry* entry = get_cluster().find_entry(name);
    return entry != nullptr ? entry->id : ChannelId::none;
  }

  ChannelId start_and_forget_channel() {
    run->start_channels();
    run_for(3s);
    const ChannelId id = find_channel_id("news");
    EXPECT_NE(id, ChannelId::none);
    replicas = list_replicas();
    get_workload().get_publisher_host().pause();
    restore_backup();
    return id;
  }

  void start_replicas() {
    for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
    run_for(3s);
  }

  ChannelId start_other_channel() {
    publisher.emplace(get_workload().get_viewer_host(),
                      PublisherOptions{.addresses = get_cluster().list_client_addresses(Role::ingest),
                                       .channel = {.name = "sport", .rates = {.video = {40ms, 100}}}},
                      Publisher::Handlers{});
    run_for(3s);
    return find_channel_id("sport");
  }

  MemoryStoreState backup;
  std::map<NodeId, Bytes> caches;
  std::vector<SimulatedNode*> replicas;
  std::optional<Publisher> publisher;
};

TEST_F(ReusedIdTest, NewChannelSkipsTheIdOfAStoredLog) {
  stop_clocks();
  restore_backup();
  const ChannelId id = start_and_forget_channel();
  start_replicas();
  EXPECT_GT(start_other_channel(), id);
}

TEST_F(ReusedIdTest, NewChannelSkipsTheIdsOfMergersThatReturnLate) {
  const ChannelId id = start_and_forget_channel();
  EXPECT_GT(start_other_channel(), id);
}

TEST_F(ReusedIdTest, SecondRestoreOfOneBackupSkipsTheIdsSinceTheFirst) {
  restore_backup();
  const ChannelId id = start_and_forget_channel();
  EXPECT_GT(start_other_channel(), id);
}

TEST_F(ReusedIdTest, SecondRestoreReusesNoIdIfTheClockHasNotAdvanced) {
  stop_clocks();
  restore_backup();
  const ChannelId id = start_and_forget_channel();
  const ChannelId other_id = start_other_channel();
  EXPECT_NE(other_id, ChannelId::none);
  EXPECT_NE(other_id, id);
}

TEST_F(ReusedIdTest, LogThatNoCoordinatorKnowsLastsForItsRetentionAndTenMinutes) {
  const ChannelId id = start_and_forget_channel();
  start_replicas();
  run_for(10min);
  for (const SimulatedNode* merger : replicas) EXPECT_TRUE(merger->data.disk.replicas.contains(id));
  run_for(plan.cluster.policy.retention + 30s);
  for (const SimulatedNode* merger : replicas)
    EXPECT_EQ(merger->process->service->get_status().gauges["replica_count"], 0);
}

}  // namespace
}  // namespace tracksplit
