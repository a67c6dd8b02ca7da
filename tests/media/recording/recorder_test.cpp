#include "media/recording/recorder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "media/hls/test_bundles.h"
#include "media/recording/clip.h"
#include "media/recording/fake_edge.h"
#include "media/recording/recording_playlist.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

constexpr size_t frame_rate = 30;
constexpr Duration archive_timeout = 1h;
constexpr size_t picture_size = size_t{160} * 90;

struct Crash : std::exception {};

class RecorderTest : public testing::Test {
 protected:
  void generate_broadcast(int duration_s, const std::string& encoder_arguments = "-g 60 -bf 0") {
    edge_.bundles = generate_bundles(directory_, duration_s, encoder_arguments);
    for (size_t index = 45; index < edge_.bundles.size(); index += 100) {
      Bundle& bundle = edge_.bundles[index];
      const SourceTime time = bundle.video.frames.back().unit.timestamp;
      bundle.cues.push_back({index, time, CueKind::json, R"({"sku":)" + std::to_string(index) + "}"});
      bundle.audio.captions.push_back(
          {.unit = {.source = Source::audio, .timestamp = time, .payload = Bytes::copy_from("a caption")}});
    }
  }

  /// Runs one holder, with up to `max_attempt_count` attempts. `on_progress` receives a count from one.
  RecordingSummary record(const std::string& name, uint64_t epoch,
                          const std::function<void(int)>& on_progress = nullptr, int max_attempt_count = 1,
                          bool is_log_expired = false) {
    const RecordTask task{{"store", name}, is_log_expired, archive_timeout};
    const ExportLease lease{{ChannelId{7}}, epoch, "shop", task};
    RecordingSummary summary;
    int progress_count = 0;
    const ExportContext context{lease,
                                stores_,
                                [this] { return edge_.connect(); },
                                {},
                                [&](const RecordingSummary& current) {
                                  summary = current;
                                  if (on_progress) on_progress(++progress_count);
                                }};
    Recorder recorder(context, task);
    for (int attempt = 1; attempt < max_attempt_count; ++attempt) {
      try {
        recorder.run_attempt();
        return summary;
      } catch (const WatchError& error) {
        EXPECT_EQ(error.get_code(), ErrorCode::cursor_expired);
      }
    }
    recorder.run_attempt();
    return summary;
  }

  void record_until_crash(const std::string& name, uint64_t epoch, int progress_count) {
    const auto crash = [=](int count) {
      if (count == progress_count) throw Crash();
    };
    EXPECT_THROW(record(name, epoch, crash), Crash);
    edge_.join_connections();
  }

  /// Like a holder that crashes after `bundle_count` bundles, independent of thread timing. Returns the
  /// number of recorded frames.
  int64_t record_first_bundles(const std::string& name, size_t bundle_count) {
    ReadPosition position{.cursor = {ChannelId{7}, 0}};
    IndexEntry entry{.epoch = 1, .checkpoints = {position, position}};
    RecordingPackager packager(entry, {.languages = {"original", "es"}, .source_language = "en"});
    for (const Bundle& bundle : std::span(edge_.bundles).first(bundle_count)) {
      for (const size_t output_index : {0, 1}) packager.add_bundle(output_index, {position, bundle});
      position.cursor.next_bundle = bundle.index + 1;
      position.last_timestamps.add_units(bundle.audio, bundle.video);
    }
    const RecordingDirectory recording = open_recording(name);
    for (const RecordingPackager::File& file : packager.take_files())
      recording.create_file(file.path, file.content);
    EXPECT_TRUE(recording.create_entry(0, entry));
    return std::lround(to_seconds(entry.summary.duration) * frame_rate);
  }

  std::string read_file(const std::string& path) const {
    std::ifstream file(directory_.get_path(path));
    return {std::istreambuf_iterator<char>(file), {}};
  }
  /// The names of the segments in them have checksums.
  std::map<std::string, std::string> read_playlists(const std::string& name) const {
    std::map<std::string, std::string> playlists;
    for (const std::string track : {"video", "audio-original", "audio-es", "captions"})
      playlists[track] = read_file(fs::path(name) / track / "playlist.m3u8");
    return playlists;
  }
  std::map<fs::path, std::string> read_all_files(const std::string& name) const {
    std::map<fs::path, std::string> files;
    for (const auto& entry : fs::recursive_directory_iterator(directory_.get_path(name))) {
      if (entry.is_regular_file()) files[entry.path()] = read_file(entry.path());
    }
    return files;
  }

  std::vector<std::string> decode_pictures(const std::string& path) const {
    const std::string luma =
        directory_.run_ffmpeg("-i " + path + " -map 0:v:0 -fps_mode passthrough -enc_time_base -1" +
                              " -vf extractplanes=y -f rawvideo -");
    std::vector<std::string> pictures;
    for (size_t offset = 0; offset < luma.size(); offset += picture_size)
      pictures.push_back(luma.substr(offset, picture_size));
    return pictures;
  }
  std::vector<std::string> decode_source() const {
    std::vector<Unit> frames;
    frames.reserve(edge_.bundles.size());
    for (const Bundle& bundle : edge_.bundles) frames.push_back(bundle.video.frames.back().unit);
    return directory_.decode_video(frames, 160, 90);
  }
  double measure_audio_duration_s(const std::string& path, int index = 0) const {
    const std::string samples = directory_.run_ffmpeg("-i " + path + " -map 0:a:" + std::to_string(index) +
                                                      " -ar 8000 -ac 1 -f u8 -");
    return static_cast<double>(samples.size()) / 8000;
  }

  RecordingDirectory open_recording(const std::string& name) const { return {stores_, {"store", name}}; }
  void expect_continuous_tracks(const std::string& name) const {
    const RecordingIndex index = open_recording(name).read_index();
    for (const RecordedTrack& track : index.chunks.back()->tracks) {
      const std::vector<const RecordedSegment*> segments = index.list_segments(track.name);
      for (size_t position = 1; position < segments.size(); ++position)
        EXPECT_LT(abs(segments[position]->start - segments[position - 1]->get_end()), 11ms) << track.name;
      EXPECT_EQ(track.end, index.chunks.back()->tracks.front().end) << track.name;
    }
  }

  ClipDirectory directory_;
  ObjectStores stores_{{{"store", DirectoryStoreConfig{directory_.get_path("")}}}};
  FakeEdge edge_;
};

TEST_F(RecorderTest, RecordsEveryFrameLanguageCaptionAndCue) {
  generate_broadcast(12);
  const RecordingSummary summary = record("show", 1);
  EXPECT_NEAR(to_seconds(summary.duration), 12, 0.01);
  EXPECT_EQ(summary.gap_count, 0U);
  EXPECT_TRUE(decode_pictures("show/index.m3u8") == decode_source());
  for (const int index : {0, 1}) EXPECT_NEAR(measure_audio_duration_s("show/index.m3u8", index), 12, 0.1);
  for (const auto& [track, playlist] : read_playlists("show")) {
    EXPECT_THAT(playlist, testing::AllOf(HasSubstr("PLAYLIST-TYPE:VOD"), HasSubstr("DATE-TIME:2020-01-01"),
                                         HasSubstr("%3A145%7D"), testing::EndsWith("#EXT-X-ENDLIST\n")))
        << track;
  }
  const RecordingIndex index = open_recording("show").read_index();
  EXPECT_THAT(
      read_file("show/captions/" + format_segment_name("captions", *index.list_segments("captions").at(0))),
      testing::AllOf(testing::StartsWith("WEBVTT"), HasSubstr("a caption")));
}

TEST_F(RecorderTest, SuccessorsProduceTheFilesOfAnUninterruptedRecorder) {
  for (const std::string arguments : {"-g 60 -bf 0", "-g 250 -bf 2"}) {
    const std::string prefix = arguments.substr(3, 2);
    edge_.join_connections();
    generate_broadcast(24, arguments);
    int progress_count = 0;
    const RecordingSummary expected = record(prefix, 1, [&](int count) { progress_count = count; });
    ASSERT_GE(progress_count, 6);
    for (int count = 1; count <= 5; ++count) {
      const std::string name = prefix + '-' + std::to_string(count);
      record_until_crash(name, 1, count);
      record_until_crash(name, 2, 2);
      EXPECT_EQ(record(name, 3), expected) << name;
      EXPECT_EQ(read_playlists(name), read_playlists(prefix)) << name;
    }
  }
}

TEST_F(RecorderTest, SuccessorContinuesAtTheRecordedEndOfALogWithOtherKeyframes) {
  generate_broadcast(16);
  const std::vector<std::string> old_pictures = decode_source();
  std::map<std::string, int64_t> recorded_counts;
  for (const size_t bundle_count : {121, 181, 241, 301, 421}) {
    const std::string name = std::to_string(bundle_count);
    recorded_counts[name] = record_first_bundles(name, bundle_count);
  }

  generate_broadcast(16, "-g 47 -bf 0 -crf 35");
  const std::vector<std::string> new_pictures = decode_source();
  for (const auto& [name, recorded_count] : recorded_counts) {
    SCOPED_TRACE(name);
    const int64_t reference_count = recorded_count % 47;
    ASSERT_NE(reference_count, 0);
    // ffmpeg also outputs the decode-only frames, which precede the first new frame.
    std::vector expected(old_pictures.begin(), old_pictures.begin() + recorded_count);
    expected.insert(expected.end(), new_pictures.begin() + recorded_count - reference_count,
                    new_pictures.end());
    const RecordingSummary summary = record(name, 2);
    EXPECT_NEAR(to_seconds(summary.duration), 16, 0.01);
    EXPECT_EQ(summary.gap_count, 0U);
    expect_continuous_tracks(name);
    EXPECT_TRUE(decode_pictures(name + "/index.m3u8") == expected);
    for (const int index : {0, 1})
      EXPECT_NEAR(measure_audio_duration_s(name + "/index.m3u8", index), 16, 0.1);
  }
}

TEST_F(RecorderTest, SuccessorRepeatsNoFrameOrCueOfALogWithWithheldVideo) {
  generate_broadcast(16);
  for (Bundle& bundle : edge_.bundles)
    bundle.cues = {{bundle.index, bundle.video.frames.back().unit.timestamp, CueKind::json, "{}"}};
  const std::vector<std::string> old_pictures = decode_source();
  const int64_t recorded_count = record_first_bundles("show", 181);
  ASSERT_EQ(recorded_count, 120);

  for (Bundle& bundle : edge_.bundles) {
    Unit& frame = bundle.video.frames.back().unit;
    frame.flags = unit_flags::fallback | unit_flags::withheld;
    frame.payload = {};
  }
  EXPECT_NEAR(to_seconds(record("show", 2).duration), 16, 0.01);
  expect_continuous_tracks("show");
  const std::vector<std::string> pictures = decode_pictures("show/index.m3u8");
  ASSERT_EQ(pictures.size(), old_pictures.size());
  EXPECT_TRUE(std::equal(old_pictures.begin(), old_pictures.begin() + recorded_count, pictures.begin()));
  for (const int index : {0, 1}) EXPECT_NEAR(measure_audio_duration_s("show/index.m3u8", index), 16, 0.1);
  const std::string playlist = read_playlists("show")["video"];
  for (const Bundle& bundle : edge_.bundles) {
    const std::string attribute = fmt::format("X-CUE-ID=\"{:016x}\"", bundle.index);
    EXPECT_THAT(playlist, HasSubstr(attribute));
    EXPECT_EQ(playlist.find(attribute), playlist.rfind(attribute)) << attribute;
  }
}

TEST_F(RecorderTest, SuccessorListsEachCueOnceIfTheLogCarriesItAgain) {
  generate_broadcast(16);
  // The successor receives the cue's first occurrence only if the checkpoint is before it.
  ASSERT_EQ(record_first_bundles("early", 181), 120);
  ASSERT_EQ(record_first_bundles("late", 301), 240);
  const Cue recorded_cue = edge_.bundles[45].cues.at(0);
  Cue late_cue = recorded_cue;
  late_cue.id = 46;
  edge_.bundles[400].cues = {recorded_cue, late_cue};
  for (const std::string name : {"early", "late"}) {
    record(name, 2);
    const std::string playlist = read_playlists(name)["video"];
    for (const uint64_t id : {recorded_cue.id, late_cue.id}) {
      const std::string attribute = fmt::format("X-CUE-ID=\"{:016x}\"", id);
      EXPECT_THAT(playlist, HasSubstr(attribute)) << name;
      EXPECT_EQ(playlist.find(attribute), playlist.rfind(attribute)) << name << ' ' << attribute;
    }
  }
}

TEST_F(RecorderTest, PausedRecorderChangesNoFileOfItsSuccessor) {
  generate_broadcast(12);
  std::map<fs::path, std::string> files;
  const auto replace_recorder = [&](int count) {
    if (count != 2) return;
    record("show", 2);
    files = read_all_files("show");
  };
  EXPECT_THROW(record("show", 1, replace_recorder), FencedError);
  EXPECT_TRUE(read_all_files("show") == files);
  EXPECT_TRUE(decode_pictures("show/index.m3u8") == decode_source());
}

TEST_F(RecorderTest, LowerEpochCannotClaimTheIndex) {
  generate_broadcast(12);
  record_until_crash("show", 5, 2);
  const auto files = read_all_files("show");
  EXPECT_THAT([&] { record("show", 4); },
              testing::Throws<FencedError>(testing::Property(&FencedError::get_epoch, 5)));
  EXPECT_TRUE(read_all_files("show") == files);
}

TEST_F(RecorderTest, ReferencesAfterATakeoverReplaceTheirFramesUnlessTheyAreUnprocessed) {
  generate_broadcast(8);
  const std::vector<std::string> old_pictures = decode_source();
  const std::vector<Bundle> old_bundles = edge_.bundles;
  // The new log has a keyframe at 135, and the viewer has the old frames before 150.
  generate_broadcast(8, "-g 45 -bf 0 -crf 35");
  std::vector<std::string> expected = decode_source();
  std::copy_n(old_pictures.begin(), 135, expected.begin());
  std::vector<OutputUnit>& frames = edge_.bundles[150].video.frames;
  for (size_t index = 135; index < 150; ++index)
    frames.insert(frames.end() - 1, edge_.bundles[index].video.frames.back())->unit.flags |=
        unit_flags::decode_only;
  std::copy_n(old_bundles.begin(), 150, edge_.bundles.begin());
  record("show", 1);
  EXPECT_TRUE(decode_pictures("show/index.m3u8") == expected);

  edge_.join_connections();
  frames.back().unit.flags |= unit_flags::fallback;
  record("fallback", 1);
  const std::vector<std::string> pictures = decode_pictures("fallback/index.m3u8");
  EXPECT_TRUE(std::equal(old_pictures.begin(), old_pictures.begin() + 150, pictures.begin()));
}

TEST_F(RecorderTest, ShortensATimestampJumpWithoutLosingFrames) {
  generate_broadcast(16);
  for (Bundle& bundle : std::span(edge_.bundles).subspan(8 * frame_rate)) {
    for (auto* units : {&bundle.video.frames, &bundle.audio.packets, &bundle.audio.captions}) {
      for (OutputUnit& unit : *units) unit.unit.timestamp += std::chrono::days(30);
    }
    for (Cue& cue : bundle.cues) cue.timestamp += std::chrono::days(30);
  }
  record_until_crash("show", 1, 4);
  const RecordingSummary summary = record("show", 2);
  EXPECT_NEAR(to_seconds(summary.duration), 17, 0.01);
  EXPECT_EQ(summary.gap_count, 0U);
  expect_continuous_tracks("show");
  // The pause repeats the last picture.
  std::vector<std::string> pictures = decode_pictures("show/index.m3u8");
  pictures.erase(std::unique(pictures.begin(), pictures.end()), pictures.end());
  EXPECT_TRUE(pictures == decode_source());
  EXPECT_THAT(read_playlists("show")["video"], HasSubstr("DATE-TIME:2020-01-31"));
}

TEST_F(RecorderTest, ReportsWhatTheLogHasLostAndContinues) {
  generate_broadcast(60);
  for (const size_t retained_s : {22, 46}) {
    const std::string name = std::to_string(retained_s);
    edge_.join_connections();
    edge_.first_retained_index = 0;
    record_first_bundles(name, 181);
    const double recorded_s =
        to_seconds(open_recording(name).read_last_entry().second.value().summary.duration);
    edge_.first_retained_index = retained_s * frame_rate;
    const RecordingSummary summary = record(name, 2, nullptr, 5);
    EXPECT_EQ(summary.gap_count, 1U);
    EXPECT_NEAR(to_seconds(summary.gap_duration), retained_s + 1.5 - recorded_s, 1.5);
    expect_continuous_tracks(name);
    EXPECT_THAT(read_playlists(name)["video"], HasSubstr(R"(CLASS="tracksplit.gap")"));
    const std::vector<std::string> pictures = decode_pictures(name + "/index.m3u8");
    const std::vector<std::string> source = decode_source();
    EXPECT_TRUE(std::equal(source.end() - (56 - retained_s) * frame_rate, source.end(),
                           pictures.end() - (56 - retained_s) * frame_rate));
  }
}

TEST_F(RecorderTest, CountsOnlyTheUnrecordedPartOfALostRange) {
  generate_broadcast(16);
  for (const int missing_s : {-1, 2}) {
    const std::string name = std::to_string(missing_s);
    edge_.join_connections();
    edge_.initial_loss.reset();
    record_first_bundles(name, 181);
    const SourceTime recorded_end = edge_.bundles.front().video.frames.back().unit.timestamp +
                                    open_recording(name).read_last_entry().second.value().summary.duration;
    const SourceTime unbounded_start{Duration{-(int64_t{1} << 60U)}};
    edge_.initial_loss = UnitsLost{{{Source::video, unbounded_start, recorded_end + missing_s * 1s}}};
    const RecordingSummary summary = record(name, 2);
    EXPECT_EQ(summary.gap_count, missing_s > 0 ? 1U : 0U);
    EXPECT_NEAR(to_seconds(summary.gap_duration), std::max(missing_s, 0), 0.1);
  }
}

TEST_F(RecorderTest, LostRangeOfReceivedUnitsIsNoGap) {
  generate_broadcast(8);
  // The packager still holds the bundles from the keyframe at 120 on.
  for (const size_t lost_count : {0, 1, 30}) {
    IndexEntry entry{.checkpoints = {{}}};
    RecordingPackager packager(entry, {.languages = {"original"}});
    for (const Bundle& bundle : std::span(edge_.bundles).first(170)) packager.add_bundle(0, {{}, bundle});
    const SourceTime end = edge_.bundles[170 + lost_count].video.frames.back().unit.timestamp;
    packager.add_loss({{{Source::video, SourceTime(-max_timestamp_magnitude), end}}});
    EXPECT_EQ(entry.summary.gap_count, lost_count == 0 ? 0U : 1U);
    EXPECT_NEAR(to_seconds(entry.summary.gap_duration) * frame_rate, lost_count, 0.1);
  }
}

TEST_F(RecorderTest, TimestampJumpOfARestartedEncoderIsNotCountedAsMissingTime) {
  generate_broadcast(8);
  IndexEntry entry{.checkpoints = {{}}};
  RecordingPackager packager(entry, {.languages = {"original"}});
  for (const Bundle& bundle : std::span(edge_.bundles).first(170)) packager.add_bundle(0, {{}, bundle});
  const SourceTime start = edge_.bundles[170].video.frames.back().unit.timestamp;
  for (const Source source : all_sources) packager.add_loss({{{source, start, start + 30 * 24h}}});
  EXPECT_EQ(entry.summary.gap_count, 1U);
  EXPECT_EQ(entry.summary.gap_duration, 1s);
}

TEST_F(RecorderTest, SegmentsInAGapHaveTheTimeOfDay) {
  generate_broadcast(20);
  ASSERT_EQ(record_first_bundles("show", 181), 120);
  edge_.bundles.erase(edge_.bundles.begin(), edge_.bundles.begin() + 10 * frame_rate);
  for (BundleIndex index = 0; Bundle & bundle : edge_.bundles) bundle.index = index++;
  const RecordingDirectory recording = open_recording("show");
  const Duration recorded_end = recording.read_index().chunks.back()->find_track("video")->end;
  record("show", 2);
  expect_continuous_tracks("show");
  const RecordingIndex index = recording.read_index();
  for (const RecordedTrack& track : index.chunks.back()->tracks) {
    for (const RecordedSegment* segment : index.list_segments(track.name)) {
      if (segment->start < recorded_end) continue;
      EXPECT_THAT(segment->date, testing::StartsWith("2020-01-01")) << track.name;
    }
  }
}

TEST_F(RecorderTest, FirstBundleWithoutUnitsKeepsItsTimeOfDayAndCues) {
  generate_broadcast(8);
  edge_.bundles.front() = {.cues = {{0xfeed, SourceTime(), CueKind::json, "{}"}}};
  record("show", 1);
  for (const auto& [track, playlist] : read_playlists("show"))
    EXPECT_THAT(playlist, testing::AllOf(Not(HasSubstr("1970-")), HasSubstr("000000000000feed"))) << track;
}

TEST_F(RecorderTest, WaitsForAnArchiveUntilTheTakeoverIsTooOld) {
  generate_broadcast(6);
  edge_.unavailable_count = 2;
  record("young", 1);
  EXPECT_TRUE(decode_pictures("young/index.m3u8") == decode_source());

  edge_.join_connections();
  edge_.unavailable_count = 2;
  edge_.archive_notice.live_timestamp = edge_.archive_notice.end_timestamp + archive_timeout;
  EXPECT_NEAR(to_seconds(record("old", 1).duration), 6, 0.01);
  EXPECT_THAT(read_playlists("old")["video"], HasSubstr(R"(X-CONTENT="withheld")"));
}

TEST(ArchiveWaitTest, AddsRealTimeOnlyWhileTheBroadcastDoesNotAdvance) {
  ArchiveWait wait(60s);
  const SourceTime end(1000s);
  EXPECT_TRUE(wait.should_wait({end, std::nullopt}, Instant(0s)));
  EXPECT_TRUE(wait.should_wait({end, end + 40s}, Instant(40s)));
  EXPECT_TRUE(wait.should_wait({end, end + 40s}, Instant(59s)));
  EXPECT_FALSE(wait.should_wait({end, end + 40s}, Instant(60s)));
  EXPECT_FALSE(wait.should_wait({end, std::nullopt}, Instant(61s)));
  // A later takeover has its own timeout.
  EXPECT_TRUE(wait.should_wait({end + 500s, end + 501s}, Instant(600s)));
  EXPECT_FALSE(wait.should_wait({end + 500s, end + 560s}, Instant(601s)));
}

TEST_F(RecorderTest, EndsWithAGapOnceTheBroadcastHasExpired) {
  generate_broadcast(12);
  record_first_bundles("show", 181);
  edge_.first_retained_index = edge_.bundles.size();
  const RecordingSummary summary = record("show", 2, nullptr, 1, true);
  EXPECT_EQ(summary.gap_count, 1U);
  EXPECT_EQ(decode_pictures("show/index.m3u8").size(),
            std::lround(to_seconds(summary.duration) * frame_rate));
}

TEST_F(RecorderTest, StopEndsTheRecording) {
  generate_broadcast(12);
  edge_.final_error = {ErrorCode::channel_ended};
  EXPECT_TRUE(record("show", 1).is_stopped);
  EXPECT_THAT(read_playlists("show")["video"], testing::EndsWith("#EXT-X-ENDLIST\n"));
}

TEST_F(RecorderTest, MissingStoreDirectoryIsAnError) {
  const ObjectStores stores({{"store", DirectoryStoreConfig{directory_.get_path("unmounted")}}});
  EXPECT_THAT(
      [&] {
        RecordingDirectory(stores, {"store", "show"}).read_index();
      },
      testing::ThrowsMessage<std::runtime_error>(HasSubstr("unmounted does not exist")));
}

TEST_F(RecorderTest, ClipHasExactlyTheRequestedFrames) {
  generate_broadcast(20, "-g 250 -bf 0");
  record("show", 1);
  directory_.write_file("clip.mp4", make_clip(open_recording("show"), {5500ms, 10s, "es"}));
  const std::vector<std::string> source = decode_source();
  EXPECT_TRUE(decode_pictures("clip.mp4") == std::vector(source.begin() + 165, source.begin() + 300));
  EXPECT_NEAR(measure_audio_duration_s("clip.mp4"), 4.5, 0.05);
  EXPECT_THAT(
      [&] {
        make_clip(open_recording("show"), {0s, 1s, "de"});
      },
      testing::ThrowsMessage<std::invalid_argument>(HasSubstr("original, es")));
  EXPECT_THROW(make_clip(open_recording("show"), {21s, 22s}), std::invalid_argument);
}

/// Appends entries with one segment of 2 s each, as a recorder does.
void append_entries(const RecordingDirectory& recording, IndexEntry& entry, uint64_t first, uint64_t end) {
  for (uint64_t number = first; number < end; ++number) {
    RecordedTrack& track = entry.tracks.at(0);
    if (number % index_chunk_size == 0) track.segments.clear();
    track.segments.push_back({.start = track.end, .duration = 2s, .cue_ranges = number == 3 ? "#CUE\n" : ""});
    track.end += 2s;
    ASSERT_TRUE(recording.create_entry(number, entry));
  }
}

TEST_F(RecorderTest, ReaderFollowsTheIndexAcrossChunks) {
  const RecordingDirectory recording = open_recording("show");
  IndexEntry entry{.multivariant_playlist = "#EXTM3U", .tracks = {{"video"}}};
  RecordingIndex index;
  for (const uint64_t count : {1, 63, 64, 65, 128, 300}) {
    append_entries(recording, entry, index.entry_count, count);
    index = recording.read_index(index);
    for (const RecordingIndex& current : {index, recording.read_index()}) {
      const std::vector<const RecordedSegment*> segments = current.list_segments("video");
      ASSERT_EQ(segments.size(), count);
      for (size_t number = 0; number < count; ++number) ASSERT_EQ(segments[number]->start, number * 2s);
    }
  }
  // A lower video that has not appeared has the files of the best one, and an earlier cue stays current.
  EXPECT_THAT(
      write_recorded_playlist(index, "video-1", 60s).value(),
      testing::AllOf(HasSubstr("MEDIA-SEQUENCE:270\n"), HasSubstr("\n../video/segment-540000-"),
                     Not(HasSubstr("segment-538000-")), HasSubstr("#CUE"), Not(HasSubstr("ENDLIST"))));
  EXPECT_EQ(write_recorded_playlist(index, "audio-de"), std::nullopt);
}

}  // namespace
}  // namespace tracksplit
