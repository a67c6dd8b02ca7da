#include <nlohmann/json.hpp>

#include "bench/fault_observer.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using nlohmann::json;

constexpr const char* kill_at_two_seconds =
    "[[faults]]\nat_s = 2\naction = 'kill'\nrole = 'video_processor'\n";

double get_percentile_ms(const Histogram& histogram, double quantile) {
  return *histogram.get_percentile(quantile) / 1.0ms;
}

std::shared_ptr<FaultNotice> make_notice(const std::string& track_name) {
  auto notice = std::make_shared<FaultNotice>();
  notice->time = 2s;
  notice->applied_time = 2s;
  notice->channels[0].held_tracks[track_name] = {Term{1}, 1};
  return notice;
}

/// Frame 56 is the first that the default 150 ms of work leaves unfinished at 2 s.
Epoch get_epoch_after_kill(Stage stage, uint64_t sequence) {
  return {Term{1}, stage == Stage::video && sequence >= 56 ? 2U : 1U};
}

TEST(Figures, SeparateOverheadFromSeededWork) {
  VerifiedRun run("send_jitter_ms = 30\n[work.video]\njitter_ms = 40");
  const Measurements measured = run.measure_bundles(run.make_bundles());
  EXPECT_EQ(get_percentile_ms(measured.added_delay, 1), 2);
  EXPECT_GE(get_percentile_ms(measured.delay, 0), 152);
  EXPECT_NEAR(get_percentile_ms(measured.delay, 1), 190, 2.1);
  EXPECT_EQ(measured.delivered_unit_count, 180 + 2 * 300);
}

TEST(Figures, StallCountsAsGapDelayAndRecovery) {
  VerifiedRun run(kill_at_two_seconds);
  run.notice = make_notice("video");
  run.stall = {2s, 2400ms};
  const Measurements measured = run.measure_bundles(run.make_bundles(get_epoch_after_kill));
  // Frame 55 is sent at 1833.333 ms and arrives 152.05 ms later.
  EXPECT_EQ(measured.output_gap, 2400ms - 1'985'383us);
  EXPECT_EQ(measured.faults[0].output_gap, measured.output_gap);
  EXPECT_EQ(measured.faults[0].recovery, 400ms);
  EXPECT_EQ(measured.delay.maximum, 2400ms - 1'866'666us);
}

TEST(Figures, RecoveryIsZeroForTrackThatWasNeverInterrupted) {
  VerifiedRun run(std::string("playout_delay_ms = 800\n") + kill_at_two_seconds);
  run.notice = make_notice("video");
  EXPECT_EQ(run.measure_bundles(run.make_bundles(get_epoch_after_kill)).faults[0].recovery, 0us);
}

TEST(Figures, RecoveryLastsUntilFallbackEnds) {
  VerifiedRun run(kill_at_two_seconds);
  run.notice = make_notice("video");
  const Measurements measured = run.measure_bundles(run.make_bundles([](Stage stage, uint64_t sequence) {
    return stage == Stage::video && sequence >= 56 && sequence < 90 ? Epoch{}
                                                                    : get_epoch_after_kill(stage, sequence);
  }));
  EXPECT_EQ(measured.faults[0].recovery, 1'152'050us);
  EXPECT_EQ(measured.faults[0].fallback_count, 34);
  EXPECT_EQ(measured.worst_track_fallback_ratio, 34.0 / 180);
}

TEST(Figures, PublisherDowntimeIsSubtracted) {
  VerifiedRun run("[[faults]]\nat_s = 2\naction = 'pause'\nrole = 'publisher'\nduration_s = 3");
  run.stall = {2150ms, 5152ms};
  const Measurements measured = run.measure_bundles(run.make_bundles());
  EXPECT_LT(measured.output_gap, 40ms);
  EXPECT_LT(measured.delay.maximum, 153ms);
  EXPECT_EQ(measured.violations.get_total_count(), 0);
}

TEST(Figures, ReplayedFramesCountAsJoinTimeNotAsDelay) {
  VerifiedRun run;
  const auto bundles = run.make_bundles();
  ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::audience, 3s);
  for (size_t index = 60; index <= 86; ++index) meter.handle_bundle(bundles[index], 3020ms);
  meter.handle_bundle(bundles[87], 3060ms);
  EXPECT_EQ(run.recorder.measurements.join_delay.maximum, 20ms);
  EXPECT_EQ(run.recorder.measurements.delay.get_sample_count(), 1);
  EXPECT_EQ(run.recorder.measurements.delay.maximum, 160ms);
}

TEST(Figures, GapThatNeverEndsLastsUntilPublisherStops) {
  VerifiedRun run;
  ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::audience, 0s);
  meter.handle_bundle(run.make_bundles()[0], 1s);
  meter.close(30s);
  EXPECT_EQ(run.recorder.measurements.output_gap, 5s);
}

json make_merger_status(const std::string& name, Term term, const std::string& video_processor) {
  const auto make_track = [](const std::string& track, const std::string& processor) {
    return json{{"name", track}, {"processor", processor}, {"epoch", {1, 1}}};
  };
  const json tracks{make_track("video", video_processor), make_track("translate.es", "audio-0"),
                    make_track("translate.fr", "audio-1"), make_track("captions", "audio-0")};
  return {{"name", name},
          {"channels", json::array({{{"name", "channel-0"},
                                     {"incarnation", 7},
                                     {"state", "leader"},
                                     {"term", term},
                                     {"tracks", tracks}}})}};
}

TEST(Figures, BystandersAreOutputsThatDoNotUseTheTarget) {
  VerifiedRun run(kill_at_two_seconds, "['es', 'fr']");
  FaultObserver observer(run.plan, run.cluster,
                         [&](const auto& notice) { run.recorder.handle_fault(*notice); });
  observer.handle_before_event({.nodes = {{.name = "audio-0", .role = Role::audio_processor}}},
                               read_lease_snapshot({make_merger_status("merger-0", Term{1}, "video-0")}), 2s);
  const ViewerMeter spanish(run.recorder, run.channel, 0, ViewerKind::audience, 0s);
  const ViewerMeter french(run.recorder, run.channel, 1, ViewerKind::audience, 0s);
  EXPECT_FALSE(spanish.is_bystander(3s));
  EXPECT_TRUE(french.is_bystander(3s));
  EXPECT_FALSE(french.is_bystander(3s, Stage::captions));
  EXPECT_FALSE(french.is_bystander(4s));
}

TEST(Figures, MovedTracksFollowTheNewestLeader) {
  VerifiedRun run(kill_at_two_seconds);
  FaultObserver observer(run.plan, run.cluster, [](const auto&) {});
  const json former_leader = make_merger_status("merger-0", Term{1}, "video-0");
  observer.handle_before_event({}, read_lease_snapshot({former_leader}), 2s);
  observer.count_moved_tracks(
      read_lease_snapshot({make_merger_status("merger-1", Term{2}, "video-1"), former_leader, json()}), 5s);
  EXPECT_EQ(observer.get_outcomes()[0].moved_track_count, 1);
}

TEST(Histogram, PercentileIsAnUpperBoundWithinOnePercent) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile(0.5), std::nullopt);
  Histogram other;
  for (int64_t value = 1; value <= 10'000; ++value) (value % 2 == 0 ? histogram : other).add(value * 1ms);
  histogram.merge(other);
  for (const double quantile : {0.001, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(get_percentile_ms(histogram, quantile), quantile * 10'000);
    EXPECT_LE(get_percentile_ms(histogram, quantile), quantile * 10'100);
  }
}

TEST(SequenceSet, MatchesOrderedSet) {
  std::array<SequenceSet, 2> sets;
  std::array<std::set<uint64_t>, 2> expected_sets;
  for (uint64_t step = 0; step < 600; ++step) {
    const uint64_t sequence = combine_keys(1, step) % 200;
    ASSERT_EQ(sets[step % 2].insert(sequence), expected_sets[step % 2].insert(sequence).second);
    const auto is_in_second = [&](uint64_t member) { return expected_sets[1].contains(member); };
    const size_t common_count = std::ranges::count_if(expected_sets[0], is_in_second);
    ASSERT_EQ(sets[0].intersect(sets[1]).size(), common_count);
    ASSERT_EQ(sets[0].subtract(sets[1]).size(), expected_sets[0].size() - common_count);
  }
}

}  // namespace
}  // namespace tracksplit::bench
