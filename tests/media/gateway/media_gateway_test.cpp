#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "app/launcher/temporary_directory.h"
#include "base/security/credentials.h"
#include "media/gateway/gateway_fixture.h"
#include "media/gateway/rtmp_connection.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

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
    reservation.reset();
    const ClipOptions clip{.duration_s = 0.3,
                           .is_real_time = false,
                           .extra_arguments = fmt::format("-s {} {}", size, arguments)};
    publish_clip(clip, get_rtmp_url(fmt::format("{0}?pipeline=shop", size)));
    ASSERT_TRUE(run_until([&, size = size] { return request.channel.name == size; }));
    EXPECT_EQ(request.channel.to_client_format().pipeline, fmt::format("shop@{}", size));
  }
}

TEST_F(MediaGatewayTest, CodecWithoutConversionCapacityIsRefused) {
  options.conversion_cores = 0;
  EXPECT_THAT(publish_clip({.duration_s = 60, .extra_arguments = "-c:a libmp3lame"}, get_rtmp_url()),
              HasSubstr("no capacity to convert the audio"));
  EXPECT_THAT(gateway->find_encoder_problem("news"), HasSubstr("was refused: this ingest has no capacity"));
  EXPECT_THAT(reported_refusals,
              testing::ElementsAre(PublisherRefusal{"news", RefusalCause::unusable_stream}));
  EXPECT_TRUE(connections.empty());
}

TEST_F(MediaGatewayTest, StreamWithoutPictureIsExplained) {
  const FfmpegProcess encoder(
      format_clip_arguments({.duration_s = 200, .extra_arguments = "-vn"}, get_rtmp_url()));
  EXPECT_TRUE(run_until(
      [&] { return gateway->find_encoder_problem("news") == "has no picture: the encoder sends no video"; }));
}

TEST_F(MediaGatewayTest, BackupStartsWithAKeyframeInTheMiddleOfItsGroup) {
  is_occupied = true;
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .b_frame_count = 2, .extra_arguments = "-g 9000"}, get_rtmp_url()));
  ASSERT_TRUE(run_until([&] { return reservation.has_value(); }));
  const Instant takeover_time = loop.now() + 3s;
  run_until([&] { return loop.now() >= takeover_time; });
  is_occupied = false;
  handle_message(*connections.back(), request);
  ASSERT_TRUE(run_until([&] { return units.video.size() >= 70; }));
  units.video.resize(60);
  EXPECT_TRUE(units.video[0].has_flag(unit_flags::keyframe));
  EXPECT_GT(units.video[0].timestamp, SourceTime(1s));
  EXPECT_LT(abs(units.video[0].timestamp - units.audio[0].timestamp), 250ms);
  const ClipAnalysis analysis = analyze_clip(units);
  EXPECT_EQ(analysis.errors, "");
  EXPECT_GE(analysis.flash_times.size(), 2);
}

TEST_F(MediaGatewayTest, FinishedStreamWaitsForItsAcknowledgement) {
  is_stalled = true;
  ASSERT_EQ(publish_clip({.is_real_time = false}, get_rtmp_url()), "");
  const Instant recovery_time = loop.now() + 32s;
  run_until([&] { return loop.now() >= recovery_time; });
  is_stalled = false;
  progress = {};
  units = {};
  connections.clear();
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_EQ(units.video.size(), 120);
}

TEST_F(MediaGatewayTest, SessionBehindABacklogKeepsItsFrames) {
  is_occupied = is_takeover_delayed = true;
  ASSERT_EQ(publish_clip({.is_real_time = false}, get_rtmp_url()), "");
  ASSERT_TRUE(run_until([&] { return reservation.has_value(); }));
  const Instant takeover_time = loop.now() + 3s;
  run_until([&] { return loop.now() >= takeover_time; });
  is_occupied = false;
  connections.clear();
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_EQ(units.video.size(), 120);
}

TEST_F(MediaGatewayTest, ShowsOfAnOutageRequestTheChannelInTheirOrder) {
  refusal = {.code = ErrorCode::unavailable, .message = "no coordinator"};
  ASSERT_EQ(publish_clip({.is_real_time = false}, get_rtmp_url()), "");
  ASSERT_EQ(publish_clip({.duration_s = 2, .is_real_time = false}, get_rtmp_url()), "");
  const Instant recovery_time = loop.now() + 1s;
  run_until([&] { return loop.now() >= recovery_time; });
  EXPECT_EQ(session_ids.size(), 1);
  refusal.reset();
  ASSERT_TRUE(run_until([&] { return progress.is_ended && session_ids.size() == 2; }));
  EXPECT_EQ(units.video.size(), 120);
}

TEST_F(MediaGatewayTest, RejectedKeyframeIsReplacedAndReported) {
  is_first_frame_late = true;
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 200, .extra_arguments = "-g 9000 -sc_threshold 0"}, get_rtmp_url()));
  const auto is_keyframe = [](const Unit& unit) { return unit.has_flag(unit_flags::keyframe); };
  ASSERT_TRUE(
      run_until([&] { return gateway->find_encoder_problem("news").starts_with("sends video that"); }));
  ASSERT_TRUE(run_until([&] { return std::ranges::count_if(units.video, is_keyframe) >= 2; }));
  // The limit of a group would add one after 320 frames.
  EXPECT_LT(std::find_if(units.video.begin() + 1, units.video.end(), is_keyframe) - units.video.begin(), 320);
}

TEST_F(MediaGatewayTest, DefaultBitratesStayWithinTheTokensLimits) {
  max_kbps = {1000, 64};
  ASSERT_EQ(
      publish_clip({.is_real_time = false, .extra_arguments = "-c:a libmp3lame -af aeval=random(0):c=same"},
                   get_rtmp_url()),
      "");
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_EQ(request.channel.rates.video.kbps, 1000);
  EXPECT_EQ(request.channel.rates.audio.kbps, 64);
  size_t audio_size = 0;
  for (const Unit& unit : units.audio) audio_size += unit.payload.size();
  EXPECT_LT(audio_size * 8 / 4000, 72) << "the converted audio lasts 4 s";
}

TEST_F(MediaGatewayTest, RequestsOfAConnectedEncoderCarryARenewedToken) {
  options.renew_token = [](std::string_view, std::string_view token) {
    return std::string(token) + "-renewed";
  };
  options.update_reservation = [](const PublishRequest& raised, ChannelId,
                                  const ReservationHandler& on_result) {
    EXPECT_EQ(raised.token, "old-renewed");
    on_result({});
  };
  ASSERT_EQ(publish_clip({.is_real_time = false}, get_rtmp_url("news?token=old")), "");
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_EQ(request.token, "old-renewed");
}

TEST_F(MediaGatewayTest, RtmpsCarriesTheStream) {
  const TemporaryDirectory directory;
  create_credentials({directory.get_path() / "authority", directory.get_path() / "node"});
  options.rtmps_listen_address = "127.0.0.1:0";
  options.rtmps_tls = make_rtmps_context(Credentials(directory.get_path() / "node").get_tls_files());
  const std::string path = get_gateway().get_rtmps_address() + "/news";
  EXPECT_NE(publish_clip({}, "rtmp://" + path), "");
  ASSERT_EQ(publish_clip({.is_real_time = false}, "rtmps://" + path), "");
  ASSERT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_EQ(request.channel.name, "news");
  EXPECT_EQ(units.video.size(), 120);
}

/// The only valid token is "claims.secret-signature".
class SecuredGatewayTest : public MediaGatewayTest {
 protected:
  void SetUp() override {
    options.check_token = [](std::string_view, std::string_view token) {
      return token == "claims.secret-signature" ? std::nullopt : std::optional<std::string>("invalid token");
    };
    options.compute_token_signature = [](std::string_view, std::string_view text) {
      return text == "claims" ? std::optional<std::string>("secret-signature") : std::nullopt;
    };
    options.requires_srt_encryption = true;
    spdlog::default_logger()->sinks().push_back(log);
  }
  void TearDown() override {
    gateway.reset();
    spdlog::default_logger()->sinks().pop_back();
    EXPECT_THAT(log->last_formatted(), testing::Not(testing::IsEmpty()));
    EXPECT_THAT(log->last_formatted(), testing::Each(testing::Not(HasSubstr("secret"))));
  }

  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
};

TEST_F(SecuredGatewayTest, RtmpIsRefusedBeforePublishStart) {
  revocation = "the token is revoked";
  for (const char* name : {"news", "claims.secret-signature", "news?token=secret", "news?secret",
                           "news?token=claims.secret-signature", "news?video_kbps=secret"}) {
    // ffmpeg prints the URL only if it cannot open its output, which waits for Publish.Start.
    EXPECT_THAT(publish_clip({.duration_s = 60}, get_rtmp_url(name)),
                testing::AnyOf(HasSubstr("\n" + get_rtmp_url(name) + ": "),
                               HasSubstr("Error opening output " + get_rtmp_url(name) + ": ")));
  }
  const PublisherRefusal revoked{"news", RefusalCause::unauthorized};
  const PublisherRefusal invalid{"", RefusalCause::invalid_token};
  EXPECT_THAT(reported_refusals, testing::IsSupersetOf({revoked, invalid}));
  EXPECT_THAT(reported_refusals, testing::Each(testing::AnyOf(revoked, invalid)));
  EXPECT_TRUE(connections.empty());
}

TEST_F(SecuredGatewayTest, SrtNeedsTheSignatureAsItsPassphrase) {
  const auto publish = [&](const std::string& arguments) {
    const std::string url = "srt://" + get_gateway().get_srt_address() + "?linger=5&latency=1000000";
    return publish_clip({.is_real_time = false, .extra_arguments = "-srt_streamid " + arguments}, url);
  };
  for (const char* arguments :
       {"news?token=claims", "news?token=claims -passphrase wrong-signature",
        "news%3Ftoken%3Dclaims.secret-signature", "news -passphrase secret-signature"}) {
    EXPECT_THAT(publish(arguments), HasSubstr("failed")) << arguments;
  }
  EXPECT_TRUE(connections.empty());
  EXPECT_EQ(publish("news?token=claims -passphrase secret-signature"), "");
  EXPECT_TRUE(run_until([&] { return units.video.size() == 120; })) << "frame_count=" << units.video.size();
  EXPECT_EQ(request.token, "claims.secret-signature");
}

TEST_F(MediaGatewayTest, RtmpEncoderIsToldRefusalOfCluster) {
  refusal = Error{.code = ErrorCode::unauthorized, .message = "the token has expired"};
  EXPECT_THAT(publish_clip({.duration_s = 60}, get_rtmp_url("news?token=old")), HasSubstr(refusal->message));
  EXPECT_EQ(request.token, "old");
}

TEST_F(MediaGatewayTest, RtmpConnectionWithoutHandshakeTimesOut) {
  const auto start_time = std::chrono::steady_clock::now();
  // The client sends nothing, and reads until the connection closes.
  FfmpegProcess client("-f u8 -i tcp://" + get_gateway().get_rtmp_address() + " -f null -");
  ASSERT_TRUE(run_until([&] { return !client.is_running(); }));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 9s) << client.get_errors();
}

TEST_F(MediaGatewayTest, SrtCallerWithoutChannelIsRejected) {
  EXPECT_THAT(publish_clip({}, get_srt_url("live/")), HasSubstr("failed"));
  EXPECT_TRUE(connections.empty());
}

}  // namespace
}  // namespace tracksplit
