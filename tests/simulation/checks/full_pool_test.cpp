#include "adapters/stage/synthetic_work.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

struct PoolLoad {
  const char* name;
  size_t node_count;
  int channel_count;
  SyntheticWork work;
  /// The part of `work.cpu` that the stage does not declare.
  Duration undeclared_cpu{};
  /// If not empty, each processor has a machine of its own, where work takes longer by one of these.
  std::vector<double> cost_factors;
  /// How many of the channels do not fit. Any of them may be the refused ones.
  int refused_count = 0;
};

/// Processors of two cores carry as many channels as admission allows.
class FullPoolTest : public ScriptedRunTest, public testing::WithParamInterface<PoolLoad> {
 protected:
  FullPoolTest() {
    const PoolLoad& load = GetParam();
    plan.cluster.policy.pipelines = {make_synthetic_pipeline()};
    plan.cluster.policy.pipelines.front().stages.front().config = make_synthetic_stage_config(load.work);
    plan.cluster.policy.pipelines.front().stages.front().config.cpu_per_unit -= load.undeclared_cpu;
    plan.cluster.has_dedicated_processors = !load.cost_factors.empty();
    if (!load.cost_factors.empty()) plan.cluster.processor_cost_factors = load.cost_factors;
    plan.cluster.node_counts[Role::video_processor] = load.node_count;
    plan.workloads.front().request.languages = {"es"};
    plan.workloads.front().source.keyframe_interval = 2s;
    plan.workloads.front().may_be_refused = load.refused_count != 0;
    plan.workloads.resize(load.channel_count, plan.workloads.front());
    for (int index = 1; index < load.channel_count; ++index)
      plan.workloads[index].request.name += std::to_string(index);
    start_run();
  }

  void expect_no_fallback(Duration max_gap) {
    finish_run();
    EXPECT_EQ(std::ranges::count_if(run->get_workloads(), &ChannelWorkload::is_refused),
              GetParam().refused_count);
    for (const ChannelWorkload& workload : run->get_workloads()) {
      if (workload.is_refused()) continue;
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
    testing::Values(
        PoolLoad{"LargeLanes", 12, 4, {.cpu = 150ms, .decode_cpu = 1ms}},
        PoolLoad{"SmallLanes", 12, 17, {.cpu = 40ms, .decode_cpu = 200us}},
        PoolLoad{"DedicatedMachines", 23, 8, {.cpu = 150ms, .decode_cpu = 1ms}, 0ms, {1.06, 1.08, 1.1}},
        PoolLoad{"WholeTracks", 4, 36, {.cpu = 5ms, .delay = 145ms, .decode_cpu = 10us}, 0ms, {}, 2}),
    [](const auto& test) { return test.param.name; });

/// After a failure the pool has enough time in total, but its fullest processors do not.
using SaturatedPoolTest = FullPoolTest;

TEST_P(SaturatedPoolTest, LanesLeaveTheProcessorsThatFallBehind) {
  get_cluster().list_nodes(Role::video_processor).front()->host.pause();
  run_for(5s);
  std::map<std::pair<LeaseKey, Position>, Duration> arrival_times;
  Duration max_latency{};
  get_network().add_frame_observer([&](const auto&, const auto&, const Frame& frame) {
    const Duration now = run->get_simulation().get_time();
    dispatch_frame<SharedWork>(frame, [&](const SharedWork& message) {
      arrival_times[{message.work.lease, message.work.position}] = now;
    });
    dispatch_frame<WorkResult>(frame, [&](const WorkResult& result) {
      const auto found = arrival_times.find({result.lease, result.position});
      if (found != arrival_times.end()) max_latency = std::max(max_latency, now - found->second);
    });
  });
  run_for(20s);
  EXPECT_GT(max_latency, GetParam().work.cpu);
  EXPECT_LT((max_latency - GetParam().work.cpu) / 1ms, 150);
  expect_no_fallback(500ms);
}

INSTANTIATE_TEST_SUITE_P(Loads, SaturatedPoolTest,
                         testing::Values(PoolLoad{
                             "SmallLanes", 12, 17, {.cpu = 41'300us, .decode_cpu = 200us}, 1'300us}),
                         [](const auto& test) { return test.param.name; });

using SlowStageTest = ScriptedRunTest;

TEST_F(SlowStageTest, VideoStageThatBarelyReachesRealTimeRecoversAfterAPauseOfAllProcessors) {
  plan.cluster.policy.pipelines = {make_synthetic_pipeline()};
  StageConfig& stage = plan.cluster.policy.pipelines.front().stages.front().config;
  stage = make_synthetic_stage_config({.cpu = 33ms, .decode_cpu = 15ms, .startup = 500ms});
  // Admission would refuse the true cost.
  stage.cpu_per_unit = 20ms;
  plan.workloads.front().source.keyframe_interval = 2s;
  start_run();
  for (SimulatedNode* node : get_cluster().list_nodes(Role::video_processor)) node->host.pause();
  run_for(5s);
  for (SimulatedNode* node : get_cluster().list_nodes(Role::video_processor)) node->host.resume();
  run_for(10s);
  const auto raw_bundle_count = get_live_viewer().raw_bundle_count;
  EXPECT_GT(raw_bundle_count, 0);
  run_for(10s);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, raw_bundle_count);
  expect_live_viewer(2s);
}

}  // namespace
}  // namespace tracksplit
