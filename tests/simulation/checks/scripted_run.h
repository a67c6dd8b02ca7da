#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/cluster_run.h"
#include "simulation/cluster/replay_log.h"

namespace tracksplit {

/// One live channel with one live viewer, on which a test injects its own faults. REPLAY_LOG=1 in the
/// environment prints the logs of all nodes, and REPLAY_LOG=frames every message too.
class ScriptedRunTest : public testing::Test {
 protected:
  ScriptedRunTest() {
    spdlog::set_level(spdlog::level::off);
    plan.workloads.push_back({.request = {.name = "news", .rates = {{33'333us, 100}, {20ms, 16}}}});
  }

  void start_run(SimulatedNetwork::FrameObserver frame_observer = {}) {
    run.emplace(plan);
    if (const char* mode = std::getenv("REPLAY_LOG"))
      replay_log.emplace(run->get_simulation(), get_cluster(), mode == std::string_view("frames"));
    if (frame_observer) get_network().add_frame_observer(std::move(frame_observer));
    get_cluster().add_entry_observer([this](NodeId, ChannelId id, LogIndex, const LogEntry& entry) {
      if (first_incarnation == ChannelId::none) first_incarnation = id;
      if (const auto* start = std::get_if<TermStartRecord>(&entry.record)) leader_id = start->leader;
    });
    run->start_channels();
    run_for(1s);
    get_workload().add_live_viewer();
    run_for(3200ms);
  }

  void run_for(Duration duration) { run->get_simulation().run_for(duration); }
  SimulatedCluster& get_cluster() { return run->get_cluster(); }
  SimulatedNetwork& get_network() { return run->get_simulation().get_network(); }
  SimulatedNode& get_node_by_name(const std::string& name) {
    return *std::ranges::find(get_cluster().get_nodes(), name,
                              [](const SimulatedNode& node) { return node.host.get_name(); });
  }
  ChannelWorkload& get_workload() { return run->get_workloads().front(); }
  const ChannelWorkload::ViewerRecord& get_live_viewer() {
    return *std::ranges::find(get_workload().get_viewers(), false, &ChannelWorkload::ViewerRecord::is_pinned);
  }

  /// The mergers of the latest incarnation, with its leader first.
  std::vector<SimulatedNode*> list_replicas() {
    std::vector<SimulatedNode*> nodes;
    for (const NodeId id : get_cluster().find_entry("news")->replicas)
      nodes.insert(id == leader_id ? nodes.begin() : nodes.end(), get_cluster().find_node(id));
    return nodes;
  }

  void erase_disks(const std::vector<SimulatedNode*>& mergers) {
    for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
    for (SimulatedNode* merger : mergers) {
      get_cluster().wipe_node(*merger);
      get_cluster().start_node(*merger);
    }
  }

  /// The broadcast is still in its first incarnation, and its publisher has noticed nothing.
  void expect_takeovers(size_t takeover_count) {
    EXPECT_EQ(get_workload().count_takeovers(), takeover_count);
    EXPECT_EQ(get_workload().get_incarnation_count(), 1);
    EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::unknown), 0);
  }

  void expect_live_viewer(Duration max_gap) {
    EXPECT_FALSE(get_live_viewer().is_finished);
    EXPECT_GT(get_live_viewer().last_bundle_time, run->get_simulation().get_time() - 100ms);
    EXPECT_LT(get_live_viewer().longest_gap / 1ms, max_gap / 1ms);
  }

  /// Every viewer reaches the end, and has got every acknowledged unit once; see ChannelChecker.
  void finish_run() {
    run->finish_channels();
    for (const Violation& violation : run->get_violations())
      ADD_FAILURE() << violation.kind << ": " << violation.detail;
  }

  RunPlan plan{.seed = 1, .profile = FaultProfile::mixed};
  std::optional<ClusterRun> run;
  std::optional<ReplayLog> replay_log;
  NodeId leader_id = NodeId::none;
  /// The first incarnation that has had a log entry.
  ChannelId first_incarnation = ChannelId::none;
};

}  // namespace tracksplit
