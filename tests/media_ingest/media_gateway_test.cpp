#include "media_ingest/media_gateway.h"

#include <gmock/gmock.h>

#include <list>

#include "media_ingest/clip/ffmpeg_process.h"
#include "media_ingest/clip/flash_and_beep.h"
#include "protocol/client_messages.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

/// ffmpeg publishes through a real gateway to an ingest that records and acknowledges everything.
class MediaGatewayTest : public testing::Test {
 protected:
  void handle(Connection& connection, const PublishRequest& message) {
    request = message;
    refusal ? connection.send(*refusal) : connection.send(PublishAccepted{ChannelId{1}, progress});
  }
  void handle(Connection& connection, const PublishUnit& message) {
    const Unit& unit = message.unit;
    if (unit.sequence == progress.next_sequence[unit.source]) units[unit.source].push_back(unit);
    progress.next_sequence[unit.source] = units[unit.source].size();
    connection.send(PublishAck{progress});
  }
  void handle(Connection& connection, const PublishEnd&) {
    progress.is_ended = true;
    connection.send(PublishAck{progress});
  }

  void accept_connection(std::unique_ptr<Connection> accepted) {
    Connection& connection = *connections.emplace_back(std::move(accepted));
    connection.set_handlers({.on_frame = [this, &connection](const Frame& frame) {
      dispatch_frame<PublishRequest, PublishUnit, PublishEnd>(
          frame, [&](const auto& message) { handle(connection, message); });
    }});
  }

  bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 120s;
    const PeriodicTimer timer(loop, 50ms, [&] {
      for (const auto& connection : connections) connection->send(Heartbeat{});
      if (condition() || loop.now() > deadline) loop.stop();
    });
    loop.run();
    return condition();
  }

  /// Returns what ffmpeg printed.
  std::string publish_clip(const ClipOptions& clip, const std::string& url) {
    FfmpegProcess encoder(format_clip_arguments(clip, url));
    return run_until([&] { return !encoder.is_running(); }) ? encoder.get_errors() : "timeout";
  }

  std::string get_rtmp_url(const std::string& name = "news") const {
    return "rtmp://" + gateway.get_rtmp_address() + "/live/" + name;
  }
  std::string get_srt_url(const std::string& name = "news") const {
    return "srt://" + gateway.get_srt_address() + "?linger=5&latency=1000000&streamid=" + name;
  }

  EventLoop loop;
  std::list<std::unique_ptr<Connection>> connections;
  std::unique_ptr<Listener> listener =
      loop.listen("127.0.0.1:0", [this](auto accepted) { accept_connection(std::move(accepted)); });
  MediaGateway gateway{{.rtmp_listen_address = "127.0.0.1:0",
                        .srt_listen_address = "127.0.0.1:0",
                        .ingest_address = listener->get_address()}};
  std::optional<Error> refusal;
  PublishRequest request;
  PublishProgress progress;
  PerSource<std::vector<Unit>> units;
};

struct EncoderCase {
  const char* name;
  ClipOptions clip;
};

void PrintTo(const EncoderCase& encoder_case, std::ostream* output) { *output << encoder_case.name; }

class EncoderTest : public MediaGatewayTest, public testing::WithParamInterface<EncoderCase> {};

TEST_P(EncoderTest, FlashAndBeepStayAligned) {
  ClipOptions clip = GetParam().clip;
  const bool is_rtmp = std::string_view(GetParam().name).starts_with("rtmp");
  clip.is_real_time = false;
  ASSERT_EQ(publish_clip(clip, is_rtmp ? get_rtmp_url() : get_srt_url()), "");
  ASSERT_TRUE(run_until([&] { return is_rtmp ? progress.is_ended : units.video.size() >= 120; }));

  EXPECT_EQ(request.channel.name, "news");
  EXPECT_EQ(request.channel.format, MediaFormat::h264_aac);
  EXPECT_EQ(request.channel.rates.video.unit_interval, 33333us);
  EXPECT_EQ(units.video.size(), 120);
  for (const Source source : all_sources) {
    for (size_t index = 1; index < units[source].size(); ++index) {
      const Unit& previous = units[source][index - 1];
      ASSERT_LE(abs(units[source][index].timestamp - previous.timestamp - previous.get_duration()), 1ms)
          << index;
    }
  }
  EXPECT_EQ(std::ranges::any_of(units.video, &Unit::presentation_offset_us), clip.b_frame_count != 0);
  const ClipAnalysis analysis = analyze_clip(units);
  EXPECT_EQ(analysis.errors, "");
  EXPECT_EQ(analysis.flash_times.size(), 4);
  EXPECT_LE(analysis.get_max_skew(), 10ms);
}

const EncoderCase encoder_cases[] = {
    {"rtmp", {}},
    {"rtmp_b_frames_ntsc_mono",
     {.frame_rate = "30000/1001", .b_frame_count = 3, .sample_rate = 44100, .channel_count = 1}},
    {"rtmp_passing_24_bits", {.b_frame_count = 2, .extra_arguments = "-output_ts_offset 16775"}},
    {"srt", {}},
    {"srt_b_frames_ntsc_mono",
     {.frame_rate = "30000/1001", .b_frame_count = 3, .sample_rate = 44100, .channel_count = 1}},
    {"srt_passing_33_bits", {.b_frame_count = 2, .extra_arguments = "-output_ts_offset 95440"}}};

INSTANTIATE_TEST_SUITE_P(Encoders, EncoderTest, testing::ValuesIn(encoder_cases),
                         [](const auto& info) { return info.param.name; });

TEST_F(MediaGatewayTest, CheckDetectsShiftedAudioAndDamagedVideo) {
  ASSERT_EQ(publish_clip({.is_real_time = false, .extra_arguments = "-af adelay=45:all=1"}, get_rtmp_url()),
            "");
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_GT(analyze_clip(units).get_max_skew(), max_skew);
  units.video[30].payload = units.video[30].payload.slice(0, units.video[30].payload.size() - 20);
  EXPECT_NE(analyze_clip(units).errors, "");
}

TEST_F(MediaGatewayTest, CheckIgnoresSoundBelowTheBeepFrequency) {
  // A voice-over may begin at any time before a beep.
  const std::string filter = "-af aeval='val(0)+0.25*(sin(2*PI*300*t)+sin(2*PI*3000*t))*pow(sin(PI*t),2)'";
  ASSERT_EQ(publish_clip({.is_real_time = false, .extra_arguments = filter}, get_rtmp_url()), "");
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  const ClipAnalysis analysis = analyze_clip(units);
  EXPECT_EQ(analysis.beep_times.size(), 4);
  EXPECT_LE(analysis.get_max_skew(), 10ms);
}

TEST_F(MediaGatewayTest, RequestDeclaresThePictureSize) {
  const std::pair<const char*, const char*> cases[] = {
      {"1920x1080", ""},
      {"322x182", "-profile:v baseline"},
      {"321x181", "-pix_fmt yuv444p -x264-params cqm=jvt"},
      {"720x484", "-flags +ildct -x264-params cqm4=6,12,19,26,12,19,26,31,19,26,31,35,26,31,35,39"}};
  for (const auto& [size, arguments] : cases) {
    const ClipOptions clip{.duration_s = 0.3,
                           .is_real_time = false,
                           .extra_arguments = fmt::format("-s {} {}", size, arguments)};
    publish_clip(clip, get_rtmp_url(fmt::format("{0}?pipeline=shop", size)));
    ASSERT_TRUE(run_until([&, size = size] { return request.channel.name == size; }));
    EXPECT_EQ(request.channel.pipeline, fmt::format("shop@{}", size));
  }
}

TEST_F(MediaGatewayTest, RtmpEncoderIsToldUnsupportedCodec) {
  EXPECT_THAT(publish_clip({.duration_s = 60, .extra_arguments = "-c:a libmp3lame"}, get_rtmp_url()),
              HasSubstr("unsupported audio codec MP3"));
  EXPECT_TRUE(connections.empty());
}

TEST_F(MediaGatewayTest, RtmpEncoderIsToldRefusalOfCluster) {
  refusal = Error{.code = ErrorCode::unauthorized, .message = "the token has expired"};
  EXPECT_THAT(publish_clip({.duration_s = 60}, get_rtmp_url("news?token=old")), HasSubstr(refusal->message));
  EXPECT_EQ(request.token, "old");
}

TEST_F(MediaGatewayTest, RtmpConnectionWithoutHandshakeTimesOut) {
  const auto start_time = std::chrono::steady_clock::now();
  // It sends nothing, and reads until the connection closes.
  FfmpegProcess client("-f u8 -i tcp://" + gateway.get_rtmp_address() + " -f null -");
  ASSERT_TRUE(run_until([&] { return !client.is_running(); }));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 9s) << client.get_errors();
}

TEST_F(MediaGatewayTest, SrtCallerWithoutChannelIsRejected) {
  EXPECT_THAT(publish_clip({}, get_srt_url("live/")), HasSubstr("failed"));
  EXPECT_TRUE(connections.empty());
}

}  // namespace
}  // namespace tracksplit
