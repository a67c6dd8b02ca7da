#include "roles/edge/feed.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

TEST(FeedTest, EverySubscriptionAsksForTheDelayedHoldTimesUntilTheyArrive) {
  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("edge");
  DurationHistogram gaps;
  Feed feed(host, ChannelId{1}, std::nullopt, gaps);
  const auto receive_bundles = [&](BundleIndex first, BundleIndex end, Duration hold_time) {
    for (BundleIndex index = first; index < end; ++index) {
      feed.handle_message(
          EncodedVideoPart{.index = index, .hold_time = hold_time, .body = {encode_to_bytes(BundleVideo{})}});
      feed.handle_message(EncodedAudioPart{.index = index, .body = {encode_to_bytes(BundleAudio{})}});
    }
  };
  feed.handle_message(SubscribeAccepted{.languages = {"es"}, .playout_delay = 10s});
  receive_bundles(0, 2, 10s);
  simulation.run_for(3s);
  receive_bundles(2, 6, 10s);

  EXPECT_EQ(feed.make_subscription(2).first_bundle, 2);
  EXPECT_EQ(feed.make_subscription(3).first_bundle, 2);
  receive_bundles(2, 4, 7s);
  simulation.run_for(1s);
  EXPECT_FALSE(feed.needs_hold_times());
  EXPECT_EQ(feed.make_subscription(4).first_bundle, 4);
  receive_bundles(4, 7, 6s);
  EXPECT_EQ(feed.make_subscription(5).first_bundle, 7);
  feed.handle_message(OutputEnded{});
  EXPECT_TRUE(feed.is_ended());
}

}  // namespace
}  // namespace tracksplit
