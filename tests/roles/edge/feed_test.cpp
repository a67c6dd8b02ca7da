#include "roles/edge/feed.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

class DelayedFeedTest : public testing::Test {
 protected:
  DelayedFeedTest() { feed.handle_message(SubscribeAccepted{.languages = {"es"}, .playout_delay = 10s}); }

  void receive_bundle(BundleIndex index, std::optional<Instant> arrival_time) {
    std::optional<BundleArrival> arrival;
    if (arrival_time) arrival.emplace().units.video = {*arrival_time};
    feed.handle_message(EncodedVideoPart{.index = index, .body = {encode_to_bytes(BundleVideo{})}}, arrival);
    feed.handle_message(EncodedAudioPart{.index = index, .body = {encode_to_bytes(BundleAudio{})}});
  }
  BundleIndex count_released_after(Duration duration) {
    simulation.run_for(duration);
    return feed.get_cache()->get_released_end(0);
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("edge");
  DurationHistogram gaps;
  Feed feed{host, ChannelId{1}, std::nullopt, gaps};
};

TEST_F(DelayedFeedTest, DelayCountsFromTheArrivalAtTheIngest) {
  receive_bundle(0, host.now() - 3s);
  EXPECT_EQ(count_released_after(6999ms), 0);
  EXPECT_EQ(count_released_after(2ms), 1);
}

TEST_F(DelayedFeedTest, WholeDelayCountsFromTheReceiptOfABundleWithoutArrival) {
  receive_bundle(0, std::nullopt);
  EXPECT_EQ(count_released_after(9999ms), 0);
  EXPECT_EQ(count_released_after(2ms), 1);
}

TEST_F(DelayedFeedTest, DuplicateDoesNotChangeTheRelease) {
  receive_bundle(0, host.now());
  receive_bundle(0, host.now() - 5s);
  EXPECT_EQ(count_released_after(9999ms), 0);
  EXPECT_EQ(count_released_after(2ms), 1);
}

TEST_F(DelayedFeedTest, ViewersWithTheSameEditShareItsMessages) {
  receive_bundle(0, host.now() - 10s);
  ASSERT_EQ(count_released_after(1ms), 1);
  const BundleEdit edit{BundleEdit::Video::with_references};
  for (const ViewerProtocol protocol : {ViewerProtocol::native, ViewerProtocol::browser}) {
    const SharedFramesPointer frames = feed.collect_edited_frames(protocol, 0, 0, best_rendition, edit);
    EXPECT_EQ(feed.collect_edited_frames(protocol, 0, 0, best_rendition, edit), frames);
  }
}

TEST_F(DelayedFeedTest, ReplayFeedAsksTheNextLeaderForItsReferencesUntilItHasAPart) {
  Feed replay{host, ChannelId{1}, BundleRange{86, 150}, gaps};
  replay.include_references();
  replay.handle_message(
      SubscribeAccepted{replay.make_subscription(1).stream, 86, MediaFormat::synthetic, {"es"}});
  const Subscribe request = replay.make_subscription(2);
  EXPECT_TRUE(request.starts_at_join_point);
  replay.handle_message(SubscribeAccepted{request.stream, 60, MediaFormat::synthetic, {"es"}});
  EXPECT_EQ(replay.get_cache()->get_first_index(), 60);
  EXPECT_EQ(replay.get_range()->first, 60);
}

}  // namespace
}  // namespace tracksplit
