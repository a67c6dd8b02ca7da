#include "media/stages/h264_encoder.h"

#include <gtest/gtest.h>

#include "media/stages/clip.h"
#include "media/stages/h264_decoder.h"

namespace tracksplit {
namespace {

constexpr int width = 320;
constexpr int height = 180;

class H264EncoderTest : public testing::TestWithParam<const char*> {};

TEST_P(H264EncoderTest, RepeatFramesAreConsecutiveReferencesAndLeaveOtherPicturesUnchanged) {
  const ClipDirectory clips;
  const std::vector<Unit> source =
      clips.generate_units("-f lavfi -i testsrc2=s=320x180:r=30 -frames:v 30 -c:v libx264 -preset ultrafast");
  H264Decoder decoder;
  const H264Encoder::Options options{.preset = GetParam(), .max_kbps = 50'000, .thread_count = 2};
  H264Encoder plain_encoder(options);
  H264Encoder encoder(options);
  std::vector<Unit> plain_units;
  std::vector<Unit> units;
  std::vector<size_t> picture_indexes;
  const auto append_to = [](std::vector<Unit>& output) {
    return [&output](std::span<const uint8_t> frame, bool /*is_keyframe*/) {
      output.emplace_back().payload = Bytes::copy_from(frame);
    };
  };
  for (size_t index = 0; index < source.size(); ++index) {
    const auto picture = decoder.decode_picture(source[index]);
    picture->pict_type = index == 20 ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
    plain_encoder.encode_picture(*picture, 30, append_to(plain_units));
    encoder.encode_picture(*picture, 30, append_to(units));
    // The long run lets frame_num wrap around.
    for (size_t count = index == 7 ? 70 : index % 4; count > 0; --count)
      units.emplace_back().payload = Bytes::copy_from(encoder.build_repeat_frame());
    picture_indexes.resize(units.size(), index);
  }

  const auto parameters = h264::parse_sequence_parameters(units[0].payload).value();
  int64_t frame_number = 0;
  for (const Unit& unit : units) {
    const h264::FrameHeader header = h264::parse_frame_header(parameters, unit.payload).value();
    frame_number = header.is_idr ? 0 : (frame_number + 1) % (1 << parameters.frame_number_bit_count);
    ASSERT_TRUE(header.is_reference);
    ASSERT_EQ(header.frame_number, frame_number);
  }
  const auto expected = clips.decode_video(plain_units, width, height);
  const auto pictures = clips.decode_video(units, width, height);
  ASSERT_EQ(pictures.size(), picture_indexes.size());
  for (size_t index = 0; index < pictures.size(); ++index)
    ASSERT_TRUE(pictures[index] == expected.at(picture_indexes[index])) << "index=" << index;
}

INSTANTIATE_TEST_SUITE_P(Presets, H264EncoderTest, testing::Values("ultrafast", "veryfast", "slow"));

}  // namespace
}  // namespace tracksplit
