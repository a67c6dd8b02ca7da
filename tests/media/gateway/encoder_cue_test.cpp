#include <gmock/gmock.h>

#include "media/gateway/cue_point.h"
#include "media/gateway/cue_queue.h"
#include "media/gateway/mpegts/cue_parser.h"
#include "media/gateway/rtmp_samples.h"
#include "media/gateway/rtmp_session.h"
#include "media/scte35/splice_samples.h"

namespace tracksplit {
namespace {

using namespace rtmp_samples;
using testing::ElementsAre;
using testing::Field;

const std::string cue_point = amf::encode_string("onCuePoint");

TEST(CuePoint, BecomesAJsonObjectInUtf8) {
  const std::string parameters =
      amf::encode_object({{"price", amf::encode_number(19.5)}, {"sku", amf::encode_null()}});
  const std::string argument = amf::encode_object(
      {{"name", amf::encode_string("\"\xff")}, {"time", amf::encode_number(3)}, {"parameters", parameters}});
  for (const std::string& prefix : {cue_point, amf::encode_string("@setDataFrame") + cue_point}) {
    EXPECT_EQ(parse_cue_point(as_bytes(prefix + argument)),
              "{\"name\":\"\\\"\uFFFD\",\"parameters\":{\"price\":19.5,\"sku\":null},\"time\":3}");
  }
  EXPECT_EQ(parse_cue_point(as_bytes(cue_point + amf::encode_string("a"))), R"({"value":"a"})");
  EXPECT_EQ(parse_cue_point(as_bytes(amf::encode_string("onMetaData") + argument)), std::nullopt);
}

TEST(CuePoint, MalformedOneIsDroppedAndTheStreamContinues) {
  std::vector<EncoderCue> cues;
  RtmpSession session({.on_publish = [](std::string_view) {},
                       .on_cue = [&](EncoderCue cue) { cues.push_back(std::move(cue)); }});
  session.add_input(as_bytes(handshake + encode_preamble()));
  std::string nested = amf::encode_null();
  for (int depth = 0; depth < 20; ++depth) nested = amf::encode_object({{"a", nested}});
  for (const std::string& argument :
       {"\3\0\5a"s, nested, "\x0a\xff\xff\xff\xff"s, amf::encode_string(std::string(20'000, 'a'))}) {
    session.add_input(as_bytes(encode_message(RtmpMessageType::amf0_data, 40, cue_point + argument)));
    EXPECT_TRUE(session.take_malformed_cue());
  }
  session.add_input(
      as_bytes(encode_message(RtmpMessageType::amf3_data, 80, '\0' + cue_point + amf::encode_object({}))));
  EXPECT_THAT(cues, ElementsAre(Field(&EncoderCue::time, 80ms)));
}

class CueParserTest : public testing::Test {
 protected:
  TimestampUnwrapper timestamps{33};
  std::vector<EncoderCue> cues;
  CueParser parser{timestamps, [this](EncoderCue cue) { cues.push_back(std::move(cue)); }};
};

TEST_F(CueParserTest, JoinsAnId3TagAndIgnoresOtherMetadata) {
  const std::string header = "\0\0\1\xbd\0\0\x84\x80\5\x21\0\5\xbf\x21"s;
  const std::string tag = "ID3\4\0\0\0\0\1\2"s + std::string(130, 't');
  for (const std::string& payload : {tag + "\xff\xff", "\0\0\0\0\0"s + tag, std::string(40, 'k')}) {
    const std::string packet = header + payload;
    for (size_t index = 0; index < packet.size(); ++index)
      parser.add_id3_payload(index == 0, as_bytes(packet).subspan(index, 1));
  }
  const auto is_tag = testing::AllOf(Field(&EncoderCue::data, tag), Field(&EncoderCue::time, 1s));
  EXPECT_THAT(cues, ElementsAre(is_tag, is_tag));
}

TEST_F(CueParserTest, DropsKeepalivesAndRepetitionsAndUnwrapsTheSpliceTime) {
  constexpr int64_t wrap = int64_t{1} << 33U;
  timestamps.unwrap(wrap - 1);
  const std::string section = splice_samples::encode_insert(true, 90'000);
  for (const std::string& input : {section, splice_samples::encode_section(0, ""), section})
    parser.add_splice_section(input);
  EXPECT_THAT(cues, ElementsAre(Field(&EncoderCue::time, floor<Duration>(TransportTicks(wrap)) + 1s)));
  timestamps.unwrap(11 * 90'000);
  parser.add_splice_section(section);
  EXPECT_EQ(cues.size(), 2);
}

TEST(CueQueue, CueKeepsItsDistanceFromTheNextFrame) {
  CueQueue queue;
  for (const std::optional<Duration> time : {std::optional<Duration>(14s), {}, {1h}})
    queue.add_cue({.time = time});
  EXPECT_FALSE(queue.take_loss());
  queue.add_cue({.data = std::string(max_cue_size + 1, 'a')});
  EXPECT_TRUE(queue.take_loss());
  MediaFrame frame{.decode_time = 10s, .composition_offset = 66ms};
  queue.attach_cues(frame);
  EXPECT_THAT(frame.cues, ElementsAre(Field(&EncoderCue::time, 4s), Field(&EncoderCue::time, 66ms),
                                      Field(&EncoderCue::time, 66ms)));
}

}  // namespace
}  // namespace tracksplit
