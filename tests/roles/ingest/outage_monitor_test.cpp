#include "roles/ingest/outage_monitor.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// The ingest shares a zone with one of the channel's mergers, and is cut off from the other zones.
class OutageMonitorTest : public testing::Test {
 protected:
  /// Returns the stall time at the first redirect, or Duration::max(). No request is answered.
  Duration measure_redirect_time(Duration leader_resignation_time) {
    for (outage.stall_time = {}; outage.stall_time < 5s; outage.stall_time += 10ms) {
      outage.leaderless_time = std::max(outage.stall_time - leader_resignation_time, Duration{});
      if (OutageMonitor::judge_connectivity(outage, default_timing) ==
          OutageMonitor::Verdict::redirect_publisher)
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

TEST_F(OutageMonitorTest, RedirectsIfTheCoordinatorInTheZoneNeitherAnswersNorConfirmsTheFailure) {
  EXPECT_LE(measure_redirect_time(0ms), 1600ms);
  EXPECT_LE(measure_redirect_time(1300ms), 1600ms);
}

TEST_F(OutageMonitorTest, AdvisesASwitchAsSoonAsTheOtherZonesAreSilent) {
  outage.is_coordinator_responsive = false;
  outage.stall_time = default_timing.silence_timeout;
  EXPECT_EQ(OutageMonitor::judge_connectivity(outage, default_timing), OutageMonitor::Verdict::advise_switch);
}

TEST_F(OutageMonitorTest, WaitsForTheTakeoverOfACongestedCluster) {
  // The first request, the probe's timeout with its allowance, and the interval to the next request.
  EXPECT_GE(measure_redirect_time(0ms), 100ms + 850ms + 200ms);
}

TEST_F(OutageMonitorTest, RedirectsBeforeTheLeaderInTheZoneResigns) {
  outage.is_coordinator_responsive = false;
  EXPECT_LE(measure_redirect_time(1300ms), 1000ms);
}

TEST_F(OutageMonitorTest, WaitsForTheTakeoverIfTheCoordinatorHasConfirmedTheFailure) {
  outage.has_unconfirmed_failure = false;
  EXPECT_EQ(measure_redirect_time(0ms), Duration::max());
}

}  // namespace
}  // namespace tracksplit
