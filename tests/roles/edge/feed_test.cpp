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

class PrecedingFeedTest : public testing::Test {
 protected:
  PrecedingFeedTest() {
    for (Feed* item : {&feed, &successor})
      item->handle_message(SubscribeAccepted{.languages = {"es"}, .playout_delay = 10s});
    add_frame(successor, 200, 2s, 1s);
  }

  static void add_frame(Feed& target, uint64_t sequence, Duration timestamp, Duration hold_time = 10s) {
    const BundleIndex index = target.get_cache()->get_video_end();
    const BundleVideo video{{{.unit = {.sequence = sequence, .timestamp = SourceTime(timestamp)}}}};
    target.handle_message(
        EncodedVideoPart{.index = index, .hold_time = hold_time, .body = {encode_to_bytes(video)}});
    target.handle_message(EncodedAudioPart{.index = index, .body = {encode_to_bytes(BundleAudio{})}});
  }

  BundleIndex count_released_bundles() {
    feed.precede_feed(successor);
    simulation.run_for(2s);
    return feed.get_cache()->get_released_end(0);
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("edge");
  DurationHistogram gaps;
  Feed feed{host, ChannelId{1}, std::nullopt, gaps};
  Feed successor{host, ChannelId{3}, std::nullopt, gaps};
};

TEST_F(PrecedingFeedTest, FramesOfATakeoverKeepTheirDelay) {
  add_frame(feed, 100, 1000ms);
  EXPECT_EQ(count_released_bundles(), 1);
  add_frame(feed, 101, 1033ms);
  add_frame(feed, 0, 1066ms);
  add_frame(feed, 1, 1100ms);
  EXPECT_EQ(count_released_bundles(), 2);
}

TEST_F(PrecedingFeedTest, FramesThatAreNewerThanTheSuccessorKeepTheirDelay) {
  add_frame(feed, 300, 10s);
  EXPECT_EQ(count_released_bundles(), 0);
}

TEST_F(PrecedingFeedTest, SuccessorThatEndsWithoutUnitsShortensNoDelay) {
  Feed empty_successor{host, ChannelId{5}, std::nullopt, gaps};
  empty_successor.handle_message(SubscribeAccepted{.languages = {"es"}, .playout_delay = 10s});
  empty_successor.handle_message(EncodedVideoPart{.hold_time = 1s, .body = {encode_to_bytes(BundleVideo{})}});
  empty_successor.handle_message(EncodedAudioPart{.body = {encode_to_bytes(BundleAudio{})}});
  add_frame(feed, 100, 1000ms);
  feed.precede_feed(empty_successor);
  simulation.run_for(9s);
  EXPECT_EQ(feed.get_cache()->get_released_end(0), 0);
  simulation.run_for(2s);
  EXPECT_EQ(feed.get_cache()->get_released_end(0), 1);
}

}  // namespace
}  // namespace tracksplit
