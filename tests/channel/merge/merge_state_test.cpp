#include <gmock/gmock.h>

#include "base/core/checksum.h"
#include "channel/merge/channel_log_builder.h"
#include "known_issues/expected_failure.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Log = ChannelLogBuilder;

std::vector<std::string> get_payloads(const std::vector<OutputUnit>& units) {
  std::vector<std::string> payloads;
  payloads.reserve(units.size());
  for (const OutputUnit& unit : units) payloads.emplace_back(unit.unit.payload.as_text());
  return payloads;
}

/// Adds frames every 40 ms, of which only the first is a keyframe, and packets every 20 ms.
void add_media(Log& log, int frame_count) {
  for (int index = 0; index < frame_count; ++index) {
    log.add_unit(Source::video, index * 40ms, 40ms, index == 0);
    log.add_unit(Source::audio, index * 40ms, 20ms);
    log.add_unit(Source::audio, index * 40ms + 20ms, 20ms);
  }
}

TEST(MergeState, PairsAudioUpToHalfAFrameAfterTheFrame) {
  Log log;
  add_media(log, 2);
  log.process_all();
  const auto bundles = log.get_bundles(0);
  ASSERT_EQ(bundles.size(), 2);
  EXPECT_THAT(get_payloads(bundles[0].audio.packets), ElementsAre("translate.es0"));
  EXPECT_THAT(get_payloads(bundles[1].audio.packets), ElementsAre("translate.es1", "translate.es2"));
  EXPECT_THAT(get_payloads(bundles[1].video.frames), ElementsAre("video1"));
}

TEST(MergeState, LostRangeIsNamedOnceByTheFirstBundleThatReachesIt) {
  Log log;
  add_media(log, 5);
  const LostRange near{Source::audio, SourceTime(130ms), SourceTime(140ms)};
  const LostRange beyond_end{Source::video, SourceTime(1s), SourceTime(2s)};
  log.append(LossRecord{.ranges = {near, beyond_end}});
  log.append(EndRecord{});
  log.process_all();
  std::vector<std::pair<BundleIndex, LostRange>> losses;
  for (const Release& release : log.releases) {
    if (const auto* video = std::get_if<VideoRelease>(&release)) {
      for (const LostRange& range : video->losses) losses.emplace_back(video->bundle, range);
    }
  }
  EXPECT_THAT(losses, ElementsAre(std::pair(3, near), std::pair(log.get_bundles(0).size() - 1, beyond_end)));
}

TEST(MergeState, JoinPointsRepeatALostAudioRangeUntilTheCaptionsHavePassedIt) {
  Log log;
  const auto add_bundles = [&](int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      log.add_unit(Source::video, index * 40ms, 40ms, index % 5 == 0);
      log.add_unit(Source::audio, index * 40ms, 40ms);
    }
    log.process_all({video_track, Log::denoise, Log::spanish, Log::french});
  };
  add_bundles(0, 3);
  const LostRange range{Source::audio, SourceTime(120ms), SourceTime(200ms)};
  log.append(LossRecord{.ranges = {range}});
  add_bundles(5, 17);
  log.process_all();
  add_bundles(17, 19);
  add_bundles(19, 30);
  std::vector<SourceTime> times;
  for (const Release& release : log.releases) {
    const auto* video = std::get_if<VideoRelease>(&release);
    if (video == nullptr || video->losses.empty()) continue;
    EXPECT_THAT(video->losses, ElementsAre(range));
    times.push_back(video->timestamp);
  }
  EXPECT_THAT(times, ElementsAre(SourceTime(200ms), SourceTime(400ms), SourceTime(600ms)));
}

TEST(TakeoverHistory, ForgottenCutStillLimitsTheSharedBundles) {
  TakeoverHistory history;
  for (uint64_t number = 1; number <= 100; ++number) {
    history.apply_record(GenerationRecord{.cut = {ChannelId{2 * number}, {10 * number}}});
    history.apply_record(GenerationRecord{.cut = {ChannelId{2 * number + 1}}, .is_lossless = true});
  }
  ASSERT_EQ(history.cuts.size(), 64);
  EXPECT_THAT(history.cuts.front().shared_bundle_ends, ElementsAre(10));
  EXPECT_EQ(history.cuts.back(), (OutputCut{ChannelId{200}, {1000}}));
}

TEST(MergeState, StalledTranslationHoldsOnlyItsOwnOutput) {
  Log log;
  add_media(log, 5);
  log.process_all({video_track, Log::denoise, Log::french});
  EXPECT_THAT(log.get_bundles(0), IsEmpty());
  EXPECT_EQ(log.get_bundles(1).size(), 5);
}

TEST(MergeState, LateCaptionsTravelInALaterBundle) {
  Log log;
  add_media(log, 1);
  log.process_all({video_track, Log::denoise, Log::spanish, Log::french});
  log.append(EndRecord{});
  EXPECT_FALSE(log.state.get_outputs().is_finished);
  log.process_all();
  const auto bundles = log.get_bundles(0);
  EXPECT_THAT(bundles.front().audio.captions, IsEmpty());
  EXPECT_THAT(get_payloads(bundles.back().audio.captions), ElementsAre("captions0", "captions1"));
  EXPECT_TRUE(log.state.get_outputs().is_finished);
}

TEST(MergeState, OutputThatWaitsForCaptionsHasEachInTheBundleOfItsAudio) {
  Log log;
  log.append(TermStartRecord{.caption_waiting_outputs = {0}});
  add_media(log, 2);
  log.process_all({video_track, Log::denoise, Log::spanish, Log::french});
  EXPECT_THAT(log.get_bundles(0), IsEmpty());
  EXPECT_EQ(log.get_bundles(1).size(), 2);
  log.process_all();
  EXPECT_THAT(get_payloads(log.get_bundles(0).at(0).audio.captions), ElementsAre("captions0"));
  EXPECT_THAT(get_payloads(log.get_bundles(0).at(1).audio.captions), ElementsAre("captions1", "captions2"));
}

TEST(MergeState, ReplicaWhoseConfigurationLacksTheCaptionWaitReleasesTheSameBundles) {
  ChannelConfig config = Log::make_config();
  config.outputs[0].waits_for_captions = true;
  Log log(config);
  log.append(TermStartRecord{.caption_waiting_outputs = {0}});
  const CheckpointRecord checkpoint = log.state.create_checkpoint();
  const ChannelConfig replica_config = Log::make_config();
  MergeState replica(replica_config, log.state.get_next_index(), checkpoint);
  log.append(checkpoint);
  log.append(TermStartRecord{});
  add_media(log, 2);
  log.process_all({video_track, Log::denoise, Log::spanish, Log::french});
  ASSERT_THAT(log.get_bundles(0), IsEmpty());
  std::vector<Release> releases;
  for (const Record& record : std::span(log.records).subspan(to_integer(checkpoint.replay_from) - 1))
    replica.apply_record(record, releases);
  EXPECT_EQ(releases.size(), log.releases.size());
}

TEST(MergeState, VideoFallbackStartsWithItsRawReferences) {
  Log log;
  add_media(log, 4);
  log.process(video_track);
  log.process(video_track);
  log.fall_back(video_track);
  log.fall_back(video_track);
  log.process_all();
  const auto bundles = log.get_bundles(0);
  EXPECT_THAT(get_payloads(bundles[2].video.frames), ElementsAre("raw0", "raw1", "raw2"));
  EXPECT_TRUE(bundles[2].video.frames[1].unit.has_flag(unit_flags::decode_only));
  EXPECT_EQ(bundles[2].video.frames[2].unit.flags, unit_flags::fallback);
  EXPECT_THAT(get_payloads(bundles[3].video.frames), ElementsAre("raw3"));
}

TEST(MergeState, FallbackMarkTravelsDownstream) {
  Log log;
  add_media(log, 1);
  log.fall_back(Log::denoise);
  log.process_all();
  const OutputUnit packet = log.get_bundles(0)[0].audio.packets[0];
  EXPECT_TRUE(packet.unit.has_flag(unit_flags::fallback));
  EXPECT_EQ(packet.epochs[0], Epoch{});
  EXPECT_NE(packet.epochs[1], Epoch{});
}

TEST(MergeState, PrivacyStageFallbackIsNeverPublic) {
  ChannelConfig config = Log::make_config();
  config.tracks[video_track].stage.privacy = true;
  config.tracks[Log::denoise].stage.privacy = true;
  Log log(config);
  add_media(log, 1);
  log.fall_back(video_track);
  log.fall_back(Log::denoise);
  log.process_all();
  EXPECT_TRUE(std::get<VideoRelease>(log.releases[0]).is_private);
  const Unit packet = log.get_bundles(0)[0].audio.packets[0].unit;
  EXPECT_TRUE(packet.has_flag(unit_flags::withheld));
  EXPECT_TRUE(packet.payload.empty());
}

TEST(MergeState, LaterStagesGetSilenceForTheFallbackOfAPrivacyStage) {
  constexpr TrackIndex subtitles = 5;
  ChannelConfig config = Log::make_config();
  config.tracks[Log::denoise].stage.privacy = true;
  config.tracks.push_back({"subtitles", Source::audio, Log::spanish});
  Log log(config);
  add_media(log, 1);
  log.fall_back(Log::denoise);
  log.process(Log::denoise);
  log.fall_back(Log::spanish);
  log.fall_back(Log::spanish);
  for (const TrackIndex track : {Log::french, subtitles}) {
    const Unit silence = log.state.get_buffers().get_input(track, Position{0});
    EXPECT_EQ(silence.payload.as_text(), std::string(4, '\0'));
    EXPECT_EQ(silence.checksum, compute_checksum(silence.payload));
    EXPECT_EQ(log.state.get_buffers().get_input(track, Position{1}).payload.as_text(), "denoise1");
  }
}

TEST(MergeState, NewLeaderHasTheReplayOfAStageWithoutSentences) {
  ChannelConfig config = Log::make_config();
  config.request = {.format = MediaFormat::h264_aac, .rates = {.audio = {20ms}}};
  Log log(config);
  log.append(GrantRecord{Log::denoise, {Term{1}, 1}});
  for (uint16_t index = 0; index < 100; ++index) {
    log.add_unit(Source::audio, index * 20ms, 20ms);
    log.append(DecisionRecord{
        .track = Log::denoise, .position = Position{index}, .epoch = {Term{1}, 1}, .replay_count = index});
    log.process_all();
  }
  EXPECT_EQ(log.state.get_buffers().find_replay_start(Log::denoise, Position{100}), Position{1});
  const CheckpointRecord checkpoint = log.state.create_checkpoint();
  MergeState restored(log.config, log.state.get_next_index(), checkpoint);
  std::vector<Release> releases;
  for (const Record& record : std::span(log.records).subspan(to_integer(checkpoint.replay_from) - 1))
    restored.apply_record(record, releases);
  EXPECT_EQ(restored.get_buffers().find_replay_start(Log::denoise, Position{100}), Position{1});
}

TEST(MergeState, ReplayOfStoppedAudioDoesNotRetainTheLog) {
  ChannelConfig config = Log::make_config();
  config.request = {.format = MediaFormat::h264_aac, .rates = {.audio = {20ms}}};
  Log log(config);
  for (int index = 0; index < 10; ++index) log.add_unit(Source::audio, index * 20ms, 20ms);
  log.append(GapRecord{Source::video, SourceTime(60s)});
  log.process_all();
  const LogIndex gap_index = log.state.get_next_index();
  log.append(GapRecord{Source::audio, SourceTime(61s)});
  log.add_unit(Source::video, 60s, 40ms, true);
  log.process_all();
  EXPECT_GE(log.state.create_checkpoint().replay_from, gap_index);
}

class HeldPictureTest : public testing::Test {
 protected:
  using Payloads = std::vector<std::string>;

  static ChannelConfig make_config() {
    ChannelConfig config = Log::make_config();
    config.request.format = MediaFormat::h264_aac;
    config.tracks[video_track].stage.privacy = true;
    return config;
  }

  /// Returns the held pictures that `duration` of audio without video releases.
  std::vector<Payloads> pause_video(Duration duration, bool keeps_references = true) {
    const size_t release_count = log.releases.size();
    for (const Duration end_time = time + duration; time < end_time; time += 20ms) {
      log.append(GapRecord{Source::video, SourceTime(time + 100ms), keeps_references});
      log.add_unit(Source::audio, time, 20ms);
      log.process_all();
    }
    return list_held_pictures(std::span(log.releases).subspan(release_count));
  }

  static std::vector<Payloads> list_held_pictures(std::span<const Release> releases) {
    std::vector<Payloads> pictures;
    for (const Release& release : releases) {
      const auto* video = std::get_if<VideoRelease>(&release);
      if (video != nullptr && !video->held_picture.frames.empty())
        pictures.push_back(get_payloads(video->held_picture.frames));
    }
    return pictures;
  }

  void SetUp() override { add_media(log, 3); }

  Log log{make_config()};
  Duration time = 120ms;
};

TEST_F(HeldPictureTest, IsRepeatedAlsoAfterItsFirstRecordsHaveExpired) {
  log.process(video_track);
  const Epoch epoch{Term{1}, 99};
  log.append(GrantRecord{video_track,
                         epoch,
                         NodeId{2},
                         Position{1},
                         {{unit_flags::keyframe, 0, Bytes::copy_from("reference0")}}});
  const Payloads expected{"reference0", "video1", "video2"};
  EXPECT_THAT(pause_video(20s), ElementsAre(expected, expected));

  const LogIndex retained_index = log.state.get_next_index();
  for (RetainedFrameRecord& record : log.state.list_retained_frames()) log.append(std::move(record));
  pause_video(1s);
  const CheckpointRecord checkpoint = log.state.create_checkpoint();
  ASSERT_GT(checkpoint.replay_from + 20, retained_index);
  MergeState restored(log.config, log.state.get_next_index(), checkpoint);
  log.append(checkpoint);
  EXPECT_THAT(pause_video(12s), ElementsAre(expected, expected));
  std::vector<Release> releases;
  for (const Record& record : std::span(log.records).subspan(to_integer(checkpoint.replay_from) - 1))
    restored.apply_record(record, releases);
  EXPECT_THAT(list_held_pictures(releases), ElementsAre(expected, expected));
}

TEST_F(HeldPictureTest, IsRepeatedForALargeGroupOfPictures) {
  for (int index = 0; index < 300; ++index, time += 40ms) log.add_unit(Source::video, time, 40ms);
  const std::vector<Payloads> pictures = pause_video(20s);
  EXPECT_KNOWN_ISSUE(pictures.empty()) << "no picture is held, so HLS turns black";
  EXPECT_EQ(pictures.front().size(), 303);
}

TEST_F(HeldPictureTest, IsNeverPrivate) {
  log.process(video_track);
  log.process(video_track);
  log.fall_back(video_track);
  EXPECT_THAT(pause_video(20s), IsEmpty());
}

TEST_F(HeldPictureTest, NeedsAllMergersToKeepReferences) { EXPECT_THAT(pause_video(20s, false), IsEmpty()); }

TEST(MergeState, ReplayOfRealVideoCoversTheHoldTimeOfALostFace) {
  ChannelConfig config = Log::make_config();
  config.request = {.format = MediaFormat::h264_aac, .rates = {.video = {40ms}}};
  Log log(config);
  for (uint64_t index = 0; index < 200; ++index) {
    log.add_unit(Source::video, index * 40ms, 40ms, index % 50 == 0);
    // The 18 frames before this one are at most 750 ms older.
    const Position expected{(std::max<uint64_t>(index, 18) - 18) / 50 * 50};
    const CheckpointRecord checkpoint = log.state.create_checkpoint();
    MergeState restored(log.config, log.state.get_next_index(), checkpoint);
    std::vector<Release> releases;
    for (const Record& record : std::span(log.records).subspan(to_integer(checkpoint.replay_from) - 1))
      restored.apply_record(record, releases);
    for (const MergeState* state : {&log.state, &restored})
      ASSERT_EQ(state->get_buffers().find_replay_start(video_track, Position{index}), expected) << index;
    // A merger that ignores the history must get the buffers that it would have itself.
    ASSERT_EQ(decode<ChannelSnapshot>(checkpoint.snapshot).first_positions.video,
              Position{(std::max<uint64_t>(index, 1) - 1) / 50 * 50});
    log.process(video_track);
  }
  EXPECT_EQ(log.state.get_buffers().get_units().video.get_first(), Position{150});
}

TEST(MergeState, RendererFollowsTheSlowestLaneAndMarksMissingAnalysis) {
  constexpr TrackIndex even_lane = 5;
  constexpr TrackIndex odd_lane = 6;
  ChannelConfig config = Log::make_config();
  config.tracks.push_back({.name = "even", .lane = Lane{0, 2}});
  config.tracks.push_back({.name = "odd", .lane = Lane{1, 2}});
  config.tracks[video_track].analyser = even_lane;
  Log log(config);
  add_media(log, 4);
  const TrackBuffers& buffers = log.state.get_buffers();
  log.process_all({even_lane});
  EXPECT_EQ(buffers.get_input_end(video_track), Position{1});
  log.fall_back(odd_lane);
  EXPECT_EQ(buffers.get_input_end(video_track), Position{3});
  EXPECT_EQ(buffers.get_analysis(video_track, Position{2}).annotation.as_text(), "even2");

  log.process_all();
  const std::vector<Bundle> bundles = log.get_bundles(0);
  ASSERT_EQ(bundles.size(), 3);
  for (const Bundle& bundle : bundles) {
    ASSERT_EQ(bundle.video.frames.size(), 1);
    EXPECT_EQ(bundle.video.frames[0].unit.has_flag(unit_flags::fallback), bundle.index == 1);
    EXPECT_EQ(bundle.video.frames[0].epochs, bundles[0].video.frames[0].epochs);
  }
}

TEST(MergeState, AnnotationThatTheRendererCannotUseIsAStageError) {
  constexpr TrackIndex lane = 5;
  ChannelConfig config = Log::make_config();
  config.tracks.push_back({.name = "lane", .lane = Lane{0, 1}});
  config.tracks[video_track].analyser = lane;
  TrackBuffers buffers(config, {});
  buffers.add_unit(LogIndex{1}, {});
  buffers.add_decision({.track = lane, .epoch = {Term{1}, 1}});
  buffers.add_decision({.track = video_track, .flags = unit_flags::repeated, .epoch = {Term{1}, 2}});
  const OutputUnit output = buffers.get_output(video_track, Position{});
  EXPECT_EQ(output.unit.flags, unit_flags::fallback | unit_flags::repeated);
  EXPECT_EQ(output.fallback_reason, FallbackReason::stage_error);
}

TEST(MergeState, LoggedGapReleasesAudioWithoutVideo) {
  Log log;
  log.add_unit(Source::audio, 0ms, 20ms);
  log.process_all();
  EXPECT_THAT(log.get_bundles(0), IsEmpty());
  log.append(GapRecord{Source::video, SourceTime(41ms)});
  ASSERT_EQ(log.get_bundles(0).size(), 1);
  EXPECT_THAT(log.get_bundles(0)[0].video.frames, IsEmpty());
}

TEST(MergeState, LongVideoGapDoesNotHoldTheLogBack) {
  Log log;
  log.add_unit(Source::video, 0ms, 40ms, true);
  for (int index = 0; index < 1000; ++index) {
    log.add_unit(Source::audio, index * 20ms, 20ms);
    log.append(GapRecord{Source::video, SourceTime(index * 20ms)});
    log.process_all();
  }
  EXPECT_GT(log.state.create_checkpoint().replay_from + 100, LogIndex{log.records.size()});
  EXPECT_EQ(log.state.get_input().gop_frame_count, 0);
}

}  // namespace
}  // namespace tracksplit
