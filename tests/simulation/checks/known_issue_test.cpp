// Expected failures; see tests/known_issues/README.md.

#include <gmock/gmock.h>

#include "adapters/stage/synthetic_work.h"
#include "known_issues/expected_failure.h"
#include "protocol/peer/stream_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

using KnownLossTest = UnitLossTest;

TEST_F(KnownLossTest, ViewerThatResumesBeyondTheFramesOfAShorterLogGetsTheLastAudio) {
  plan.workloads.front().source.send_lag.video = 300ms;
  ASSERT_NO_FATAL_FAILURE(resume_in_salvage_of_shorter_log(6));
  const bool has_only_audio =
      std::ranges::count(skipped_units, Source::video, &UnitSet::value_type::first) == 0;
  // At most the packets of the lag.
  EXPECT_KNOWN_ISSUE(!skipped_units.empty() && has_only_audio && skipped_units.size() <= 16)
      << "the viewer has skipped packet_count=" << skipped_units.size() << " packets";
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_F(KnownLossTest, SpareCopiesALogBeforeItsLastHolderIsErased) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(800ms);
  erase_disks({replicas[0], replicas[1]});
  UnitSet missing_units = acknowledged_units;
  for (const SimulatedNode* merger : get_cluster().list_nodes(Role::merger))
    missing_units = subtract_units(missing_units, list_stored_units(*merger));
  EXPECT_KNOWN_ISSUE(missing_units == exposed_units)
      << "no disk has missing_count=" << missing_units.size() << " units";
  EXPECT_THAT(missing_units, IsEmpty());
}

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

}  // namespace
}  // namespace tracksplit
