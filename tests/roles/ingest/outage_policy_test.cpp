#include "roles/ingest/outage_policy.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// The ingest shares a zone with one of the channel's mergers, and is cut off from the other zones.
class OutagePolicyTest : public testing::Test {
 protected:
  /// Returns the stall time at the first redirect, or Duration::max(). No request is answered.
  Duration measure_redirect_time(Duration leader_resignation_time) {
    OutagePolicy policy(default_timing, /*quorum_loss_timeout=*/1500ms);
    for (outage.stall_time = {}; outage.stall_time < 5s; outage.stall_time += 10ms) {
      outage.leaderless_time = std::max(outage.stall_time - leader_resignation_time, Duration{});
      if (policy.decide_action(outage, Instant(outage.stall_time)) == OutageAction::redirect_publisher)
        return outage.stall_time;
    }
    return Duration::max();
  }

  ChannelOutage outage{.reachable_count = 1,
                       .responsive_count = 1,
                       .unreachable_mergers = {NodeId{1}, NodeId{2}},
                       .has_unconfirmed_failure = true,
                       .has_responsive_link = true};
};

TEST_F(OutagePolicyTest, RedirectsIfTheCoordinatorInTheZoneNeitherAnswersNorConfirmsTheFailure) {
  EXPECT_LE(measure_redirect_time(0ms), 1600ms);
  EXPECT_LE(measure_redirect_time(1300ms), 1600ms);
}

TEST_F(OutagePolicyTest, RedirectsBeforeTheLeaderInTheZoneResigns) {
  outage.is_coordinator_responsive = false;
  EXPECT_LE(measure_redirect_time(1300ms), 1000ms);
}

TEST_F(OutagePolicyTest, WaitsForTheSuccessorIfTheCoordinatorHasConfirmedTheFailure) {
  outage.has_unconfirmed_failure = false;
  EXPECT_EQ(measure_redirect_time(0ms), Duration::max());
}

}  // namespace
}  // namespace tracksplit
