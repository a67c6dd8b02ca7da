// Expected failures; see tests/known_issues/README.md.

#include "adapters/stage/synthetic_work.h"
#include "known_issues/expected_failure.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

using KnownStallTest = ScriptedRunTest;

TEST_F(KnownStallTest, HungStageThatMayAnswerInBurstsFallsBackInTime) {
  // The stage answers nothing from the timestamp 60 s on, which is 6 s after the start.
  plan.workloads.front().source.first_timestamp = SourceTime(54s);
  StageConfig hanging =
      make_synthetic_stage_config({.delay = 20ms, .sentence_duration = 40s, .sentence_interval = 60s});
  hanging.max_latency = 5s;
  const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({fast, hanging, fast, fast})};
  start_run();
  expect_live_viewer(500ms);
  ASSERT_EQ(get_live_viewer().raw_bundle_count, 0);
  run_for(12s);
  ASSERT_GT(get_live_viewer().raw_bundle_count, 0);
  const Duration gap = get_live_viewer().longest_gap;
  EXPECT_KNOWN_ISSUE(abs(gap - hanging.max_latency) < 1s) << "the viewer has gap_ms=" << gap / 1ms;
  expect_live_viewer(2s);
}

using KnownLossTest = ScriptedRunTest;

TEST_F(KnownLossTest, CutKeepsTheUnitsThatOnlyASubstituteHolds) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  // The standby stores the head for the first 5 s.
  run_for(6s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  // The standby substitutes for this holder, and gets no checkpoint.
  replicas[1]->host.pause();
  run_for(300ms);
  expect_live_viewer(200ms);
  const uint64_t committed_sequence =
      get_live_viewer().history.tracks.at(video_track).units.rbegin()->sequence;
  const std::vector<SimulatedNode*> ingests = get_cluster().list_nodes(Role::ingest);
  for (SimulatedNode* node : replicas) SimulatedCluster::cut_power(*node);
  for (SimulatedNode* node : ingests) SimulatedCluster::cut_power(*node);
  get_workload().restart_publisher();
  for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
  // The edges have cached the committed frame.
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  run_for(3s);
  for (SimulatedNode* node : ingests) get_cluster().start_node(*node);
  run_for(5s);
  ASSERT_EQ(get_workload().count_takeovers(), 1);
  bool has_frame = false;
  const Viewer reader(get_workload().get_viewer_host(),
                      {.addresses = get_cluster().list_client_addresses(Role::edge),
                       .channel = "news",
                       .cursor = Cursor{first_incarnation, 0}},
                      {.on_bundle = [&](const Bundle& bundle) {
                        for (const OutputUnit& frame : bundle.video.frames)
                          has_frame |= frame.unit.sequence == committed_sequence &&
                                       frame.unit.timestamp < SourceTime(timeline_reservation);
                      }});
  run_for(2s);
  EXPECT_KNOWN_ISSUE(!has_frame) << "the log lacks the frame with sequence=" << committed_sequence;
  EXPECT_TRUE(has_frame);
}

}  // namespace
}  // namespace tracksplit
