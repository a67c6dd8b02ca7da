#include "client/publisher.h"
#include "known_issues/expected_failure.h"
#include "roles/ingest/fake_cluster.h"
#include "roles/ingest/leader_stream.h"

namespace tracksplit {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;

/// Six channels send 100 units/s each through one ingest to a lagging merger.
class InputPacingTest : public FakeClusterTest {
 protected:
  static constexpr size_t channel_count = 6;

  InputPacingTest() {
    for (size_t index = 0; index < channel_count; ++index) {
      publishers.emplace_back(
          client_host,
          PublisherOptions{.addresses = {addresses[0]}, .channel = make_request(std::to_string(index))},
          Publisher::Handlers{.on_finished =
                                  [this, index](const std::optional<Error>& error) {
                                    if (error) errors[index] = *error;
                                  },
                              .on_suspension =
                                  [this, index](const ChannelSuspension& suspension) {
                                    if (suspension.reason.empty())
                                      return void(suspended_indexes.erase(index));
                                    suspended_indexes.insert(index);
                                    ++suspension_count;
                                  }});
      simulation.run_for(500ms);
    }
    for (auto& [id, channel] : state.channels) channel.timeline_start = id;
    source_timer.emplace(client_host, 20ms, [this] {
      const uint64_t sequence = published.size() / 2;
      for (const Source source : all_sources) {
        published.push_back(make_unit(source, sequence));
        if (source == Source::video) published.back().flags = sequence % 50 == 0 ? unit_flags::keyframe : 0;
        for (size_t index = 0; index < channel_count; ++index)
          EXPECT_EQ(publishers[index].publish(published.back()), !errors.contains(index));
      }
    });
    mergers[0]->announce_lag({.is_lagging = true});
  }

  void run_merger(size_t units_per_second, Duration duration) {
    for (; duration > 0us; duration -= 10ms) {
      mergers[0]->process_units(units_per_second / 100);
      simulation.run_for(10ms);
      max_backlog = std::max(max_backlog, get_backlog(ChannelId{1}));
    }
  }

  Duration get_backlog(ChannelId channel) {
    return (std::ssize(published) - std::ssize(state.logs[channel].units)) * 10ms;
  }

  void finish_publishers() {
    source_timer.reset();
    for (Publisher& publisher : publishers) publisher.finish();
  }

  void expect_complete_streams() {
    EXPECT_THAT(errors, IsEmpty());
    EXPECT_EQ(state.logs.size(), channel_count);
    for (const auto& [channel, log] : state.logs) {
      EXPECT_TRUE(log.units == published) << "channel=" << to_integer(channel);
      EXPECT_TRUE(log.progress.is_ended);
    }
  }

  std::map<size_t, Error> errors;
  std::set<size_t> suspended_indexes;
  size_t suspension_count = 0;
  /// Of the oldest channel.
  Duration max_backlog{};
  std::deque<Publisher> publishers;
  std::vector<Unit> published;
  std::optional<PeriodicTimer> source_timer;
};

TEST_F(InputPacingTest, WithoutCoordinatorLowestChannelsAreSuspendedAndTheOthersCatchUp) {
  state.is_coordinator_reachable = false;
  state.channels[ChannelId{channel_count}].priority = 1;
  // The channels are served in batches, so the latest one is up to 100 ms later than their mean.
  Duration tolerated_backlog{};
  for (Duration time{}; time < 9s; time += 10ms) {
    for (size_t index = 0; index < channel_count && suspension_count == 0 && !published.empty(); ++index) {
      const size_t unacknowledged_count =
          publishers[index].get_buffered_size() / published.front().payload.size();
      tolerated_backlog = std::max<Duration>(tolerated_backlog, 10ms * unacknowledged_count);
    }
    // The cutoff falls in the update at 2.4 s or in that at 2.5 s, depending on the phase of the batches.
    if (time == 2400ms) {
      EXPECT_EQ(suspension_count, 0);
    }
    run_merger(300, 10ms);
  }
  EXPECT_GE(tolerated_backlog / 1ms, 1250);
  EXPECT_THAT(suspended_indexes, AllOf(IsSupersetOf({3, 4}), Not(Contains(0)), Not(Contains(5))));
  EXPECT_LT(max_backlog, max_output_delay);
  EXPECT_LT(get_backlog(ChannelId{1}), 400ms);
  EXPECT_LT(get_backlog(ChannelId{channel_count}), 400ms);
}

TEST_F(InputPacingTest, SuspendedChannelsResumeAtKeyframesAfterTheOverload) {
  run_merger(200, 5s);
  ASSERT_THAT(suspended_indexes, Contains(5));
  mergers[0]->announce_lag({});
  simulation.run_for(8s);
  EXPECT_THAT(suspended_indexes, IsEmpty());
  EXPECT_THAT(errors, IsEmpty());
  const std::vector<Unit>& units = state.logs[ChannelId{channel_count}].units;
  const auto last_before_gap = std::ranges::adjacent_find(
      units, [](const Unit& first, const Unit& second) { return second.timestamp - first.timestamp > 1s; });
  ASSERT_NE(last_before_gap, units.end());
  EXPECT_TRUE(last_before_gap[1].has_flag(unit_flags::keyframe));
  EXPECT_LE(published.back().timestamp - units.back().timestamp, 20ms);
}

TEST_F(InputPacingTest, MergerWithIdleTimeSuspendsNothing) {
  mergers[0]->announce_lag({.is_lagging = true, .has_idle_time = true});
  run_merger(200, 5s);
  EXPECT_LE(max_backlog, 20ms);
  EXPECT_EQ(suspension_count, 0);
  finish_publishers();
  run_merger(2000, 3s);
  expect_complete_streams();
}

TEST_F(InputPacingTest, ChannelEndsWithAReasonAfterTenSecondsOfSuspension) {
  run_merger(200, 11s);
  EXPECT_THAT(errors, IsEmpty());
  run_merger(200, 4s);
  EXPECT_THAT(errors.at(5).message, HasSubstr("suspended for 10 s"));
  EXPECT_EQ(errors.at(5).code, ErrorCode::capacity_exhausted);
  EXPECT_FALSE(errors.contains(0));
}

TEST_F(InputPacingTest, SuspensionExpiresWhileAnyOfItsMergersIsOverloaded) {
  mergers[1]->announce_lag({.is_lagging = true});
  mergers[2]->announce_lag({.is_lagging = true});
  run_merger(200, 10s);
  ASSERT_THAT(suspended_indexes, Contains(5));
  mergers[0]->announce_lag({});
  mergers[0]->queue_acknowledgements();
  run_merger(200, 4s);
  EXPECT_TRUE(errors.contains(5));
}

TEST_F(InputPacingTest, SuspendedChannelDoesNotResumeInsideTheBacklogOfANewConnection) {
  run_merger(200, 5s);
  Publisher publisher(client_host, {.addresses = {addresses[0]}, .channel = make_request("new")}, {});
  simulation.run_for(100ms);
  const ChannelId channel{channel_count + 1};
  state.channels.at(channel).timeline_start = channel;
  simulation.run_for(200ms);
  mergers[0]->announce_lag({});
  // A backlog of 14 s arrives at three times real time, and so ends at 21 s.
  for (uint64_t sequence = 0; sequence < 1200; ++sequence) {
    for (const Source source : all_sources) {
      Unit unit = make_unit(source, sequence);
      if (source == Source::video) unit.flags = sequence % 50 == 0 ? unit_flags::keyframe : 0;
      ASSERT_TRUE(publisher.publish(unit));
    }
    simulation.run_for(sequence < 1050 ? 6667us : 20ms);
  }
  ASSERT_THAT(state.logs[channel].units, Not(IsEmpty()));
  EXPECT_GE(state.logs[channel].units.front().sequence, 1000);
}

TEST_F(InputPacingTest, UnitsThatAnEarlierConnectionHasForwardedAreNotDiscarded) {
  const auto history = std::make_shared<SessionHistory>();
  for (uint64_t sequence = 0; sequence < 3; ++sequence)
    history->add_abandoned_unit({make_unit(Source::audio, sequence)});
  LeaderStream stream(client_host, ChannelId{1}, {.channel = make_request()}, /*is_backup=*/false, history);
  for (uint64_t sequence = 0; sequence < 5; ++sequence)
    stream.send_unit(make_unit(Source::audio, sequence), {});
  stream.discard_unforwarded_units();
  EXPECT_EQ(stream.count_unacknowledged_units(), 3);
}

TEST_F(InputPacingTest, BacklogOfAReconnectCountsInAShortage) {
  run_merger(1200, 1s);
  for (Publisher& publisher : publishers) publisher.reconnect_after(1200ms);
  run_merger(1200, 1200ms);
  run_merger(200, 6s);
  EXPECT_THAT(suspended_indexes, AllOf(Contains(5), Not(Contains(0))));
  EXPECT_LT(max_backlog / 1ms, max_output_delay / 1ms);
}

TEST_F(InputPacingTest, BacklogOfASingleReconnectCountsInAShortage) {
  run_merger(1200, 1s);
  publishers.front().reconnect_after(1500ms);
  run_merger(1200, 1500ms);
  run_merger(200, 6s);
  ASSERT_THAT(suspended_indexes, AllOf(Contains(5), Not(Contains(0))));
  ASSERT_LT(max_backlog, max_output_delay + 1s);
  EXPECT_KNOWN_ISSUE(max_backlog >= max_output_delay) << "max_backlog_ms=" << max_backlog / 1ms;
}

TEST_F(InputPacingTest, BacklogOfAReconnectSuspendsNothingWithoutAShortage) {
  run_merger(1200, 1s);
  for (Publisher& publisher : publishers) publisher.reconnect_after(2500ms);
  run_merger(1200, 2500ms);
  run_merger(700, 20s);
  EXPECT_EQ(suspension_count, 0);
  EXPECT_LE(get_backlog(ChannelId{channel_count}), 20ms);
}

TEST_F(InputPacingTest, BurstOfANewChannelDoesNotHoldBackTheOthers) {
  Publisher publisher(client_host, {.addresses = {addresses[0]}, .channel = make_request("new")}, {});
  for (uint64_t sequence = 0; sequence < 250; ++sequence) {
    for (const Source source : all_sources) ASSERT_TRUE(publisher.publish(make_unit(source, sequence)));
  }
  run_merger(900, 4s);
  EXPECT_EQ(state.logs[ChannelId{channel_count + 1}].units.size(), 500);
  EXPECT_LT(max_backlog / 1ms, 300);
}

TEST_F(InputPacingTest, PauseAndItsBacklogSuspendNothing) {
  run_merger(0, 2500ms);
  run_merger(700, 20s);
  EXPECT_EQ(suspension_count, 0);
  EXPECT_LE(get_backlog(ChannelId{channel_count}), 20ms);
}

TEST_F(InputPacingTest, PauseOfAnOverrunningMergerSuspendsNothing) {
  mergers[0]->announce_lag({.is_lagging = true, .is_overrunning = true});
  run_merger(1200, 1s);
  run_merger(0, 1500ms);
  run_merger(700, 12s);
  EXPECT_EQ(suspension_count, 0);
  EXPECT_LE(get_backlog(ChannelId{channel_count}), 20ms);
}

TEST_F(InputPacingTest, DeepShortageOfCpuTimeServesTheHighestChannelFirst) {
  mergers[0]->announce_lag({.is_lagging = true, .is_overrunning = true});
  run_merger(1200, 1s);
  run_merger(200, 5s);
  EXPECT_THAT(suspended_indexes, AllOf(Contains(5), Not(Contains(0))));
  EXPECT_LT(max_backlog / 1ms, 900);
}

TEST_F(InputPacingTest, RepeatedDeficitsThatMakeNoChannelLateSuspendNothing) {
  for (const auto& [units_per_second, duration] : {std::pair(0, 500ms), {300, 2000ms}, {500, 6000ms}}) {
    run_merger(units_per_second, duration);
    run_merger(1200, 3s);
  }
  EXPECT_EQ(suspension_count, 0);
}

TEST_F(InputPacingTest, QuorumThatCatchesUpAfterAFailureSuspendsNothing) {
  merger_hosts[1]->pause();
  run_merger(1200, 2s);
  merger_hosts[1]->resume();
  crash_merger(2);
  run_merger(100, 4s);
  run_merger(1200, 6s);
  EXPECT_EQ(suspension_count, 0);
}

TEST_F(InputPacingTest, ShortDeficitIsSharedByAllChannels) {
  run_merger(300, 1500ms);
  EXPECT_GT(get_backlog(ChannelId{1}), 400ms);
  EXPECT_LT(get_backlog(ChannelId{channel_count}), 1s);
}

TEST_F(InputPacingTest, UnitsInFlightAtAnOverrunningMergerCountAfterTheStallTimeout) {
  mergers[0]->announce_lag({.is_lagging = true, .is_overrunning = true});
  run_merger(1200, 1s);
  run_merger(0, 800ms);
  // Some channels then have nothing in flight, and would take the share of the others after 1 s.
  mergers[0]->process_units(mergers[0]->count_queued_units() / 2);
  run_merger(0, 100ms);
  const size_t queued_count = mergers[0]->count_queued_units();
  run_merger(0, 450ms);
  // The report of a suspension is queued like a unit.
  EXPECT_EQ(mergers[0]->count_queued_units(), queued_count + suspension_count);
}

TEST_F(InputPacingTest, MergerThatKeepsUpDelaysNoChannel) {
  run_merger(1200, 4s);
  EXPECT_LE(get_backlog(ChannelId{channel_count}), 20ms);
}

TEST_F(InputPacingTest, BacklogWaitsInTheIngestOnlyIfTheQuorumNeedsALaggingFollower) {
  mergers[0]->announce_lag({});
  mergers[0]->queue_acknowledgements();
  mergers[1]->announce_lag({.lacks_disk_bandwidth = true});
  run_merger(300, 1s);
  EXPECT_LE(get_backlog(ChannelId{1}), 20ms);
  mergers[2]->announce_lag({.is_lagging = true});
  run_merger(300, 3s);
  EXPECT_LT(mergers[0]->count_queued_units(), 150);
}

TEST_F(InputPacingTest, EndOfLagReleasesDeferredUnits) {
  run_merger(0, 1s);
  finish_publishers();
  mergers[0]->announce_lag({});
  simulation.run_for(100ms);
  expect_complete_streams();
}

TEST_F(InputPacingTest, NextLeaderReceivesDeferredUnits) {
  run_merger(0, 1s);
  finish_publishers();
  elect_merger(1);
  simulation.run_for(1s);
  expect_complete_streams();
}

}  // namespace
}  // namespace tracksplit
