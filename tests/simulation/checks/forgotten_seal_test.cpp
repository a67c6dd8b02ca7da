#include "protocol/peer/takeover_messages.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using ForgottenSealTest = UnitLossTest;

TEST_F(ForgottenSealTest, ReplacedMajorityAcknowledgesNothingAfterTheSealedIngestHasFailed) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  SimulatedNode* ingest = nullptr;
  bool is_sealed = false;
  get_network().add_frame_observer(
      [&](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
        if (frame.type == PublishAck::type && ingest == nullptr)
          ingest = &get_node_by_name(sender.get_name());
        is_sealed |= frame.type == IngestSealed::type;
      });
  run_for(100ms);
  std::vector<SimulatedNode*> old_side = get_cluster().list_nodes(Role::ingest);
  std::erase(old_side, ingest);
  old_side.insert(old_side.end(), {replicas[0], replicas[1]});
  for (SimulatedNode* inside : old_side) {
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      if (std::ranges::count(old_side, &node) == 0) get_network().partition(inside->host, node.host);
    }
  }
  // The publisher would otherwise move before the takeover.
  get_network().partition(get_workload().get_publisher_host(), old_side.front()->host);
  ASSERT_TRUE(run->get_simulation().run_until([&] { return is_sealed; }, 2s));
  SimulatedCluster::kill_node(*ingest);
  get_network().unblock(get_workload().get_publisher_host(), old_side.front()->host);
  get_network().unblock(old_side.front()->host, get_workload().get_publisher_host());
  const size_t acknowledged_count = get_workload().get_outcome_count(UnitOutcome::acknowledged);
  run_for(2 * min_replay_duration);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::acknowledged), acknowledged_count);

  get_network().heal_partitions();
  get_cluster().start_node(*ingest);
  run_for(5s);
  EXPECT_EQ(get_workload().count_lost_units(), 0);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
