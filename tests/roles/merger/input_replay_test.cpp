#include <gmock/gmock.h>

#include "channel/merge/channel_log_builder.h"
#include "roles/merger/input_stream.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The leader after a cut. Each source of a session has a unit every 40 ms, and every 30th frame is a
/// keyframe.
class InputReplayTest : public testing::Test {
 protected:
  static constexpr ChannelId channel{2};
  static constexpr Term old_term{3};
  static constexpr Term new_term = make_first_term(1);
  static constexpr Duration offset = 5s;
  static constexpr SourceTime floor{timeline_reservation};
  static constexpr StreamKey open_stream{channel, 1};
  static constexpr StreamKey closed_stream{channel, 0};

  static Unit make_unit(Source source, uint64_t sequence) {
    return {.source = source,
            .flags = source == Source::video && sequence % 30 == 0 ? unit_flags::keyframe : uint8_t{0},
            .sequence = sequence,
            .timestamp = SourceTime(40ms * sequence),
            .duration_us = 40'000};
  }
  static SourceTime get_time(uint64_t sequence) { return SourceTime(40ms * sequence + offset); }
  static ReplayOffer make_offer(uint64_t end, StreamKey stream = open_stream, uint64_t session_id = 1) {
    return {.stream = stream,
            .session_id = session_id,
            .settled = {old_term, {end, end}, offset},
            .last_timestamps = {get_time(end - 1), get_time(end - 1)}};
  }

  /// The surviving log has the first `unit_count` units of each source of session 1.
  void start_leader(uint64_t unit_count, bool is_lossless = false) {
    if (unit_count > 0) {
      log.append(SessionRecord{1, {}, Term{1}});
      log.append(TimestampOffsetRecord{offset});
    }
    for (uint64_t sequence = 0; sequence < unit_count; ++sequence) {
      for (const Source source : all_sources)
        log.add_unit(source, 40ms * sequence + offset, 40ms, make_unit(source, sequence).flags != 0);
    }
    log.append(GenerationRecord{.is_lossless = is_lossless, .generation_number = 1});
    change_leader();
  }
  void change_leader() {
    input.emplace(host, channel, new_term, log.state,
                  [this](Record record) { log.append(std::move(record)); });
    input->follow_entry(entry);
  }
  void send_replay(const ReplayOffer& offer, uint64_t first, uint64_t end, PublishReplayEnd summary = {}) {
    for (uint64_t sequence = first; sequence < end; ++sequence) {
      for (const Source source : all_sources) {
        const Unit unit = make_unit(source, sequence);
        if (std::ranges::none_of(summary.rejected, [&](const auto& range) { return range.contains(unit); }))
          input->handle_message(link, ReplayUnit{offer.stream, offer.session_id, {unit}});
      }
    }
    input->handle_message(link, ReplayEnd{offer.stream, offer.session_id, std::move(summary)});
    input->admit_units();
  }
  void offer_units(const ReplayOffer& offer, uint64_t first, PublishReplayEnd summary = {}) {
    input->handle_message(link, offer);
    send_replay(offer, first, offer.settled.end_sequence.video, std::move(summary));
  }
  void resume_session(uint64_t session_id) {
    input->handle_message(link, OpenInput{.stream = open_stream,
                                          .session = {.id = session_id, .resumed_incarnation = channel}});
  }
  void send_live_units(uint64_t sequence) {
    for (const Source source : all_sources)
      input->handle_message(link, InputUnit{open_stream, make_unit(source, sequence)});
    tick_for(100ms);
  }
  void start_new_session(uint64_t session_id) {
    input->handle_message(link, OpenInput{.stream = open_stream, .session = {.id = session_id}});
    tick_for(200ms);
    send_live_units(0);
  }
  void tick_for(Duration duration) {
    const PeriodicTimer timer(host, 10ms, [this] {
      input->handle_tick();
      input->admit_units();
    });
    simulation.run_for(duration);
  }

  const InputState& get_input() const { return log.state.get_input(); }
  std::vector<LostRange> list_losses() const {
    std::vector<LostRange> ranges;
    for (const Record& record : log.records) {
      if (const auto* loss = std::get_if<LossRecord>(&record))
        ranges.insert(ranges.end(), loss->ranges.begin(), loss->ranges.end());
    }
    return ranges;
  }
  /// The log has exactly the units in this range, with the session's offset.
  void expect_units(uint64_t first, uint64_t end) const {
    for (const Source source : all_sources) {
      uint64_t expected = first;
      for (const Record& record : log.records) {
        const auto* logged = std::get_if<UnitRecord>(&record);
        if (logged == nullptr || logged->unit.source != source) continue;
        ASSERT_EQ(logged->unit.sequence, expected);
        ASSERT_EQ(logged->unit.timestamp, get_time(expected++));
      }
      EXPECT_EQ(expected, end);
    }
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("merger");
  Link link;
  ChannelLogBuilder log;
  ChannelEntry entry{.id = channel,
                     .timeline_floor = floor,
                     .timeline_limit = floor + 2 * timeline_reservation,
                     .session_id = 1,
                     .timestamp_offset = offset};
  std::optional<InputStream> input;
};

TEST_F(InputReplayTest, CutUnitsAreLoggedAtOnceWithTheirTimestamps) {
  start_leader(10);
  offer_units(make_offer(130), 10);
  expect_units(0, 130);
  resume_session(1);
  send_live_units(130);
  expect_units(0, 131);
  EXPECT_THAT(list_losses(), IsEmpty());
  EXPECT_THAT(get_input().rejected, IsEmpty());
}

TEST_F(InputReplayTest, StreamIsIgnoredUntilTheReplayHasEnded) {
  start_leader(10);
  input->handle_message(link, make_offer(20));
  resume_session(1);
  send_live_units(20);
  EXPECT_FALSE(input->has_publisher());
  send_replay(make_offer(20), 10, 20);
  expect_units(0, 20);
}

TEST_F(InputReplayTest, EmptyLogGetsTheSessionAndEveryGroupOfPictures) {
  start_leader(0);
  offer_units(make_offer(200), 60, {.expired_end = {60, 60}});
  expect_units(60, 200);
  const SourceTime start(-max_timestamp_magnitude);
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::video, start, get_time(60)},
                                         LostRange{Source::audio, start, get_time(60)}));
  resume_session(1);
  send_live_units(200);
  expect_units(60, 201);
}

TEST_F(InputReplayTest, EmptyLogNamesTheSessionsThatOnlyTheDirectoryKnows) {
  entry.previous_end.add_replaced_session(9);
  start_leader(0);
  offer_units(make_offer(20), 0);
  tick_for(200ms);
  expect_units(0, 20);
  const SourceTime start(-max_timestamp_magnitude);
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::video, start, get_time(0)},
                                         LostRange{Source::audio, start, get_time(0)}));
}

TEST_F(InputReplayTest, RingsOfTwoIngestsAreJoined) {
  start_leader(10);
  offer_units(make_offer(40), 25);
  expect_units(0, 10);
  offer_units(make_offer(25, closed_stream), 10);
  expect_units(0, 40);
}

TEST_F(InputReplayTest, PublisherSuppliesWhatItsIngestLacks) {
  start_leader(10);
  ReplayOffer offer = make_offer(40);
  offer.has_publisher_ring = true;
  offer_units(offer, 25);
  tick_for(3s);
  expect_units(0, 10);
  send_replay(offer, 10, 25);
  expect_units(0, 40);
}

TEST_F(InputReplayTest, WhatNobodyHoldsIsLostUpToTheNextKeyframe) {
  start_leader(10);
  offer_units(make_offer(40), 25);
  tick_for(200ms);
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::audio, get_time(9) + 1us, get_time(25)},
                                         LostRange{Source::video, get_time(9) + 1us, get_time(30)}));
  EXPECT_EQ(get_input().get_next_sequences(), (PerSource<uint64_t>{40, 40}));
}

TEST_F(InputReplayTest, SessionContinuesAfterALongLoss) {
  start_leader(10);
  offer_units(make_offer(3000), 3000);
  tick_for(200ms);
  resume_session(1);
  send_live_units(3000);
  EXPECT_THAT(get_input().rejected, IsEmpty());
  EXPECT_EQ(get_input().find_last_timestamp(), get_time(3000));
  EXPECT_EQ(list_losses().size(), 2);
}

TEST_F(InputReplayTest, LossWaitsForAPublisherThatIsAwayUntilAnotherSessionAsks) {
  start_leader(10);
  offer_units(make_offer(40, closed_stream), 25);
  tick_for(3s);
  EXPECT_THAT(list_losses(), IsEmpty());
  input->handle_message(link, OpenInput{.stream = open_stream, .session = {.id = 2}});
  tick_for(100ms);
  EXPECT_EQ(get_input().get_next_sequences(), (PerSource<uint64_t>{40, 40}));
}

TEST_F(InputReplayTest, RejectedUnitsStayRejected) {
  start_leader(10);
  const std::vector<RejectedRange> rejected{{Source::audio, RejectReason::late, 12, 15},
                                            {Source::video, RejectReason::suspended, 20, 30}};
  offer_units(make_offer(40), 10, {.rejected = rejected});
  EXPECT_EQ(get_input().rejected, rejected);
  EXPECT_EQ(get_input().get_next_sequences(), (PerSource<uint64_t>{40, 40}));
  EXPECT_THAT(list_losses(), IsEmpty());
}

TEST_F(InputReplayTest, NextLeaderRepeatsAnUnfinishedReplay) {
  start_leader(10);
  offer_units(make_offer(20), 10);
  change_leader();
  offer_units(make_offer(40), 20);
  expect_units(0, 40);
}

TEST_F(InputReplayTest, NothingIsReplayedWithoutACut) {
  start_leader(10, /*is_lossless=*/true);
  offer_units(make_offer(20), 10);
  resume_session(1);
  tick_for(2s);
  expect_units(0, 10);
  EXPECT_FALSE(input->has_publisher());
}

TEST_F(InputReplayTest, SessionsAreRestoredInOrderAndStayReplaced) {
  start_leader(10);
  ReplayOffer latest = make_offer(70, open_stream, 3);
  latest.first_sequence = {60, 60};
  latest.replaced_session_ids = {1, 2};
  offer_units(latest, 60);
  offer_units(make_offer(20, closed_stream), 10);
  tick_for(200ms);
  EXPECT_EQ(get_input().session_id, 3);
  EXPECT_EQ(log.state.get_buffers().get_units().video.get_end(), Position{30});
  for (const uint64_t session_id : {1, 2}) {
    offer_units(make_offer(40, open_stream, session_id), 0);
    resume_session(session_id);
    tick_for(200ms);
    EXPECT_FALSE(input->has_publisher());
  }
  resume_session(3);
  send_live_units(70);
  EXPECT_EQ(get_input().find_last_timestamp(), get_time(70));
}

TEST_F(InputReplayTest, SessionThatTheDirectoryListsAsReplacedCannotResume) {
  entry.session_id = 2;
  entry.previous_end.add_replaced_session(1);
  start_leader(10);
  resume_session(1);
  EXPECT_FALSE(input->has_publisher());
}

TEST_F(InputReplayTest, CutSessionDoesNotDisplaceARestartedEncoder) {
  start_leader(0);
  start_new_session(2);
  offer_units(make_offer(20, {channel, 2}), 0);
  tick_for(200ms);
  EXPECT_EQ(get_input().session_id, 2);
  EXPECT_TRUE(input->has_publisher());
}

TEST_F(InputReplayTest, BackupFromTheOldSideDoesNotDisplaceAResumedSession) {
  start_leader(10);
  resume_session(1);
  ReplayOffer offer = make_offer(20, {channel, 2}, 2);
  offer.replaced_session_ids = {1};
  offer_units(offer, 0);
  tick_for(200ms);
  EXPECT_EQ(get_input().session_id, 1);
  EXPECT_TRUE(input->has_publisher());
}

TEST_F(InputReplayTest, SessionIsReportedOnlyOnceItHasResumed) {
  start_leader(10);
  ChannelReport report;
  input->acknowledge_units(log.state.get_next_index());
  input->describe_timeline(report);
  EXPECT_EQ(report.session_id, 0);
  resume_session(1);
  input->describe_timeline(report);
  EXPECT_EQ(report.session_id, 1);
}

TEST_F(InputReplayTest, UnitsWithoutAnOutcomeAreLoggedOnlyIfAnotherIngestHasAcknowledgedThem) {
  start_leader(10);
  input->handle_message(link, make_offer(20, closed_stream));
  input->handle_message(link, make_offer(25));
  send_replay(make_offer(25), 25, 25, {.rejected = {{Source::audio, RejectReason::late, 22, 23}}});
  send_replay(make_offer(20, closed_stream), 10, 28);
  EXPECT_EQ(get_input().get_next_sequences(), (PerSource<uint64_t>{25, 25}));
  EXPECT_EQ(log.state.get_buffers().get_units().audio.get_end(), Position{24});
  EXPECT_THAT(list_losses(), IsEmpty());
}

TEST_F(InputReplayTest, IngestThatHasAcknowledgedNoCutUnitIsAskedForThoseInFlight) {
  start_leader(10);
  const ReplayOffer earlier = make_offer(10, closed_stream);
  input->handle_message(link, earlier);
  offer_units(make_offer(20), 13);
  tick_for(200ms);
  send_replay(earlier, 10, 13);
  expect_units(0, 20);
}

TEST_F(InputReplayTest, SessionWithoutSettledInputGetsItsOffsetFromTheDirectory) {
  start_leader(0);
  offer_units({.stream = open_stream, .session_id = 1}, 0);
  tick_for(200ms);
  resume_session(1);
  send_live_units(0);
  expect_units(0, 1);
}

TEST_F(InputReplayTest, SessionWithoutAnAcknowledgedUnitAnnouncesTheLossOfItsPredecessor) {
  entry.previous_end.add_replaced_session(9);
  start_leader(0);
  offer_units({.stream = open_stream, .session_id = 1, .settled = {.term = old_term}}, 0);
  tick_for(200ms);
  change_leader();
  resume_session(1);
  for (const uint64_t sequence : {0, 1}) send_live_units(sequence);
  expect_units(0, 2);
  const SourceTime start(-max_timestamp_magnitude);
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::video, start, get_time(0)},
                                         LostRange{Source::audio, start, get_time(0)}));
}

TEST_F(InputReplayTest, RestartedEncoderOfAnEmptyLogStartsAtTheFloor) {
  start_leader(0);
  start_new_session(2);
  EXPECT_GE(get_input().sources.video.last_timestamp, floor);
  EXPECT_THAT(get_input().rejected, IsEmpty());
}

TEST_F(InputReplayTest, RestartedEncoderFollowsTheCutTailAtTheFloorWithoutExpiringIt) {
  start_leader(10);
  input->handle_message(link, OpenInput{.stream = open_stream, .session = {.id = 2}});
  tick_for(50ms);
  offer_units(make_offer(20, closed_stream), 10);
  expect_units(0, 20);
  tick_for(150ms);
  for (uint64_t sequence = 0; sequence < 3; ++sequence) send_live_units(sequence);
  EXPECT_GE(get_input().sources.video.last_timestamp, floor);
  EXPECT_THAT(get_input().rejected, IsEmpty());
  log.process_all();
  EXPECT_GE(log.state.get_outputs().slowest_time, floor);
  EXPECT_LT(log.state.create_checkpoint({}).output_time, get_time(30));
}

TEST_F(InputReplayTest, EncoderRestartAfterAResumptionContinuesTheTimestamps) {
  start_leader(10);
  resume_session(1);
  input->close_all(link);
  start_new_session(2);
  EXPECT_EQ(get_input().sources.video.last_timestamp, get_time(10) + 100ms);
}

TEST_F(InputReplayTest, EndSurvivesTheCut) {
  start_leader(10);
  ReplayOffer offer = make_offer(20, closed_stream);
  offer.is_ended = true;
  offer_units(offer, 10);
  expect_units(0, 20);
  EXPECT_TRUE(get_input().is_ended);
}

TEST_F(InputReplayTest, StopWaitsForTheReplay) {
  start_leader(10);
  input->end_stream();
  offer_units(make_offer(20), 10);
  tick_for(200ms);
  input->end_stream();
  expect_units(0, 20);
  EXPECT_TRUE(get_input().is_ended);
  EXPECT_THAT(list_losses(), IsEmpty());
}

TEST_F(InputReplayTest, EndWithoutAnOfferNamesWhatTheCutMayHaveLost) {
  start_leader(10);
  tick_for(61s);
  EXPECT_TRUE(get_input().is_ended);
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::video, get_time(9) + 1us, floor},
                                         LostRange{Source::audio, get_time(9) + 1us, floor}));
}

TEST_F(InputReplayTest, RestartedEncoderFollowsACutTailAlthoughTheDirectoryHasNoLimit) {
  entry = {.id = channel};
  start_leader(10);
  start_new_session(2);
  EXPECT_GE(get_input().sources.video.last_timestamp, floor);
  EXPECT_THAT(get_input().rejected, IsEmpty());
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::video, get_time(9) + 1us, floor},
                                         LostRange{Source::audio, get_time(9) + 1us, floor}));
}

TEST_F(InputReplayTest, FirstSessionKeepsItsTimestampsIfTheCutPrecedesItsFirstUnit) {
  entry = {.id = channel};
  log.append(SessionRecord{1, {}, old_term});
  start_leader(0);
  resume_session(1);
  send_live_units(0);
  EXPECT_EQ(get_input().sources.video.last_timestamp, SourceTime{});
  EXPECT_THAT(list_losses(), IsEmpty());
}

TEST_F(InputReplayTest, EndNamesOnlyTheSourceThatAPublisherWithoutAReplayHasNotContinued) {
  start_leader(10);
  input->handle_message(link, ReplayOffer{.stream = open_stream,
                                          .session_id = 1,
                                          .reported_timestamps = {{get_time(12), get_time(9)}}});
  resume_session(1);
  input->handle_message(link, InputUnit{open_stream, make_unit(Source::audio, 10)});
  input->handle_message(link, EndInput{open_stream});
  tick_for(100ms);
  EXPECT_TRUE(get_input().is_ended);
  EXPECT_THAT(list_losses(), ElementsAre(LostRange{Source::video, get_time(9) + 1us, get_time(12) + 1us}));
}

TEST_F(InputReplayTest, UnitBeforeTheReplayedOnesIsRefused) {
  start_leader(0);
  offer_units(make_offer(20), 0);
  tick_for(200ms);
  resume_session(1);
  Unit unit = make_unit(Source::video, 19);
  unit.sequence = 20;
  input->handle_message(link, InputUnit{open_stream, unit});
  input->admit_units();
  expect_units(0, 20);
  EXPECT_FALSE(input->has_publisher());
}

TEST_F(InputReplayTest, SilentSourceStaysSilent) {
  start_leader(10);
  ReplayOffer offer = make_offer(10);
  offer.settled.end_sequence.audio = 100;
  offer.released_time = get_time(90);
  input->handle_message(link, offer);
  send_replay(offer, 10, 100);
  resume_session(1);
  input->handle_message(link, InputUnit{open_stream, make_unit(Source::audio, 100)});
  input->admit_units();
  EXPECT_EQ(get_input().sources.video.gap_until, get_time(100) - 200ms);
}

}  // namespace
}  // namespace tracksplit
