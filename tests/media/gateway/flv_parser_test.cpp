#include "media/gateway/flv_parser.h"

#include <gtest/gtest.h>

#include "media/h264/black_frame.h"
#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

using namespace std::string_literals;

TEST(FlvParserTest, FindsTheFirstTrackOfEnhancedAudio) {
  const std::string tags[] = {"\x91OpusXY", "\x97\2ghi\1OpusXY", "\x95\1Opus\0XY"s,
                              "\x95\x11Opus\1\0\0\1Z\0\0\0\2XY"s, "\x95\x21mp4a\1\0\0\1ZOpus\0\0\0\2XY"s};
  for (const std::string& tag : tags) {
    const MediaFrame frame = FlvParser().parse_audio_tag(as_bytes(tag)).value();
    EXPECT_EQ(frame.codec, Codec::opus);
    EXPECT_EQ(frame.payload.as_text(), "XY");
  }
  EXPECT_FALSE(FlvParser().parse_audio_tag(as_bytes("\x95\1Opus\1XY"s)));
}

TEST(FlvParserTest, TakesAv1AndVp9WithoutACompositionOffset) {
  for (const auto& [fourcc, codec] : {std::pair{"av01"s, Codec::av1}, {"vp09"s, Codec::vp9}}) {
    FlvParser parser;
    EXPECT_FALSE(parser.parse_video_tag(as_bytes("\x90" + fourcc + "XY")));
    const MediaFrame frame = parser.parse_video_tag(as_bytes("\x91" + fourcc + "XY")).value();
    EXPECT_EQ(frame.codec, codec);
    EXPECT_EQ(frame.payload.as_text(), "XY");
    EXPECT_TRUE(frame.is_recovery_point);
    EXPECT_FALSE(parser.parse_video_tag(as_bytes("\xa1" + fourcc + "XY")).value().is_recovery_point);
  }
}

TEST(FlvParserTest, FindsTheKeyframeInIrregularlyFramedTags) {
  const std::string annex_b = h264::build_black_frame({.picture_size = {64, 36}}, 0);
  const auto add_length = [](std::string_view data) {
    std::string result;
    append_big_endian(result, data.size(), 4);
    return result.append(data);
  };
  std::string regular;
  for (const ByteSpan nal_unit : h264::split_annex_b(as_bytes(annex_b)))
    regular += add_length(as_text(nal_unit));
  const auto parse_body = [](const std::string& body) {
    return FlvParser().parse_video_tag(as_bytes("\x17\1\0\0\0"s + body)).value();
  };
  for (const std::string& body : {regular + "\0\0"s, regular + "surplus bytes", add_length(annex_b),
                                  add_length(annex_b.substr(4)), annex_b}) {
    EXPECT_TRUE(parse_body(body).is_keyframe);
    EXPECT_EQ(parse_body(body).payload, parse_body(regular).payload);
  }
}

TEST(FlvParserTest, SkipsTruncatedTags) {
  FlvParser parser;
  EXPECT_FALSE(parser.parse_audio_tag(as_bytes("\x91Op")));
  for (const std::string& tag : {"\x27"s, "\x17\0\0\0\0\1"s, "\x27\1\0\0\0\0\0\0\x09\x41X"s})
    EXPECT_FALSE(parser.parse_video_tag(as_bytes(tag)));
  EXPECT_TRUE(parser.parse_video_tag(as_bytes("\x27\1\0\0\0\0\0\0\2\x41X"s)).value().follows_loss);
}

}  // namespace
}  // namespace tracksplit
