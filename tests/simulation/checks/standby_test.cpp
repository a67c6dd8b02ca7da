#include <ranges>

#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// A channel with two payload copies: list_replicas() has its leader, its other holder and its standby.
class StandbyTest : public ScriptedRunTest {
 protected:
  StandbyTest() {
    plan.cluster.node_counts[Role::merger] = 6;
    plan.cluster.policy.payload_copy_count = 2;
  }

  static size_t count_stored_entries(const SimulatedNode& merger) {
    const SimulatedDisk::Replica& replica = merger.data.disk.replicas.begin()->second;
    return replica.entries.size() + replica.fragment_entries.size();
  }
};

TEST_F(StandbyTest, OnlyTwoDisksStoreEntries) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  EXPECT_GT(count_stored_entries(*replicas[0]), 1000);
  EXPECT_GT(count_stored_entries(*replicas[1]), 1000);
  EXPECT_EQ(count_stored_entries(*replicas[2]), 0);
  finish_run();
}

TEST_F(StandbyTest, DelayedChannelHasThreeCopies) {
  plan.workloads.front().request.playout_delay = 1s;
  start_run();
  for (const SimulatedNode* merger : list_replicas()) EXPECT_GT(count_stored_entries(*merger), 1000);
  finish_run();
}

TEST_F(StandbyTest, CutKeepsTheUnitsThatOnlyASubstituteHolds) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  // The standby stores the head for the first 5 s.
  run_for(6s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  // The standby substitutes for this holder, and gets no checkpoint.
  replicas[1]->host.pause();
  run_for(300ms);
  expect_live_viewer(200ms);
  const uint64_t committed_sequence =
      get_live_viewer().history.tracks.at(video_track).units.rbegin()->sequence;
  const std::vector<SimulatedNode*> ingests = get_cluster().list_nodes(Role::ingest);
  for (SimulatedNode* node : replicas) SimulatedCluster::cut_power(*node);
  for (SimulatedNode* node : ingests) SimulatedCluster::cut_power(*node);
  get_workload().restart_publisher();
  for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
  // The edges have cached the committed frame.
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  run_for(3s);
  for (SimulatedNode* node : ingests) get_cluster().start_node(*node);
  run_for(5s);
  ASSERT_EQ(get_workload().count_takeovers(), 1);
  bool has_frame = false;
  const Viewer reader(get_workload().get_viewer_host(),
                      {.addresses = get_cluster().list_client_addresses(Role::edge),
                       .channel = "news",
                       .cursor = Cursor{first_incarnation, 0}},
                      {.on_bundle = [&](const Bundle& bundle) {
                        for (const OutputUnit& frame : bundle.video.frames)
                          has_frame |= frame.unit.sequence == committed_sequence &&
                                       frame.unit.timestamp < SourceTime(timeline_reservation);
                      }});
  run_for(2s);
  EXPECT_TRUE(has_frame) << "the log lacks the frame with sequence=" << committed_sequence;
}

TEST_F(StandbyTest, PauseOfTheHolderIsHiddenAndCopiesNoHistory) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const Duration usual_gap = get_live_viewer().longest_gap;
  replicas[1]->host.pause();
  run_for(200ms);
  EXPECT_GT(count_stored_entries(*replicas[2]), 0);
  EXPECT_LT(count_stored_entries(*replicas[2]), 100);
  replicas[1]->host.resume();
  run_for(1s);
  EXPECT_EQ(count_stored_entries(*replicas[2]), 0);
  expect_live_viewer(usual_gap + 20ms);
  finish_run();
}

TEST_F(StandbyTest, StandbyStoresTheHeadUntilANewRingIsFull) {
  start_run();
  run_for(10s);
  const SimulatedNode& standby = *list_replicas()[2];
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
    SimulatedCluster::kill_node(*ingest);
    get_cluster().start_node(*ingest);
  }
  run_for(3s);
  EXPECT_GT(count_stored_entries(standby), 1000);
  EXPECT_EQ(standby.data.disk.replicas.begin()->second.find_entry(LogIndex{1}), nullptr);
  run_for(4s);
  EXPECT_EQ(count_stored_entries(standby), 0);
  finish_run();
}

class StandbyElectionTest : public StandbyTest {
 protected:
  /// Causes an election, and returns the most entries that a third disk stores from 1.5 to 3 s later.
  size_t count_third_copy_after_election() {
    SimulatedNode& leader = *list_replicas()[0];
    leader.host.pause();
    run_for(200ms);
    EXPECT_NE(list_replicas()[0], &leader);
    leader.host.resume();
    run_for(1300ms);
    size_t max_count = 0;
    for (int step = 0; step < 15; ++step, run_for(100ms)) {
      max_count =
          std::max(max_count, std::ranges::min(list_replicas() | std::views::transform([](auto* node) {
                                                 return count_stored_entries(*node);
                                               })));
    }
    return max_count;
  }
};

TEST_F(StandbyElectionTest, NewLeaderSendsNoThirdHeadIfTheRingIsFull) {
  start_run();
  run_for(10s);
  EXPECT_EQ(count_third_copy_after_election(), 0);
  finish_run();
}

TEST_F(StandbyElectionTest, NewLeaderSendsAThirdHeadIfTheRingIsNew) {
  start_run();
  run_for(10s);
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
    SimulatedCluster::kill_node(*ingest);
    get_cluster().start_node(*ingest);
  }
  run_for(4s);
  EXPECT_GT(count_third_copy_after_election(), 500);
  finish_run();
}

/// The parameter is the index of the replica that remains.
class StandbyFailureTest : public StandbyTest, public testing::WithParamInterface<int> {
 protected:
  void kill_other_replicas() {
    std::vector<SimulatedNode*> majority = list_replicas();
    majority.erase(majority.begin() + GetParam());
    for (SimulatedNode* merger : majority) SimulatedCluster::cut_power(*merger);
  }

  /// The live viewer has got consecutive frames up to at least `min_sequence`.
  void expect_every_frame(uint64_t min_sequence) {
    const auto& frames = get_live_viewer().history.tracks.at(video_track).units;
    EXPECT_GE(frames.rbegin()->sequence, min_sequence);
    EXPECT_EQ(frames.size(), frames.rbegin()->sequence - frames.begin()->sequence + 1);
  }
};
INSTANTIATE_TEST_SUITE_P(RemainingReplica, StandbyFailureTest, testing::Values(0, 1, 2));

TEST_P(StandbyFailureTest, LiveViewerLosesNoFrameIfTwoMergersFail) {
  start_run();
  run_for(10s);
  kill_other_replicas();
  run_for(2s);
  expect_takeovers(1);
  expect_live_viewer(500ms);
  expect_every_frame(450);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
}

TEST_P(StandbyFailureTest, ViewerReachesTheEndIfTwoMergersFailOnceItIsAcknowledged) {
  start_run();
  run_for(10s);
  get_workload().end_stream();
  ASSERT_TRUE(run->get_simulation().run_until([&] { return get_workload().is_publisher_finished(); }, 1s));
  kill_other_replicas();
  run_for(4s);
  EXPECT_TRUE(get_live_viewer().is_finished);
  expect_every_frame(400);
}

}  // namespace
}  // namespace tracksplit
