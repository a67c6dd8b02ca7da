#include "media/gateway/unit_builder.h"

#include <gmock/gmock.h>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;

class UnitBuilderTest : public testing::Test {
 protected:
  void add_video(int64_t decode_ms, int64_t presentation_ms, bool is_keyframe = true) {
    builder.add_frame({.is_keyframe = is_keyframe,
                       .decode_time = decode_ms * 1ms,
                       .composition_offset = (presentation_ms - decode_ms) * 1ms});
  }
  /// At 44.1 kHz: 23,219.95 us per frame.
  void add_audio(int64_t time_ms) {
    builder.add_frame(
        {.source = Source::audio, .decode_time = time_ms * 1ms, .payload = build_adts_frame({4, 2}, raw)});
  }

  std::array<uint8_t, 4> raw{};
  PerSource<std::vector<int64_t>> times_us;
  std::vector<int32_t> offsets_ms;
  UnitBuilder builder{[this](const Unit& unit) {
    times_us[unit.source].push_back(unit.timestamp.time_since_epoch().count());
    offsets_ms.push_back(unit.presentation_offset_us / 1000);
  }};
};

TEST_F(UnitBuilderTest, BFramesCarryRankedPresentationTimes) {
  add_video(0, 80);
  add_video(40, 240);
  EXPECT_TRUE(times_us.video.empty());
  add_video(80, 160);
  add_video(120, 120);
  add_video(160, 200);
  builder.flush();
  EXPECT_THAT(times_us.video, ElementsAre(80'000, 120'000, 160'000, 200'000, 240'000));
  EXPECT_THAT(offsets_ms, ElementsAre(0, 120, 0, -80, -40));
}

TEST_F(UnitBuilderTest, NegativeCompositionOffsetsNameEachPictureOnce) {
  add_video(0, 0);
  int64_t decode_ms = 0;
  // One B-frame, then a pyramid of three.
  for (const int64_t time_ms : {80, 40, 240, 160, 120, 200, 280}) add_video(decode_ms += 40, time_ms, false);
  EXPECT_THAT(times_us.video, ElementsAre(0, 40'000, 80'000, 120'000, 160'000, 200'000, 240'000, 280'000));
  EXPECT_THAT(offsets_ms, ElementsAre(0, 40, -40, 120, 0, -80, -40, 0));
}

TEST_F(UnitBuilderTest, UnitWaitsForThePictureOfItsTimestamp) {
  add_video(0, 80);
  int64_t decode_ms = 0;
  for (const int64_t time_ms : {240, 160, 120, 200, 400}) add_video(decode_ms += 40, time_ms, false);
  EXPECT_THAT(times_us.video, ElementsAre(80'000));
  add_video(240, 320, false);
  EXPECT_THAT(times_us.video, ElementsAre(80'000, 120'000, 160'000, 200'000, 240'000));
}

TEST_F(UnitBuilderTest, VideoThatStopsIsEmittedWhileAudioGoesOn) {
  add_video(0, 80);
  for (int64_t time_ms = 0; time_ms < 950; time_ms += 23) add_audio(time_ms);
  EXPECT_THAT(times_us.video, ElementsAre(80'000));
}

TEST_F(UnitBuilderTest, FramesThatArePresentedAfterAPauseKeepTheirRank) {
  add_video(0, 80);
  add_video(40, 120, false);
  add_video(80, 3200, false);
  add_video(120, 3160, false);
  for (int64_t time_ms = 120; time_ms < 3000; time_ms += 23) add_audio(time_ms);
  EXPECT_THAT(times_us.video, ElementsAre(80'000, 120'000));
  add_video(3000, 3000, false);
  add_video(3160, 3240, false);
  builder.flush();
  EXPECT_THAT(times_us.video, ElementsAre(80'000, 120'000, 3'000'000, 3'160'000, 3'200'000, 3'240'000));
}

TEST_F(UnitBuilderTest, VideoStartsAtKeyframeAndNeverRepeatsTimestamp) {
  add_video(0, 0, false);
  for (const int64_t time : {40, 40, 80}) add_video(time, time);
  EXPECT_THAT(times_us.video, ElementsAre(40'000, 41'000, 80'000));
}

TEST_F(UnitBuilderTest, VideoThatGoesBackResumesAtAKeyframe) {
  add_video(400, 400);
  for (const int64_t time : {200, 440, 480}) add_video(time, time, false);
  add_video(520, 520);
  EXPECT_THAT(times_us.video, ElementsAre(400'000, 520'000));
}

TEST_F(UnitBuilderTest, AudioThatStopsIsEmittedWhileVideoGoesOn) {
  add_audio(0);
  for (int64_t time = 0; time < 500; time += 40) add_video(time, time);
  EXPECT_THAT(times_us.audio, ElementsAre(0));
}

}  // namespace
}  // namespace tracksplit
