#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Partitions of one merger that never heal. It keeps its link to the coordinator. The parameter is the seed.
class LastingPartitionTest : public ScriptedRunTest, public testing::WithParamInterface<uint64_t> {
 protected:
  LastingPartitionTest() {
    plan.seed = GetParam();
    plan.cluster.node_counts[Role::merger] = 6;
    plan.forbids_stalls = true;
  }

  void cut_off(SimulatedNode& merger, Role role) {
    for (const SimulatedNode* peer : get_cluster().list_nodes(role)) {
      if (peer != &merger) get_network().partition(merger.host, peer->host);
    }
  }

  void expect_continuous_output(size_t takeover_count = 0) {
    run_for(10s);
    expect_live_viewer(2s);
    expect_takeovers(takeover_count);
    finish_run();
  }

  void refuse_dials_to_leader(Role role) {
    start_run();
    const SimulatedNode& leader = *list_replicas().front();
    for (const SimulatedNode* peer : get_cluster().list_nodes(role))
      get_network().refuse_dials(peer->host, leader.host);
    expect_continuous_output();
  }

  /// A merger that has never had a link to `role` becomes a member. The other members then fail in turn.
  void add_cut_off_member(Role role) {
    plan.cluster.node_counts[Role::merger] = 3;
    start_run();
    const std::vector<SimulatedNode*> old_members = list_replicas();
    cut_off(get_cluster().add_node(Role::merger), role);
    run_for(2s);
    for (SimulatedNode* merger : {old_members[2], old_members[0], old_members[1], old_members[2]}) {
      SimulatedCluster::kill_node(*merger);
      run_for(5s);
      get_cluster().start_node(*merger);
      run_for(3s);
    }
    EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
    expect_continuous_output();
  }

  /// Adds processors until most of the video pool has never had a link to any merger.
  void add_unreachable_processors() {
    for (size_t count = get_cluster().list_nodes(Role::video_processor).size() + 1; count > 0; --count)
      cut_off(get_cluster().add_node(Role::video_processor), Role::merger);
    run_for(3s);
  }

  /// Each of three mergers lacks another role. The second follower lacks only the video processors.
  void expect_fallback_without_spare(Role leader_role, Role follower_role) {
    plan.cluster.node_counts[Role::merger] = 3;
    start_run();
    const std::vector<SimulatedNode*> replicas = list_replicas();
    cut_off(*replicas[0], leader_role);
    cut_off(*replicas[1], follower_role);
    cut_off(*replicas[2], Role::video_processor);
    run_for(10s);
    expect_live_viewer(2s);
    EXPECT_GT(get_live_viewer().raw_bundle_count, 0);
    get_network().heal_partitions();
    finish_run();
  }

  void add_late_channels() {
    for (int index = 0; index < 6; ++index) {
      plan.workloads.push_back(plan.workloads.front());
      plan.workloads.back().request.name = fmt::format("late-{}", index);
      plan.workloads.back().start_delay = 8s + index * 500ms;
    }
  }

  void expect_late_channels() {
    run_for(9s);
    for (const ChannelWorkload& workload : run->get_workloads())
      EXPECT_TRUE(workload.is_healthy()) << workload.get_config().request.name;
  }
};

TEST_P(LastingPartitionTest, ALeaderThatItsFollowersCannotDialIsReplaced) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const SimulatedNode* peer : get_cluster().list_nodes(Role::merger)) {
    get_network().block_dials(peer->host, replicas.front()->host);
    run_for(150ms);
  }
  expect_continuous_output();
}

TEST_P(LastingPartitionTest, ALeaderThatRefusesMergersIsReplaced) { refuse_dials_to_leader(Role::merger); }

TEST_P(LastingPartitionTest, ALeaderThatRefusesIngestsHandsOver) { refuse_dials_to_leader(Role::ingest); }

TEST_P(LastingPartitionTest, ALeaderThatRefusesEdgesHandsOver) { refuse_dials_to_leader(Role::edge); }

TEST_P(LastingPartitionTest, AMergerThatNoIngestHasReachedDoesNotLead) { add_cut_off_member(Role::ingest); }

TEST_P(LastingPartitionTest, AMergerThatNoEdgeHasReachedDoesNotLead) { add_cut_off_member(Role::edge); }

TEST_P(LastingPartitionTest, AMergerThatHasReachedNoVideoProcessorDoesNotLead) {
  add_cut_off_member(Role::video_processor);
}

TEST_P(LastingPartitionTest, ALeaderDrainsWhileEveryMergerLacksMostProcessors) {
  start_run();
  add_unreachable_processors();
  bool has_drained = false;
  SimulatedNode& leader = *list_replicas().front();
  leader.host.post([&] { leader.process->service->start_drain([&] { has_drained = true; }); });
  EXPECT_TRUE(run->get_simulation().run_until([&] { return has_drained; }, 5s));
  SimulatedCluster::kill_node(leader);
  expect_continuous_output();
}

TEST_P(LastingPartitionTest, ALeaderWithoutEdgesHandsOverWhileEveryMergerLacksMostProcessors) {
  start_run();
  add_unreachable_processors();
  cut_off(*list_replicas().front(), Role::edge);
  expect_continuous_output();
}

TEST_P(LastingPartitionTest, ASpareLeadsIfEachMemberLacksAnotherRole) {
  // The replacement of a member takes longer than the 2 s of a failover.
  plan.forbids_stalls = false;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  cut_off(*replicas[0], Role::video_processor);
  cut_off(*replicas[1], Role::edge);
  cut_off(*replicas[2], Role::ingest);
  run_for(8s);
  EXPECT_TRUE(get_workload().is_healthy());
  expect_live_viewer(4s);
  finish_run();
}

TEST_P(LastingPartitionTest, TheMemberThatLacksOnlyProcessorsLeadsIfThereIsNoSpare) {
  expect_fallback_without_spare(Role::edge, Role::ingest);
}

TEST_P(LastingPartitionTest, ALeaderWithoutIngestsHandsOverToAMemberThatLacksOnlyProcessors) {
  expect_fallback_without_spare(Role::ingest, Role::edge);
}

TEST_P(LastingPartitionTest, TheTakeoverAvoidsTheMergerThatIsCutOff) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  cut_off(*replicas[0], Role::merger);
  SimulatedCluster::kill_node(*replicas[1]);
  expect_continuous_output(1);
}

TEST_P(LastingPartitionTest, FollowersThatCannotReachEachOtherAreNoQuorum) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_network().partition(replicas[1]->host, replicas[2]->host);
  run_for(5s);
  SimulatedCluster::kill_node(*replicas[0]);
  expect_continuous_output(1);
}

TEST_P(LastingPartitionTest, NoTakeoverStartsWhileNoTwoMergersReachEachOther) {
  plan.cluster.node_counts[Role::merger] = 3;
  plan.forbids_stalls = false;
  start_run();
  for (SimulatedNode* merger : list_replicas()) cut_off(*merger, Role::merger);
  run_for(3500ms + GetParam() * 300ms);
  get_network().heal_partitions();
  run_for(10s);
  expect_live_viewer(7s);
  expect_takeovers(0);
  finish_run();
}

TEST_P(LastingPartitionTest, ARepairLeavesOutTheMergerThatIsCutOff) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  // The spare merger of the failed one's zone is the first choice.
  const std::vector<SimulatedNode*> mergers = get_cluster().list_nodes(Role::merger);
  SimulatedNode* spare = *std::ranges::find_if(mergers, [&](const SimulatedNode* merger) {
    return merger != replicas[2] && merger->zone == replicas[2]->zone;
  });
  cut_off(*spare, Role::merger);
  SimulatedCluster::kill_node(*replicas[2]);
  run_for(4s);
  EXPECT_EQ(std::ranges::count(list_replicas(), spare), 0);
  SimulatedCluster::kill_node(*replicas[0]);
  expect_continuous_output();
}

TEST_P(LastingPartitionTest, ChannelsStartWhileAMergerReachesNoOther) {
  add_late_channels();
  start_run();
  cut_off(*list_replicas().front(), Role::merger);
  expect_late_channels();
}

TEST_P(LastingPartitionTest, ChannelsStartOnThreeMergersWithOneBrokenLink) {
  plan.cluster.node_counts[Role::merger] = 3;
  add_late_channels();
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_network().partition(replicas[0]->host, replicas[1]->host);
  expect_late_channels();
  for (const SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
    for (const auto& [id, channel] : merger->process->directory->get_channels())
      EXPECT_EQ(channel.replicas.size(), replication_factor) << channel.name;
  }
}

TEST_P(LastingPartitionTest, ChannelsStartWhileAMergerReachesNoVideoProcessor) {
  add_late_channels();
  start_run();
  cut_off(*list_replicas().front(), Role::video_processor);
  expect_late_channels();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastingPartitionTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace tracksplit
