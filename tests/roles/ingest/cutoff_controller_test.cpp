#include "roles/ingest/cutoff_controller.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// Twelve channels wait for one overloaded merger, which serves eight of them without delay.
class CutoffControllerTest : public testing::Test {
 protected:
  /// The lateness of the other four grows with real time for 2 s, while `served_time_per_update` of their
  /// source time passes every 100 ms. Returns true if the cutoff falls.
  bool run_updates(Duration served_time_per_update, bool is_blocked) {
    for (int update = 0; update <= 20; ++update) {
      const Instant now = Instant(100s) + update * 100ms;
      LatenessSample late_sample = meter.add_lateness(update * 100ms, now, update * served_time_per_update);
      late_sample.is_blocked = is_blocked;
      for (int index = 0; index < 12; ++index)
        controller.add_sample(index < 4 ? late_sample : LatenessSample{});
      controller.record_progress(now);
      controller.update_proposal(now, {.is_overloaded = true}, [] { return std::vector<ChannelRank>(12); });
    }
    return controller.get_cutoff() != no_cutoff;
  }

  LatenessMeter meter;
  CutoffController controller;
};

TEST_F(CutoffControllerTest, FallsWhenChannelsAreServedTooSlowly) { EXPECT_TRUE(run_updates(30ms, false)); }

TEST_F(CutoffControllerTest, IgnoresABurstThatPassesFasterThanRealTime) {
  EXPECT_FALSE(run_updates(200ms, false));
}

TEST_F(CutoffControllerTest, IgnoresTheChannelsOfAPausedLeader) { EXPECT_FALSE(run_updates(0ms, true)); }

}  // namespace
}  // namespace tracksplit
