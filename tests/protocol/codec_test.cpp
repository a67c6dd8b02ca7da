#include <gtest/gtest.h>

#include "base/core/checksum.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/stream_messages.h"
#include "protocol/stored/directory_entries.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {
namespace {

Bundle make_bundle() {
  const OutputUnit frame{.unit = {.sequence = 7, .payload = Bytes::copy_from(std::string(5000, 'v'))},
                         .epochs = {Epoch{Term{2}, 3}}};
  const OutputUnit packet{.unit = {.source = Source::audio, .payload = Bytes::copy_from("audio")}};
  return {.index = 9, .audio = {.packets = {packet}}, .video = {.frames = {frame}}};
}

TEST(Codec, EncodesFieldsInOrderAsLittleEndian) {
  ByteQueue output;
  write_frame(output, StatusRequest{.channel = "ab"});
  EXPECT_EQ(output.take_all().as_text(), std::string_view("\6\0\0\0\5\0\x65\0\2\0\0\0ab", 14));
}

TEST(Codec, RoundTripsNestedValues) {
  EXPECT_EQ(decode<Bundle>(encode_to_bytes(make_bundle())), make_bundle());
  const ChannelEntry entry{.name = "news", .config = ChannelConfig{.tracks = {{.name = "a", .input = 3}}}};
  EXPECT_EQ(decode<ChannelEntry>(encode_to_bytes(entry)), entry);
  const auto decoded =
      decode<LogEntry>(encode_to_bytes(LogEntry{Term{4}, GapRecord{.until = SourceTime(5us)}}));
  EXPECT_EQ(std::get<GapRecord>(decoded.record).until, SourceTime(5us));
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  const Bytes encoded = encode_to_bytes(make_bundle());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_THROW(decode<Bundle>(encoded.slice(0, size)), ProtocolError) << "size=" << size;
  }
  EXPECT_THROW(decode<Heartbeat>(encoded), ProtocolError);
}

TEST(Codec, LeavesTailEncoded) {
  const Bytes encoded = encode_to_bytes(VideoPart{.index = 9, .body = make_bundle().video});
  EXPECT_EQ(decode<BundleVideo>(decode<EncodedVideoPart>(encoded).body.bytes), make_bundle().video);
}

TEST(Checksum, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_checksum(Bytes::copy_from("123456789")), 0xE3069283);
  EXPECT_EQ(compute_checksum(Bytes::copy_from("6789"), compute_checksum(Bytes::copy_from("12345"))),
            0xE3069283);
}

TEST(Codec, PictureSizeIsReadFromTheReleasedSuffixAndFromItsField) {
  struct ReleasedRequest {
    std::string name;
    std::string pipeline = "studio@1920x1080";
    MediaFormat format{};
    std::vector<std::string> languages;
    PerSource<SourceRate> rates;
    Duration playout_delay{};
  };
  const Bytes released = encode_to_bytes(ReleasedRequest{});
  const ChannelRequest expected{.pipeline = "studio", .picture_size = {{1920, 1080}}};
  EXPECT_EQ(decode<ChannelRequest>(released), expected);
  EXPECT_EQ(decode<ChannelRequest>(encode_to_bytes(expected)), expected);
  EXPECT_EQ(encode_to_bytes(expected.to_client_format()), released);
}

}  // namespace
}  // namespace tracksplit
