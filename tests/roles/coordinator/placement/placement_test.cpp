#include <fmt/format.h>
#include <gmock/gmock.h>

#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/placement/replica_mover.h"

namespace tracksplit {
namespace {

class PlacementTest : public ControlPlaneTest {
 protected:
  void start_with_channels(int merger_count, int channel_count, StartRetry retry = StartRetry::disabled) {
    start_cluster(merger_count);
    ASSERT_TRUE(open_channels(channel_count, retry).empty());
    simulation_.run_for(4s);
  }

  void expect_three_zones() {
    for (const auto& [id, channel] : get_view().get_channels()) {
      std::set<std::string> zones;
      for (const NodeId merger : channel.replicas) zones.insert(get_node(merger).entry.zone);
      ASSERT_EQ(zones.size(), 3) << channel.name;
    }
  }

  void add_machine(const std::string& machine) {
    for (int index = 0; index < 3; ++index)
      mergers_.push_back(&add_node({.role = Role::merger, .machine = machine}));
    wait_for_nodes();
  }

  void expect_three_machines() {
    for (const auto& [id, channel] : get_view().get_channels()) {
      std::set<std::string> machines;
      for (const NodeId merger : channel.replicas) machines.insert(get_node(merger).entry.machine);
      ASSERT_EQ(machines.size(), 3) << channel.name;
    }
  }

  void block_settling() {
    edit_report_ = [](ChannelReport& report) { report.settled_placement_version = 0; };
  }
  uint64_t get_counter(const char* name) { return get_status()["counters"][name]; }
};

TEST_F(PlacementTest, LeaderIsInTheZoneOfItsIngestUnlessThatIsBusier) {
  start_cluster(6);
  ingest_ = &add_node({.role = Role::ingest, .zone = "zone-2"});
  wait_for_nodes();
  const auto get_leader_zone = [&](const char* name) {
    return get_node(get_entry(start_channel(name)).replicas.front()).entry.zone;
  };
  EXPECT_EQ(get_leader_zone("first"), "zone-2");
  EXPECT_EQ(get_leader_zone("second"), "zone-2");
  EXPECT_NE(get_leader_zone("third"), "zone-2");
}

TEST_F(PlacementTest, LargeClusterIsBalancedAndLocal) {
  start_with_channels(60, 2000, StartRetry::enabled);
  expect_three_zones();
  std::map<NodeId, std::set<NodeId>> members;
  for (const auto& [id, channel] : get_view().get_channels()) {
    for (const NodeId merger : channel.replicas)
      members[merger].insert(channel.replicas.begin(), channel.replicas.end());
  }
  for (const TestNode* merger : mergers_) {
    EXPECT_NEAR(count_replicas(*merger), 100, 20);
    EXPECT_NEAR(count_leaders(*merger), 33, 1);
    EXPECT_LE(members[merger->entry.id].size() - 1, 12);
  }
  simulation_.run_for(30s);
  EXPECT_EQ(get_counter("replica_move_count") + get_counter("leader_move_count"), 0);
}

TEST_F(PlacementTest, LeadershipsOfAFailedZoneSpreadEvenly) {
  start_with_channels(12, 120, StartRetry::enabled);
  std::map<std::pair<std::string, NodeId>, int> inherited_counts;
  for (const auto& [id, channel] : get_view().get_channels())
    ++inherited_counts[{get_node(channel.replicas[0]).entry.zone, channel.replicas[1]}];
  // Eight mergers share the 40 channels of each zone.
  EXPECT_THAT(inherited_counts, testing::Each(testing::Pair(testing::_, testing::Le(6))));
}

TEST_F(PlacementTest, BriefDiskStallMovesLeadershipsButOnlyALongOneReplicas) {
  start_with_channels(6, 12);
  TestNode& merger = *mergers_[0];
  merger.load.disk.sync_delay = 600ms;
  simulation_.run_for(750ms);
  EXPECT_EQ(count_leaders(merger), 0);
  merger.load.disk.sync_delay = 1ms;
  simulation_.run_for(5s);
  EXPECT_EQ(get_counter("replica_move_count"), 0);
  merger.load.disk.sync_delay = 600ms;
  simulation_.run_for(2500ms);
  EXPECT_GT(get_counter("replica_move_count"), 0);
}

TEST_F(PlacementTest, DelayedChannelIsRefusedWithoutMemoryForItsDelay) {
  policy_.max_delay_memory_size = 64 << 20;
  start_cluster(3);
  const auto open_delayed_channel = [this](const std::string& name) {
    ChannelRequest request = make_request(name);
    request.rates.video.kbps = 8000;
    request.playout_delay = 20s;
    return open_channel(request);
  };
  EXPECT_TRUE(std::holds_alternative<ChannelId>(open_delayed_channel("first")));
  const OpenResult result = open_delayed_channel("second");
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_TRUE(std::get<Error>(result).message.starts_with("merger memory for delays exhausted"));
  start_channel("live");
}

TEST_F(PlacementTest, IngestsKeepConnectionsForThePublishersOfAFailedOne) {
  start_cluster(3);
  ingest_->entry.max_item_count = 10;
  kill_node(*ingest_);
  start_node(*ingest_);
  add_node({.role = Role::ingest, .max_item_count = 10});
  wait_for_nodes();
  // Both ingests report each channel as a publisher.
  for (int index = 0; index < 5; ++index) {
    start_channel("channel" + std::to_string(index));
    simulation_.run_for(1s);
  }
  const OpenResult result = open_channel(make_request("refused"));
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_TRUE(std::get<Error>(result).message.starts_with("ingest connections exhausted"));
}

TEST_F(PlacementTest, ReturningZoneGetsOneCopyAtATimeFromEachLeader) {
  policy_.payload_copy_count = 2;
  edit_report_ = [this](ChannelReport& report) {
    if (const ChannelEntry* channel = get_view().find_channel(report.channel))
      report.backfilling_voters = {channel->replicas.back()};
  };
  start_with_channels(9, 90, StartRetry::enabled);
  const auto count_holders_in_zone = [this] {
    int count = 0;
    for (const auto& [id, channel] : get_view().get_channels()) {
      for (const NodeId merger : std::span(channel.replicas).first(2))
        count += get_node(merger).entry.zone == "zone-1" ? 1 : 0;
    }
    return count;
  };
  EXPECT_NEAR(count_holders_in_zone(), 60, 6);
  for (TestNode* merger : mergers_) {
    if (merger->entry.zone == "zone-1") kill_node(*merger);
  }
  simulation_.run_for(10s);
  EXPECT_EQ(count_holders_in_zone(), 0);
  for (TestNode* merger : mergers_) {
    if (!merger->directory) start_node(*merger);
  }
  refresh_reports();
  simulation_.run_for(1900ms);
  EXPECT_LE(count_holders_in_zone(), 6);
  simulation_.run_for(90s);
  EXPECT_GE(count_holders_in_zone(), 45);
  EXPECT_EQ(get_counter("replica_move_count"), 0);
}

TEST_F(PlacementTest, ReplicasNeverShareAMachineOnceThereAreThree) {
  start_cluster(0);
  for (const char* machine : {"a", "b", "c"}) add_machine(machine);
  ASSERT_TRUE(open_channels(30).empty());
  expect_three_machines();
  kill_node(*mergers_[0]);
  simulation_.run_for(10s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
  kill_node(*mergers_[1]);
  kill_node(*mergers_[2]);
  simulation_.run_for(30s);
  expect_three_machines();
  EXPECT_EQ(std::get<Error>(open_channel(make_request("late"))).code, ErrorCode::unavailable);
}

TEST_F(PlacementTest, ClusterOfOneMachineSpreadsOverNewMachines) {
  start_cluster(0);
  add_machine("a");
  ASSERT_TRUE(open_channels(9).empty());
  add_machine("b");
  add_machine("c");
  simulation_.run_for(60s);
  expect_three_machines();
}

TEST_F(PlacementTest, ShortOutageMovesNoReplicaAndAdoptsTheElectedLeader) {
  start_with_channels(4, 8);
  kill_node(*mergers_[1]);
  simulation_.run_for(policy_.repair_delay - 500ms);
  EXPECT_EQ(count_leaders(*mergers_[1]), 0);
  start_node(*mergers_[1]);
  simulation_.run_for(30s);
  EXPECT_EQ(get_counter("replica_move_count") + get_counter("leader_move_count"), 0);
}

TEST_F(PlacementTest, RepairStartsAtOnceAndKeepsRetiringUntilSettled) {
  start_with_channels(4, 40);
  block_settling();
  kill_node(*mergers_[0]);
  simulation_.run_for(10s);
  EXPECT_EQ(get_status()["gauges"]["moving_channel_count"], 20);
  EXPECT_EQ(count_replicas(*mergers_[0]), 20);
  edit_report_ = nullptr;
  refresh_reports();
  simulation_.run_for(2s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
  expect_three_zones();
}

TEST_F(PlacementTest, SilentMergerIsReplacedWithinThreeSecondsByAllMergersOfItsZone) {
  start_with_channels(12, 120);
  const TestNode& empty_merger = add_merger(0);
  simulation_.run_for(1s);
  ASSERT_GE(count_replicas(*mergers_[0]), 24);
  mergers_[0]->host.pause();
  refresh_reports();
  simulation_.run_for(2500ms);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
  EXPECT_LE(count_replicas(empty_merger), 12);
  expect_three_zones();
}

TEST_F(PlacementTest, RepairOverflowsTheOnlyMergerOfAZoneAndReturnsLater) {
  start_with_channels(6, 200, StartRetry::enabled);
  const size_t count_before = count_replicas(*mergers_[3]);
  kill_node(*mergers_[0]);
  simulation_.run_for(3s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
  EXPECT_LT(count_replicas(*mergers_[3]), count_before + 50) << "it got most of the 100 replicas";
  simulation_.run_for(90s);
  expect_three_zones();
}

TEST_F(PlacementTest, RepairContinuesWhileEachCommitTakes700Milliseconds) {
  start_with_channels(4, 8);
  store_latency_ = 350ms;
  for (TestCoordinator& coordinator : coordinators_) {
    kill_coordinator(coordinator);
    start_coordinator(coordinator);
  }
  simulation_.run_for(20s);
  kill_node(*mergers_[0]);
  simulation_.run_for(6s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
}

TEST_F(PlacementTest, FormerMemberKeepsItsCopyUntilTwoVotersHoldTheHistory) {
  start_with_channels(4, 1);
  uint8_t complete_voter_count = 1;
  edit_report_ = [&](ChannelReport& report) { report.complete_voter_count = complete_voter_count; };
  const NodeId leaving = get_entry(get_id("channel-0")).replicas.back();
  get_node(leaving).directory->announce_drain();
  simulation_.run_for(5s);
  EXPECT_EQ(get_entry(get_id("channel-0")).retiring, std::vector{leaving});
  complete_voter_count = 2;
  refresh_reports();
  simulation_.run_for(1s);
  EXPECT_TRUE(get_entry(get_id("channel-0")).retiring.empty());
}

TEST_F(PlacementTest, IneligibleMergerLosesItsLeadershipsAndWithASpareItsReplicas) {
  start_with_channels(3, 30);
  const TestNode& ineligible = *mergers_[0];
  DirectoryUpdate snapshot;
  for (const auto& [id, node] : get_view().get_nodes()) snapshot.nodes.push_back(node);
  for (const auto& [id, channel] : get_view().get_channels()) snapshot.channels.push_back(channel);
  snapshot.nodes.push_back({.id = NodeId{99}, .role = Role::merger});
  ClusterState state(policy_, snapshot);
  for (const TestNode* merger : mergers_) state.get_status(merger->entry.id).is_connected = true;
  state.get_status(ineligible.entry.id).ineligibility_reason = "slow disk";
  CoordinatorCounters counters;
  ReplicaMover mover(state, counters);
  mover.plan_moves(0, true);
  EXPECT_EQ(state.get_status(ineligible.entry.id).usage.leader_count, 0);
  EXPECT_EQ(counters.replica_move_count, 0);

  state.get_status(NodeId{99}).is_connected = true;
  state.advance_time(1s);
  mover.plan_moves(0, true);
  EXPECT_EQ(state.get_status(NodeId{99}).usage.replica_count, 8);
}

TEST_F(PlacementTest, VoterThatLagsForTheRepairDelayIsReplacedAlthoughItIsConnected) {
  start_with_channels(4, 1);
  const NodeId lagging = get_entry(get_id("channel-0")).replicas.back();
  edit_report_ = [&](ChannelReport& report) { report.lagging_voter = lagging; };
  refresh_reports();
  simulation_.run_for(policy_.repair_delay - 500ms);
  EXPECT_EQ(count_replicas(get_node(lagging)), 1);
  simulation_.run_for(1s);
  EXPECT_EQ(count_replicas(get_node(lagging)), 0);
}

TEST_F(PlacementTest, FailedTargetOfAnUnsettledMoveIsReplaced) {
  start_with_channels(5, 1);
  const ChannelId id = get_id("channel-0");
  block_settling();
  const NodeId first = get_entry(id).replicas.back();
  kill_node(get_node(first));
  simulation_.run_for(4s);
  const NodeId second = get_entry(id).replicas.back();
  kill_node(get_node(second));
  simulation_.run_for(4s);
  EXPECT_EQ(get_entry(id).retiring, (std::vector{first, second}));
  EXPECT_FALSE(contains_node(get_entry(id).replicas, second));
}

TEST_F(PlacementTest, ChannelWithoutQuorumKeepsItsMembers) {
  start_with_channels(6, 1);
  const ChannelEntry before = get_entry(get_id("channel-0"));
  kill_node(get_node(before.replicas[1]));
  kill_node(get_node(before.replicas[2]));
  simulation_.run_for(60s);
  EXPECT_EQ(get_entry(get_id("channel-0")), before);
}

TEST_F(PlacementTest, NewIdUnderTheSameNameMakesTheOldMergerLost) {
  start_with_channels(3, 6);
  TestNode& old_merger = *mergers_[0];
  TestNode& same_name_node = *mergers_.emplace_back(&add_node(old_merger.entry));
  simulation_.run_for(5s);
  EXPECT_EQ(get_view().find_node(same_name_node.entry.id), nullptr) << "a running node keeps its name";
  kill_node(old_merger);
  simulation_.run_for(5s);
  EXPECT_EQ(get_view().find_node(old_merger.entry.id)->state, NodeState::lost);
  EXPECT_EQ(count_replicas(same_name_node), 6);
  start_node(old_merger);
  simulation_.run_for(5s);
  EXPECT_EQ(get_view().find_node(old_merger.entry.id)->state, NodeState::lost);
}

TEST_F(PlacementTest, LostTimeoutSparesMergersWhileMostAreDown) {
  policy_.lost_timeout = 20s;
  start_with_channels(3, 1);
  kill_node(*mergers_[0]);
  kill_node(*mergers_[1]);
  kill_node(nodes_.back());
  simulation_.run_for(30s);
  EXPECT_EQ(get_view().find_node(mergers_[0]->entry.id)->state, NodeState::down);
  EXPECT_EQ(get_view().find_node(nodes_.back().entry.id), nullptr);
  start_node(*mergers_[1]);
  simulation_.run_for(19s);
  EXPECT_EQ(get_view().find_node(mergers_[0]->entry.id)->state, NodeState::down);
  simulation_.run_for(3s);
  EXPECT_EQ(get_view().find_node(mergers_[0]->entry.id)->state, NodeState::lost);
}

TEST_F(PlacementTest, DrainMovesLeadersWithoutASpareAndReplicasWithOne) {
  start_with_channels(3, 30);
  TestNode& draining = *mergers_[0];
  draining.directory->announce_drain();
  simulation_.run_for(1s);
  EXPECT_EQ(count_leaders(draining), 0);
  EXPECT_EQ(count_leaders(*mergers_[1]), 15);
  EXPECT_EQ(count_replicas(draining), 30);
  add_merger(0);
  simulation_.run_for(3s);
  EXPECT_EQ(count_replicas(draining), 0);
  kill_node(draining);
  simulation_.run_for(2s);
  EXPECT_EQ(get_view().find_node(draining.entry.id), nullptr);
}

TEST_F(PlacementTest, JoinIsRebalancedSlowlyAndThenStaysStill) {
  start_with_channels(3, 120);
  TestNode& joined = add_merger(0);
  simulation_.run_for(15s);
  EXPECT_LT(count_replicas(joined), 15);
  simulation_.run_for(120s);
  EXPECT_GE(count_replicas(joined), 45);
  // The mean of 30, plus the tolerated 20% and two channels.
  for (const TestNode* merger : mergers_) EXPECT_LE(count_leaders(*merger), 38);
  expect_three_zones();
  const auto before = get_view().get_channels();
  simulation_.run_for(60s);
  EXPECT_EQ(get_view().get_channels(), before);
}

TEST_F(PlacementTest, ReplicasReturnToAZoneAfterItsOutage) {
  start_with_channels(5, 10);
  kill_node(*mergers_[2]);
  simulation_.run_for(10s);
  EXPECT_EQ(count_replicas(*mergers_[2]), 0);
  start_node(*mergers_[2]);
  simulation_.run_for(30s);
  expect_three_zones();
}

}  // namespace
}  // namespace tracksplit
