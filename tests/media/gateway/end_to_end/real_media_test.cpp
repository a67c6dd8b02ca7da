// ffmpeg publishes to a cluster of real processes with the real stages, and decodes what viewers receive.

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <csignal>
#include <list>
#include <nlohmann/json.hpp>

#include "app/launcher/cluster.h"
#include "base/net/event_loop.h"
#include "base/process/child_process.h"
#include "client/viewer.h"
#include "faults/fault_injector.h"
#include "media/cmaf/media_time.h"
#include "media/gateway/clip/ffmpeg_process.h"
#include "media/gateway/clip/flash_and_beep.h"
#include "media/gateway/end_to_end/hls_recording.h"
#include "media/gateway/end_to_end/interruptions.h"

namespace tracksplit {
namespace {

constexpr const char* channel_name = "news";
constexpr size_t frame_rate = 30;

/// Records one output from its first bundle on.
struct Recording {
  Recording(Runtime& runtime, const Cluster& cluster, const std::string& output_language)
      : language(output_language),
        viewer(
            runtime,
            {.addresses = cluster.get_client_addresses(Role::edge),
             .channel = channel_name,
             .language = output_language,
             .cursor = Cursor{},
             .wait_for_channel = true},
            {.on_bundle = [this](const Bundle& bundle) { record_bundle(bundle); },
             .on_finished =
                 [this](const std::optional<Error>& error) {
                   EXPECT_FALSE(error) << error->message;
                   is_finished = true;
                 },
             .on_suspension =
                 [this](const ChannelSuspension& notice) { suspension_reasons.push_back(notice.reason); }}) {}

  void record_bundle(const Bundle& bundle) {
    for (const OutputUnit& packet : bundle.audio.packets) record_unit(packet.unit);
    for (const OutputUnit& frame : bundle.video.frames) {
      // The default video stage is a privacy stage, so a raw picture must never get here.
      EXPECT_EQ(frame.unit.has_flag(unit_flags::fallback), frame.unit.payload.empty());
      if (!frame.unit.payload.empty()) last_picture_time = std::max(last_picture_time, frame.unit.timestamp);
      if (!frame.unit.has_flag(unit_flags::decode_only)) record_unit(frame.unit);
    }
  }

  void record_unit(const Unit& unit) {
    EXPECT_GT(unit.timestamp, last_timestamps[unit.source]);
    last_timestamps[unit.source] = unit.timestamp;
    ++unit_counts[unit.source];
    units[unit.source].push_back(unit);
    if (!unit.has_flag(unit_flags::withheld)) playable_units[unit.source].push_back(unit);
  }

  std::string language;
  PerSource<SourceTime> last_timestamps{SourceTime::min(), SourceTime::min()};
  SourceTime last_picture_time = SourceTime::min();
  PerSource<size_t> unit_counts;
  PerSource<std::vector<Unit>> units;
  PerSource<std::vector<Unit>> playable_units;
  std::vector<std::string> suspension_reasons;
  bool is_finished = false;
  ClipAnalysis analysis;
  std::vector<Interruption> interruptions;
  std::vector<SourceTime> cut_event_times;
  Viewer viewer;
};

class RealMediaTest : public testing::Test {
 protected:
  explicit RealMediaTest(std::string text = "", std::vector<FaultSpec> faults = {})
      : config_text(std::move(text)), injector(std::move(faults), 1) {}

  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_ready());
    for (const char* language : {"original", "es", "fr", "pt", "it"})
      recordings.emplace_back(loop, cluster, language);
  }
  void TearDown() override {
    injector.stop();
    EXPECT_THAT(cluster.take_unexpected_exits(), testing::IsEmpty());
  }

  ClusterOptions add_injector(ClusterOptions options) {
    injector.configure_cluster(options);
    return options;
  }

  FfmpegProcess& start_encoder(std::string_view protocol, const ClipOptions& clip, size_t ingest_index = 0) {
    const auto addresses = cluster.get_nodes(Role::ingest).at(ingest_index).other_addresses;
    // The SRT latency lets a busy machine retransmit instead of dropping frames.
    const std::string url = protocol == "rtmp"
                                ? fmt::format("rtmp://{}/live/{}", addresses.at("--rtmp-listen"), stream_key)
                                : fmt::format("srt://{}?linger=5&latency=500000&streamid={}",
                                              addresses.at("--srt-listen"), channel_name);
    return encoders.emplace_back(format_clip_arguments(clip, url));
  }

  void start_hls_recording() {
    const std::string address = cluster.get_node("edge-0").other_addresses.at("--http-listen");
    hls.emplace(fmt::format("http://{}/live/{}/index.m3u8", address, channel_name), recordings.size());
  }

  bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 120s;
    const PeriodicTimer timer(loop, 20ms, [&] {
      if (!hls && recordings.front().unit_counts.video != 0) start_hls_recording();
      if (condition() || loop.now() > deadline) loop.stop();
    });
    loop.run();
    return condition();
  }

  void wait_for_frames(size_t count) {
    const Recording& recording = recordings.front();
    const size_t expected_count = recording.unit_counts.video + count;
    EXPECT_TRUE(
        run_until([&] { return recording.is_finished || recording.unit_counts.video >= expected_count; }));
  }

  void wait_for_end() {
    ASSERT_TRUE(run_until([&] { return std::ranges::all_of(recordings, &Recording::is_finished); }));
    EXPECT_EQ(encoders.back().get_errors(), "");
  }

  /// Returns the processor that holds `track`, or the channel's leader if `track` is empty.
  std::string find_holder(const std::string& track) {
    std::string holder;
    run_until([&] {
      for (const nlohmann::json& status :
           query_statuses(cluster.get_nodes(Role::merger), channel_name, 200ms)) {
        if (status.is_null() || status.at("channels").empty()) continue;
        const nlohmann::json& channel = status.at("channels").front();
        if (channel.at("state") != "leader") continue;
        if (track.empty()) holder = status.at("name");
        for (const nlohmann::json& item : channel.at("tracks")) {
          if (item.at("name") == track && !item.at("processor").is_null()) holder = item.at("processor");
        }
      }
      return !holder.empty();
    });
    return holder;
  }

  /// Every output has each frame once, decodes without error, and has its flashes on its beeps.
  void expect_synchronized_outputs(std::optional<size_t> frame_count) {
    wait_for_end();
    for (Recording& recording : recordings) {
      SCOPED_TRACE(recording.language);
      EXPECT_EQ(recording.unit_counts.video, frame_count.value_or(recordings.front().unit_counts.video));
      ClipAnalysis& analysis = recording.analysis = analyze_clip(
          {recording.playable_units.video, terminate_audio_runs(recording.playable_units.audio)});
      recording.interruptions = find_interruptions(recording.units);
      EXPECT_LE(recording.interruptions.size(),
                std::ranges::count(recording.suspension_reasons, "") + encoders.size() - 1);
      recording.cut_event_times = find_cut_events(analysis, recording.interruptions);
      erase_events(analysis, recording.cut_event_times);
      restore_withheld_flash_starts(analysis, recording.units.video);
      EXPECT_EQ(analysis.errors, "");
      // A withheld frame may hide a flash, but nothing hides a beep.
      const size_t withheld_count = recording.unit_counts.video - recording.playable_units.video.size();
      EXPECT_GE(analysis.flash_times.size() + withheld_count, analysis.beep_times.size());
      EXPECT_FALSE(analysis.flash_times.empty());
      EXPECT_LE(analysis.get_max_skew(), max_skew);
      fmt::print("{}: flash_count={} max_skew_us={} withheld_frame_count={}\n", recording.language,
                 analysis.flash_times.size(), analysis.get_max_skew().count(), withheld_count);
    }
    expect_synchronized_hls();
  }

  /// The same for HLS, which has a black frame for each withheld one, and loses no beep.
  void expect_synchronized_hls() {
    ASSERT_TRUE(run_until([&] { return hls && !hls->is_running(); }));
    EXPECT_EQ(hls->get_errors(), "");
    size_t language_index = 0;
    for (const Recording& recording : recordings) {
      SCOPED_TRACE("HLS in " + recording.language);
      PerSource<std::vector<Unit>> units = hls->read_units(language_index++);
      // Audio that has no frame adds black ones.
      EXPECT_GE(units.video.size(), recording.unit_counts.video);
      for (const Source source : all_sources) {
        EXPECT_EQ(std::ranges::adjacent_find(units[source], std::greater_equal(), &Unit::timestamp),
                  units[source].end());
        for (Unit& unit : units[source]) unit.timestamp -= to_media_time({});
      }
      check_held_pictures(units.video, recording.interruptions);
      ClipAnalysis analysis = analyze_clip(units);
      erase_events(analysis, recording.cut_event_times);
      restore_withheld_flash_starts(analysis, recording.units.video);
      EXPECT_EQ(analysis.errors, "");
      EXPECT_GE(analysis.flash_times.size(), 3);
      EXPECT_EQ(analysis.flash_times.size(), recording.analysis.flash_times.size());
      EXPECT_EQ(analysis.beep_times.size(), recording.analysis.beep_times.size());
      EXPECT_LE(analysis.get_max_skew(), max_skew);
      fmt::print("{} over HLS: max_skew_us={}\n", recording.language, analysis.get_max_skew().count());
    }
  }

  const std::string config_text;
  std::string stream_key = channel_name;
  FaultInjector injector;
  Cluster cluster{add_injector(
      {.executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("tracksplit"),
       .config_text = config_text,
       .node_counts = {{Role::coordinator, 1},
                       {Role::ingest, 2},
                       {Role::merger, 3},
                       {Role::video_processor, 2},
                       {Role::audio_processor, 2},
                       {Role::edge, 1}},
       .processor_cores = 2,
       .enable_gateways = true})};
  EventLoop loop;
  std::list<Recording> recordings;
  std::optional<HlsRecording> hls;
  std::list<FfmpegProcess> encoders;
};

/// The protocol and the number of B-frames.
class FlashAndBeepTest : public RealMediaTest,
                         public testing::WithParamInterface<std::tuple<std::string, int>> {
 protected:
  void start_clip(size_t duration_s) {
    const auto& [protocol, b_frame_count] = GetParam();
    start_encoder(protocol, {.duration_s = static_cast<double>(duration_s),
                             .b_frame_count = b_frame_count,
                             .sample_rate = b_frame_count == 0 ? 48000 : 44100,
                             .channel_count = b_frame_count == 0 ? 2 : 1});
  }
};

TEST_P(FlashAndBeepTest, StayAligned) {
  start_clip(5);
  expect_synchronized_outputs(5 * frame_rate);
}

TEST_P(FlashAndBeepTest, StayAlignedWhileNodesAreKilledAndPaused) {
  constexpr size_t duration_s = 26;
  start_clip(duration_s);
  wait_for_frames(2 * frame_rate);
  for (const char* track : {"video", "denoise", ""}) {
    const std::string paused_node = find_holder(track);
    cluster.pause_node(paused_node);
    wait_for_frames(2 * frame_rate);
    cluster.resume_node(paused_node);
    wait_for_frames(frame_rate + 7);

    const std::string killed_node = find_holder(track);
    cluster.kill_nodes({killed_node});
    wait_for_frames(2 * frame_rate);
    cluster.start_node(killed_node);
    wait_for_frames(frame_rate + 7);
  }
  expect_synchronized_outputs(duration_s * frame_rate);
}

INSTANTIATE_TEST_SUITE_P(Encoders, FlashAndBeepTest,
                         testing::Combine(testing::Values("rtmp", "srt"), testing::Values(0, 2)));

/// A voice-over attenuates the original audio.
bool has_voice_over(const ClipAnalysis& translated, const ClipAnalysis& untranslated) {
  return !translated.beep_amplitudes.empty() && !untranslated.beep_amplitudes.empty() &&
         std::ranges::min(translated.beep_amplitudes) < std::ranges::min(untranslated.beep_amplitudes) / 2;
}

/// The audio waits for each speech model after 2 s, however slow the machine is, so the first voice-over
/// starts within 8 s of source time. The playout delay lets it wait without a fallback.
class VoiceOverTest : public RealMediaTest {
 protected:
  VoiceOverTest() : RealMediaTest(make_config_text()) { stream_key += "?playout_delay_ms=15000"; }

  static std::string make_config_text() {
    std::ostringstream text;
    text << std::ifstream(DATA_DIRECTORY "/long_deadlines.toml").rdbuf();
    return absl::StrReplaceAll(text.str(), {{"max_lag_ms = 5000", "max_lag_ms = 120000, max_lead_s = 2"}});
  }
};

TEST_F(VoiceOverTest, DoesNotShiftTheOriginalAudio) {
  constexpr size_t duration_s = 14;
  // The recognizer cannot hear the beep, so only speech makes an output mix in a translation.
  start_encoder("rtmp", {.duration_s = duration_s,
                         .extra_arguments = "-af flite=text=welcome-to-the-show:voice=slt,volume=0.3,"
                                            "apad=pad_dur=1.5,aloop=-1:999999,aresample=48000[speech];"
                                            "[in][speech]amix=normalize=0:duration=first"});
  expect_synchronized_outputs(duration_s * frame_rate);
  for (const Recording& recording : recordings) EXPECT_EQ(recording.analysis.beep_times.size(), duration_s);
  for (const Recording& recording : recordings | std::views::drop(1))
    EXPECT_TRUE(has_voice_over(recording.analysis, recordings.front().analysis));
}

/// The disks briefly carry less than an older channel needs by itself.
class SuspensionTest : public RealMediaTest {
 protected:
  SuspensionTest()
      : RealMediaTest("", {{.action = FaultAction::starve,
                            .role = Role::merger,
                            .selector = FaultSelector::all,
                            .duration = 4s,
                            .disk_bandwidth = 600'000}}) {}
};

TEST_F(SuspensionTest, EncoderViewersAndHlsContinueAfterIt) {
  constexpr size_t duration_s = 20;
  ChildProcess older_channel(
      {(get_program_directory() / "tracksplit").string(), "publish", "older", "--video-kbps=10000",
       "--ingests=" + cluster.get_client_addresses(Role::ingest).front()},
      cluster.get_directory() / "older.log");
  const Instant start_time = loop.now() + 1s;
  run_until([&] { return loop.now() >= start_time; });
  start_encoder("rtmp", {.duration_s = duration_s, .b_frame_count = 2});
  wait_for_frames(3 * frame_rate);
  ASSERT_TRUE(older_channel.is_running());
  injector.start(cluster, loop.now(), 1s,
                 {.on_event = [](const FaultEvent& event) { EXPECT_EQ(event.error, ""); }});
  expect_synchronized_outputs(std::nullopt);
  for (const Recording& recording : recordings) {
    ASSERT_THAT(recording.suspension_reasons, testing::Contains(testing::HasSubstr("is overloaded")));
    EXPECT_EQ(recording.suspension_reasons.back(), "");
    EXPECT_LT(recording.unit_counts.video, (duration_s - 2) * frame_rate);
    EXPECT_GT(recording.last_picture_time - recording.playable_units.video.front().timestamp,
              (duration_s - 1) * 1s);
  }
}

TEST_F(RealMediaTest, WithoutVideoProcessorsPictureIsWithheldAndAudioContinues) {
  start_encoder("rtmp", {.duration_s = 10, .b_frame_count = 2});
  wait_for_frames(frame_rate);
  cluster.kill_nodes({"video-processor-0", "video-processor-1"});
  // These cover the frames that were processed, but had not yet reached the viewers.
  wait_for_frames(3 * frame_rate);
  const SourceTime outage_time = recordings.front().last_timestamps.video;
  wait_for_end();
  for (const Recording& recording : recordings) {
    EXPECT_EQ(recording.unit_counts.video, 10 * frame_rate);
    EXPECT_LT(outage_time, recording.last_timestamps.video);
    // Independent of the flags: no picture can have been blurred, so no frame may have a payload.
    EXPECT_LT(recording.last_picture_time, outage_time);
    const ClipAnalysis analysis = analyze_clip(recording.playable_units);
    EXPECT_EQ(analysis.errors, "");
    EXPECT_EQ(analysis.beep_times.size(), 10);
  }
}

TEST_F(RealMediaTest, NewConnectionReplacesHangingOneAndRestartsAtZero) {
  FfmpegProcess& hanging_encoder = start_encoder("rtmp", {.duration_s = 600, .b_frame_count = 2});
  wait_for_frames(2 * frame_rate + 19);
  ASSERT_EQ(kill(hanging_encoder.get_id(), SIGSTOP), 0);
  start_encoder("rtmp", {.duration_s = 4}, 1);
  expect_synchronized_outputs(std::nullopt);
  EXPECT_GT(recordings.front().unit_counts.video, 6 * frame_rate);
  ASSERT_EQ(kill(hanging_encoder.get_id(), SIGCONT), 0);
  EXPECT_NE(hanging_encoder.get_exit_status(), 0);
}

TEST_F(RealMediaTest, AudioMayStartLate) {
  start_encoder("rtmp",
                {.duration_s = 9, .extra_arguments = "-af aselect='gte(t,5)' -max_interleave_delta 50000"});
  wait_for_end();
  for (const Recording& recording : recordings) {
    EXPECT_EQ(recording.unit_counts.video, 9 * frame_rate);
    ClipAnalysis analysis = analyze_clip(recording.playable_units);
    EXPECT_EQ(analysis.errors, "");
    EXPECT_EQ(analysis.beep_times.size(), 4);
    std::erase_if(analysis.flash_times, [](SourceTime time) { return time < SourceTime(5s); });
    EXPECT_LE(analysis.get_max_skew(), max_skew);
  }
}

TEST_F(RealMediaTest, AudioMayNeverStart) {
  start_encoder("rtmp", {.duration_s = 60, .extra_arguments = "-an"});
  // Output flows while the encoder is still running.
  wait_for_frames(5 * frame_rate);
  EXPECT_FALSE(recordings.front().is_finished);
  EXPECT_EQ(analyze_clip(recordings.front().playable_units).errors, "");
}

}  // namespace
}  // namespace tracksplit
