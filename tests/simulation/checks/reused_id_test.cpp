#include "adapters/status/status_document.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The metadata store and every stored view are from before the channel "news" began.
class ReusedIdTest : public ScriptedRunTest {
 protected:
  void SetUp() override {
    plan.cluster.node_counts[Role::merger] = 7;
    run.emplace(plan);
    ASSERT_TRUE(run->get_simulation().run_until([this] { return get_cluster().is_ready(); }, 10s));
    run_for(2s);
    const MemoryStoreState backup = get_cluster().get_metadata();
    std::map<NodeId, Bytes> caches;
    for (const SimulatedNode& node : get_cluster().get_nodes())
      caches[node.data.id] = node.data.directory_cache;
    run->start_channels();
    run_for(3s);
    replicas = list_replicas();
    get_workload().get_publisher_host().pause();
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      SimulatedCluster::cut_power(node);
      node.data.directory_cache = caches.at(node.data.id);
    }
    get_cluster().get_metadata() = backup;
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      if (std::ranges::count(replicas, &node) == 0) get_cluster().start_node(node);
    }
    run_for(5s);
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
    const Directory& directory = *get_cluster().list_nodes(Role::ingest).back()->process->directory;
    const ChannelEntry* entry = directory.find_channel_by_name("sport");
    return entry != nullptr ? entry->id : ChannelId::none;
  }

  std::vector<SimulatedNode*> replicas;
  std::optional<Publisher> publisher;
};

TEST_F(ReusedIdTest, NewChannelSkipsTheIdOfAStoredLog) {
  start_replicas();
  EXPECT_EQ(start_other_channel(), ChannelId{2});
}

TEST_F(ReusedIdTest, MergerThatReturnsLateDiscardsItsLogOfAReusedId) {
  ASSERT_EQ(start_other_channel(), ChannelId{1});
  start_replicas();
  for (const SimulatedNode* merger : replicas)
    EXPECT_EQ(merger->process->service->get_status().gauges["replica_count"], 0);
}

}  // namespace
}  // namespace tracksplit
