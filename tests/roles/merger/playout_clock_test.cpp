#include "roles/merger/playout_clock.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

constexpr Duration playout_delay = 8s;
constexpr Duration stream_duration = 20s;

/// Feeds a PlayoutClock with units, and computes when an edge that subscribes at any time could release them.
class PlayoutArrivalTest : public testing::Test {
 protected:
  struct TimedUnit {
    Unit unit;
    Instant arrival_time;
    Instant release_time = Instant::max();
  };

  void add_units(Source source, Duration interval, Duration start = 0s, Duration end = stream_duration) {
    for (Duration timestamp = start; timestamp < end; timestamp += interval)
      units.push_back({{.source = source, .timestamp = SourceTime(timestamp), .duration_us = 20'000}});
  }

  void observe_units(const std::function<Duration(Duration timestamp)>& get_arrival_time) {
    std::ranges::stable_sort(units, {}, [](const TimedUnit& item) { return item.unit.timestamp; });
    for (TimedUnit& item : units)
      item.arrival_time = Instant(get_arrival_time(item.unit.timestamp.time_since_epoch()));
    PlayoutClock clock;
    size_t arrived_count = 0;
    for (Instant now; now < Instant(3 * stream_duration); now += 20ms) {
      for (; arrived_count < units.size() && units[arrived_count].arrival_time <= now; ++arrived_count)
        clock.observe_record(config, UnitRecord{Position{}, units[arrived_count].unit}, now);
      for (TimedUnit& item : std::span(units).first(arrived_count)) {
        if (item.release_time > now &&
            clock.compute_hold_time(item.unit.timestamp, playout_delay, now) == 0us)
          item.release_time = now;
      }
    }
  }

  void expect_constant_delay() const {
    for (const TimedUnit& item : units) {
      const Duration timestamp = item.unit.timestamp.time_since_epoch();
      ASSERT_NEAR((item.release_time.time_since_epoch() - timestamp) / 1ms, playout_delay / 1ms, 120)
          << "timestamp_ms=" << timestamp / 1ms;
    }
  }

  void expect_min_hold_time(Duration min_hold_time) const {
    for (const TimedUnit& item : units) {
      ASSERT_GE((item.release_time - item.arrival_time) / 1ms, min_hold_time / 1ms)
          << "timestamp_ms=" << item.unit.timestamp.time_since_epoch() / 1ms;
    }
  }

  static Duration delay_by_stall(Duration timestamp) {
    return timestamp >= 3900ms && timestamp < 7s ? 7s : timestamp;
  }

  ChannelConfig config{.request = {.playout_delay = playout_delay}};
  std::vector<TimedUnit> units;
};

TEST_F(PlayoutArrivalTest, LaggingAudioOfABacklogKeepsItsDelay) {
  constexpr Duration audio_lag = 300ms;
  const auto make_record = [](Source source, Duration timestamp) {
    return UnitRecord{Position{},
                      {.source = source, .timestamp = SourceTime(timestamp), .duration_us = 20'000}};
  };
  PlayoutClock clock;
  for (Duration time = audio_lag; time <= 2s; time += 20ms) {
    clock.observe_record(config, make_record(Source::video, time), Instant(time));
    clock.observe_record(config, make_record(Source::audio, time - audio_lag), Instant(time));
  }
  for (Duration time = 2020ms; time <= 3s; time += 20ms) {
    clock.observe_old_record(make_record(Source::video, time), Instant(3s));
    clock.observe_old_record(make_record(Source::audio, time - audio_lag), Instant(3s));
  }
  EXPECT_EQ(clock.compute_hold_time(SourceTime(1900ms), playout_delay, Instant(3s)) / 1ms,
            (1900ms + audio_lag + playout_delay - 3s) / 1ms);
}

TEST_F(PlayoutArrivalTest, LateUnitsOfABacklogDoNotInheritTheEarlierOffset) {
  const auto make_record = [](Duration timestamp) {
    return UnitRecord{Position{},
                      {.source = Source::video, .timestamp = SourceTime(timestamp), .duration_us = 20'000}};
  };
  PlayoutClock clock;
  for (Duration time{}; time <= 2s; time += 20ms)
    clock.observe_record(config, make_record(time), Instant(time));
  clock.observe_old_record(make_record(2020ms), Instant(3s));
  clock.observe_old_record(ArrivalRecord{.shift = 980ms}, Instant(3s));
  for (Duration time = 2040ms; time <= 3s; time += 20ms)
    clock.observe_old_record(make_record(time), Instant(3s));
  for (const Duration timestamp : {2020ms, 2500ms})
    EXPECT_EQ(clock.compute_hold_time(SourceTime(timestamp), playout_delay, Instant(3s)), playout_delay);
}

TEST_F(PlayoutArrivalTest, StallWithDroppedFramesIsHidden) {
  add_units(Source::audio, 20ms);
  add_units(Source::video, 40ms, 0s, 4300ms);
  add_units(Source::video, 40ms, 7s);
  observe_units(delay_by_stall);
  expect_constant_delay();
}

TEST_F(PlayoutArrivalTest, StallOfSlidesIsHidden) {
  add_units(Source::audio, 20ms);
  add_units(Source::video, 4s);
  observe_units(delay_by_stall);
  expect_constant_delay();
}

TEST_F(PlayoutArrivalTest, StallOfSlidesWithoutAudioIsHidden) {
  config.request.rates.video.unit_interval = 1s;
  add_units(Source::video, 1s);
  observe_units(delay_by_stall);
  expect_constant_delay();
}

TEST_F(PlayoutArrivalTest, CongestionIsHidden) {
  add_units(Source::audio, 20ms);
  add_units(Source::video, 40ms);
  observe_units([](Duration timestamp) {
    return timestamp >= 4s && timestamp < 8s ? std::min<Duration>(4s + (timestamp - 4s) * 10, 8s) : timestamp;
  });
  expect_constant_delay();
}

TEST_F(PlayoutArrivalTest, TimestampStepAfterAPauseKeepsTheDelay) {
  for (const Source source : all_sources) {
    add_units(source, 20ms, 0s, 4400ms);
    add_units(source, 20ms, 7400ms);
  }
  observe_units(
      [](Duration timestamp) { return timestamp >= 4s && timestamp < 7s ? timestamp + 3s : timestamp; });
  expect_min_hold_time(playout_delay);
}

TEST_F(PlayoutArrivalTest, SmallTimestampStepsAfterAPauseKeepTheDelay) {
  for (const Source source : all_sources) {
    add_units(source, 20ms, 0s, 5s);
    add_units(source, 320ms, 5s, 8200ms);
    add_units(source, 20ms, 8200ms);
  }
  observe_units([](Duration timestamp) {
    if (timestamp < 4s || timestamp >= 8200ms) return timestamp;
    return timestamp < 5s ? timestamp + 3s : 8s + (timestamp - 5s) / 16;
  });
  expect_min_hold_time(playout_delay);
}

TEST_F(PlayoutArrivalTest, BurstAfterAPauseIsHeldForHalfTheDelay) {
  for (const Source source : all_sources) add_units(source, 20ms);
  observe_units([](Duration timestamp) { return timestamp >= 4s && timestamp < 12s ? 12s : timestamp; });
  expect_min_hold_time(playout_delay / 2);
}

}  // namespace
}  // namespace tracksplit
