#include "media/gateway/video_router.h"
#include "known_issues/expected_failure.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

/// Records what the router does: 'p' passes a frame, '(' and ')' start and end a converter, which gets 'd' to
/// decode only, 'c' to convert and 'r' to repeat a picture.
class VideoRouterTest : public testing::Test {
 protected:
  /// 'K' is a keyframe, 'R' a recovery point, '.' another frame, 'L' one after a loss, '_' a pause of 300 ms.
  std::string run_events(const std::string& events) {
    for (const char event : events) {
      time += event == '_' ? 300ms : frame_interval;
      if (event == '_') {
        router.advance_time(time);
        continue;
      }
      router.add_frame({.is_keyframe = event == 'K',
                        .is_recovery_point = event == 'K' || event == 'R',
                        .follows_loss = event == 'L',
                        .decode_time = time,
                        .picture_size = picture_size});
    }
    return std::exchange(actions, "");
  }

  std::string actions;
  Duration time{};
  Duration frame_interval = 40ms;
  PictureSize picture_size{320, 180};
  bool has_capacity = true;
  bool has_caught_up = false;
  VideoRouter router{
      {.pass_frame = [this](const MediaFrame&) { actions += 'p'; },
       .start_converter =
           [this] {
             if (has_capacity) actions += '(';
             return has_capacity;
           },
       .convert =
           [this](const ConversionRequest& request) {
             actions += request.is_last ? ')' : !request.frame ? 'r' : request.video.start_time ? 'c' : 'd';
           },
       .has_converter_caught_up = [this] { return has_caught_up; }}};
};

TEST_F(VideoRouterTest, LossDropsVideoUntilTheNextKeyframe) { EXPECT_EQ(run_events("..K.L..K."), "pppp"); }

TEST_F(VideoRouterTest, LossRepeatsTheLastIntactPicture) { EXPECT_EQ(run_events("K.L._._._.K"), "pp(ddrc"); }

TEST_F(VideoRouterTest, BurstAtTheStartDoesNotRaiseTheFrameRate) {
  frame_interval = 1ms;
  run_events("K...");
  frame_interval = 16667us;
  run_events("..");
  EXPECT_EQ(router.get_source_format().frame_interval, 16666us);
}

TEST_F(VideoRouterTest, StartAtARecoveryPointConvertsUntilAKeyframe) {
  EXPECT_EQ(run_events("..R.R.K."), "(cccc)pp");
}

TEST_F(VideoRouterTest, PauseConvertsUntilAGroupHasHadNone) {
  EXPECT_EQ(run_events("K._."), "ppp");
  EXPECT_EQ(run_events("_____.K.K."), "(dddrrrccc)pp");
  EXPECT_EQ(run_events("__"), "(ddr") << "a source that has paused before gets a shorter timeout";
}

TEST_F(VideoRouterTest, NothingWaitsForTheReplayOfALargeGroup) {
  picture_size = {1920, 1080};
  const std::string group = 'K' + std::string(99, '.');
  const std::string replay = '(' + std::string(100, 'd');
  run_events(group);
  EXPECT_EQ(run_events("_____.K"), replay + "dp)p");
  run_events(group.substr(1));
  EXPECT_EQ(run_events("_____"), replay);
  has_caught_up = true;
  EXPECT_EQ(run_events("_."), "rc");
}

TEST_F(VideoRouterTest, PauseDuringTheReplayOfALargeGroupIsFilled) {
  picture_size = {1920, 1080};
  run_events('K' + std::string(99, '.'));
  const std::string result = run_events("_____");
  EXPECT_KNOWN_ISSUE(result == '(' + std::string(100, 'd'))
      << "no picture is repeated until the converter has caught up";
  EXPECT_THAT(result, testing::HasSubstr("r"));
}

TEST_F(VideoRouterTest, PauseWithoutCapacityLosesNoFrame) {
  has_capacity = false;
  EXPECT_EQ(run_events("K.___.___K."), "ppppp");
}

TEST_F(VideoRouterTest, LongGroupPassesUntilTheConverterHasCaughtUp) {
  EXPECT_EQ(run_events('K' + std::string(319, '.')), std::string(320, 'p'));
  EXPECT_EQ(run_events(".."), '(' + std::string(320, 'd') + "dpdp");
  has_caught_up = true;
  EXPECT_EQ(run_events(".K.K"), "ccc)p");
}

TEST_F(VideoRouterTest, LargerPictureNeverPassesBeforeTheLimitIsRaised) {
  router.set_limit({picture_size, frame_interval});
  picture_size = {640, 360};
  has_capacity = false;
  EXPECT_EQ(run_events("K."), "");
  EXPECT_THAT(router.explain_missing_picture(), testing::HasSubstr("no capacity"));
  has_capacity = true;
  EXPECT_EQ(run_events("K.K"), "(ccc");
  router.set_limit(router.get_required_limit());
  EXPECT_EQ(run_events(".K."), "c)pp");
}

}  // namespace
}  // namespace tracksplit
