// The same frames in every form that ISO/IEC 13818-1 allows must give the same result, and that of
// libavformat.

#include <gmock/gmock.h>

#include "media/gateway/clip/ffmpeg_process.h"
#include "media/gateway/clip/flash_and_beep.h"
#include "media/gateway/mpegts/test_multiplexer.h"
#include "media/gateway/mpegts/transport_stream_parser.h"
#include "media/gateway/nal_kind.h"
#include "media/h264/nal_units.h"
#include "media/h264/nal_writer.h"

namespace tracksplit {
namespace {

using namespace std::string_literals;

constexpr size_t packet_size = 188;
constexpr size_t datagram_size = 7 * packet_size;

ReferenceFrames encode_frames(const std::string& arguments) {
  const ClipOptions clip{
      .duration_s = 1.5,
      .is_real_time = false,
      .extra_arguments =
          "-s 160x90 -vf noise=alls=10:allf=t -af aeval=random(0):c=same -pes_payload_size 0 " + arguments};
  ReferenceFrames frames =
      demultiplex_with_libavformat(FfmpegProcess(format_clip_arguments(clip, "-")).get_output());
  // Its HEVC parser leaves the zero byte of a long start code in the previous frame.
  for (ReferenceFrame& frame : frames.video) {
    if (frame.payload.ends_with('\0')) frame.payload.pop_back();
    if (!frame.payload.starts_with(h264::long_start_code)) frame.payload.insert(0, 1, '\0');
  }
  return frames;
}

struct Receiver {
  void add_stream(std::string_view stream) {
    for (size_t offset = 0; offset < stream.size(); offset += datagram_size)
      parser.add_input(as_bytes(stream.substr(offset, datagram_size)));
  }
  /// The sender then falls silent.
  void finish_stream(std::string_view stream) {
    add_stream(stream);
    parser.add_input(as_bytes("\x47\x1f\xff\x10"s + std::string(packet_size - 4, '\xff')));
    for (int index = 0; index < 10; ++index) parser.handle_tick();
  }

  PerSource<std::vector<MediaFrame>> frames;
  TransportStreamParser parser{
      [this](MediaFrame frame) { frames[frame.source].push_back(std::move(frame)); }};
};

/// Of video it keeps the slices, because the parser rearranges the other NAL units.
std::string get_content(Codec codec, std::string_view payload) {
  if (codec == Codec::aac) return std::string(payload);
  std::string slices;
  for (const ByteSpan nal_unit : h264::split_annex_b(as_bytes(payload))) {
    if (classify_nal_unit(codec, nal_unit) >= NalKind::slice) append_nal_unit(slices, nal_unit);
  }
  return slices;
}

void expect_same_payloads(const std::vector<MediaFrame>& actual,
                          const std::vector<ReferenceFrame>& expected) {
  ASSERT_EQ(actual.size(), expected.size());
  for (size_t index = 0; index < actual.size(); ++index) {
    const Codec codec = actual[index].codec;
    ASSERT_TRUE(get_content(codec, actual[index].payload.as_text()) ==
                get_content(codec, expected[index].payload))
        << "index=" << index;
  }
}

void expect_same_frames(const std::vector<MediaFrame>& actual, const std::vector<ReferenceFrame>& expected) {
  ASSERT_NO_FATAL_FAILURE(expect_same_payloads(actual, expected));
  for (size_t index = 0; index < actual.size(); ++index) {
    ASSERT_NEAR(actual[index].decode_time.count(), expected[index].decode_ticks / 0.09, 50) << index;
    ASSERT_NEAR(actual[index].get_presentation_time().count(), expected[index].presentation_ticks / 0.09, 50);
    ASSERT_FALSE(index > 0 && actual[index].follows_loss) << index;
  }
}

MultiplexerOptions choose_options(std::mt19937& random, bool has_reordering) {
  const auto choose_flag = [&] { return random() % 2 == 0; };
  MultiplexerOptions options{.has_video_length = choose_flag(),
                             .pes_header_stuffing_size = choose_flag() ? random() % 33 : 0,
                             .has_random_stuffing = choose_flag(),
                             .other_program = static_cast<MultiplexerOptions::OtherProgram>(random() % 4),
                             .shares_map_pid = choose_flag(),
                             .has_two_association_sections = choose_flag(),
                             .descriptor_size = choose_flag() ? random() % 400 : 0};
  for (const Source source : all_sources) {
    options.packing[source] = {.is_aligned = choose_flag(),
                               .has_all_times = choose_flag() || (source == Source::video && has_reordering),
                               .max_payload_size = size_t{50} << random() % 7};
  }
  return options;
}

struct VideoCase {
  const char* name;
  const char* arguments;
  bool has_reordering = false;
  uint8_t stream_type = 0x1b;
};

void PrintTo(const VideoCase& video_case, std::ostream* output) { *output << video_case.name; }

class GeneratedStreamTest : public testing::TestWithParam<VideoCase> {};

TEST_P(GeneratedStreamTest, FramesEqualTheSourcesAndThoseOfLibavformat) {
  const ReferenceFrames source_frames = encode_frames(GetParam().arguments);
  ASSERT_EQ(source_frames.video.size(), 45);
  for (int seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    MultiplexerOptions options = choose_options(random, GetParam().has_reordering);
    options.video_stream_type = GetParam().stream_type;
    const std::string stream = multiplex_frames(source_frames, options, random);
    Receiver receiver;
    receiver.finish_stream(stream);
    EXPECT_FALSE(receiver.parser.take_packet_loss());
    const ReferenceFrames reference_frames = demultiplex_with_libavformat(stream);
    for (const Source source : all_sources) {
      ASSERT_NO_FATAL_FAILURE(expect_same_frames(receiver.frames[source], source_frames[source]));
      ASSERT_NO_FATAL_FAILURE(expect_same_payloads(receiver.frames[source], reference_frames[source]));
    }
  }
}

const VideoCase video_cases[] = {
    {"h264", ""},
    {"h264_b_frames_and_slices", "-bf 2 -x264-params slices=3", true},
    {"hevc", "-c:v libx265 -tune psnr -x265-params log-level=none:bframes=2:pools=none", true, 0x24}};

INSTANTIATE_TEST_SUITE_P(Codecs, GeneratedStreamTest, testing::ValuesIn(video_cases),
                         [](const auto& info) { return info.param.name; });

class PackingTest : public testing::Test {
 protected:
  std::string multiplex_source() { return multiplex_frames(source_frames, options, random); }

  ReferenceFrames source_frames = encode_frames("");
  MultiplexerOptions options;
  std::mt19937 random{1};
  Receiver receiver;
};

TEST_F(PackingTest, AudioMayStartInsideAFrame) {
  options.packing.audio = {.is_aligned = false, .has_all_times = false, .max_payload_size = 900};
  const std::string stream = multiplex_source();
  // The first audio packet is missing.
  const size_t offset = stream.find("\x47\x41\x01");
  receiver.finish_stream(std::string(stream).erase(offset, packet_size));
  const std::vector<MediaFrame>& frames = receiver.frames.audio;
  ASSERT_GT(frames.size(), source_frames.audio.size() * 3 / 4);
  expect_same_frames(frames, {source_frames.audio.end() - std::ssize(frames), source_frames.audio.end()});
}

TEST_F(PackingTest, LossInAnUnalignedStreamGivesNoDamagedFrame) {
  options.packing.video = options.packing.audio = {.is_aligned = false, .max_payload_size = 700};
  const std::string stream = multiplex_source();
  for (size_t offset = 10 * datagram_size; offset + 10 * datagram_size < stream.size();
       offset += datagram_size) {
    Receiver damaged;
    damaged.finish_stream(std::string(stream).erase(offset, datagram_size));
    for (const Source source : all_sources) {
      EXPECT_GT(damaged.frames[source].size(), source_frames[source].size() / 2);
      for (const MediaFrame& frame : damaged.frames[source]) {
        const auto expected = std::ranges::find_if(source_frames[source], [&](const ReferenceFrame& each) {
          return std::abs(each.decode_ticks / 0.09 - frame.decode_time.count()) < 50;
        });
        ASSERT_NE(expected, source_frames[source].end()) << offset;
        ASSERT_NO_FATAL_FAILURE(expect_same_payloads({frame}, {*expected})) << offset;
      }
    }
  }
}

TEST_F(PackingTest, PictureWaitsOnlyIfItIsTheLargestSoFar) {
  source_frames.audio.clear();
  source_frames.video.resize(5);
  ASSERT_LT(source_frames.video.back().payload.size(), source_frames.video.front().payload.size());
  receiver.add_stream(multiplex_source());
  EXPECT_EQ(receiver.frames.video.size(), 5);

  // This is the first picture that the multiplexer splits.
  options.packing.video.max_payload_size = source_frames.video.front().payload.size();
  source_frames.video.back().payload.append(options.packing.video.max_payload_size, 'x');
  Receiver splitting;
  splitting.finish_stream(multiplex_source());
  expect_same_frames(splitting.frames.video, source_frames.video);
}

TEST_F(PackingTest, ZeroByteOfAStartCodeMayEndThePreviousPacket) {
  source_frames = encode_frames("-bf 2");
  for (ReferenceFrame& frame : source_frames.video)
    std::ranges::rotate(frame.payload, frame.payload.begin() + 1);
  options.has_video_length = false;
  receiver.finish_stream(multiplex_source());
  expect_same_frames(receiver.frames.video, source_frames.video);
}

TEST_F(PackingTest, ReorderedPicturesWithoutTimesAreReported) {
  source_frames = encode_frames("-bf 2");
  options.packing.video = {.is_aligned = false, .has_all_times = false, .max_payload_size = 20'000};
  receiver.finish_stream(multiplex_source());
  EXPECT_TRUE(receiver.parser.take_missing_times());
  EXPECT_FALSE(receiver.parser.take_packet_loss());
}

TEST_F(PackingTest, TwoFieldsWithOnePresentationTimeAreOneFrame) {
  const ReferenceFrame keyframe = encode_frames("-flags +ildct -s 160x96").video.front();
  const h264::SequenceParameters parameters =
      h264::parse_sequence_parameters(as_bytes(keyframe.payload)).value();
  source_frames.video = {keyframe};
  for (int index = 1; index < 5; ++index) {
    ReferenceFrame& frame = source_frames.video.emplace_back(
        ReferenceFrame{"", keyframe.decode_ticks + 3000 * index, keyframe.presentation_ticks + 3000 * index});
    for (const int bottom_field_flag : {0, 1}) {
      frame.payload += "\0\0\0\1\x09\xf0"s;
      h264::NalWriter writer(frame.payload,
                             h264::reference_bits | static_cast<uint8_t>(h264::NalType::slice));
      writer.write_codes({0, 0, 0});
      writer.write_bits(index, parameters.frame_number_bit_count);
      writer.write_bits(0b10 | bottom_field_flag, 2);
      writer.write_bits(UINT32_MAX, 32);
      writer.write_trailing_bits();
    }
  }
  receiver.finish_stream(multiplex_source());
  expect_same_frames(receiver.frames.video, source_frames.video);
}

TEST_F(PackingTest, RtpHeadersAndRtcpPacketsAreRemoved) {
  const std::string stream = multiplex_source();
  const std::string sender_report = "\x80\xc8\0\6"s + std::string(24, 'G');
  // The second has a contributing source and an extension.
  const std::array headers{"\x80\x21GGGGGGGGGG"s, "\x91\x21GGGGGGGGGGGGGGGG\0\1GGGG"s};
  receiver.parser.add_input(as_bytes(sender_report));
  for (size_t offset = 0; offset < stream.size(); offset += 2 * datagram_size) {
    std::string input;
    for (const size_t index : {0, 1})
      input += headers[index] +
               stream.substr(std::min(offset + index * datagram_size, stream.size()), datagram_size);
    receiver.parser.add_input(as_bytes(input + sender_report));
  }
  receiver.parser.finish_stream();
  EXPECT_FALSE(receiver.parser.take_packet_loss());
  for (const Source source : all_sources) expect_same_frames(receiver.frames[source], source_frames[source]);
}

TEST_F(PackingTest, ScrambledStreamIsRefused) {
  std::string stream = multiplex_source();
  stream[stream.find("\x47\x41\0"s) + 3] |= '\x80';
  EXPECT_THAT([&] { receiver.add_stream(stream); },
              testing::ThrowsMessage<MediaError>(testing::HasSubstr("pid=0x100 is scrambled")));
}

}  // namespace
}  // namespace tracksplit
