#pragma once

#include "app/admin/cluster_client.h"
#include "simulation/cluster/run_plan.h"
#include "simulation/cluster/starvation_recorder.h"

namespace tracksplit {

/// Named totals that show what a run exercised.
using RunStatistics = std::map<std::string, uint64_t>;

/// One simulated run: start the cluster, publish under faults, let the faults end, require healthy outputs,
/// end the streams, and check that every acknowledged unit was delivered.
class ClusterRun {
 public:
  explicit ClusterRun(RunPlan plan);

  /// Performs all steps, up to the first that finds a violation, and a control run if few channels survived.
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
  void run_steps();
  /// Also returns, with true, once there is a violation.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  void grant_priorities();
  void record_lost_entries(const SimulatedNode& failed_node);
  /// Returns a merger that lacks retained entries of the workload's log which another replica holds, or null.
  const SimulatedNode* find_incomplete_replica(const ChannelWorkload& workload);
  void check_history(const ChannelWorkload& workload);
  void add_violations(const bench::ViolationLog& log);
  void check_suspensions();
  void check_cuts();
  void check_survivor_count();
  std::vector<bench::ChannelService> run_control(uint32_t channel_count);
  void check_stalls(const ChannelWorkload& workload);
  void check_processor_isolation(const ChannelWorkload& workload);

  const RunPlan plan_;
  Simulation simulation_;
  Violations violations_;
  LogChecker log_checker_{violations_};
  SimulatedCluster cluster_;
  std::deque<ChannelWorkload> workloads_;
  FaultSchedule faults_;
  std::optional<ClusterClient> admin_client_;
  bool is_granting_priority_ = false;
  StarvationRecorder starvations_;
  /// Of the admitted channels, at the end of the faults.
  std::vector<bench::ChannelService> services_;
  uint64_t control_run_count_ = 0;
  /// The hosts that accepted a lease of each track; the target of a planned move works before it is granted.
  std::map<std::pair<ChannelId, TrackIndex>, std::set<std::string>> processor_hosts_;
};

}  // namespace tracksplit
