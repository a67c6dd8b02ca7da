#include "media/gateway/transport_stream_parser.h"

#include <gmock/gmock.h>

#include "media/gateway/big_endian.h"
#include "media/gateway/clip/ffmpeg_process.h"
#include "media/gateway/clip/flash_and_beep.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t packet_size = 188;

std::string encode_clip(const std::string& extra_arguments) {
  return FfmpegProcess(
             format_clip_arguments({.is_real_time = false, .extra_arguments = extra_arguments}, "-"))
      .get_output();
}

PerSource<std::vector<MediaFrame>> parse_stream(std::string_view stream) {
  PerSource<std::vector<MediaFrame>> frames;
  TransportStreamParser parser([&](MediaFrame frame) { frames[frame.source].push_back(std::move(frame)); });
  // The chunk size is not a multiple of the packet size.
  for (size_t offset = 0; offset < stream.size(); offset += 1000)
    parser.add_input(as_bytes(stream.substr(offset, 1000)));
  parser.finish_stream();
  return frames;
}

TEST(TransportStreamParserTest, LostPacketDropsItsFrameAndMarksTheNext) {
  std::string stream = encode_clip("-an");
  const std::vector<MediaFrame> complete = parse_stream(stream).video;
  ASSERT_EQ(complete.size(), 120);
  // ffmpeg's video has the PID 0x100. Each frame starts with the unit start flag.
  size_t offset = 0;
  for (int start_count = 0; start_count < 40; offset += packet_size) {
    if (stream.compare(offset, 3, "\x47\x41\0", 3) == 0) ++start_count;
  }
  stream.erase(offset - packet_size, packet_size);

  const std::vector<MediaFrame> frames = parse_stream(stream).video;
  // Frame 39 is lost, and frame 38 cannot be known to be complete.
  ASSERT_EQ(frames.size(), 118);
  EXPECT_EQ(std::ranges::count(frames, true, &MediaFrame::follows_loss), 2) << "the first frame counts too";
  EXPECT_TRUE(frames[38].follows_loss);
  EXPECT_EQ(frames[38].payload, complete[40].payload);

  TransportStreamParser parser([](const MediaFrame&) {});
  parser.add_input(as_bytes(stream).first(offset - packet_size));
  EXPECT_FALSE(parser.take_packet_loss());
  parser.add_input(as_bytes(stream).subspan(offset - packet_size));
  EXPECT_TRUE(parser.take_packet_loss());
}

TEST(TransportStreamParserTest, OpusWithoutAKnownLayoutIsRefused) {
  EXPECT_THAT([] { parse_stream(encode_clip("-c:a libopus -ac 6 -mapping_family 255")); },
              ThrowsMessage<MediaError>(HasSubstr("unsupported Opus layout")));
}

TEST(TransportStreamParserTest, LastFrameBeforeAPauseDoesNotWaitForTheNext) {
  size_t frame_count = 0;
  TransportStreamParser parser(
      [&](const MediaFrame& frame) { frame_count += frame.source == Source::video ? 1 : 0; });
  parser.add_input(as_bytes(encode_clip("-vf trim=end_frame=10")));
  EXPECT_EQ(frame_count, 10);
}

TEST(TransportStreamParserTest, OtherFormatIsRefused) {
  EXPECT_THAT([] { parse_stream(std::string(200, 'F')); },
              ThrowsMessage<MediaError>(HasSubstr("sync byte 0x46")));
}

}  // namespace
}  // namespace tracksplit
