#include "adapters/stage/synthetic_work.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

struct PoolLoad {
  const char* name;
  size_t node_count;
  int channel_count;
  SyntheticWork work;
};

/// Processors of two cores carry as many channels as admission allows.
class FullPoolTest : public ScriptedRunTest, public testing::WithParamInterface<PoolLoad> {
 protected:
  FullPoolTest() {
    const PoolLoad& load = GetParam();
    plan.cluster.policy.pipelines = {make_synthetic_pipeline()};
    plan.cluster.policy.pipelines.front().stages.front().config = make_synthetic_stage_config(load.work);
    plan.cluster.node_counts[Role::video_processor] = load.node_count;
    plan.workloads.front().request.languages = {"es"};
    plan.workloads.front().source.keyframe_interval = 2s;
    plan.workloads.resize(load.channel_count, plan.workloads.front());
    for (int index = 1; index < load.channel_count; ++index)
      plan.workloads[index].request.name += std::to_string(index);
    start_run();
  }

  void expect_no_fallback(Duration max_gap) {
    finish_run();
    for (const ChannelWorkload& workload : run->get_workloads()) {
      ASSERT_FALSE(workload.get_viewers().empty());
      EXPECT_EQ(workload.get_viewers().front().raw_bundle_count, 0);
      EXPECT_LT(workload.get_viewers().front().longest_gap / 1ms, max_gap / 1ms);
    }
  }
};

TEST_P(FullPoolTest, SurvivesASilentProcessorWithoutFallback) {
  get_cluster().list_nodes(Role::video_processor).front()->host.pause();
  run_for(5s);
  expect_no_fallback(500ms);
}

TEST_P(FullPoolTest, CatchesUpOnTheBacklogOfAllChannelsWithoutFallback) {
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) ingest->host.pause();
  run_for(2500ms);
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) ingest->host.resume();
  run_for(15s);
  expect_no_fallback(3s);
}

INSTANTIATE_TEST_SUITE_P(
    Loads, FullPoolTest,
    testing::Values(PoolLoad{"LargeLanes", 12, 4, {.cpu = 150ms, .decode_cpu = 1ms}},
                    PoolLoad{"SmallLanes", 12, 17, {.cpu = 40ms, .decode_cpu = 200us}},
                    PoolLoad{"WholeTracks", 4, 36, {.cpu = 5ms, .delay = 145ms, .decode_cpu = 10us}}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tracksplit
