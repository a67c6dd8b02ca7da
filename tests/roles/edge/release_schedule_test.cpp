#include "roles/edge/release_schedule.h"

#include <gtest/gtest.h>

#include <functional>

namespace tracksplit {
namespace {

constexpr Duration playout_delay = 8s;
constexpr Duration stream_duration = 20s;

/// Consecutive bundles, `step` apart, whose units each last `duration`.
struct BundleRun {
  Duration start{};
  Duration end = stream_duration;
  Duration step = 20ms;
  Duration duration = step;
};

struct ScheduleCase {
  std::string name;
  std::vector<BundleRun> runs;
  std::function<Duration(Duration timestamp)> get_arrival_time;
  /// From the arrival to the release.
  Duration min_hold_time{};
  /// Every bundle leaves at its timestamp plus the delay.
  bool is_hidden = false;
  bool is_delay_enforced = false;
};

BundleArrival make_arrival(Instant time, Duration timestamp, Duration duration,
                           bool is_delay_enforced = false) {
  BundleArrival arrival{{}, is_delay_enforced, SourceTime(timestamp), duration};
  arrival.units.audio = {time, arrival.timestamp};
  return arrival;
}

Duration delay_by_stall(Duration timestamp) { return timestamp >= 3900ms && timestamp < 7s ? 7s : timestamp; }

Duration delay_by_congestion(Duration timestamp) {
  return timestamp >= 4s && timestamp < 8s ? std::min<Duration>(4s + (timestamp - 4s) * 10, 8s) : timestamp;
}

std::vector<ScheduleCase> list_cases() {
  return {
      {"Stall", {{}}, delay_by_stall, playout_delay / 2, true},
      {"StallWithDroppedFrames",
       {{0s, 4320ms, 40ms}, {4320ms, 7s}, {7s, stream_duration, 40ms}},
       delay_by_stall,
       playout_delay / 2,
       true},
      {"StallOfSlidesWithoutAudio", {{.step = 1s}}, delay_by_stall, playout_delay / 2, true},
      {"Congestion", {{}}, delay_by_congestion, playout_delay / 2, true},
      {"Jitter",
       {{}},
       [](Duration timestamp) { return timestamp + timestamp / 20ms % 7 * 2ms; },
       playout_delay - 12ms,
       true},
      {"Pause",
       {{}},
       [](Duration timestamp) { return timestamp + (timestamp >= 4s ? 3s : 0s); },
       playout_delay},
      {"TimestampStepAfterAPause",
       {{0s, 4400ms}, {7400ms}},
       [](Duration timestamp) { return timestamp >= 4s && timestamp < 7s ? timestamp + 3s : timestamp; },
       playout_delay},
      {"SmallTimestampStepsAfterAPause",
       {{0s, 5s}, {5s, 8200ms, 320ms, 20ms}, {8200ms}},
       [](Duration timestamp) -> Duration {
         if (timestamp < 4s || timestamp >= 8200ms) return timestamp;
         return timestamp < 5s ? timestamp + 3s : 8s + (timestamp - 5s) / 16;
       },
       playout_delay},
      {"BurstAfterALongPause",
       {{}},
       [](Duration timestamp) { return timestamp >= 4s && timestamp < 12s ? 12s : timestamp; },
       playout_delay / 2},
      {"BurstAtTheStart",
       {{}},
       [](Duration timestamp) { return std::max<Duration>(timestamp, 5s); },
       playout_delay},
      {"PublisherAtTwiceRealTime", {{}}, [](Duration timestamp) { return timestamp / 2; }, playout_delay},
      {"StallUnderAnEnforcedDelay", {{}}, delay_by_stall, playout_delay, false, true},
      {"CongestionUnderAnEnforcedDelay", {{}}, delay_by_congestion, playout_delay, false, true},
  };
}

class ReleaseScheduleTest : public testing::TestWithParam<ScheduleCase> {};
INSTANTIATE_TEST_SUITE_P(, ReleaseScheduleTest, testing::ValuesIn(list_cases()),
                         [](const auto& info) { return info.param.name; });

TEST_P(ReleaseScheduleTest, BundlesLeaveOnTime) {
  const ScheduleCase& test_case = GetParam();
  std::vector<BundleArrival> arrivals;
  for (const BundleRun& run : test_case.runs) {
    for (Duration timestamp = run.start; timestamp < run.end; timestamp += run.step) {
      arrivals.push_back(make_arrival(Instant(test_case.get_arrival_time(timestamp)), timestamp, run.duration,
                                      test_case.is_delay_enforced));
    }
  }
  ReleaseSchedule schedule(0, playout_delay);
  size_t added_count = 0;
  size_t released_count = 0;
  for (Instant now; released_count < arrivals.size(); now += 1ms) {
    for (; added_count < arrivals.size() && arrivals[added_count].units.audio->time <= now; ++added_count)
      schedule.add_bundle(arrivals[added_count], now);
    for (; released_count < added_count && schedule.get_release_time(released_count, 0) <= now;
         schedule.drop_bundles_before(++released_count)) {
      const BundleArrival& arrival = arrivals[released_count];
      const Duration timestamp = arrival.timestamp.time_since_epoch();
      SCOPED_TRACE(testing::Message() << "timestamp_ms=" << timestamp / 1ms);
      ASSERT_GE((now - arrival.units.audio->time) / 1ms, test_case.min_hold_time / 1ms);
      ASSERT_LE((now - arrival.units.audio->time) / 1ms, playout_delay / 1ms);
      if (!test_case.is_hidden) continue;
      ASSERT_NEAR((now.time_since_epoch() - timestamp) / 1ms, playout_delay / 1ms, 12);
    }
  }
}

TEST(ReleaseSchedule, FollowsThePublishersClockOverHoursAndIgnoresJitter) {
  for (const int drift_ppm : {-200, 200}) {
    ReleaseSchedule schedule(0, 800ms);
    const auto get_due_time = [&](int64_t index) {
      return Instant(1h + index * 40ms + Duration(index * 40ms) * drift_ppm / 1'000'000);
    };
    for (int64_t index = 0; index < int64_t{3} * 3600 * 25; ++index) {
      const Instant now = get_due_time(index) + index % 7 * 5ms;
      schedule.add_bundle(make_arrival(now, index * 40ms, 40ms), now);
      if (index < 18) continue;
      ASSERT_LT(std::chrono::abs(schedule.get_release_time(index - 18, 0) - get_due_time(index - 18) - 800ms),
                3ms)
          << "index=" << index;
      schedule.drop_bundles_before(index - 18);
    }
  }
}

/// Returns the release time less the delay of the slide at 4 s, which follows one at 0 s.
Duration schedule_slide(Duration video_lag, const std::function<Duration(Duration)>& get_arrival_time) {
  ReleaseSchedule schedule(0, playout_delay);
  for (Duration timestamp{}; timestamp < 8s; timestamp += 20ms) {
    BundleArrival arrival = make_arrival(Instant(get_arrival_time(timestamp)), timestamp, 20ms);
    if (timestamp % 4s == 0s)
      arrival.units.video = {Instant(get_arrival_time(timestamp + video_lag)), arrival.timestamp};
    schedule.add_bundle(arrival, Instant(get_arrival_time(timestamp + video_lag)));
  }
  return schedule.get_release_time(4s / 20ms, 0).time_since_epoch() - playout_delay;
}

TEST(ReleaseSchedule, AudioShowsTheStallOfASlide) {
  EXPECT_EQ(schedule_slide(0ms, delay_by_stall), 4s);
  EXPECT_EQ(schedule_slide(300ms, delay_by_stall), 4300ms);
}

TEST(ReleaseSchedule, DelayCountsFromTheArrivalOfALaggingSource) {
  EXPECT_EQ(schedule_slide(300ms, [](Duration timestamp) { return timestamp; }), 4300ms);
  EXPECT_EQ(schedule_slide(300ms, [](Duration timestamp) { return timestamp + (timestamp < 2s ? 0s : 1s); }),
            5300ms);
}

TEST(ReleaseSchedule, StallOfTheAudioDoesNotAdvanceALaggingFrameThatArrivesAfterIt) {
  constexpr Duration video_lag = 260ms;
  // The publisher pauses for 1 s at timestamp 2 s, and its first 140 ms then stall.
  const auto get_arrival_time = [](Duration timestamp) {
    return Instant(timestamp < 2s ? timestamp : std::max<Duration>(timestamp, 2140ms) + 1s);
  };
  ReleaseSchedule schedule(0, playout_delay);
  for (Duration timestamp{}; timestamp < 4s; timestamp += 40ms) {
    BundleArrival arrival = make_arrival(get_arrival_time(timestamp), timestamp, 40ms);
    const Instant frame_time = Instant(timestamp + video_lag + (timestamp < 2s ? 0s : 1s));
    arrival.units.video = {frame_time, arrival.timestamp};
    schedule.add_bundle(arrival, frame_time);
  }
  EXPECT_EQ(schedule.get_release_time(2s / 40ms, 0), Instant(3s + video_lag + playout_delay));
}

TEST(ReleaseSchedule, StepBetweenSessionsIsNoCatchingUpIfPairingHidesIt) {
  ReleaseSchedule schedule(0, playout_delay);
  const auto add_bundle = [&](Duration time, Duration frame_time, Duration packet_time) {
    BundleArrival arrival = make_arrival(Instant(time), frame_time, 60ms);
    arrival.units.audio->timestamp = SourceTime(packet_time);
    schedule.add_bundle(arrival, Instant(time));
  };
  add_bundle(0ms, 30ms, 0ms);
  // The publisher pauses for 200 ms. Its successor then starts 100 ms after the end of that packet.
  add_bundle(260ms, 90ms, 60ms);
  add_bundle(320ms, 220ms, 220ms);
  add_bundle(380ms, 280ms, 280ms);
  EXPECT_GE(schedule.get_playout_time(1), Instant(260ms + playout_delay - max_skew));
}

TEST(ReleaseSchedule, OutputDelayAddsToThePlayoutDelay) {
  ReleaseSchedule schedule(7, 2s, {0s, 5s});
  schedule.add_bundle(make_arrival(Instant(10s), 0s, 20ms), Instant(10s));
  EXPECT_EQ(schedule.get_release_time(7, 0), Instant(12s));
  EXPECT_EQ(schedule.get_release_time(7, 1), Instant(17s));
}

}  // namespace
}  // namespace tracksplit
