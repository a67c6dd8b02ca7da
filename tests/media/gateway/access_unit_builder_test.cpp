#include "media/gateway/access_unit_builder.h"

#include <gtest/gtest.h>

#include "media/gateway/big_endian.h"
#include "media/h264/nal_writer.h"

namespace tracksplit {
namespace {

/// Baseline profile, of `side` by `side` macroblocks.
std::string build_sequence_set(uint64_t id, uint64_t side) {
  std::string output;
  h264::NalWriter writer(output, 0x67);
  writer.write_bits(0x42c00a, 24);
  writer.write_codes({id, 0, 2, 1});
  writer.write_bits(0, 1);
  writer.write_codes({side - 1, side - 1});
  writer.write_bits(0b1100, 4);
  writer.write_trailing_bits();
  return output;
}

std::string build_picture_set(uint64_t id, uint64_t sequence_id) {
  std::string output;
  h264::write_picture_parameters(output, id, sequence_id);
  return output;
}

std::string build_slice(bool is_idr, uint64_t picture_set_id) {
  std::string output;
  h264::NalWriter writer(output, is_idr ? 0x65 : 0x41);
  writer.write_codes({0, is_idr ? 7U : 5U, picture_set_id});
  writer.write_trailing_bits();
  return output;
}

class AccessUnitBuilderTest : public testing::Test {
 protected:
  /// Returns the payload of the frame, or an empty string.
  std::string build_payload(const std::string& annex_b) {
    const std::optional<MediaFrame> frame =
        builder.build_frame(Codec::h264, h264::split_annex_b(as_bytes(annex_b)));
    return frame ? std::string(frame->payload.as_text()) : "";
  }

  AccessUnitBuilder builder;
  const std::string first_sets = build_sequence_set(0, 8) + build_picture_set(0, 0);
};

TEST_F(AccessUnitBuilderTest, KeyframeCarriesEveryPictureParameterSetOfItsSequence) {
  build_payload(first_sets + build_slice(true, 0));
  build_payload(build_picture_set(1, 0) + build_slice(false, 1));
  EXPECT_EQ(build_payload(build_slice(true, 0)), first_sets + build_picture_set(1, 0) + build_slice(true, 0));
}

TEST_F(AccessUnitBuilderTest, KeyframeCarriesNoSetOfAnotherSequence) {
  build_payload(first_sets + build_slice(true, 0));
  const std::string second_keyframe =
      build_sequence_set(1, 4) + build_picture_set(1, 1) + build_slice(true, 1);
  EXPECT_EQ(build_payload(second_keyframe), second_keyframe);
  EXPECT_EQ(build_payload(build_slice(true, 0)), first_sets + build_slice(true, 0));
}

TEST_F(AccessUnitBuilderTest, SetsAndMessagesWithoutAPictureJoinTheNext) {
  const std::string message("\0\0\0\1\6\5\1X\x80", 9);
  build_payload(first_sets + build_slice(true, 0));
  EXPECT_EQ(build_payload(build_picture_set(1, 0)), "");
  EXPECT_EQ(build_payload(message), "");
  EXPECT_EQ(build_payload(build_slice(false, 1)), build_picture_set(1, 0) + message + build_slice(false, 1));
  EXPECT_EQ(build_payload(build_slice(false, 1)), build_slice(false, 1));
}

}  // namespace
}  // namespace tracksplit
