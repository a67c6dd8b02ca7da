#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_renditions.h"
#include "roles/processor/processor_fixture.h"

namespace tracksplit {
namespace {

constexpr uint8_t replay_keyframe = unit_flags::keyframe | unit_flags::decode_only;
/// Two network hops and the modelled cost of copying payloads.
constexpr Duration transit_time = 2ms;

void send_replay(RecordingMerger& merger, const OfferLease& offer, Position frame_count) {
  for (Position position{}; position < frame_count; ++position) {
    merger.send(
        make_work(offer, position, position == Position{} ? replay_keyframe : unit_flags::decode_only));
  }
}

TEST(SyntheticStage, VideoResultsMatchTheCheckersRecomputation) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1, {.seed = 9});
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  const std::vector<uint8_t> input_flags{
      replay_keyframe, unit_flags::decode_only, 0, 0, unit_flags::keyframe, 0};
  std::vector<Bytes> expected_payloads;
  uint64_t state = 0;
  for (Position position{}; position < Position{input_flags.size()}; ++position) {
    const Work work = make_work(offer, position, input_flags[to_integer(position)]);
    cluster.merger.send(work);
    state = advance_decoder_state(state, work.unit.has_flag(unit_flags::keyframe), work.unit.checksum);
    expected_payloads.push_back(generate_payload(
        derive_result_key(derive_track_key(9, "channel1", "track"), offer.lease.epoch, state),
        work.unit.payload.size()));
  }
  cluster.simulation.run_for(100ms);
  std::map<Position, int> result_flags;
  for (const auto& [time, result] : cluster.merger.results[offer.lease]) {
    EXPECT_EQ(result.payload, expected_payloads.at(to_integer(result.position)));
    EXPECT_EQ(result.checksum, compute_checksum(result.payload));
    result_flags[result.position] = result.flags;
  }
  EXPECT_EQ(result_flags, (std::map<Position, int>{{Position{2}, unit_flags::keyframe},
                                                   {Position{3}, 0},
                                                   {Position{4}, unit_flags::keyframe},
                                                   {Position{5}, 0}}));
}

TEST(SyntheticStage, LowerRenditionsStayWithinTheirReservation) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1, {.has_lower_renditions = true});
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  for (Position position{}; position < Position{60}; ++position)
    cluster.merger.send(make_work(offer, position, position == Position{} ? unit_flags::keyframe : 0));
  cluster.simulation.run_for(100ms);
  ASSERT_EQ(cluster.merger.results[offer.lease].size(), 60);
  std::array<int, max_rendition_count> keyframe_counts{};
  size_t appended_size = 0;
  for (const auto& [time, result] : cluster.merger.results[offer.lease]) {
    const FrameRenditions renditions =
        split_synthetic_frame({.flags = result.flags, .payload = result.payload});
    ASSERT_EQ(renditions.size(), max_rendition_count);
    EXPECT_EQ(renditions[0].payload.size(), make_work(offer, result.position).unit.payload.size());
    appended_size += result.payload.size() - renditions[0].payload.size();
    for (size_t index = 0; index < renditions.size(); ++index)
      keyframe_counts[index] += renditions[index].has_flag(unit_flags::keyframe) ? 1 : 0;
  }
  EXPECT_EQ(keyframe_counts, (std::array{1, 1, 4}));
  const size_t reserved_size = size_t{2} * get_lower_rendition_kbps(offer.track.stage, {}) * 1000 / 8;
  EXPECT_LE(appended_size, reserved_size);
  EXPECT_GT(appended_size, reserved_size * 4 / 5);
}

TEST(SyntheticStage, AudioResultsDependOnTheirOwnInputAndArriveAfterTheirSeededDelay) {
  ProcessorCluster cluster(1, Source::audio);
  const SyntheticWork work{.delay = 20ms, .jitter = 100ms};
  const OfferLease offer = make_offer(1, work, 1000, Source::audio);
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  const Duration start_time = cluster.simulation.get_time();
  for (Position position{}; position < Position{50}; ++position)
    cluster.merger.send(make_work(offer, position));
  cluster.simulation.run_for(200ms);
  ASSERT_EQ(cluster.merger.results[offer.lease].size(), 50);
  const uint64_t track_key = derive_track_key(work.seed, "channel1", "track");
  for (const auto& [time, result] : cluster.merger.results[offer.lease]) {
    const Unit input = make_work(offer, result.position).unit;
    EXPECT_TRUE(
        matches_keystream(derive_result_key(track_key, offer.lease.epoch, input.checksum), result.payload));
    const Duration overhead = time - start_time - compute_synthetic_delay(work, track_key, input.timestamp);
    EXPECT_GE(overhead, 0us);
    EXPECT_LE(overhead, transit_time);
  }
}

TEST(SyntheticStage, FramesOfOneTrackRunInParallelAfterTheReplay) {
  ProcessorCluster cluster(5);
  const OfferLease offer = make_offer(1, {.cpu = 10ms, .decode_cpu = 1ms});
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  const Duration start_time = cluster.simulation.get_time();
  send_replay(cluster.merger, offer, Position{20});
  for (Position position{20}; position < Position{25}; ++position)
    cluster.merger.send(make_work(offer, position));
  cluster.simulation.run_for(100ms);
  ASSERT_EQ(cluster.merger.results[offer.lease].size(), 5);
  for (const auto& [time, result] : cluster.merger.results[offer.lease]) {
    EXPECT_GE(time - start_time, 30ms);
    EXPECT_LE(time - start_time, 30ms + transit_time);
  }
}

TEST(SyntheticStage, ProbeIsAnsweredWhenTheReplayIsConsumed) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1, {.decode_cpu = 1ms});
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  send_replay(cluster.merger, offer, Position{20});
  cluster.merger.send(ProbeLease{offer.lease});
  cluster.simulation.run_for(19ms);
  EXPECT_EQ(cluster.merger.answers[offer.lease], "accepted");
  cluster.simulation.run_for(1ms + transit_time);
  EXPECT_EQ(cluster.merger.answers[offer.lease], "warm");
  EXPECT_TRUE(cluster.merger.results.empty());
}

TEST(SyntheticStage, ReplaysAndBacklogsYieldToALiveTrack) {
  ProcessorCluster cluster;
  const SyntheticWork work{.cpu = 1ms, .decode_cpu = 500us};
  const OfferLease live = make_offer(1, work, 30'000);
  const OfferLease backlog = make_offer(2, work, 30'000);
  ASSERT_EQ(cluster.merger.offer_lease(live), "accepted");
  cluster.merger.send(backlog);
  for (Position position{}; position < Position{100}; ++position)
    cluster.merger.send(make_work(backlog, position));
  for (uint64_t channel = 3; channel < 8; ++channel) {
    cluster.merger.send(make_offer(channel, work, 30'000));
    send_replay(cluster.merger, make_offer(channel), Position{60});
  }
  // The other tracks have queued 250 ms of work.
  for (Position position{}; position < Position{7}; ++position) {
    cluster.simulation.run_for(25ms);
    cluster.merger.send(make_work(live, position));
    cluster.simulation.run_for(2ms + transit_time);
    EXPECT_EQ(cluster.merger.results[live.lease].size(), to_integer(position) + 1);
  }
  cluster.simulation.run_for(60ms);
  EXPECT_EQ(cluster.merger.results[backlog.lease].size(), 100);
}

TEST(SyntheticStage, LiveWorkThatSaturatesTheCoreDoesNotStarveAReplay) {
  ProcessorCluster cluster;
  const OfferLease live = make_offer(1, {.cpu = 1ms}, 500'000);
  const OfferLease replay = make_offer(2, {.decode_cpu = 500us}, 100'000);
  ASSERT_EQ(cluster.merger.offer_lease(live), "accepted");
  Position position{};
  const PeriodicTimer sender(cluster.merger.host, 1ms,
                             [&] { cluster.merger.send(make_work(live, position++)); });
  cluster.simulation.run_for(10ms);
  ASSERT_EQ(cluster.merger.offer_lease(replay), "accepted");
  send_replay(cluster.merger, replay, Position{20});
  cluster.merger.send(ProbeLease{replay.lease});
  EXPECT_TRUE(
      cluster.simulation.run_until([&] { return cluster.merger.answers[replay.lease] == "warm"; }, 200ms));
}

TEST(SyntheticStage, WorkOfAReleasedLeaseIsSkipped) {
  ProcessorCluster cluster;
  // The test would time out if this work ran.
  const OfferLease offer = make_offer(1, {.cpu = 1h});
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  cluster.host.pause();
  cluster.merger.send(make_work(offer, Position{}));
  cluster.merger.send(ReleaseLease{offer.lease});
  cluster.simulation.run_for(10ms);
  cluster.host.resume();
  cluster.simulation.run_for(100ms);
  EXPECT_EQ(cluster.merger.load->reserved.track_count, 0);
  EXPECT_TRUE(cluster.merger.results.empty());
}

}  // namespace
}  // namespace tracksplit
