#include "simulation/cluster/cluster_run.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "adapters/links/status_query.h"
#include "adapters/stage/synthetic_work.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/replication_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"

namespace tracksplit {
namespace {

class ClusterRunTest : public testing::Test {
 protected:
  ClusterRunTest() { spdlog::set_level(spdlog::level::off); }

  /// One channel on the default cluster, with no random fault.
  static RunPlan create_plain_plan() {
    RunPlan plan{.seed = 1, .profile = FaultProfile::mixed};
    plan.workloads.push_back({.request = {.name = "news", .rates = {{33'333us, 100}, {20ms, 16}}}});
    return plan;
  }
};

uint64_t count_fenced_results(ClusterRun& run) {
  SimulatedRuntime& host = run.get_simulation().add_host("status");
  uint64_t count = 0;
  for (const SimulatedNode* merger : run.get_cluster().list_nodes(Role::merger)) {
    const auto query =
        query_status(host, merger->get_peer_address(), {}, 1s, [&](const StatusResult& result) {
          count += nlohmann::json::parse(result.json.value())
                       .at("counters")
                       .at("fenced_result_count")
                       .get<uint64_t>();
        });
    run.get_simulation().run_for(10ms);
  }
  return count;
}

TEST_F(ClusterRunTest, SeedReplaysExactly) {
  const auto compute_trace_hash = [](uint64_t seed) {
    ClusterRun run(create_run_plan(seed));
    run.run();
    return run.get_simulation().get_network().get_trace_hash();
  };
  std::set<uint64_t> hashes;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const uint64_t hash = compute_trace_hash(seed);
    EXPECT_EQ(compute_trace_hash(seed), hash) << "seed=" << seed;
    EXPECT_TRUE(hashes.insert(hash).second) << "seed=" << seed;
  }
}

TEST_F(ClusterRunTest, StaleResultReachesTheMergerAndIsRejected) {
  ClusterRun run(create_plain_plan());
  Simulation& simulation = run.get_simulation();
  GrantRecord video_grant;
  run.get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    const auto* grant = std::get_if<GrantRecord>(&entry.record);
    if (grant != nullptr && grant->track == video_track) video_grant = *grant;
  });
  uint64_t stale_result_count = 0;
  simulation.get_network().add_frame_observer(
      [&](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
        dispatch_frame<WorkResult>(frame, [&](const WorkResult& result) {
          if (result.lease.track == video_track && result.lease.epoch < video_grant.epoch)
            ++stale_result_count;
        });
      });
  run.start_channels();
  simulation.run_for(2s);

  // The worker's results are held in the network while its lease moves, and arrive afterwards.
  const GrantRecord old_grant = video_grant;
  const SimulatedRuntime& old_worker = run.get_cluster().find_node(old_grant.processor)->host;
  for (const SimulatedNode* merger : run.get_cluster().list_nodes(Role::merger))
    simulation.get_network().block(old_worker, merger->host);
  simulation.run_for(1s);
  ASSERT_GT(video_grant.epoch, old_grant.epoch);
  ASSERT_EQ(stale_result_count, 0);
  simulation.get_network().heal_partitions();
  simulation.run_for(1s);

  EXPECT_GT(stale_result_count, 0);
  EXPECT_EQ(count_fenced_results(run), stale_result_count);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("raw_bundles"), 0);
}

TEST_F(ClusterRunTest, FollowerDropsAnAppendWhoseEntriesAreMalformed) {
  ClusterRun run(create_plain_plan());
  Simulation& simulation = run.get_simulation();
  Append append;
  std::string follower_address;
  simulation.get_network().add_frame_observer(
      [&](const SimulatedRuntime&, const SimulatedRuntime& receiver, const Frame& frame) {
        dispatch_frame<Append>(frame, [&](Append observed) {
          append = std::move(observed);
          follower_address = receiver.get_name() + ":7000";
        });
      });
  run.start_channels();
  simulation.run_for(2s);

  LinkPool peer(simulation.add_host("peer"), {NodeId{1}, Role::merger}, {});
  Link& link = peer.dial_peer(NodeId::none, follower_address);
  simulation.run_for(100ms);
  ASSERT_TRUE(link.is_up());
  append.suffix.entries = {.count = 1, .has_structural_entry = true};
  link.send(append);
  simulation.run_for(1s);

  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
}

TEST_F(ClusterRunTest, TwoOfThreeMergersThatDrainTogetherKeepTheQuorum) {
  ClusterRun run(create_plain_plan());
  Simulation& simulation = run.get_simulation();
  run.start_channels();
  simulation.run_for(2s);
  const std::vector<SimulatedNode*> mergers = run.get_cluster().list_nodes(Role::merger);
  for (SimulatedNode* node : {mergers[0], mergers[1]}) {
    node->host.post([&simulation, node] {
      node->process->service->start_drain(
          [&simulation, node] { simulation.schedule({}, [node] { SimulatedCluster::stop_node(*node); }); });
    });
  }
  simulation.run_for(2s);
  for (int count = 0; count < 2; ++count) run.get_cluster().add_node(Role::merger);
  simulation.run_for(15s);

  EXPECT_EQ(mergers[0]->process, nullptr);
  EXPECT_EQ(mergers[1]->process, nullptr);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("incarnations"), 1);
}

TEST_F(ClusterRunTest, PublisherContinuesAfterItsEmptyIncarnationHasEnded) {
  ClusterRun run(create_plain_plan());
  Simulation& simulation = run.get_simulation();
  // The acceptance reaches the publisher, but nothing from it reaches an ingest for 8 s.
  bool is_cut_off = false;
  simulation.get_network().add_frame_observer(
      [&](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
        if (frame.type != PublishRequest::type || std::exchange(is_cut_off, true)) return;
        for (const SimulatedNode* ingest : run.get_cluster().list_nodes(Role::ingest))
          simulation.get_network().block(sender, ingest->host);
        simulation.schedule(250ms, [&] {
          for (SimulatedNode* ingest : run.get_cluster().list_nodes(Role::ingest)) {
            SimulatedCluster::kill_node(*ingest);
            run.get_cluster().start_node(*ingest);
          }
        });
      });
  run.start_channels();
  simulation.run_for(8s);
  simulation.get_network().heal_partitions();
  simulation.run_for(5s);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("incarnations"), 2);
}

TEST_F(ClusterRunTest, StageWithLongBurstsResumesInTimeWithoutAProcessor) {
  RunPlan plan = create_plain_plan();
  const StageConfig audio_stage = make_synthetic_stage_config({.delay = 20ms});
  const StageConfig video_stage = make_synthetic_stage_config(
      {.delay = 150ms, .burst_delay = 3s, .burst_duration = 1ms, .burst_mean_interval = 1h});
  plan.cluster.policy.pipelines = {
      make_synthetic_pipeline({video_stage, audio_stage, audio_stage, audio_stage})};
  ClusterRun run(plan);
  run.start_channels();
  run.get_simulation().run_for(2s);
  for (SimulatedNode* node : run.get_cluster().list_nodes(Role::video_processor)) node->host.pause();
  run.get_simulation().run_for(6s);
  for (const auto& viewer : run.get_workloads().front().get_viewers()) {
    EXPECT_TRUE(viewer.is_last_bundle_raw);
    EXPECT_LT(viewer.longest_gap, 2s);
  }
}

TEST_F(ClusterRunTest, ViewerResumesWithAPlayoutDelayAboveTheRetention) {
  RunPlan plan = create_plain_plan();
  plan.cluster.policy.retention = 2s;
  plan.workloads.front().request.playout_delay = 5s;
  ClusterRun run(plan);
  run.start_channels();
  run.get_simulation().run_for(10s);
  for (SimulatedNode* edge : run.get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    run.get_cluster().start_node(*edge);
  }
  run.get_simulation().run_for(5s);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("expired_viewers"), 0);
}

TEST_F(ClusterRunTest, ViewersLeaveAnEdgeThatCannotSendWhenTheLeaderChanges) {
  for (const size_t edge_index : {0, 1}) {
    ClusterRun run(create_plain_plan());
    NodeId leader = NodeId::none;
    run.get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
      if (const auto* start = std::get_if<TermStartRecord>(&entry.record)) leader = start->leader;
    });
    run.start_channels();
    run.get_simulation().run_for(2s);
    const SimulatedNode* edge = run.get_cluster().list_nodes(Role::edge).at(edge_index);
    for (const SimulatedNode& node : run.get_cluster().get_nodes())
      run.get_simulation().get_network().block(edge->host, node.host);
    SimulatedCluster::kill_node(*run.get_cluster().find_node(leader));
    run.get_simulation().run_for(8s);
    for (const auto& viewer : run.get_workloads().front().get_viewers()) {
      EXPECT_FALSE(viewer.is_finished);
      EXPECT_GT(viewer.last_bundle_time, run.get_simulation().get_time() - 1s);
      EXPECT_LT(viewer.longest_gap, 1s) << "edge_index=" << edge_index;
    }
  }
}

TEST_F(ClusterRunTest, ElectsALeaderIfOnlyTheDemotedVoterHasTheFinalMembership) {
  RunPlan plan = create_plain_plan();
  plan.cluster.disk = {.min_sync_latency = 5ms, .max_sync_latency = 5ms};
  plan.cluster.policy.payload_copy_count = 3;
  ClusterRun run(plan);
  Simulation& simulation = run.get_simulation();
  SimulatedCluster& cluster = run.get_cluster();
  SimulatedNode* leaving = cluster.list_nodes(Role::merger).front();
  SimulatedNode* leader = nullptr;
  size_t joint_copy_count = 0;
  bool is_leader_killed = false;
  cluster.add_entry_observer([&](NodeId node, ChannelId, LogIndex, const LogEntry& entry) {
    if (const auto* start = std::get_if<TermStartRecord>(&entry.record))
      leader = cluster.find_node(start->leader);
    const auto* membership = std::get_if<Membership>(&entry.record);
    if (membership == nullptr || is_leader_killed) return;
    // Once the joint membership is on all four disks, the leader's entries reach only the leaving voter.
    if (!membership->outgoing_voters.empty() && ++joint_copy_count == 4) {
      for (const SimulatedNode* merger : cluster.list_nodes(Role::merger)) {
        if (merger != leaving) simulation.get_network().block(leader->host, merger->host);
      }
    } else if (membership->outgoing_voters.empty() && joint_copy_count == 4 && node == leaving->data.id) {
      is_leader_killed = true;
      simulation.schedule({}, [leader] { SimulatedCluster::cut_power(*leader); });
    }
  });
  run.start_channels();
  simulation.run_for(2s);
  cluster.add_node(Role::merger);
  simulation.run_for(1s);
  leaving->host.post([leaving] { leaving->process->service->start_drain([] {}); });
  simulation.run_for(10s);

  ASSERT_TRUE(is_leader_killed);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("incarnations"), 1);
}

TEST_F(ClusterRunTest, ViewerBehindTheRetentionIsToldSo) {
  RunPlan plan = create_plain_plan();
  plan.cluster.policy.retention = 2s;
  ClusterRun run(plan);
  run.start_channels();
  run.get_simulation().run_for(2s);
  for (SimulatedNode* edge : run.get_cluster().list_nodes(Role::edge)) SimulatedCluster::kill_node(*edge);
  run.get_simulation().run_for(10s);
  for (SimulatedNode* edge : run.get_cluster().list_nodes(Role::edge)) run.get_cluster().start_node(*edge);
  run.get_simulation().run_for(5s);

  // A viewer counts as expired only after the error cursor_expired.
  const RunStatistics statistics = run.get_statistics();
  EXPECT_EQ(statistics.at("viewers"), 4);
  EXPECT_EQ(statistics.at("expired_viewers"), 4);
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
}

TEST_F(ClusterRunTest, DetectsADiskThatReportsSyncsEarly) {
  RunPlan plan = create_plain_plan();
  plan.cluster.disk = {.min_sync_latency = 5ms, .max_sync_latency = 10ms, .reports_sync_early = true};
  ClusterRun run(plan);
  run.start_channels();
  run.finish_channels();
  ASSERT_FALSE(run.get_violations().empty());
  EXPECT_EQ(run.get_violations().front().kind, "under_replicated_ack");
}

TEST_F(ClusterRunTest, DetectsAnOutputThatStaysRaw) {
  ClusterRun run(create_plain_plan());
  run.start_channels();
  run.get_simulation().run_for(1s);
  for (SimulatedNode* node : run.get_cluster().list_nodes(Role::video_processor))
    SimulatedCluster::kill_node(*node);
  run.get_simulation().run_for(2s);
  run.finish_channels();
  ASSERT_FALSE(run.get_violations().empty());
  EXPECT_EQ(run.get_violations().front().kind, "stalled_recovery");
}

}  // namespace
}  // namespace tracksplit
