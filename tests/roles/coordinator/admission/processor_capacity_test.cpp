#include "roles/coordinator/admission/processor_capacity.h"

#include <gmock/gmock.h>

#include "adapters/stage/synthetic_work.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<PoolNode> make_nodes(int node_count, int64_t core_count) {
  std::vector<PoolNode> nodes(node_count, {.capacity_microcores = core_count * 1'000'000});
  for (int index = 0; index < node_count; ++index) nodes[index].zone = std::to_string(index % 3);
  return nodes;
}

ChannelConfig expand_pipeline(const PipelineConfig& pipeline) {
  validate_pipeline(pipeline);
  return expand_request({.name = "news", .rates = {{33'333us, 3000}, {20ms, 64}}}, {pipeline}, 60s);
}

ChannelConfig make_channel(Duration cpu, Duration decode_cpu) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  pipeline.stages.front().config = make_synthetic_stage_config({.cpu = cpu, .decode_cpu = decode_cpu});
  return expand_pipeline(pipeline);
}

PipelineConfig make_model_pipeline(Duration cpu) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  pipeline.stages.front() = {
      .name = "detect",
      .source = Source::video,
      .config = {.kind = "model", .cpu_per_unit = cpu, .privacy = true, .decode_cpu_per_unit = 3ms},
      .thread_count = 1};
  pipeline.stages.push_back({.name = "video",
                             .source = Source::video,
                             .input = "detect",
                             .config = {.kind = "render", .cpu_per_unit = 10ms}});
  return pipeline;
}

TEST(ProcessorCapacity, SplitsOnlyWhereThatAdmitsMoreChannels) {
  const struct {
    int node_count;
    int core_count;
    Duration cpu;
    Duration decode_cpu;
    int expected_lane_count;
    int expected_channel_count;
  } cases[] = {{12, 2, 150ms, 1ms, 5, 4},
               {12, 2, 40ms, 200us, 7, 17},
               {100, 5, 150ms, 1ms, 0, 98},
               {4, 2, 5ms, 10us, 0, 34},
               {2, 2, 150ms, 1ms, 0, 0}};
  for (const auto& item : cases) {
    const ProcessorCapacity pool(make_nodes(item.node_count, item.core_count), {});
    const ChannelConfig config = choose_lanes(make_channel(item.cpu, item.decode_cpu), pool, {});
    EXPECT_EQ(get_lane_counts(config)["video"], item.expected_lane_count);
    EXPECT_EQ(pool.count_channels(config, {}, 1), item.expected_channel_count);
  }
}

TEST(ProcessorCapacity, StageWorkTakes85PercentOfNodesOfAnySize) {
  for (const int core_count : {1, 2, 3, 4, 6, 8, 12, 16, 32, 64}) {
    const ProcessorCapacity pool(make_nodes(100, core_count), {});
    const int64_t channel_count =
        pool.count_channels(choose_lanes(make_channel(150ms, 1ms), pool, {}), {}, 1);
    EXPECT_GE(channel_count * 4.5, 85 * core_count) << core_count;
  }
}

TEST(ProcessorCapacity, LanesLeaveTimeForTheSystemOnDedicatedMachines) {
  const struct {
    int core_count;
    double min_stage_share;
  } cases[] = {{1, 0.8}, {2, 0.81}, {4, 0.85}, {8, 0.85}, {16, 0.85}};
  for (const auto& [core_count, min_stage_share] : cases) {
    std::vector<PoolNode> nodes = make_nodes(140, core_count);
    for (PoolNode& node : nodes) node.capacity_microcores -= core_count == 1 ? 40'000 : 80'000;
    const ProcessorCapacity pool(nodes, {});
    const ChannelConfig config = choose_lanes(make_channel(150ms, 1ms), pool, {});
    EXPECT_GE(pool.count_channels(config, {}, 1) * 4.5, min_stage_share * 140 * core_count) << core_count;
    if (core_count == 2) {
      EXPECT_EQ(get_lane_counts(config)["video"], 8);
    }
  }
}

TEST(ProcessorCapacity, KeepsTheLargestFailureAndItsBacklogFree) {
  const std::pair<HeadroomPolicy, double> cases[] = {{{}, 108},
                                                     {{.spare_node_count = 4}, 97.6},
                                                     {{.spare_zone_count = 1}, 64},
                                                     {{.fraction = 0.2}, 86.4},
                                                     {{.max_node_utilization = 0.5}, 58}};
  for (const auto& [policy, expected_cores] : cases)
    EXPECT_NEAR(ProcessorCapacity(make_nodes(30, 4), policy).get_usable_microcores(), expected_cores * 1e6,
                100);
}

TEST(ProcessorCapacity, LargeHeadroomAdmitsThreeQuartersOfTheRest) {
  const std::pair<double, double> cases[] = {{0.5, 45}, {0.6, 36}, {0.72, 25.2}, {0.9, 9}};
  for (const auto& [fraction, expected_cores] : cases) {
    const ProcessorCapacity pool(make_nodes(30, 4), {.fraction = fraction});
    const int64_t channel_count = pool.count_channels(choose_lanes(make_channel(3ms, 0us), pool, {}), {}, 1);
    EXPECT_NEAR(0.09 * static_cast<double>(channel_count), expected_cores, 0.15) << fraction;
  }
}

TEST(ProcessorCapacity, MeasuredLoadBeyondTheDeclaredCostsIsNotAdmitted) {
  std::vector<PoolNode> nodes = make_nodes(30, 4);
  for (PoolNode& node : nodes) node.unreserved_microcores = 1'000'000;
  EXPECT_NEAR(ProcessorCapacity(nodes, {}).get_usable_microcores(), 78e6, 100);
}

TEST(ProcessorCapacity, ShortageAtTheTrackLimitNamesTracks) {
  PoolUsage usage;
  usage.count_track({.cost_microcores = 900'000}, 5);
  const std::vector<PoolNode> busy_nodes(
      3, {.capacity_microcores = 4'000'000, .unreserved_microcores = 3'000'000, .max_track_count = 2});
  EXPECT_STREQ(ProcessorCapacity(busy_nodes, {}).find_shortage(usage).value().resource, "tracks");
}

TEST(ProcessorCapacity, LargeTrackNeedsANodeAfterAFailure) {
  const ProcessorCapacity pool(make_nodes(4, 8), {});
  PoolUsage usage;
  usage.count_track({.cost_microcores = 4'100'000}, 3);
  usage.count_track({.cost_microcores = 100'000}, 40);
  EXPECT_FALSE(pool.find_shortage(usage));
  usage.count_track({.cost_microcores = 4'000'000}, 1);
  EXPECT_THAT(pool.find_shortage(usage).value().detail, HasSubstr("track_cores=4.000 after a failure"));
}

TEST(Lanes, SingleThreadedModelGetsLanesWithTimeToCatchUp) {
  const ChannelConfig config =
      choose_lanes(expand_pipeline(make_model_pipeline(153ms)), {make_nodes(4, 64), {}}, {});
  EXPECT_EQ(get_lane_counts(config), (LaneCounts{{"detect", 7}}));
  EXPECT_EQ(config.tracks[config.tracks[video_track].analyser.value()].name, "detect#0");
  EXPECT_EQ(config.tracks.back().lane, (Lane{6, 7}));
  EXPECT_NEAR(config.tracks.back().cost_microcores, 733'000, 200);
  EXPECT_TRUE(config.tracks[video_track].stage.privacy);
}

TEST(Lanes, RefusesTooSlowAModelAndABranchedChain) {
  EXPECT_THAT([] { expand_pipeline(make_model_pipeline(2s)); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("max_lane_count=32")));
  PipelineConfig pipeline = make_model_pipeline(150ms);
  pipeline.stages.push_back(
      {.name = "small", .source = Source::video, .input = "detect", .config = {.kind = "render"}});
  EXPECT_THAT([&] { validate_pipeline(pipeline); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("video_stage_count=3")));
}

}  // namespace
}  // namespace tracksplit
