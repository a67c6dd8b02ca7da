#include "roles/merger/input_stream.h"

#include <gtest/gtest.h>

#include "channel/merge/channel_log_builder.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

class InputStreamTest : public testing::Test {
 protected:
  void tick_for(Duration duration) {
    const PeriodicTimer timer(host, 100ms, [this] { input.handle_tick(); });
    simulation.run_for(duration);
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("merger");
  Link link;
  ChannelLogBuilder log;
  InputStream input{host, ChannelId{2}, Term{1}, log.state,
                    [this](Record record) { log.append(std::move(record)); }};
};

TEST_F(InputStreamTest, IncarnationWithoutAUnitEndsSoonAfterItsPublisherLeaves) {
  input.handle_message(link, OpenInput{.session = {.id = 1}});
  tick_for(20s);
  input.close_all(link);
  tick_for(4s);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, IncarnationWithAUnitWaitsAMinuteForItsPublisher) {
  log.add_unit(Source::audio, 0s, 20ms);
  tick_for(59s);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, ChannelOfAnOperatorWaitsAMinuteForItsFirstPublisher) {
  input.follow_entry({.id = ChannelId{2}, .config = ChannelConfig{.is_created_by_operator = true}});
  tick_for(59s);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, RepeatedCreationRestartsThePublisherTimeout) {
  ChannelEntry entry{.id = ChannelId{2}, .config = ChannelConfig{.is_created_by_operator = true}};
  input.follow_entry(entry);
  tick_for(50s);
  ++entry.hold_version;
  input.follow_entry(entry);
  tick_for(59s);
  input.follow_entry(entry);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, PublisherWithoutUnitsLosesItsChannelAfterFiveMinutes) {
  input.handle_message(link, OpenInput{.session = {.id = 1}});
  tick_for(299s);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, LastUnitsOfASilentPublisherAreOutput) {
  input.handle_message(link, OpenInput{.session = {.id = 1}});
  log.add_unit(Source::video, 0s, 33ms, true);
  log.add_unit(Source::video, 33ms, 33ms);
  log.add_unit(Source::audio, 0s, 20ms);
  log.process_all();
  tick_for(59s);
  EXPECT_EQ(log.get_bundles(0).size(), 1);
  tick_for(2s);
  EXPECT_EQ(log.get_bundles(0).size(), 2);
  EXPECT_FALSE(log.state.get_input().is_ended);
  const size_t record_count = log.records.size();
  tick_for(2s);
  EXPECT_EQ(log.records.size(), record_count);
}

TEST_F(InputStreamTest, NoTimestampPassesTheLimitInTheDirectory) {
  ChannelEntry entry{.id = ChannelId{2}, .timeline_limit = SourceTime(2 * timeline_reservation)};
  input.follow_entry(entry);
  input.handle_message(link, OpenInput{.session = {.id = 1}});
  uint64_t sequence = 0;
  const auto send_packet = [&](Duration timestamp) {
    input.handle_message(link, InputUnit{.unit = {.source = Source::audio,
                                                  .sequence = sequence++,
                                                  .timestamp = SourceTime(timestamp)}});
    input.admit_units();
    input.acknowledge_units(log.state.get_next_index());
    return log.state.get_input().sources.audio.last_timestamp == SourceTime(timestamp);
  };
  ASSERT_TRUE(send_packet(0s));
  const Duration jump = 5 * timeline_reservation;
  for (const Duration offset : {0ms, 20ms, 40ms}) EXPECT_FALSE(send_packet(jump + offset));

  ChannelReport report;
  input.describe_timeline(report);
  entry.timeline_limit = report.timeline_limit;
  input.follow_entry(entry);
  EXPECT_TRUE(send_packet(jump + 60ms));
}

/// A stream whose leader can be replaced.
class PausedInputTest : public testing::Test {
 protected:
  PausedInputTest() { change_leader(); }

  void change_leader(bool has_publisher = true) {
    input.emplace(host, ChannelId{2}, Term{1}, log.state,
                  [this](Record record) { log.append(std::move(record)); });
    if (has_publisher) input->handle_message(link, OpenInput{.session = {.id = 1}});
  }
  void queue_unit(Source source, Duration timestamp, uint8_t flags = 0, size_t size = 0) {
    input->handle_message(link, InputUnit{.unit = {.source = source,
                                                   .flags = flags,
                                                   .sequence = next_sequence[source]++,
                                                   .timestamp = SourceTime(timestamp),
                                                   .payload = payload.slice(0, size)}});
  }
  void send_frame(Duration timestamp, uint8_t flags = 0) {
    queue_unit(Source::video, timestamp, flags);
    tick_for(100ms);
  }
  void tick_for(Duration duration, bool can_admit = true) {
    const PeriodicTimer timer(host, 50ms, [&] {
      input->handle_tick();
      if (can_admit) input->admit_units();
      input->acknowledge_units(log.state.get_next_index());
    });
    simulation.run_for(duration);
  }
  const InputState& get_input() const { return log.state.get_input(); }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("merger");
  Link link;
  ChannelLogBuilder log;
  std::optional<InputStream> input;
  PerSource<uint64_t> next_sequence;
  const Bytes payload = Bytes::allocate(max_payload_size);
};

TEST_F(PausedInputTest, VideoAloneRecoversFromAJumpAtTheNextKeyframe) {
  send_frame(0s, unit_flags::keyframe);
  for (int index = 0; index < 5; ++index)
    send_frame(1h + 40ms * index, index % 4 == 0 ? unit_flags::keyframe : 0);
  EXPECT_EQ(get_input().sources.video.last_timestamp, SourceTime(1h + 160ms));
}

TEST_F(PausedInputTest, SourceStaysSilentAtALeaderChange) {
  Duration timestamp{};
  const auto send_packets = [&](int count) {
    for (; count > 0; --count, timestamp += 50ms) {
      queue_unit(Source::audio, timestamp);
      tick_for(60ms);
    }
  };
  const auto expect_gap_after_leader_change = [&] {
    change_leader();
    send_packets(2);
    EXPECT_GE(get_input().sources.video.gap_until, SourceTime(timestamp - 250ms));
  };
  send_packets(80);
  expect_gap_after_leader_change();

  send_frame(timestamp, unit_flags::keyframe);
  const SourceTime gap_until = get_input().sources.video.gap_until;
  change_leader();
  send_packets(10);
  EXPECT_EQ(get_input().sources.video.gap_until, gap_until);
  send_packets(30);
  expect_gap_after_leader_change();
}

TEST_F(PausedInputTest, AudioInBurstsWaitsThreeSecondsForItsVideo) {
  Duration time{};
  for (; time < 20s && get_input().sources.video.gap_until == SourceTime::min(); time += 350ms) {
    for (Duration timestamp = time; timestamp < time + 350ms; timestamp += 50ms)
      queue_unit(Source::audio, timestamp);
    tick_for(350ms);
  }
  EXPECT_NEAR(time / 1ms, 3350, 350);
}

struct TakeoverCase {
  Source first_source = Source::video;
  /// The previous session has both sources up to 1 s.
  PerSource<Duration> first_timestamps;
  bool keeps_timestamps = false;
};

class TakeoverStartTest : public PausedInputTest, public testing::WithParamInterface<TakeoverCase> {};
INSTANTIATE_TEST_SUITE_P(, TakeoverStartTest,
                         testing::Values(TakeoverCase{Source::video, {1010ms, 990ms}},
                                         TakeoverCase{Source::audio, {990ms, 1010ms}},
                                         TakeoverCase{Source::video, {300ms, 0ms}},
                                         TakeoverCase{Source::audio, {0ms, 300ms}},
                                         TakeoverCase{Source::video, {1040ms, 1020ms}, true},
                                         TakeoverCase{Source::audio, {1040ms, 1020ms}, true}));

TEST_P(TakeoverStartTest, FirstUnitOfNeitherSourceIsLate) {
  queue_unit(Source::audio, 1s);
  send_frame(1s, unit_flags::keyframe);
  input->close_all(link);
  input->handle_message(link, OpenInput{.session = {.id = 2}});
  next_sequence = {};
  for (const Source source : {GetParam().first_source, get_other_source(GetParam().first_source)}) {
    queue_unit(source, GetParam().first_timestamps[source], unit_flags::keyframe);
    tick_for(150ms);
  }
  EXPECT_TRUE(get_input().rejected.empty());
  EXPECT_EQ(get_input().get_next_sequences(), (PerSource<uint64_t>{1, 1}));
  EXPECT_EQ(get_input().timestamp_offset == 0us, GetParam().keeps_timestamps);
}

/// A session replaces one that had both sources, and sends only video.
class SingleSourceTakeoverTest : public PausedInputTest {
 protected:
  /// Returns how long the video waits for the first gap of the audio.
  Duration measure_stall(const OpenInput& takeover) {
    queue_unit(Source::audio, 0s);
    send_frame(0s, unit_flags::keyframe);
    input->close_all(link);
    tick_for(1s);
    input->handle_message(link, takeover);
    next_sequence = {};
    Duration stall{};
    for (; stall < 10s && get_input().sources.audio.gap_until <= SourceTime(); stall += 100ms)
      send_frame(stall, unit_flags::keyframe);
    return stall;
  }
};

TEST_F(SingleSourceTakeoverTest, BackupHasTheSilenceTimeoutOfARunningSource) {
  EXPECT_NEAR(measure_stall({.session = {.id = 2}, .is_backup = true}) / 1ms, 1100, 100);
}

TEST_F(SingleSourceTakeoverTest, RestartedEncoderHasTimeToStartItsOtherSource) {
  EXPECT_NEAR(measure_stall({.session = {.id = 2}}) / 1ms, 3100, 100);
}

TEST_F(PausedInputTest, PauseOfTheLeaderIsNoPauseOfThePublisher) {
  send_frame(0s, unit_flags::keyframe);
  host.pause();
  simulation.run_for(305s);
  host.resume();
  tick_for(200ms);
  queue_unit(Source::audio, 0s);
  send_frame(33ms);
  EXPECT_FALSE(get_input().is_ended);
  EXPECT_TRUE(get_input().rejected.empty());
}

TEST_F(PausedInputTest, UnitsThatWaitForTheDiskAreNoPauseOfThePublisher) {
  send_frame(0s, unit_flags::keyframe);
  queue_unit(Source::audio, 0s);
  tick_for(305s, /*can_admit=*/false);
  tick_for(100ms);
  EXPECT_FALSE(get_input().is_ended);
  EXPECT_EQ(get_input().sources.audio.last_timestamp, SourceTime(0s));
}

TEST_F(PausedInputTest, NextLeaderContinuesThePublisherTimeout) {
  send_frame(0s, unit_flags::keyframe);
  input->close_all(link);
  tick_for(45s);
  change_leader(/*has_publisher=*/false);
  tick_for(14s);
  EXPECT_FALSE(get_input().is_ended);
  tick_for(3s);
  EXPECT_TRUE(get_input().is_ended);
}

TEST_F(PausedInputTest, ReturnOfThePublisherRestartsTheTimeoutForTheNextLeader) {
  send_frame(0s, unit_flags::keyframe);
  change_leader(/*has_publisher=*/false);
  tick_for(45s);
  change_leader();
  tick_for(200ms);
  change_leader(/*has_publisher=*/false);
  tick_for(59s);
  EXPECT_FALSE(get_input().is_ended);
}

TEST_F(PausedInputTest, NextLeaderCountsTheEarlierTimeWithoutInput) {
  send_frame(0s, unit_flags::keyframe);
  tick_for(20s);
  change_leader();
  send_frame(20s, unit_flags::keyframe);
  EXPECT_EQ(get_input().sources.video.last_timestamp, SourceTime(20s));
}

TEST_F(PausedInputTest, PauseWithoutALeaderIsNoJump) {
  send_frame(0s, unit_flags::keyframe);
  simulation.run_for(40s);
  change_leader();
  send_frame(40s, unit_flags::keyframe);
  send_frame(40s + 33ms);
  EXPECT_TRUE(get_input().rejected.empty());
  EXPECT_EQ(get_input().sources.video.last_timestamp, SourceTime(40s + 33ms));
}

TEST_F(PausedInputTest, NextLeaderRejectsAnIsolatedJump) {
  send_frame(0s, unit_flags::keyframe);
  change_leader();
  send_frame(40s, unit_flags::keyframe);
  send_frame(66ms, unit_flags::keyframe);
  EXPECT_EQ(get_input().rejected,
            (std::vector<RejectedRange>{{Source::video, RejectReason::timestamp_jump, 1, 2}}));
}

TEST_F(PausedInputTest, AudioPassesAFrameWithALongDuration) {
  log.add_unit(Source::video, 0s, 8s, true);
  for (int index = 0; index < 100; ++index) {
    queue_unit(Source::audio, 50ms * index);
    tick_for(50ms);
  }
  log.process_all();
  EXPECT_GT(log.get_bundles(0).size(), 90);
}

TEST_F(PausedInputTest, RequestWhoseStreamClosesAtOnceReplacesNobody) {
  send_frame(0s, unit_flags::keyframe);
  input->handle_message(link, OpenInput{.stream = {.serial = 1}, .session = {.id = 2}});
  input->close(link, StreamKey{.serial = 1});
  tick_for(200ms);
  EXPECT_EQ(get_input().session_id, 1);
  input->handle_message(link, OpenInput{.stream = {.serial = 2}, .session = {.id = 3}});
  tick_for(200ms);
  EXPECT_EQ(get_input().session_id, 3);
}

TEST_F(PausedInputTest, BackupWaitsWhileThePublisherWaitsForACommit) {
  send_frame(0s, unit_flags::keyframe);
  queue_unit(Source::video, 33ms);
  input->admit_units();
  {
    const PeriodicTimer timer(host, 50ms, [&] { input->handle_tick(); });
    simulation.run_for(2s);
  }
  const OpenInput request{.stream = {.serial = 1}, .session = {.id = 2}, .is_backup = true};
  input->handle_message(link, request);
  EXPECT_EQ(get_input().session_id, 1);
  tick_for(1s);
  input->handle_message(link, request);
  EXPECT_EQ(get_input().session_id, 2);
}

TEST_F(PausedInputTest, TakeoverKeepsAKeyframeThatLagsItsAudio) {
  send_frame(50s, unit_flags::keyframe);
  input->close_all(link);
  input->handle_message(link, OpenInput{.session = {.id = 2}});
  next_sequence = {};
  queue_unit(Source::audio, 300ms);
  tick_for(100ms);
  send_frame(0s, unit_flags::keyframe);
  EXPECT_TRUE(get_input().rejected.empty());
  EXPECT_EQ(get_input().sources.audio.next_sequence, 1);
}

TEST_F(PausedInputTest, AudioThatExceedsOneBundleIsRejected) {
  for (const Duration timestamp : {0ms, 2ms, 4ms, 6ms, 90ms})
    queue_unit(Source::audio, timestamp, 0, max_payload_size);
  tick_for(100ms);
  EXPECT_EQ(get_input().rejected,
            (std::vector<RejectedRange>{{Source::audio, RejectReason::audio_too_large, 2, 4}}));
}

TEST(InputStreamRateTest, SourceWithALowRateIsNotSilentBetweenItsUnits) {
  Simulation simulation;
  Link link;
  ChannelConfig config = ChannelLogBuilder::make_config();
  config.request.rates.video.unit_interval = 2s;
  ChannelLogBuilder log(config);
  InputStream input(simulation.add_host("merger"), ChannelId{2}, Term{1}, log.state,
                    [&log](Record record) { log.append(std::move(record)); });
  input.handle_message(link, OpenInput{.session = {.id = 1}});
  const auto send_unit = [&](Source source, uint64_t sequence, Duration timestamp) {
    input.handle_message(link, InputUnit{.unit = {.source = source,
                                                  .flags = unit_flags::keyframe,
                                                  .sequence = sequence,
                                                  .timestamp = SourceTime(timestamp)}});
    input.admit_units();
  };
  // Audio runs 300 ms ahead of video.
  for (uint64_t packet = 0; packet < 300; ++packet) {
    send_unit(Source::audio, packet, 20ms * packet);
    if (packet % 100 == 15) send_unit(Source::video, packet / 100, 2s * (packet / 100));
    simulation.run_for(20ms);
  }
  EXPECT_EQ(log.state.get_input().sources.video.next_sequence, 3);
  EXPECT_TRUE(log.state.get_input().rejected.empty());
}

TEST_F(InputStreamTest, EndJustAfterALeaderChangeWaitsForABackupsFirstRequest) {
  input.follow_entry({.id = ChannelId{2}, .backup_ingests = {NodeId{7}}});
  input.handle_message(link, OpenInput{.session = {.id = 1}, .is_backup = true});
  input.handle_message(link, EndInput{});
  input.admit_units();
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(1s);
  input.admit_units();
  EXPECT_TRUE(log.state.get_input().is_ended);
}

/// A publisher switches ingests after its stream has ended, but before the directory shows the end.
class EndedInputTest : public InputStreamTest {
 protected:
  EndedInputTest() { input.handle_message(link, OpenInput{.session = {.id = 1}}); }

  /// Returns the last InputProgress that the second ingest receives.
  InputProgress reopen_after_end(const std::string& end_reason) {
    input.handle_message(link, EndInput{.reason = end_reason});
    input.admit_units();

    InputProgress reply;
    const auto store_reply = [&reply](Link&, const Frame& frame) {
      dispatch_frame<InputProgress>(frame, [&reply](const InputProgress& message) { reply = message; });
    };
    const LinkPool::Handlers handlers{
        .on_frame = store_reply, .on_up = [](Link&) {}, .on_down = [](Link&, LinkLoss) {}};
    LinkPool ingest_links(simulation.add_host("ingest"), {NodeId{1}, Role::ingest}, handlers);
    LinkPool merger_links(host, {NodeId{2}, Role::merger}, handlers);
    Link& second_link = merger_links.dial_peer(NodeId{1}, ingest_links.listen("ingest:1"));
    simulation.run_for(100ms);
    input.handle_message(second_link, OpenInput{.session = {.id = 1, .attempt = 1}});
    input.acknowledge_units(log.state.get_next_index());
    simulation.run_for(100ms);
    input.close_all(second_link);
    EXPECT_TRUE(reply.progress.is_ended);
    return reply;
  }
};

TEST_F(EndedInputTest, ReportsTheEndReasonOfTheFirstIngest) {
  const Error cause = reopen_after_end("overloaded").end_cause.value_or(Error{});
  EXPECT_EQ(cause.code, ErrorCode::capacity_exhausted);
  EXPECT_EQ(cause.message, "overloaded");
}

TEST_F(EndedInputTest, ReportsTheLoggedSuspensionWithoutAnEndReason) {
  input.handle_message(link, SuspendInput{.reason = "suspended"});
  EXPECT_EQ(reopen_after_end("").end_cause.value_or(Error{}).message, "suspended");
}

TEST_F(EndedInputTest, ReportsNoCauseAfterANormalEnd) { EXPECT_FALSE(reopen_after_end("").end_cause); }

}  // namespace
}  // namespace tracksplit
