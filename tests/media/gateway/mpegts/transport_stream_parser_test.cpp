#include "media/gateway/mpegts/transport_stream_parser.h"

#include <gmock/gmock.h>

#include <set>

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

/// Receives a stream in datagrams.
struct Receiver {
  /// `idle_tick_count` ticks follow each datagram.
  void add_datagrams(std::string_view stream, size_t datagram_size, int idle_tick_count = 0) {
    for (size_t offset = 0; offset < stream.size(); offset += datagram_size) {
      parser.add_input(as_bytes(stream.substr(offset, datagram_size)));
      for (int index = 0; index < idle_tick_count; ++index) parser.handle_tick();
    }
  }

  std::vector<std::string> payloads;
  TransportStreamParser parser{
      [this](const MediaFrame& frame) { payloads.emplace_back(frame.payload.as_text()); }};
};

std::vector<std::string> list_payloads(std::string_view stream) {
  Receiver receiver;
  receiver.add_datagrams(stream, stream.size());
  receiver.parser.finish_stream();
  return receiver.payloads;
}

TEST(TransportStreamParserTest, LostDatagramOfAnUnalignedStreamCostsOnlyItsFrames) {
  constexpr size_t datagram_size = 1456;
  const std::string stream = encode_clip("-vf noise=alls=20:allf=t -pes_payload_size 0");
  const std::vector<std::string> complete = list_payloads(stream);
  const std::set<std::string> intact_payloads(complete.begin(), complete.end());
  for (size_t index = 10; index < 60; ++index) {
    SCOPED_TRACE(index);
    Receiver receiver;
    receiver.add_datagrams(std::string(stream).erase(index * datagram_size, datagram_size), datagram_size);
    receiver.parser.finish_stream();
    EXPECT_TRUE(receiver.parser.take_packet_loss());
    EXPECT_GE(receiver.payloads.size(), complete.size() - 8);
    for (const std::string& payload : receiver.payloads) ASSERT_TRUE(intact_payloads.contains(payload));
  }
}

TEST(TransportStreamParserTest, StreamMayStartWithinAPacket) {
  const std::string stream = encode_clip("-an");
  EXPECT_EQ(list_payloads("GGG" + stream).size(), 120);
}

TEST(TransportStreamParserTest, PictureWhoseEndTheSenderHoldsBackIsNotTruncated) {
  const std::string stream = encode_clip("-an -vf noise=alls=20:allf=t -metadata service_provider=Other");
  Receiver receiver;
  receiver.add_datagrams(stream.substr(0, 3 * packet_size), packet_size);
  receiver.add_datagrams(stream.substr(3 * packet_size), 7 * packet_size, 20);
  EXPECT_FALSE(receiver.parser.take_packet_loss());
  EXPECT_TRUE(receiver.payloads == list_payloads(stream));
}

TEST(TransportStreamParserTest, DuplicatePacketsAreIgnored) {
  const std::string stream = encode_clip("");
  std::string doubled;
  for (size_t offset = 0; offset < stream.size(); offset += packet_size)
    doubled += stream.substr(offset, packet_size) + stream.substr(offset, packet_size);
  Receiver receiver;
  receiver.add_datagrams(doubled, 7 * packet_size);
  receiver.parser.finish_stream();
  EXPECT_FALSE(receiver.parser.take_packet_loss());
  EXPECT_TRUE(receiver.payloads == list_payloads(stream));
}

TEST(TransportStreamParserTest, JoinedStreamsLoseNoFrame) {
  const std::string stream = encode_clip("-pes_payload_size 0");
  Receiver receiver;
  receiver.add_datagrams(stream + stream + stream, 7 * packet_size);
  receiver.parser.finish_stream();
  EXPECT_FALSE(receiver.parser.take_packet_loss());
  EXPECT_EQ(receiver.payloads.size(), 3 * list_payloads(stream).size());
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
  // Frame 39 is lost. The stuffing of frame 38 shows that it is complete.
  ASSERT_EQ(frames.size(), 119);
  EXPECT_EQ(frames[38].payload, complete[38].payload);
  EXPECT_EQ(std::ranges::count(frames, true, &MediaFrame::follows_loss), 2) << "the first frame counts too";
  EXPECT_TRUE(frames[39].follows_loss);
  EXPECT_EQ(frames[39].payload, complete[40].payload);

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
