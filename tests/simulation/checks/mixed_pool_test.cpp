#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Decoding costs as much as processing, so tracks with this work are never split.
constexpr SyntheticWork indivisible_work{.cpu = 10ms, .decode_cpu = 10ms};

/// The parameter is the index of the processor that fails.
class MixedPoolTest : public ScriptedRunTest, public testing::WithParamInterface<size_t> {
 protected:
  void start_channels(size_t node_count, const SyntheticWork& work, const std::vector<int>& frame_rates) {
    plan.cluster.policy.pipelines.front().stages.front().config = make_synthetic_stage_config(work);
    plan.cluster.node_counts[Role::video_processor] = node_count;
    plan.cluster.processor_core_count = 1;
    plan.workloads.front().request.languages = {"es"};
    plan.workloads.resize(frame_rates.size(), plan.workloads.front());
    for (size_t index = 0; index < frame_rates.size(); ++index) {
      plan.workloads[index].request.name += std::to_string(index);
      plan.workloads[index].request.rates.video.unit_interval = Duration(1s) / frame_rates[index];
    }
    start_run([this](const auto&, const auto&, const Frame& frame) {
      dispatch_frame<OfferLease>(frame, [&](const OfferLease& offer) { ++offer_counts[offer.eviction]; });
    });
  }

  SimulatedNode& get_processor(size_t index) {
    return *get_cluster().list_nodes(Role::video_processor).at(index);
  }

  void restart_each_processor_beside_large_track() {
    plan.workloads.front().source.keyframe_interval = 100ms;
    std::vector<int> frame_rates(17, 10);
    frame_rates.push_back(80);
    start_channels(4, indivisible_work, frame_rates);
    offer_counts.clear();
    for (size_t offset = 0; offset < 4; ++offset) {
      SimulatedNode& node = get_processor((GetParam() + offset) % 4);
      SimulatedCluster::kill_node(node);
      run_for(2s);
      get_cluster().start_node(node);
      run_for(4s);
    }
  }

  void expect_no_fallback(Duration max_gap) {
    run_for(4s);
    finish_run();
    for (const ChannelWorkload& workload : run->get_workloads()) {
      ASSERT_FALSE(workload.get_viewers().empty());
      EXPECT_EQ(workload.get_viewers().front().raw_bundle_count, 0);
      EXPECT_LT(workload.get_viewers().front().longest_gap / 1ms, max_gap / 1ms);
    }
    EXPECT_EQ(offer_counts[Eviction::lower_channels], 0);
  }

  std::map<Eviction, int> offer_counts;
};

TEST_P(MixedPoolTest, LanesOfFourFrameRatesSurviveAFailure) {
  start_channels(24, {.cpu = 60ms, .delay = 10ms, .decode_cpu = 300us},
                 {15, 15, 15, 15, 24, 24, 24, 30, 30, 60, 60});
  SimulatedCluster::kill_node(get_processor(5 * GetParam()));
  expect_no_fallback(400ms);
}

TEST_P(MixedPoolTest, ConcurrentStartsFillThePool) {
  plan.seed = GetParam();
  plan.workloads.front().may_be_refused = true;
  start_channels(12, {.cpu = 30ms, .decode_cpu = 150us}, {60, 50, 50, 30, 25, 25, 24, 24, 15, 15});
  run_for(2s);
  for (const ChannelWorkload& workload : run->get_workloads()) EXPECT_FALSE(workload.lacks_capacity());
  expect_no_fallback(400ms);
}

TEST_P(MixedPoolTest, TrackThatNearlyFillsACoreWorksOffItsBacklog) {
  start_channels(8, {.cpu = 60ms, .delay = 10ms, .decode_cpu = 300us}, {15});
  offer_counts.clear();
  const auto set_paused = [&](bool is_paused) {
    for (SimulatedNode* node : get_cluster().list_nodes(Role::video_processor))
      is_paused ? node->host.pause() : node->host.resume();
  };
  set_paused(true);
  run_for(100ms * GetParam());
  set_paused(false);
  run_for(3s);
  EXPECT_LE(offer_counts[Eviction::none], 2);
  expect_no_fallback(400ms);
}

TEST_P(MixedPoolTest, SmallTracksMoveAwayForTheFailoverOfALargeOne) {
  // With zones, the small tracks may leave a restarted processor empty enough for the large one.
  plan.cluster.zone_count = 1;
  restart_each_processor_beside_large_track();
  EXPECT_GT(offer_counts[Eviction::smaller_tracks], 0);
  expect_no_fallback(800ms);
}

TEST_P(MixedPoolTest, LargeTrackFailsOverInAFullPoolOfSeveralZones) {
  restart_each_processor_beside_large_track();
  expect_no_fallback(800ms);
}

TEST_P(MixedPoolTest, OnlyTheLowestChannelsFallBackInAShortage) {
  plan.workloads.front().source.keyframe_interval = 100ms;
  start_channels(5, indivisible_work, std::vector(8, 40));
  for (const size_t index : {GetParam(), GetParam() + 1}) SimulatedCluster::kill_node(get_processor(index));
  run_for(3s);
  std::map<ChannelId, uint64_t> raw_counts;
  for (const ChannelWorkload& workload : run->get_workloads())
    raw_counts[workload.get_current_incarnation()] = workload.get_viewers().at(0).raw_bundle_count;
  run_for(2s);
  for (const ChannelWorkload& workload : run->get_workloads()) {
    const auto entry = raw_counts.find(workload.get_current_incarnation());
    const ptrdiff_t age_index = std::distance(raw_counts.begin(), entry);
    EXPECT_EQ(workload.get_viewers().front().raw_bundle_count > entry->second, age_index >= 6) << age_index;
    EXPECT_EQ(entry->second > 0, age_index >= 6) << age_index;
  }
  get_cluster().start_node(get_processor(GetParam()));
  finish_run();
}

INSTANTIATE_TEST_SUITE_P(Processors, MixedPoolTest, testing::Values(1, 2));

}  // namespace
}  // namespace tracksplit
