#pragma once

#include "simulation/cluster/run_plan.h"

namespace tracksplit {

/// Named totals that show what a run exercised.
using RunStatistics = std::map<std::string, uint64_t>;

/// One simulated run: start the cluster, publish under faults, let the faults end, require healthy outputs,
/// end the streams, and check that every acknowledged unit was delivered.
class ClusterRun {
 public:
  explicit ClusterRun(RunPlan plan);

  /// Performs all steps, up to the first that finds a violation.
  void run();

  /// The steps, for tests that inject their own faults.
  void start_channels();
  void run_faults();
  void finish_channels();

  Simulation& get_simulation() { return simulation_; }
  SimulatedCluster& get_cluster() { return cluster_; }
  const std::deque<ChannelWorkload>& get_workloads() const { return workloads_; }
  std::deque<ChannelWorkload>& get_workloads() { return workloads_; }
  const std::vector<Violation>& get_violations() const { return violations_.get_all(); }
  RunStatistics get_statistics() const;

 private:
  /// Also returns, with true, once there is a violation.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  void record_lost_entries(const SimulatedNode& failed_node);
  /// Returns a merger that lacks retained entries of the workload's log which another replica holds, or null.
  const SimulatedNode* find_incomplete_replica(const ChannelWorkload& workload);
  void check_history(const ChannelWorkload& workload);
  void record_placements();
  void check_suspensions();
  void run_control(uint32_t channel_count);
  void check_stalls(const ChannelWorkload& workload);
  void check_processor_isolation(const ChannelWorkload& workload);

  const RunPlan plan_;
  Simulation simulation_;
  Violations violations_;
  LogChecker log_checker_{violations_};
  SimulatedCluster cluster_;
  std::deque<ChannelWorkload> workloads_;
  FaultSchedule faults_;
  /// The nodes that had less CPU time or disk bandwidth than planned at any time.
  bench::NodeNames starved_nodes_;
  std::optional<uint32_t> control_channel_count_;
  /// The hosts that accepted a lease of each track; the target of a planned move works before it is granted.
  std::map<std::pair<ChannelId, TrackIndex>, std::set<std::string>> processor_hosts_;
};

}  // namespace tracksplit
