#include "media/h264/blank_picture.h"

#include <gtest/gtest.h>

#include "media/stages/clip.h"

namespace tracksplit {
namespace {

/// Returns how many of 10 frames of ffmpeg's `filter_graph` count as blank in the output of `face_blur`.
size_t count_blank_frames(const std::string& filter_graph) {
  const ClipDirectory clips;
  const std::vector<Unit> input =
      clips.generate_units("-f lavfi -i \"" + filter_graph + "\" -frames:v 10 -c:v libx264 -qp 16");
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, make_stage_offer("face_blur", Source::video));
  for (size_t index = 0; index < input.size(); ++index) harness.stage->submit(Position{index}, input[index]);
  harness.stage->flush();
  EXPECT_TRUE(harness.wait_for_results(input.size()));
  h264::BlankPictureDetector detector;
  size_t count = 0;
  for (const StageResult& result : harness.results) {
    const auto parameters = h264::parse_sequence_parameters(result.payload);
    parameters ? detector.add_keyframe(result.payload, *parameters)
               : detector.add_delta_frame(result.payload);
    count += detector.is_blank() ? 1 : 0;
  }
  return count;
}

TEST(BlankPictureTest, BlackPictureWithNoiseIsBlank) {
  EXPECT_EQ(count_blank_frames("color=black:s=320x180"), 10);
  EXPECT_EQ(count_blank_frames("testsrc2=s=320x180"), 0);
  const std::string noise = "color=black:s=320x180,noise=alls=12:allf=t";
  EXPECT_EQ(count_blank_frames(noise), 10);
  EXPECT_EQ(count_blank_frames(noise + ",drawbox=100:100:4:8:white:fill:enable='gte(n,4)'"), 4);
}

}  // namespace
}  // namespace tracksplit
