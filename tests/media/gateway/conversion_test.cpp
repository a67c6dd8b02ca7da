// Streams that the gateway must convert, from ffmpeg through real converter processes.

#include <sys/socket.h>

#include "base/core/program_paths.h"
#include "base/net/socket.h"
#include "media/aac/adts.h"
#include "media/gateway/gateway_fixture.h"
#include "media/gateway/mpegts/transport_stream_parser.h"
#include "media/gateway/rtmp_samples.h"
#include "media/gateway/stream_normalizer.h"
#include "media/h264/nal_units.h"
#include "media/h264/sequence_parameters.h"

namespace tracksplit {
namespace {

using namespace rtmp_samples;

/// Returns the frames of the clip, moved by `offset`.
std::vector<MediaFrame> encode_frames(ClipOptions clip, Duration offset = {}) {
  clip.is_real_time = false;
  clip.extra_arguments += " -pes_payload_size 0";
  std::vector<MediaFrame> frames;
  TransportStreamParser parser(
      [&](MediaFrame frame) { frames.emplace_back(std::move(frame)).decode_time += offset; });
  parser.add_input(as_bytes(FfmpegProcess(format_clip_arguments(clip, "-")).get_output()));
  parser.finish_stream();
  std::ranges::stable_sort(frames, {}, &MediaFrame::decode_time);
  return frames;
}

/// Returns an Enhanced RTMP tag of raw AAC, or of video with its parameter sets in band.
std::string encode_tag(const MediaFrame& frame) {
  if (frame.source == Source::audio)
    return "\x91mp4a"s.append(frame.payload.as_text().substr(AdtsHeader::min_size));
  std::string tag = "\x91"s + (frame.codec == Codec::hevc ? "hvc1" : "avc1");
  append_big_endian(tag, frame.get_presentation_time() / 1ms - frame.decode_time / 1ms, 3);
  for (const ByteSpan nal_unit : h264::split_annex_b(frame.payload)) {
    append_big_endian(tag, nal_unit.size(), 4);
    tag += as_text(nal_unit);
  }
  return tag;
}

class ConversionTest : public MediaGatewayTest {
 protected:
  /// The audio must be AAC-LC at 48 kHz in stereo. All calls use one connection.
  void publish_frames(const std::vector<MediaFrame>& frames, const std::string& name = "news") {
    std::string stream = (socket.is_open() ? "" : handshake) +
                         encode_command("publish", amf::encode_string(name)) +
                         encode_message(RtmpMessageType::audio, 0, "\x90mp4a\x11\x90");
    for (const MediaFrame& frame : frames) {
      stream +=
          encode_message(frame.source == Source::video ? RtmpMessageType::video : RtmpMessageType::audio,
                         frame.decode_time / 1ms, encode_tag(frame));
    }
    ByteQueue output;
    output.append(Bytes::copy_from(stream + encode_command("deleteStream")));
    if (!socket.is_open()) socket = start_connect(resolve_address(get_gateway().get_rtmp_address()));
    ASSERT_TRUE(run_until([&] {
      send_queue(socket.get(), output);
      return progress.is_ended;
    }));
  }

  /// Decodes the output, which must have a flash with its beep in each second, and no gap.
  void expect_synchronized_output(size_t flash_count, Duration tolerance = 20ms) const {
    const ClipAnalysis analysis = analyze_clip(units);
    EXPECT_EQ(analysis.errors, "");
    EXPECT_EQ(analysis.flash_times.size(), flash_count);
    EXPECT_LE(analysis.get_max_skew(), tolerance);
    for (const Source source : all_sources) {
      const Duration max_step = source == Source::video ? 110ms : 32ms;
      for (size_t index = 1; index < units[source].size(); ++index) {
        ASSERT_LE(units[source][index].timestamp - units[source][index - 1].timestamp, max_step) << index;
      }
    }
  }

  std::vector<std::string> list_keyframe_sizes() const {
    std::vector<std::string> sizes;
    for (const Unit& unit : units.video) {
      if (unit.has_flag(unit_flags::keyframe))
        sizes.push_back(h264::parse_sequence_parameters(unit.payload).value().picture_size.format());
    }
    return sizes;
  }

  const ChannelRequest small_reservation{.rates = {.video = {33333us}}, .picture_size = {{320, 180}}};
  UniqueDescriptor socket;
};

TEST_F(ConversionTest, OneConnectionPublishesSeveralStreams) {
  const std::vector<MediaFrame> frames = encode_frames({.duration_s = 1});
  for (const std::string name : {"rehearsal", "news", "news"}) {
    progress = {};
    units = {};
    ASSERT_NO_FATAL_FAILURE(publish_frames(frames, name));
    EXPECT_EQ(request.channel.name, name);
    EXPECT_EQ(units.video.size(), 30);
  }
  EXPECT_EQ(session_ids.size(), 3);
}

struct CodecCase {
  const char* name;
  const char* arguments;
  /// FLV cannot express the delay of some encoders.
  Duration tolerance = 20ms;
};

void PrintTo(const CodecCase& codec_case, std::ostream* output) { *output << codec_case.name; }

class CodecTest : public ConversionTest, public testing::WithParamInterface<CodecCase> {};

TEST_P(CodecTest, BecomesH264AndAacInSync) {
  const bool is_rtmp = std::string_view(GetParam().name).starts_with("rtmp");
  // The last frames of a transport stream may be lost with the connection.
  ASSERT_EQ(publish_clip({.duration_s = 3.3, .is_real_time = false, .extra_arguments = GetParam().arguments},
                         is_rtmp ? get_rtmp_url() : get_srt_url()),
            "");
  ASSERT_TRUE(run_until(
      [&] { return is_rtmp ? progress.is_ended : units.video.size() >= 90 && units.audio.size() >= 140; }));
  expect_synchronized_output(3, GetParam().tolerance);
  EXPECT_EQ(parse_adts_header(units.audio.back().payload).value().format, AacFormat());
}

const CodecCase codec_cases[] = {
    {"rtmp_sorenson_mp3", "-c:v flv -c:a libmp3lame -ar 44100"},
    {"rtmp_aac_5_1", "-ac 6 -b:a 384k"},
    {"rtmp_aac_program_config", "-channel_layout 2.1 -ac 3"},
    {"rtmp_aac_96_khz", "-ar 96000"},
    {"rtmp_pcm", "-c:a pcm_s16le -ar 44100"},
    {"rtmp_adpcm", "-c:a adpcm_swf -ar 44100"},
    {"rtmp_nellymoser", "-c:a nellymoser -ar 44100 -ac 1"},
    {"srt_mpeg2_mp2", "-c:v mpeg2video -bf 2 -c:a mp2"},
    {"srt_mpeg4_latm", "-c:v mpeg4 -mpegts_flags latm"},
    {"srt_hevc_10_bits", "-c:v libx265 -pix_fmt yuv420p10le -x265-params log-level=none:pools=none"},
    {"srt_ac3_5_1", "-c:a ac3 -ac 6"},
    {"srt_eac3_dvb", "-c:a eac3 -mpegts_flags system_b"},
    {"srt_dts", "-c:a dca -strict -2"},
    {"srt_opus_mono", "-c:a libopus -ac 1"},
    {"srt_opus_stereo", "-c:a libopus"},
    {"srt_opus_3_0", "-c:a libopus -channel_layout 3.0 -ac 3"},
    {"srt_opus_quad", "-c:a libopus -channel_layout quad -ac 4"},
    {"srt_opus_5_1", "-c:a libopus -af pan=5.1|FL=c0|FR=c0|FC=c0 -ac 6"},
    {"srt_opus_7_1", "-c:a libopus -af pan=7.1|FL=c0|FR=c0|FC=c0 -ac 8"},
    {"srt_aac_7_1", "-af pan=7.1|FL=c0|FR=c0|FC=c0 -ac 8 -b:a 512k"},
    {"srt_aac_program_config", "-channel_layout 2.1 -ac 3"},
    {"srt_latm_5_1", "-mpegts_flags latm -ac 6 -b:a 384k"},
    {"srt_eac3_5_1", "-c:a eac3 -ac 6"},
    {"srt_dts_5_1", "-c:a dca -strict -2 -ac 6"},
    {"srt_302m_8_channels", "-c:a s302m -strict -2 -sample_fmt s16 -af pan=7.1|FL=c0|FR=c0|FC=c0 -ac 8"},
    {"srt_302m", "-c:a s302m -strict -2 -sample_fmt s16"}};

INSTANTIATE_TEST_SUITE_P(Codecs, CodecTest, testing::ValuesIn(codec_cases),
                         [](const auto& info) { return info.param.name; });

// The beep is above their bandwidth, so only their duration is checked.
TEST_F(ConversionTest, SpeechCodecsKeepTheirDuration) {
  for (const char* arguments :
       {"-c:a pcm_alaw -ar 8000", "-c:a pcm_mulaw -ar 8000", "-c:a libspeex -ar 16000", "-ar 8000"}) {
    progress = {};
    units = {};
    ASSERT_EQ(publish_clip(
                  {.duration_s = 2, .channel_count = 1, .is_real_time = false, .extra_arguments = arguments},
                  get_rtmp_url()),
              "");
    ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
    EXPECT_THAT(units.audio.size(), testing::AllOf(testing::Ge(93), testing::Le(104))) << arguments;
  }
}

TEST_F(ConversionTest, HighEfficiencyAacKeepsItsUpperBand) {
  for (const char* file_name : {"he_aac_v1.aac", "he_aac_v2.aac"}) {
    progress = {};
    units = {};
    FfmpegProcess encoder(fmt::format("-i concat:{0}/{1}|{0}/{1} -c copy -f flv {2}", DATA_DIRECTORY,
                                      file_name, get_rtmp_url()));
    ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
    // Only the upper band has the pitch of a beep.
    EXPECT_THAT(analyze_clip(units).beep_times, testing::SizeIs(testing::Ge(5))) << file_name;
  }
}

TEST_F(ConversionTest, HevcWithBFramesPlaysOverEnhancedRtmp) {
  publish_frames(encode_frames(
      {.extra_arguments = "-c:v libx265 -tune psnr -x265-params log-level=none:bframes=3:pools=none"}));
  EXPECT_EQ(units.video.size(), 120);
  expect_synchronized_output(4);
}

TEST_F(ConversionTest, StreamWithoutIdrFramesStartsAtARecoveryPoint) {
  for (const char* arguments : {"-bf 3 -x264-params open-gop=1", "-x264-params intra-refresh=1"}) {
    SCOPED_TRACE(arguments);
    progress = {};
    units = {};
    std::vector<MediaFrame> frames = encode_frames({.duration_s = 6, .extra_arguments = arguments});
    frames.erase(frames.begin(), frames.begin() + 10);
    publish_frames(frames);
    // An intra refresh takes one more second.
    expect_synchronized_output(units.video.size() / 30);
    EXPECT_GE(units.video.size(), 120);
    EXPECT_GE(list_keyframe_sizes().size(), 2);
  }
}

TEST_F(ConversionTest, StreamWithOneKeyframeGetsMoreAndLosesNoFrame) {
  publish_frames(
      encode_frames({.duration_s = 42, .b_frame_count = 3, .extra_arguments = "-g 9000 -s 64x36"}));
  EXPECT_EQ(units.video.size(), 1260);
  EXPECT_GE(list_keyframe_sizes().size(), 5);
  expect_synchronized_output(42);
}

TEST_F(ConversionTest, PauseRepeatsTheLastPictureAndLosesNoFrame) {
  for (const int b_frame_count : {0, 3}) {
    SCOPED_TRACE(b_frame_count);
    progress = {};
    units = {};
    const std::vector<MediaFrame> frames =
        encode_frames({.duration_s = 9,
                       .b_frame_count = b_frame_count,
                       .extra_arguments = "-vf select='not(between(t,1.7,6.8))' -fps_mode vfr"});
    publish_frames(frames);
    expect_synchronized_output(4);
    for (const MediaFrame& frame : frames) {
      if (frame.source != Source::video) continue;
      const SourceTime time(floor<std::chrono::milliseconds>(frame.get_presentation_time()));
      ASSERT_EQ(std::ranges::count(units.video, time, &Unit::timestamp), 1)
          << time.time_since_epoch().count();
    }
  }
}

TEST_F(ConversionTest, PauseWithinTheReorderDepthOfAKeyframeIsFilled) {
  const std::vector<MediaFrame> clip = encode_frames({.duration_s = 6, .b_frame_count = 2});
  for (const size_t kept_count : {1, 2}) {
    SCOPED_TRACE(kept_count);
    progress = {};
    units = {};
    // The keyframes have the indexes 30 and 120.
    std::vector<MediaFrame> frames;
    for (size_t count = 0; const MediaFrame& frame : clip) {
      if (frame.source == Source::audio || ++count <= 30 + kept_count || count > 120) frames.push_back(frame);
    }
    publish_frames(frames);
    EXPECT_EQ(analyze_clip(units).errors, "");
    for (size_t index = 1; index < units.video.size(); ++index)
      ASSERT_LE(units.video[index].timestamp - units.video[index - 1].timestamp, 110ms) << index;
    // Only the repetitions that are sent during the pause are marked. A merger would reject later ones.
    EXPECT_GT(std::ranges::count_if(units.video,
                                    [](const Unit& unit) { return unit.has_flag(unit_flags::repeated); }),
              30);
    const SourceTime resume_time = units.video.back().timestamp - 59 * 33'334us - 2ms;
    EXPECT_EQ(
        std::ranges::count_if(units.video, [&](const Unit& unit) { return unit.timestamp >= resume_time; }),
        60);
  }
}

TEST_F(ConversionTest, RepetitionsThatDisplaceLateVideoAreMarked) {
  std::vector<MediaFrame> frames = encode_frames({.duration_s = 9});
  const Duration delay_start_time = frames.front().decode_time + 2s;
  std::ranges::stable_sort(frames, {}, [&](const MediaFrame& frame) {
    return frame.decode_time +
           (frame.source == Source::video && frame.decode_time > delay_start_time ? 2s : 0s);
  });
  publish_frames(frames);
  size_t repeated_count = 0;
  for (const Unit& unit : units.video) {
    const Duration time = unit.timestamp.time_since_epoch() - delay_start_time;
    const bool is_repeated = unit.has_flag(unit_flags::repeated);
    repeated_count += is_repeated ? 1 : 0;
    EXPECT_TRUE(is_repeated ? time > 0s && time < 2300ms : time <= 0s || time > 1500ms) << time.count();
  }
  // 27 cover the wait for the video, and more follow while it catches up with them.
  EXPECT_GE(repeated_count, 35);
  expect_synchronized_output(7);
}

TEST_F(ConversionTest, StillPictureWithoutAudioIsRepeatedByTheLocalClock) {
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .extra_arguments = "-an -vf select='lt(t,1)' -fps_mode vfr -flush_packets 1"},
      get_rtmp_url()));
  ASSERT_TRUE(run_until([&] { return units.video.size() > 60; }));
  EXPECT_TRUE(units.video.back().has_flag(unit_flags::repeated));
  EXPECT_EQ(analyze_clip(units).errors, "");
}

TEST_F(ConversionTest, SlideOverSrtDoesNotWaitForTheNext) {
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .extra_arguments = "-an -vf select='not(n)' -fps_mode vfr -flush_packets 1"},
      get_srt_url()));
  EXPECT_TRUE(run_until([&] { return units.video.size() > 10; }));
}

TEST_F(ConversionTest, OutlierInAPresentationTimeIsRemoved) {
  std::vector<MediaFrame> frames = encode_frames({});
  std::ranges::find(frames.begin() + 90, frames.end(), Source::video, &MediaFrame::source)
      ->composition_offset += 5s;
  publish_frames(frames);
  EXPECT_EQ(units.video.size(), 120);
  expect_synchronized_output(4);
}

TEST_F(ConversionTest, LargerAndFasterVideoIsReducedWithoutCapacity) {
  reservation = small_reservation;
  can_raise = false;
  publish_frames(encode_frames({.duration_s = 20, .frame_rate = "60", .extra_arguments = "-s 640x360"}));
  EXPECT_EQ(request.channel.picture_size, (PictureSize{320, 180}));
  EXPECT_THAT(list_keyframe_sizes(), testing::Each("320x180"));
  // The first 30 frames measure the rate, and 10 more wait for the raise.
  EXPECT_NEAR(units.video.size(), 40 + (1200 - 40) / 2.0, 2);
  expect_synchronized_output(20, max_skew);
}

TEST_F(ConversionTest, LargerAndFasterVideoRaisesTheReservation) {
  reservation = small_reservation;
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .frame_rate = "60", .extra_arguments = "-s 480x270"}, get_rtmp_url()));
  EXPECT_TRUE(run_until([&] {
    return reservation->picture_size == PictureSize{480, 270} &&
           reservation->rates.video.unit_interval == 16666us && !units.video.empty() &&
           list_keyframe_sizes().back() == "480x270";
  }));
}

TEST_F(ConversionTest, VideoBeyondThePipelinesLimitIsScaledDown) {
  max_megapixels_per_second = 3;
  for (const char* codec : {"libx264", "flv"}) {
    progress = {};
    units = {};
    reservation.reset();
    const FfmpegProcess encoder(format_clip_arguments(
        {.duration_s = 200, .frame_rate = "60", .extra_arguments = "-s 216x480 -c:v "s + codec},
        get_rtmp_url()));
    ASSERT_TRUE(run_until([&] { return units.video.size() > 70; }));
    kill(encoder.get_id(), SIGINT);
    ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
    EXPECT_EQ(request.channel.picture_size, (PictureSize{148, 332}));
    EXPECT_THAT(list_keyframe_sizes(), testing::Each("148x330"));
    EXPECT_EQ(analyze_clip(units).errors, "");
  }
}

TEST_F(ConversionTest, OversizedVideoKeepsItsFirstFrames) {
  max_megapixels_per_second = 3;
  for (const int b_frame_count : {0, 3}) {
    progress = {};
    units = {};
    reservation.reset();
    publish_frames(encode_frames({.b_frame_count = b_frame_count, .extra_arguments = "-s 640x360"}));
    EXPECT_EQ(units.video.size(), 120) << "b_frame_count=" << b_frame_count;
    expect_synchronized_output(4);
  }
}

TEST_F(ConversionTest, DriftingAudioIsResampledWithoutAGap) {
  for (const int drift_ppm : {-3000, 3000}) {
    SCOPED_TRACE(drift_ppm);
    progress = {};
    units = {};
    std::vector<MediaFrame> frames = encode_frames({.duration_s = 20, .extra_arguments = "-s 64x36"});
    for (MediaFrame& frame : frames) frame.decode_time += frame.decode_time * drift_ppm / 1'000'000;
    publish_frames(frames);
    expect_synchronized_output(20);
    for (size_t index = 1; index < units.audio.size(); ++index) {
      const Duration step = units.audio[index].timestamp - units.audio[index - 1].timestamp;
      ASSERT_LE(abs(step - AacFormat().get_duration(1)), 1us) << index;
    }
  }
}

TEST_F(ConversionTest, PicturesAfterDroppedReferenceFramesAreReplacedAndMarked) {
  for (const int b_frame_count : {0, 3}) {
    SCOPED_TRACE(b_frame_count);
    progress = {};
    units = {};
    std::vector<MediaFrame> frames = encode_frames(
        {.duration_s = 6, .b_frame_count = b_frame_count, .extra_arguments = "-g 90 -sc_threshold 0"});
    const Duration start_time =
        std::ranges::find(frames, true, &MediaFrame::is_keyframe)->get_presentation_time();
    std::erase_if(frames, [&](const MediaFrame& frame) {
      return frame.source == Source::video && abs(frame.decode_time - start_time - 1s) < 100ms;
    });
    publish_frames(frames);
    size_t repeated_count = 0;
    for (const Unit& unit : units.video) {
      const Duration time = unit.timestamp.time_since_epoch() - start_time;
      if (time < 1200ms || time > 2600ms) continue;
      EXPECT_TRUE(unit.has_flag(unit_flags::repeated)) << time.count();
      ++repeated_count;
    }
    EXPECT_GE(repeated_count, 20);
    const ClipAnalysis analysis = analyze_clip(units);
    EXPECT_EQ(analysis.errors, "");
    EXPECT_EQ(analysis.flash_times.size(), 4);
    EXPECT_LE(analysis.get_max_skew(), 20ms);
  }
}

TEST_F(ConversionTest, SrtLatencyMayHoldOverEightThousandPackets) {
  // Each SRT packet has one transport packet, so that about 10,000 are sent within the latency.
  const FfmpegProcess encoder(
      format_clip_arguments({.duration_s = 200, .extra_arguments = "-muxrate 3M -pes_payload_size 0"},
                            "srt://" + get_gateway().get_srt_address() +
                                "?streamid=news&latency=5000000&pkt_size=188&ffs=100000&sndbuf=100000000"));
  ASSERT_TRUE(run_until([&] { return units.video.size() > 180; }));
  for (size_t index = 1; index < 180; ++index)
    ASSERT_LE(units.video[index].timestamp - units.video[index - 1].timestamp, 34ms) << index;
}

TEST_F(ConversionTest, DiagnosisNamesLostFrames) {
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .extra_arguments = "-bsf:v noise=amount=0:drop=not(n-20)"}, get_rtmp_url()));
  EXPECT_TRUE(run_until([&] { return gateway->find_encoder_problem("news").starts_with("has lost"); }));
}

TEST_F(ConversionTest, TruncatedTagsAreNamedAndTheNextKeyframeIsPublished) {
  const std::string truncated_tags[] = {video_configuration.substr(0, 14),
                                        encode_keyframe_tag(9).substr(0, 12)};
  for (const std::string& truncated_tag : truncated_tags) {
    progress = {};
    units = {};
    const UniqueDescriptor socket = start_connect(resolve_address(get_gateway().get_rtmp_address()));
    ByteQueue output;
    const auto send_until = [&](const std::string& input, const std::function<bool()>& condition) {
      output.append(Bytes::copy_from(input));
      return run_until([&] {
        send_queue(socket.get(), output);
        return condition();
      });
    };
    const std::string name = fmt::format("news{}", truncated_tag.size());
    ASSERT_TRUE(
        send_until(handshake + encode_command("publish", amf::encode_string(name)) +
                       encode_message(RtmpMessageType::video, 0, truncated_tag),
                   [&] { return gateway->find_encoder_problem(name).starts_with("sends truncated"); }));
    std::string input = encode_message(RtmpMessageType::video, 0, video_configuration);
    for (uint32_t index = 0; index < 10; ++index)
      input += encode_message(RtmpMessageType::video, index * 40, encode_keyframe_tag(9));
    ASSERT_TRUE(send_until(input + encode_command("deleteStream"), [&] { return progress.is_ended; }));
    EXPECT_EQ(units.video.size(), 10);
  }
}

/// Signals the converters among the children of this process, and returns their number.
int kill_converters(int signal = SIGKILL) {
  // The list is complete before the first signal, because the gateway replaces a killed converter at once.
  std::vector<pid_t> process_ids;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream children(task.path() / "children");
    for (pid_t process_id = 0; children >> process_id;) {
      std::string name;
      std::ifstream(fmt::format("/proc/{}/comm", process_id)) >> name;
      if (name.starts_with("tracksplit-conv")) process_ids.push_back(process_id);
    }
  }
  int killed_count = 0;
  for (const pid_t process_id : process_ids) killed_count += kill(process_id, signal) == 0 ? 1 : 0;
  return killed_count;
}

TEST_F(ConversionTest, StreamContinuesAfterItsConvertersCrash) {
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .sample_rate = 44100, .extra_arguments = "-c:v flv -c:a libmp3lame"},
      get_rtmp_url()));
  ASSERT_TRUE(run_until([&] { return units.video.size() > 10 && !units.audio.empty(); }));
  ASSERT_EQ(kill_converters(), 2);
  const SourceTime expected_time = units.video.back().timestamp + 3s;
  EXPECT_TRUE(run_until(
      [&] { return std::min(units.video.back().timestamp, units.audio.back().timestamp) > expected_time; }));
}

/// Before each of `crash_indices`, the converters get 20 frames that they do not answer, and are killed.
PerSource<std::vector<Unit>> normalize_frames(const std::vector<MediaFrame>& frames,
                                              const std::set<size_t>& crash_indices) {
  EventLoop loop;
  ProgramLauncher launcher(loop, loop.get_poller(), {});
  ConverterPool pool{launcher, get_program_directory() / converter_program_name, 8};
  PerSource<std::vector<Unit>> units;
  const auto add_unit = [&](const MediaFrame& frame) {
    units[frame.source].push_back({.source = frame.source,
                                   .flags = frame.is_keyframe ? unit_flags::keyframe : uint8_t{0},
                                   .timestamp = SourceTime(frame.decode_time),
                                   .payload = frame.payload});
  };
  StreamNormalizer normalizer(pool, {.on_frame = add_unit, .on_ready = [&] { loop.stop(); }});
  const auto wait_for_results = [&] {
    for (normalizer.emit_frames(); !normalizer.is_idle(); normalizer.emit_frames()) loop.run();
  };
  normalizer.set_max_kbps({2000, 128});
  for (size_t index = 0; index < frames.size(); ++index) {
    if (crash_indices.contains(index + 20)) {
      wait_for_results();
      EXPECT_GE(kill_converters(SIGSTOP), 2);
    }
    if (crash_indices.contains(index)) kill_converters();
    const Instant now(frames[index].decode_time);
    normalizer.add_frame(frames[index], now, now);
  }
  normalizer.finish_stream();
  wait_for_results();
  EXPECT_FALSE(normalizer.take_converter_restart());
  return units;
}

TEST_F(ConversionTest, CrashOfTheConvertersLosesNoFrame) {
  for (const char* arguments : {"-c:v mpeg2video -bf 2 -g 45 -c:a mp2",
                                "-c:v libx265 -x265-params log-level=none:pools=none -c:a libmp3lame"}) {
    SCOPED_TRACE(arguments);
    const std::vector<MediaFrame> frames =
        encode_frames({.duration_s = 5.3, .sample_rate = 44100, .extra_arguments = arguments});
    const PerSource<std::vector<Unit>> expected = normalize_frames(frames, {});
    units = normalize_frames(frames, {100, 170, 240, frames.size() - 1});
    for (const Source source : all_sources) {
      ASSERT_EQ(units[source].size(), expected[source].size());
      for (size_t index = 0; index < units[source].size(); ++index)
        ASSERT_LE(abs(units[source][index].timestamp - expected[source][index].timestamp), 10us) << index;
    }
    expect_synchronized_output(5, analyze_clip(expected).get_max_skew() + 1ms);
  }
}

TEST_F(ConversionTest, HungConverterIsReplacedAndReported) {
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .sample_rate = 44100, .extra_arguments = "-c:a libmp3lame"}, get_rtmp_url()));
  ASSERT_TRUE(run_until([&] { return units.video.size() > 10 && !units.audio.empty(); }));
  ASSERT_GE(kill_converters(SIGSTOP), 1);
  ASSERT_TRUE(run_until(
      [&] { return gateway->find_encoder_problem("news").find("converter failed") != std::string::npos; }));
  const SourceTime expected_time = units.video.back().timestamp + 2s;
  EXPECT_TRUE(run_until([&] { return units.audio.back().timestamp > expected_time; }));
}

TEST_F(ConversionTest, SlicesInSeparateMessagesFormOnePicture) {
  const std::vector<MediaFrame> frames = encode_frames({.extra_arguments = "-x264-params slices=4"});
  std::vector<MediaFrame> messages;
  std::vector<Bytes> pictures;
  for (const MediaFrame& frame : frames) {
    if (frame.source == Source::audio) {
      messages.push_back(frame);
      continue;
    }
    pictures.push_back(frame.payload);
    for (const ByteSpan nal_unit : h264::split_annex_b(frame.payload))
      messages.emplace_back(frame).payload =
          Bytes::copy_from(std::string(h264::long_start_code).append(as_text(nal_unit)));
  }
  publish_frames(messages);
  EXPECT_TRUE(std::ranges::equal(units.video, pictures, {}, &Unit::payload));
  expect_synchronized_output(4);
}

TEST_F(ConversionTest, VideoThatStartsLateStaysWithinTheDeclaredSize) {
  can_raise = false;
  std::vector<MediaFrame> frames = encode_frames({.duration_s = 2.5, .extra_arguments = "-vn"});
  std::ranges::copy(encode_frames({.duration_s = 0.3, .extra_arguments = "-s 2560x1440"}, 2530ms),
                    std::back_inserter(frames));
  publish_frames(frames);
  EXPECT_THAT(list_keyframe_sizes(), testing::ElementsAre(request.channel.picture_size.value().format()));
}

}  // namespace
}  // namespace tracksplit
