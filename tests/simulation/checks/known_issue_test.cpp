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

}  // namespace
}  // namespace tracksplit
