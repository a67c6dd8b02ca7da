#include "media/stages/frame_shedder.h"

#include <gtest/gtest.h>

#include <functional>

namespace tracksplit {
namespace {

constexpr Duration frame_interval = 33ms;
constexpr int frame_count = 600;

struct Outcome {
  int shed_count = 0;
  /// Of the second half of the frames.
  Duration max_latency{};
  int max_consecutive_shed_count = 0;
};

/// Simulates a stage that starts with `backlog`. A shed frame costs an eighth of `get_cost`.
Outcome simulate_stage(const std::function<Duration(int)>& get_cost, Duration backlog = 0us) {
  FrameShedder shedder(500ms, {});
  Outcome outcome;
  Duration now = backlog;
  for (int index = 0, consecutive_count = 0; index < frame_count; ++index) {
    const Duration arrival_time = index * frame_interval;
    if (now < arrival_time) shedder.mark_caught_up();
    now = std::max(now, arrival_time);
    const bool is_shed = shedder.should_shed(SourceTime(arrival_time), FrameShedder::Clock::time_point(now));
    now += get_cost(index) / (is_shed ? 8 : 1);
    outcome.shed_count += is_shed ? 1 : 0;
    consecutive_count = is_shed ? consecutive_count + 1 : 0;
    if (index < frame_count / 2) continue;
    outcome.max_latency = std::max(outcome.max_latency, now - arrival_time);
    outcome.max_consecutive_shed_count = std::max(outcome.max_consecutive_shed_count, consecutive_count);
  }
  return outcome;
}

TEST(FrameShedder, ShedsNothingAfterAStallOrABacklogThatDrains) {
  EXPECT_EQ(simulate_stage([](int index) { return index % 100 == 0 ? 900ms : 20ms; }).shed_count, 0);
  EXPECT_EQ(simulate_stage([](int) { return 25ms; }, 700ms).shed_count, 0);
}

TEST(FrameShedder, KeepsTheLatencyOfASlowStageBoundedAndSpreadsItsFrames) {
  for (const Duration backlog : {0ms, 700ms, 3000ms}) {
    const Outcome outcome = simulate_stage([](int) { return 66ms; }, backlog);
    EXPECT_LT(outcome.max_latency, 200ms);
    EXPECT_LT(outcome.shed_count, frame_count * 7 / 10);
    EXPECT_LE(outcome.max_consecutive_shed_count, 4);
  }
}

TEST(FrameShedder, ReturnsToTheFullRateAndNeverFreezesThePicture) {
  EXPECT_EQ(simulate_stage([](int index) { return index < 200 ? 90ms : 20ms; }).max_consecutive_shed_count,
            0);
  EXPECT_LE(simulate_stage([](int) { return 300ms; }).max_consecutive_shed_count * frame_interval, 500ms);
}

}  // namespace
}  // namespace tracksplit
