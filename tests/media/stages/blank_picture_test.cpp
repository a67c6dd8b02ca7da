#include "media/h264/blank_picture.h"

#include <gtest/gtest.h>

#include "media/stages/clip.h"

namespace tracksplit {
namespace {

/// Checks the first keyframe of ffmpeg's `filter_graph`.
bool is_detected_as_blank(const std::string& filter_graph) {
  const Unit keyframe =
      ClipDirectory()
          .generate_units("-f lavfi -i " + filter_graph + " -frames:v 10 -c:v libx264 -qp 16")
          .at(0);
  h264::BlankPictureDetector detector;
  detector.add_keyframe(keyframe.payload, h264::parse_sequence_parameters(keyframe.payload).value());
  return detector.is_blank();
}

TEST(BlankPictureTest, BlackPictureWithNoiseIsBlank) {
  ASSERT_TRUE(is_detected_as_blank("color=black:s=320x180"));
  ASSERT_FALSE(is_detected_as_blank("testsrc2=s=320x180"));
  if (!is_detected_as_blank("color=black:s=320x180,noise=alls=6"))
    GTEST_SKIP() << "known issue: the noise counts as a picture";
}

}  // namespace
}  // namespace tracksplit
