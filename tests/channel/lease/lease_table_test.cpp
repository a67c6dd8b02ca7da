#include "channel/lease/lease_table.h"

#include <gtest/gtest.h>

#include "channel/merge/channel_log_builder.h"

namespace tracksplit {
namespace {

/// The only processor accepts every lease, and sends no result.
class LeaseTableTest : public testing::Test {
 protected:
  LeaseTableTest() {
    placement.get_processors()[node] = processor;
    placement.set_covers_pool(true);
  }

  void elect_leader() {
    table.emplace(LeaseEnvironment{{&placement, &placement}, timing, counters, effects, budget}, ChannelId{1},
                  Term{2}, log->state, now);
    table->handle_tick(LogIndex{}, now);
    perform_effects();
  }

  void perform_effects() {
    for (Record& record : std::exchange(effects.records, {})) log->append(std::move(record));
    table->scatter_units(now);
    for (const LeaseEffects::Message& message : std::exchange(effects.messages, {})) {
      if (const auto* offer = std::get_if<OfferLease>(&message.body)) {
        leases[offer->lease.track] = offer->lease;
        if (offer->lease.track == video_track) may_lack_history = offer->may_lack_history;
        table->handle_message(node, LeaseAccepted{offer->lease, true, 0us}, now);
      }
      const auto* work = std::get_if<Work>(&message.body);
      if (work != nullptr && work->lease.track == video_track && !first_frame_time)
        first_frame_time = work->unit.timestamp;
      if (const auto* pause = std::get_if<PauseLease>(&message.body))
        paused_tracks.push_back(pause->lease.track);
    }
  }

  void advance_time(Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      now += 10ms;
      table->handle_tick(LogIndex{log->records.size()}, now);
      perform_effects();
    }
  }

  static constexpr NodeId node{1};
  Instant now{1h};
  LeaseTiming timing;
  LeaseTotals counters;
  LeaseEffects effects;
  WorkBudget budget;
  ProcessorPlacement placement;
  const ProcessorHandle processor =
      std::make_shared<ProcessorView>(ProcessorView{.health = ProcessorHealth::responsive,
                                                    .load = ProcessorLoad{},
                                                    .is_in_window = true,
                                                    .entry = {.id = node, .capacity_microcores = 1'000'000}});
  std::optional<ChannelLogBuilder> log;
  std::optional<LeaseTable> table;
  std::map<TrackIndex, LeaseKey> leases;
  std::vector<TrackIndex> paused_tracks;
  /// Of the video's last offer, and of its first input.
  bool may_lack_history = false;
  std::optional<SourceTime> first_frame_time;
};

/// A log of real video without a survivor, whose replay has a keyframe every second.
class ReplayedHistoryTest : public LeaseTableTest {
 protected:
  void replay_units(Duration skip_end) {
    ChannelConfig config = ChannelLogBuilder::make_config();
    config.request.format = MediaFormat::h264_aac;
    config.request.rates.audio = {};
    log.emplace(config);
    log->append(GenerationRecord{.generation_number = 1});
    elect_leader();
    for (int index = 0; index < 125; ++index)
      log->add_unit(Source::video, 40ms * index, 40ms, index % 25 == 0);
    table->skip_units_before(video_track, SourceTime(skip_end), now);
    perform_effects();
    advance_time(50ms);
  }
};

TEST_F(ReplayedHistoryTest, FirstLeaseGetsTheFramesFromWhichTheBlurTracksFaces) {
  replay_units(4500ms);
  EXPECT_EQ(first_frame_time, SourceTime(3s));
}

TEST_F(ReplayedHistoryTest, FirstLeaseIsToldIfTheReplayLacksThoseFrames) {
  replay_units(500ms);
  EXPECT_EQ(first_frame_time, SourceTime(0s));
  EXPECT_TRUE(may_lack_history);
}

TEST_F(LeaseTableTest, ReplayedFramesAreNotProcessedUnderChangedPrivacyParameters) {
  ChannelConfig config = ChannelLogBuilder::make_config();
  config.request.playout_delay = 10s;
  config.tracks[video_track].stage.privacy = true;
  config.tracks[video_track].stage.max_latency = 100ms;
  log.emplace(config);
  for (int index = 0; index <= 100; ++index) log->add_unit(Source::video, 40ms * index, 40ms, index == 0);
  elect_leader();
  const SourceTime released_time(2s);
  const SourceTime last_timestamp(4s);
  EXPECT_EQ(table->find_obsolete_end(released_time, last_timestamp).video, std::nullopt);

  log->config.tracks[video_track].stage.parameters_version = 1;
  const std::optional<SourceTime> end = table->find_obsolete_end(released_time, last_timestamp).video;
  ASSERT_EQ(end, SourceTime(3900ms));
  table->skip_units_before(video_track, end.value(), now);
  perform_effects();
  EXPECT_EQ(log->state.get_buffers().get_watermark(video_track), Position{98});
}

TEST_F(LeaseTableTest, LeaseWithBurstyInputLearnsOfAPauseOnceItHasAllUnits) {
  constexpr TrackIndex bursty_track = 1;
  constexpr TrackIndex caption_track = 2;
  log.emplace(ChannelConfig{.request = {.rates = {{}, {20ms}}},
                            .tracks = {{.name = "video"},
                                       {.name = "dub", .source = Source::audio, .stage = {.max_latency = 5s}},
                                       {.name = "captions",
                                        .source = Source::audio,
                                        .input = bursty_track,
                                        .stage = {.max_latency = 5s}}},
                            .outputs = {{"es", bursty_track, caption_track}}});
  elect_leader();
  const auto add_unit = [&](int index) {
    log->add_unit(Source::audio, index * 20ms, 20ms);
    perform_effects();
  };
  const auto answer_unit = [&](uint64_t index) {
    table->handle_message(node, WorkResult{leases.at(bursty_track), Position{index}}, now);
    perform_effects();
  };
  add_unit(0);
  add_unit(1);
  answer_unit(0);
  advance_time(1s);
  EXPECT_TRUE(paused_tracks.empty()) << "the bursty stage still holds a unit";
  answer_unit(1);
  advance_time(10ms);
  EXPECT_EQ(paused_tracks, std::vector{caption_track});

  add_unit(2);
  answer_unit(2);
  advance_time(LeaseTiming::publisher_pause_timeout - 10ms);
  EXPECT_EQ(paused_tracks.size(), 1);
  advance_time(1s);
  EXPECT_EQ(paused_tracks, std::vector(2, caption_track));
}

class SlideShowTest : public LeaseTableTest {
 protected:
  /// The new leader finds one undecided slide, and `slide_age` of later audio.
  void elect_leader_after(Duration slide_age) {
    log.emplace(ChannelConfig{.request = {.rates = {{1s}, {20ms}}},
                              .tracks = {{.name = "video", .stage = {.max_latency = declared_latency}},
                                         {.name = "audio", .source = Source::audio}},
                              .outputs = {{"es", 1}}});
    log->add_unit(Source::video, 0s, 1s, true);
    log->process(video_track);
    log->add_unit(Source::video, 1s, 1s);
    for (Duration time = 0s; time <= 1s + slide_age; time += 20ms) log->add_unit(Source::audio, time, 20ms);
    log->process_all({1});
    elect_leader();
  }

  static constexpr Duration declared_latency = 3s;
};

TEST_F(SlideShowTest, SlideFallsBackAtMaxStallIfTheOnlyProcessorIsSilent) {
  processor->health = ProcessorHealth::silent;
  for (const Duration slide_age : {0ms, 800ms}) {
    SCOPED_TRACE(slide_age / 1ms);
    table.reset();
    elect_leader_after(slide_age);
    advance_time(LeaseTiming::max_stall - slide_age - 10ms);
    EXPECT_TRUE(log->has_input(video_track));
    advance_time(10ms);
    EXPECT_FALSE(log->has_input(video_track)) << "the slide has not fallen back";
  }
}

TEST_F(SlideShowTest, WorkingProcessorKeepsItsDeclaredLatency) {
  constexpr Duration slide_age = 800ms;
  elect_leader_after(slide_age);
  advance_time(declared_latency - slide_age);
  EXPECT_TRUE(log->has_input(video_track));
}

}  // namespace
}  // namespace tracksplit
