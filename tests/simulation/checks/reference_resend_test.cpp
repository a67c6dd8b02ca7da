#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The parameter is the time from the failure of two mergers to that of the publisher's ingest.
class ReferenceResendTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  ReferenceResendTest() {
    plan.cluster.node_counts[Role::merger] = 5;
    plan.workloads.front().source.keyframe_interval = 10s;
  }
};
INSTANTIATE_TEST_SUITE_P(DelayMs, ReferenceResendTest, testing::Values(0, 200, 400, 600));

TEST_P(ReferenceResendTest, VideoContinuesWithoutAKeyframeIfTheIngestFailsWithTheQuorum) {
  start_run();
  std::vector<SimulatedNode*> failed_nodes = list_replicas();
  failed_nodes.pop_back();
  for (SimulatedNode* merger : failed_nodes) merger->host.pause();
  run_for(GetParam() * 1ms);
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
    SimulatedCluster::kill_node(*ingest);
    get_cluster().start_node(*ingest);
  }
  run_for(3s);
  expect_live_viewer(2s);
  expect_takeovers(1);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  for (SimulatedNode* merger : failed_nodes) merger->host.resume();
  finish_run();
}

}  // namespace
}  // namespace tracksplit
