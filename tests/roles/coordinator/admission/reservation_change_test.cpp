#include <gmock/gmock.h>

#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

class ReservationChangeTest : public ControlPlaneTest {
 protected:
  /// The video pool has 0.9 usable cores, and the channel needs 0.33 at 720p and 30 frames/s.
  void SetUp() override {
    policy_.pipelines.front().stages.front().cpu_per_megapixel = 12ms;
    start_cluster(3, false);
    add_processors(Role::video_processor, 1, 1);
    add_processors(Role::audio_processor, 1, 64);
    wait_for_nodes();
    channel = start_channel("news");
    original = get_entry(channel).config.value();
  }

  OpenResult raise_reservation() {
    std::optional<OpenResult> result;
    ingest_->directory->raise_reservation(channel, request,
                                          [&](const OpenResult& outcome) { result = outcome; });
    EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 10s));
    return result.value();
  }

  ChannelId channel = ChannelId::none;
  ChannelConfig original;
  ChannelRequest request = make_request("news");
};

TEST_F(ReservationChangeTest, ReconnectAtAHigherFrameRateReservesIt) {
  request.rates.video = {16'667us, 1000};
  EXPECT_EQ(std::get<ChannelId>(open_channel(request)), channel);
  const ChannelConfig config = get_entry(channel).config.value();
  EXPECT_EQ(config.request.rates.video, (SourceRate{16'667us, 2500}));
  EXPECT_NEAR(config.tracks[video_track].cost_microcores, 2 * original.tracks[video_track].cost_microcores,
              100);
  EXPECT_EQ(std::get<Error>(open_channel(make_request("other"))).code, ErrorCode::capacity_exhausted);
}

TEST_F(ReservationChangeTest, LargerPictureIsReservedOnlyIfItFits) {
  request.pipeline = "@2560x1440";
  EXPECT_THAT(std::get<Error>(open_channel(request)).message, HasSubstr("video processor CPU exhausted"));
  EXPECT_EQ(get_entry(channel).config, original);
  request.pipeline = "@1920x1080";
  EXPECT_EQ(std::get<ChannelId>(raise_reservation()), channel);
  EXPECT_EQ(get_entry(channel).config.value().request.picture_size, (PictureSize{1920, 1080}));
}

TEST_F(ReservationChangeTest, RaiseUsesTheCostsWithWhichTheBroadcastStarted) {
  request.pipeline = "@1920x1080";
  const ChannelConfig expected =
      expand_request({.name = "news", .rates = request.rates, .picture_size = PictureSize{1920, 1080}},
                     policy_.pipelines, 60s);
  policy_.pipelines.front().stages.front().cpu_per_megapixel = 1s;
  restart_coordinators();
  EXPECT_EQ(std::get<ChannelId>(raise_reservation()), channel);
  EXPECT_EQ(get_entry(channel).config.value().tracks, expected.tracks);
}

TEST_F(ReservationChangeTest, HigherBitRateNeedsCapacityOnEveryMerger) {
  mergers_[2]->load.disk.capacity = 100'000'000;
  simulation_.run_for(1s);
  request.rates.video.kbps = 24'000;
  EXPECT_THAT(std::get<Error>(raise_reservation()).message, HasSubstr("merger disk exhausted"));
  request.rates.video.kbps = 4000;
  EXPECT_EQ(std::get<ChannelId>(raise_reservation()), channel);
}

TEST_F(ReservationChangeTest, RaiseNeverStartsAChannel) {
  edit_report_ = [](ChannelReport& report) { report.is_ended = true; };
  refresh_reports();
  simulation_.run_for(1s);
  EXPECT_EQ(std::get<Error>(raise_reservation()).code, ErrorCode::unavailable);
  EXPECT_EQ(get_view().get_channels().size(), 1);
}

}  // namespace
}  // namespace tracksplit
