#include "media/gateway/rtmp_session.h"

#include <gmock/gmock.h>

#include "media/gateway/rtmp_samples.h"
#include "media/gateway/stream_name.h"

namespace tracksplit {
namespace {

using namespace rtmp_samples;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct RecordingSession {
  explicit RecordingSession(const std::string& input = handshake + encode_preamble()) {
    add_input(input);
    session.announce_start();
  }

  /// One byte at a time, so that every field is split.
  void add_input(const std::string& input) {
    for (const char& byte : input) session.add_input(as_bytes({&byte, 1}));
  }
  std::vector<int64_t> get_times_ms() const {
    std::vector<int64_t> times;
    times.reserve(frames.size());
    for (const MediaFrame& frame : frames) times.push_back(frame.decode_time / 1ms);
    return times;
  }

  std::string stream_name;
  std::vector<MediaFrame> frames;
  bool is_ended = false;
  RtmpSession session{{.on_publish = [this](std::string_view name) { stream_name = name; },
                       .on_frame = [this](MediaFrame frame) { frames.push_back(std::move(frame)); },
                       .on_end = [this] { is_ended = true; }}};
};

TEST(RtmpSessionTest, AnswersTheCommandsThatPrecedePublish) {
  RecordingSession recording(handshake + encode_command("connect"));
  recording.session.take_output();
  recording.add_input(encode_command("releaseStream", amf::encode_string("news")));
  EXPECT_THAT(recording.session.take_output(), HasSubstr("_result"));
  recording.add_input(encode_command("FCPublish", amf::encode_string("news")));
  EXPECT_THAT(recording.session.take_output(),
              testing::AllOf(HasSubstr("_result"), HasSubstr("onFCPublish")));
}

TEST(RtmpSessionTest, ConvertsTagsToAnnexBAndAdts) {
  RecordingSession recording;
  recording.add_input(encode_message(RtmpMessageType::video, 40, encode_keyframe_tag(2, -33)) +
                      encode_message(RtmpMessageType::audio, 46, "\xaf\1xyz") +
                      encode_command("deleteStream"));
  EXPECT_EQ(parse_stream_name(recording.stream_name).channel.name, "news");
  EXPECT_THAT(recording.session.take_output(), HasSubstr("NetStream.Publish.Start"));
  ASSERT_THAT(recording.get_times_ms(), ElementsAre(40, 46));
  EXPECT_TRUE(recording.frames[0].is_keyframe);
  EXPECT_EQ(recording.frames[0].composition_offset, -33ms);
  EXPECT_EQ(recording.frames[0].payload.as_text(),
            "\0\0\0\1"s + sequence_parameter_set + "\0\0\0\1\x68P\0\0\0\1\x65\x65"s);
  EXPECT_EQ(recording.frames[1].payload.as_text(), "\xff\xf1\x50\x80\x01\x5f\xfcxyz");
  EXPECT_TRUE(recording.is_ended);
}

TEST(RtmpSessionTest, AnnouncesTheStreamAndAcknowledgesTheEncodersWindow) {
  RecordingSession recording;
  // User Control on message stream 0, with the event Stream Begin for stream 1.
  EXPECT_THAT(recording.session.take_output(), HasSubstr("\4\0\0\0\0\0\0\0\0\0\1"s));
  const std::string frame = encode_message(RtmpMessageType::video, 0, encode_keyframe_tag(0x4000));
  recording.add_input(encode_message(RtmpMessageType::window_size, 0, "\0\0\x80\0"s) + frame);
  EXPECT_EQ(recording.session.take_output(), "");
  recording.add_input(frame);
  EXPECT_EQ(recording.session.take_output(), "\2\0\0\0\0\0\4\3\0\0\0\0\0\0\x80\0"s);
}

TEST(RtmpSessionTest, EncoderWithoutAWindowIsNotAcknowledged) {
  RecordingSession recording;
  recording.session.take_output();
  const std::string frame = encode_message(RtmpMessageType::video, 0, encode_keyframe_tag(1'000'000));
  for (int index = 0; index < 6; ++index) recording.session.add_input(as_bytes(frame));
  EXPECT_EQ(recording.session.take_output(), "");
}

TEST(RtmpSessionTest, EncoderIsAcknowledgedWithinEveryAnnouncedWindow) {
  RecordingSession recording;
  const auto read_control_value = [](const std::string& output, std::string_view size_and_type) -> uint64_t {
    const size_t offset = output.find("\2\0\0\0\0\0"s.append(size_and_type));
    if (offset == std::string::npos) return 0;
    return BigEndianReader(as_bytes(output).subspan(offset + 12), "control message").read_integer(4);
  };
  const std::string replies = recording.session.take_output();
  // Window Acknowledgement Size and Set Peer Bandwidth.
  const uint64_t window_size =
      std::min(read_control_value(replies, "\4\5"), read_control_value(replies, "\5\6"));
  ASSERT_GT(window_size, 0);
  // A large chunk size, and then messages that the session ignores, of one chunk each.
  recording.add_input(encode_message(RtmpMessageType::set_chunk_size, 0, "\0\1\0\0"s));
  const std::string message = "\4\0\0\0\1\0\0\x12\1\0\0\0"s + std::string(0x10000, 'x');
  for (uint64_t size = 0; read_control_value(recording.session.take_output(), "\4\3") == 0;
       size += message.size()) {
    ASSERT_LT(size, window_size);
    recording.session.add_input(as_bytes(message));
  }
}

TEST(RtmpSessionTest, MediaBetweenTwoStreamsIsIgnored) {
  RecordingSession recording;
  recording.add_input(encode_command("FCUnpublish") + encode_message(RtmpMessageType::audio, 900, "\xaf\1x") +
                      encode_command("deleteStream") + encode_command("createStream") +
                      encode_command("publish", amf::encode_string("sport")) +
                      encode_message(RtmpMessageType::audio, 23, "\xaf\1x"));
  EXPECT_EQ(parse_stream_name(recording.stream_name).channel.name, "sport");
  EXPECT_THAT(recording.get_times_ms(), ElementsAre(23));
}

TEST(RtmpSessionTest, TimestampsPass24And32Bits) {
  RecordingSession recording;
  for (const uint32_t time : {0xfffffeU, 0xffffffU, 0x1000020U, 0x80000000U, 0xfffffff0U, 0x10U}) {
    recording.add_input(encode_message(RtmpMessageType::video, time, encode_keyframe_tag(300)));
  }
  EXPECT_THAT(recording.get_times_ms(),
              ElementsAre(0xfffffe, 0xffffff, 0x1000020, 0x80000000, 0xfffffff0, 0x100000010));
}

TEST(RtmpSessionTest, ContinuationChunkMayOmitExtendedTimestamp) {
  RecordingSession recording;
  const std::string tag = encode_keyframe_tag(200);
  recording.add_input("\x04\xff\xff\xff\0\0\xd1\x09\1\0\0\0\2\0\0\0"s + tag.substr(0, 128) + "\xc4" +
                      tag.substr(128));
  EXPECT_THAT(recording.get_times_ms(), ElementsAre(0x2000000));
}

TEST(RtmpSessionTest, CompressedHeadersAddDeltas) {
  RecordingSession recording;
  const std::string tag = "\xaf\1x";
  // Formats 0, 1, 2 and 3 on chunk stream 320, whose id takes three bytes.
  recording.add_input("\x01\0\1\0\0\x64\0\0\3\x08\1\0\0\0"s + tag + "\x41\0\1\0\0\x17\0\0\3\x08"s + tag +
                      "\x81\0\1\0\0\x18"s + tag + "\xc1\0\1"s + tag);
  EXPECT_THAT(recording.get_times_ms(), ElementsAre(100, 123, 147, 171));
}

TEST(RtmpSessionTest, RefusalNamesItsCause) {
  const std::pair<std::string, std::string> cases[] = {
      {encode_message(RtmpMessageType::video, 0, "\x90vp08"), "vp08"},
      {encode_message(RtmpMessageType::video, 0, "\x14"), "video codec id 4"},
      {encode_message(RtmpMessageType::audio, 0, "\xffx"), "audio codec id 15"},
      {encode_message(RtmpMessageType::set_chunk_size, 0, "\0\0\0\0"s), "chunk size is 0"},
      {"\x05\0\0\0\xff\xff\xff\x09\1\0\0\0"s, "message of 16777215 bytes"},
      {encode_command("play"), "only publishers"}};
  for (const auto& item : cases) {
    RecordingSession recording;
    EXPECT_THAT([&] { recording.add_input(item.first); }, ThrowsMessage<MediaError>(HasSubstr(item.second)));
  }
  EXPECT_THAT([] { RecordingSession("GET /"); }, ThrowsMessage<MediaError>(HasSubstr("RTMP version 71")));
}

TEST(RtmpSessionTest, AudioBeforeItsHeaderIsDropped) {
  RecordingSession recording(handshake + encode_command("publish", amf::encode_string("news")));
  recording.add_input(encode_message(RtmpMessageType::audio, 0, "\xaf\1xyz") +
                      encode_message(RtmpMessageType::audio, 10, audio_configuration) +
                      encode_message(RtmpMessageType::audio, 23, "\xaf\1xyz"));
  EXPECT_THAT(recording.get_times_ms(), ElementsAre(23));
}

TEST(RtmpSessionTest, AggregateMessageYieldsItsTags) {
  RecordingSession recording;
  recording.add_input(encode_message(RtmpMessageType::aggregate, 1000,
                                     "\x08\0\0\3\0\0\x10\0\0\0\0\xaf\1x\0\0\0\x0e"
                                     "\x08\0\0\3\0\0\x27\0\0\0\0\xaf\1y\0\0\0\x0e"s));
  EXPECT_THAT(recording.get_times_ms(), ElementsAre(1000, 1023));
}

}  // namespace
}  // namespace tracksplit
