#include "media/gateway/flv_parser.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tracksplit
