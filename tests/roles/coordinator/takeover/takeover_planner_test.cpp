#include <gmock/gmock.h>

#include "adapters/directory/holders.h"
#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/events/event_log.h"
#include "roles/coordinator/metadata/stored_directory.h"

namespace tracksplit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class TakeoverPlannerTest : public ControlPlaneTest {
 protected:
  void start_with_channel(int merger_count) {
    start_cluster(merger_count);
    id = start_channel("news");
    simulation_.run_for(4s);
    old_voters = get_entry(id).replicas;
  }

  TestNode& get_voter(size_t index) { return get_node(old_voters.at(index)); }
  GenerationEntry get_generation() const {
    return get_entry(id).generations.at(get_entry(id).generations.size() - 1);
  }
  uint64_t get_counter(const char* name) { return get_status()["counters"][name]; }

  void block_establishment() {
    edit_report_ = [](ChannelReport& report) { report.settled_placement_version = 0; };
  }

  /// `mergers` report for `duration` that they have no leader.
  void report_no_leader(const std::vector<NodeId>& mergers, ReplicaReport replica, Duration duration) {
    for (Duration time{}; time < duration; time += load_report_interval) {
      for (const NodeId merger : mergers) {
        Directory& directory = *get_node(merger).directory;
        directory.report_channel({.channel = id, .replica = replica});
        directory.withdraw_report(id);
      }
      simulation_.run_for(load_report_interval);
    }
  }

  std::vector<std::string> list_event_reasons(const char* type) const {
    std::vector<StoreWrite> entries;
    entries.reserve(store_state_.entries.size());
    for (const auto& [key, value] : store_state_.entries) entries.push_back({key, value});
    std::vector<std::string> reasons;
    const EventLog log(entries);
    for (const ClusterEvent& event : log.get_events()) {
      if (event.type == type) reasons.push_back(event.reason);
    }
    return reasons;
  }

  ChannelId id = ChannelId::none;
  std::vector<NodeId> old_voters;
};

TEST_F(TakeoverPlannerTest, SurvivorOfTwoPausedMergersLeadsTheNextGeneration) {
  start_with_channel(6);
  block_establishment();
  for (const size_t index : {0, 1}) get_voter(index).host.pause();
  EXPECT_LT(report_stall({id}).value(), 270ms);
  const GenerationEntry generation = get_generation();
  EXPECT_EQ(get_generation_number(generation.term), 1);
  EXPECT_EQ(generation.voters.front(), (GenerationVoter{old_voters[2], get_voter(2).entry.boot_id}));
  EXPECT_EQ(generation.ingest, ingest_->entry.id);
  EXPECT_THAT(generation.silent_mergers, UnorderedElementsAre(old_voters[0], old_voters[1]));
  EXPECT_EQ(get_entry(id).retiring, generation.silent_mergers);
  std::set<std::string> zones;
  for (const GenerationVoter& voter : generation.voters) zones.insert(get_node(voter.id).entry.zone);
  EXPECT_THAT(zones, SizeIs(3));
  EXPECT_GT(start_channel("next"), generation.id);

  edit_report_ = nullptr;
  refresh_reports();
  simulation_.run_for(100ms);
  EXPECT_TRUE(get_generation().is_established);
  EXPECT_THAT(get_entry(id).retiring, IsEmpty());
  EXPECT_THAT(list_event_reasons(event_types::channel_taken_over), ElementsAre("no_majority"));
  EXPECT_THAT(list_event_reasons(event_types::channel_continued), ElementsAre("cut"));
  EXPECT_EQ(get_counter("takeover_count"), 1);
  EXPECT_EQ(get_status("news")["channels"][0]["generation"], 1);
}

TEST_F(TakeoverPlannerTest, ThreeKilledMergersAreReplacedByTwoAndLaterAThird) {
  start_with_channel(5);
  for (const size_t index : {0, 1, 2}) kill_node(get_voter(index));
  EXPECT_LT(report_stall({id}).value(), 170ms);
  EXPECT_THAT(get_generation().voters, SizeIs(2));
  add_merger(0);
  simulation_.run_for(2s);
  EXPECT_THAT(get_entry(id).replicas, SizeIs(3));
}

TEST_F(TakeoverPlannerTest, LogWithAMajorityIsNotTakenOver) {
  start_with_channel(6);
  kill_node(get_voter(1));
  EXPECT_FALSE(report_stall({id}, 10s));
}

TEST_F(TakeoverPlannerTest, ReplacedVoterDoesNotCountAgainAfterAChangeOfTheLeader) {
  start_with_channel(6);
  // The replaced voter stays retiring while the history is copied.
  edit_report_ = [](ChannelReport& report) { report.complete_voter_count = 1; };
  kill_node(get_voter(2));
  simulation_.run_for(5s);
  ASSERT_THAT(get_entry(id).retiring, ElementsAre(old_voters[2]));
  // The next leader has yet to commit the placement that prefers it.
  edit_report_ = [](ChannelReport& report) {
    report.complete_voter_count = 1;
    report.settled_placement_version = 0;
  };
  kill_node(get_voter(0));
  EXPECT_FALSE(report_stall({id}, 500ms));
}

TEST_F(TakeoverPlannerTest, ShortPauseOfAMajorityCausesNoTakeover) {
  start_with_channel(6);
  for (const size_t index : {0, 1}) get_voter(index).host.pause();
  EXPECT_FALSE(report_stall({id}, 250ms));
}

TEST_F(TakeoverPlannerTest, SingleRemainingMergerTakesNothingOver) {
  start_with_channel(3);
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  EXPECT_FALSE(report_stall({id}, 10s));
}

TEST_F(TakeoverPlannerTest, RestartedVoterDoesNotCountBesideAFailedOne) {
  start_with_channel(6);
  kill_node(get_voter(0));
  simulation_.run_for(10ms);
  report_no_leader({old_voters[1]}, {.is_trusted = false}, 250ms);
  EXPECT_LT(report_stall({id}).value(), 270ms);
}

TEST_F(TakeoverPlannerTest, CutAwaitsASilentHolderThatHasReportedTheOutage) {
  start_with_channel(6);
  block_establishment();
  for (const size_t index : {0, 1}) get_voter(index).host.pause();
  report_no_leader({old_voters[2]}, {.last_index = LogIndex{100}, .is_trusted = true}, 1ms);
  get_voter(2).host.pause();
  ASSERT_TRUE(report_stall({id}));
  EXPECT_THAT(get_generation().silent_mergers, UnorderedElementsAre(old_voters[0], old_voters[1]));
}

TEST_F(TakeoverPlannerTest, RestartedHolderLeadsInsteadOfAStandbyAndGetsTimeToReadItsLog) {
  start_with_channel(6);
  // In a cluster that has just started, a restart looks like the return from an outage of all mergers.
  simulation_.run_for(2s);
  block_establishment();
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  start_node(get_voter(1));
  simulation_.run_for(100ms);
  report_no_leader({old_voters[2]}, {.last_index = LogIndex{90}, .is_trusted = true}, 1ms);
  report_no_leader({old_voters[1]}, {.last_index = LogIndex{100}, .is_trusted = false}, 1ms);
  ASSERT_TRUE(report_stall({id}));
  EXPECT_EQ(get_generation().get_recovery_leader(), old_voters[1]);
  EXPECT_FALSE(report_stall({id}, 1500ms));
}

TEST_F(TakeoverPlannerTest, FailedRecoveryLeaderIsReplacedByAFurtherGeneration) {
  start_with_channel(7);
  block_establishment();
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  ASSERT_TRUE(report_stall({id}));
  const GenerationEntry first = get_generation();
  get_node(first.get_recovery_leader()).host.pause();
  EXPECT_LT(report_stall({id}).value(), 270ms);
  EXPECT_EQ(get_generation_number(get_generation().term), 2);
  EXPECT_EQ(get_entry(id).generations.front(), first);
  EXPECT_THAT(get_entry(id).retiring,
              UnorderedElementsAre(old_voters[0], old_voters[1], first.get_recovery_leader()));
}

TEST_F(TakeoverPlannerTest, GenerationThatFailsForAnUnknownCauseIsFollowedByOtherVoters) {
  start_with_channel(8);
  block_establishment();
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  ASSERT_TRUE(report_stall({id}));
  const std::vector<NodeId> first_voters = get_entry(id).replicas;
  ASSERT_TRUE(report_stall({id}));
  for (const NodeId voter : first_voters) EXPECT_THAT(get_entry(id).retiring, Contains(voter));
}

TEST_F(TakeoverPlannerTest, GenerationsThatFindNoLeaderBackOff) {
  start_with_channel(6);
  block_establishment();
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  ASSERT_TRUE(report_stall({id}));
  for (const Duration expected : {1s, 2s, 4s, 8s})
    EXPECT_NEAR(report_stall({id}, 10s).value() / 1ms, expected / 1ms, 100);
}

TEST_F(TakeoverPlannerTest, PendingTakeoverOutlastsTheCoordinator) {
  start_with_channel(6);
  block_establishment();
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  ASSERT_TRUE(report_stall({id}));
  const ChannelEntry pending = get_entry(id);
  restart_coordinators();
  EXPECT_EQ(get_entry(id), pending);
  edit_report_ = nullptr;
  refresh_reports();
  simulation_.run_for(100ms);
  EXPECT_FALSE(is_takeover_pending(get_entry(id)));
}

TEST_F(TakeoverPlannerTest, StoredForkThatHadNotStartedYieldsToItsPreviousLog) {
  start_with_channel(6);
  ChannelEntry fork = get_entry(id);
  fork.id = ChannelId{to_integer(id) + 4};
  fork.state = ChannelState::starting;
  const StoreWrite write = encode_store_writes({.channels = {fork}}).back();
  store_state_.entries[write.key] = write.value;
  restart_coordinators();
  EXPECT_EQ(get_view().find_channel_by_name("news")->id, id);
  EXPECT_EQ(get_counter("withdrawn_start_count"), 1);
}

TEST_F(TakeoverPlannerTest, GenerationExceedsThoseThatARestoredStoreLacks) {
  start_with_channel(6);
  for (int count = 0; count < 2; ++count) {
    ingest_->directory->request_takeover(
        {.channel = id, .highest_term = make_first_term(7), .is_log_behind = true});
    simulation_.run_for(50ms);
  }
  EXPECT_EQ(get_generation_number(get_generation().term), 8);
  EXPECT_TRUE(get_generation().is_log_behind);
}

TEST_F(TakeoverPlannerTest, WithoutAPublisherALogWaitsUntilItsAbsentHoldersAreLost) {
  start_with_channel(6);
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  report_no_leader({old_voters[2]}, {.is_trusted = true}, 20s);
  ASSERT_EQ(execute_request({AdminAction::remove_node, get_voter(0).entry.name}), AdminOutcome::ok);
  report_no_leader({old_voters[2]}, {.is_trusted = true}, 5s);
  EXPECT_THAT(get_entry(id).generations, IsEmpty());
  ASSERT_EQ(execute_request({AdminAction::remove_node, get_voter(1).entry.name}), AdminOutcome::ok);
  report_no_leader({old_voters[2]}, {.is_trusted = true}, 250ms);
  EXPECT_EQ(get_generation().ingest, NodeId::none);
  EXPECT_EQ(get_generation().get_recovery_leader(), old_voters[2]);
}

TEST_F(TakeoverPlannerTest, SurvivorThatHasTheEndOfTheStreamNeedsNoPublisher) {
  start_with_channel(6);
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  simulation_.run_for(10ms);
  report_no_leader({old_voters[2]}, {.is_trusted = true, .has_stream_end = true}, 750ms);
  EXPECT_EQ(get_generation().get_recovery_leader(), old_voters[2]);
}

TEST_F(TakeoverPlannerTest, ChannelWithoutACopyEndsUnlessItsPublisherReturns) {
  start_with_channel(3);
  const ChannelId abandoned = start_channel("abandoned");
  for (const size_t index : {0, 1, 2}) {
    kill_node(get_voter(index));
    simulation_.run_for(3s);
    add_node(get_voter(index).entry);
  }
  simulation_.run_for(publisher_timeout - 10s);
  EXPECT_TRUE(report_stall({id}));
  simulation_.run_for(15s);
  EXPECT_EQ(get_entry(id).state, ChannelState::live);
  EXPECT_EQ(get_entry(abandoned).state, ChannelState::ended);
  EXPECT_THAT(list_event_reasons(event_types::channel_ended), ElementsAre("interrupted"));
}

TEST_F(TakeoverPlannerTest, EachLostRangeIsAnnouncedOnceAcrossFailovers) {
  start_with_channel(6);
  std::vector<LostRange> losses{{Source::video, SourceTime(1s), SourceTime(3s)},
                                {Source::audio, SourceTime(1s), SourceTime(2s)}};
  edit_report_ = [&](ChannelReport& report) { report.losses = losses; };
  take_over_channel(id);
  EXPECT_EQ(get_counter("lost_range_count"), 2);
  restart_coordinators();
  losses.push_back({Source::video, SourceTime(8s), SourceTime(9s)});
  refresh_reports();
  simulation_.run_for(100ms);
  EXPECT_THAT(list_event_reasons(event_types::channel_units_lost), ElementsAre("video", "audio", "video"));
}

TEST_F(TakeoverPlannerTest, HundredsOfChannelsAreTakenOverAtOnceAndSpread) {
  start_cluster(3);
  ASSERT_THAT(open_channels(600, StartRetry::enabled), IsEmpty());
  for (int index = 0; index < 6; ++index) add_merger(index % 3);
  simulation_.run_for(4s);
  std::vector<ChannelId> channels;
  for (const auto& [channel_id, channel] : get_view().get_channels()) channels.push_back(channel_id);
  for (const size_t index : {0, 1, 2}) mergers_[index]->host.pause();
  EXPECT_LT(report_stall(channels).value(), 270ms);
  for (const TestNode* merger : std::span(mergers_).subspan(3)) {
    EXPECT_NEAR(count_leaders(*merger), 100, 10);
    EXPECT_NEAR(count_replicas(*merger), 300, 50);
  }
}

TEST_F(TakeoverPlannerTest, LossOfAZoneWithTheCoordinatorCausesNoTakeover) {
  start_cluster(9);
  ASSERT_THAT(open_channels(90), IsEmpty());
  simulation_.run_for(4s);
  std::vector<ChannelId> channels;
  for (const auto& [channel_id, channel] : get_view().get_channels()) channels.push_back(channel_id);
  for (const size_t index : {0, 3, 6}) mergers_[index]->host.pause();
  get_leader().host.pause();
  refresh_reports();
  EXPECT_FALSE(report_stall(channels, 10s));
  EXPECT_EQ(get_counter("takeover_count"), 0);
}

TEST_F(TakeoverPlannerTest, StarvedMergersGetMoreTimeToAnswer) {
  start_with_channel(6);
  for (TestNode* merger : mergers_) merger->load.is_starved = true;
  simulation_.run_for(500ms);
  for (const size_t index : {0, 1}) get_voter(index).host.pause();
  EXPECT_FALSE(report_stall({id}, 600ms));
}

TEST_F(TakeoverPlannerTest, CongestedClusterWaitsLongerAndKeepsItsSurvivor) {
  start_with_channel(8);
  for (TestNode* merger : mergers_) {
    if (!contains_node(old_voters, merger->entry.id)) merger->load.network_delay = 15ms;
  }
  get_voter(2).load.disk.sync_delay = 300ms;
  simulation_.run_for(600ms);
  for (const size_t index : {0, 1}) get_voter(index).host.pause();
  EXPECT_THAT(report_stall({id}).value(), testing::AllOf(testing::Gt(850ms), testing::Lt(1100ms)));
  EXPECT_EQ(get_generation().get_recovery_leader(), old_voters[2]);
}

TEST_F(TakeoverPlannerTest, CongestionDelaysNoTakeoverFiveSecondsAfterItsEnd) {
  start_with_channel(6);
  for (const Duration network_delay : {15ms, 0ms}) {
    for (TestNode* merger : mergers_) merger->load.network_delay = network_delay;
    simulation_.run_for(5500ms);
  }
  for (const size_t index : {0, 1}) get_voter(index).host.pause();
  EXPECT_LT(report_stall({id}).value(), 270ms);
}

TEST_F(TakeoverPlannerTest, SlowVoterBesideAFailedOneCausesNoTakeoverWhileItIsCongested) {
  start_with_channel(8);
  get_voter(0).load = {.disk = {.sync_delay = 210ms}, .network_delay = 15ms};
  simulation_.run_for(600ms);
  kill_node(get_voter(1));
  EXPECT_FALSE(report_stall({id}));
}

TEST_F(TakeoverPlannerTest, SessionsThatEndDuringAPauseOfTheCoordinatorCauseNoTakeover) {
  start_with_channel(6);
  for (TestCoordinator& node : coordinators_) node.host.pause();
  for (const size_t index : {0, 1}) kill_node(get_voter(index));
  for (int count = 0; count < 20; ++count) {
    ingest_->directory->request_takeover({.channel = id, .stall_time = 100ms});
    simulation_.run_for(50ms);
  }
  for (TestCoordinator& node : coordinators_) node.host.resume();
  EXPECT_FALSE(report_stall({id}, 600ms));
  EXPECT_TRUE(report_stall({id}, 1s));
}

class SlowMergersTest : public TakeoverPlannerTest {
 protected:
  /// Gives the first `slow_count` mergers of a channel a slow disk, and returns whether it is taken over.
  bool is_taken_over(int merger_count, size_t slow_count) {
    start_with_channel(merger_count);
    for (size_t index = 0; index < slow_count; ++index) get_voter(index).load.disk.sync_delay = 300ms;
    return report_stall({id}, 750ms).has_value();
  }

  /// Also keeps the leadership where it is, as an overloaded leader does.
  void overload_voter(size_t index) {
    edit_report_ = [](ChannelReport& report) { report.term = Term{}; };
    get_voter(index).load = {.queueing_delay = 40ms, .is_starved = true};
  }
};

TEST_F(SlowMergersTest, StalledBroadcastLeavesTwoSlowDisks) {
  ASSERT_TRUE(is_taken_over(5, 2));
  for (const size_t index : {0, 1}) EXPECT_THAT(get_entry(id).replicas, Not(Contains(old_voters[index])));
}

TEST_F(SlowMergersTest, StalledBroadcastLeavesTwoSlowDisksForFullyReservedOnes) {
  start_with_channel(5);
  // Less than one replica reserves.
  for (TestNode* merger : mergers_) merger->load.disk.capacity = 1'000'000;
  simulation_.run_for(1s);
  for (const size_t index : {0, 1}) get_voter(index).load.disk.sync_delay = 300ms;
  ASSERT_TRUE(report_stall({id}, 750ms));
  for (const size_t index : {0, 1}) EXPECT_THAT(get_entry(id).replicas, Not(Contains(old_voters[index])));
}

TEST_F(SlowMergersTest, StalledBroadcastLeavesTwoSlowDisksInACongestedCluster) {
  start_with_channel(5);
  for (TestNode* merger : mergers_) merger->load.network_delay = 15ms;
  simulation_.run_for(600ms);
  for (const size_t index : {0, 1}) get_voter(index).load.disk.sync_delay = 300ms;
  EXPECT_TRUE(report_stall({id}, 750ms));
}

TEST_F(SlowMergersTest, DisksThatAllLackBandwidthCauseNoTakeover) {
  start_with_channel(4);
  for (TestNode* merger : mergers_) merger->load.disk = {.sync_delay = 30ms, .lacks_bandwidth = true};
  for (const size_t index : {0, 1}) get_voter(index).load.disk.sync_delay = 300ms;
  EXPECT_FALSE(report_stall({id}, 750ms));
}

TEST_F(SlowMergersTest, LongRoundTripsOfStarvedVotersDoNotPreventATakeover) {
  start_with_channel(6);
  for (const size_t index : {0, 1}) {
    overload_voter(index);
    get_voter(index).load.network_delay = 50ms;
  }
  simulation_.run_for(600ms);
  EXPECT_TRUE(report_stall({id}, 750ms));
}

TEST_F(SlowMergersTest, OneSlowDiskCausesNoTakeover) { EXPECT_FALSE(is_taken_over(5, 1)); }

TEST_F(SlowMergersTest, TakeoverNeedsTwoFastDisks) { EXPECT_FALSE(is_taken_over(3, 2)); }

TEST_F(SlowMergersTest, ChannelLeavesASeverelyOverloadedLeader) {
  start_with_channel(3);
  overload_voter(0);
  ASSERT_TRUE(report_stall({id}, 750ms));
  EXPECT_NE(get_generation().get_recovery_leader(), old_voters[0]);
}

TEST_F(SlowMergersTest, TakeoverNeedsTwoOverloadReportsOfTheLeader) {
  start_with_channel(3);
  const auto report_long_stall = [this](Duration duration) {
    for (Duration time{}; time < duration; time += 10ms) {
      ingest_->directory->request_takeover({.channel = id, .stall_time = 2s});
      simulation_.run_for(10ms);
    }
  };
  for (const int report_count : {1, 2}) {
    overload_voter(0);
    report_long_stall(report_count * load_report_interval);
    get_voter(0).load = {};
    report_long_stall(2s);
    ASSERT_EQ(get_entry(id).generations.size(), report_count - 1);
  }
}

TEST_F(SlowMergersTest, OverloadedFollowerCausesNoTakeover) {
  start_with_channel(3);
  overload_voter(1);
  EXPECT_FALSE(report_stall({id}));
}

TEST_F(SlowMergersTest, OverloadedLeaderStaysUnlessOthersHaveCapacity) {
  start_with_channel(3);
  for (const size_t index : {0, 1}) overload_voter(index);
  EXPECT_FALSE(report_stall({id}));
}

}  // namespace
}  // namespace tracksplit
