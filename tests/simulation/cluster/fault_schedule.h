#pragma once

#include "simulation/cluster/channel_workload.h"

namespace tracksplit {

enum class FaultKind : uint8_t {
  kill,
  power_loss,
  pause,
  isolate,
  /// Blocks one or both directions between two nodes.
  block_link,
  reset_connections,
  drain,
  add_node,
  /// The node goes silent for good, and an empty one joins later.
  replace,
  /// These apply to mergers.
  slow_disk,
  full_disk,
  wipe,
  rollback,
  /// Two mergers that hold the same channel get the same fault at once.
  double_failure,
  /// Two such mergers, an edge and a processor of each pool reach only each other, and keep committing.
  majority_partition,
  /// These ignore the drawn role.
  cluster_power_loss,
  metadata_outage,
  client_fault,
  publisher_restart,
  /// All coordinators lose power, and return with an earlier or an empty store.
  metadata_restore,
};

struct FaultOptions {
  /// Drawn uniformly; repeat an element to give it more weight.
  std::vector<FaultKind> kinds;
  std::vector<Role> roles;
  Duration mean_interval = 500ms;
  /// A fault lasts for min_duration, plus up to max_duration.
  Duration min_duration{};
  Duration max_duration = 2s;
  /// The chance that a new term or membership on a disk triggers a further fault within milliseconds.
  double trigger_probability = 0;
  /// Wipes any merger, which may destroy both copies of a unit, as long as some part of each log remains.
  bool exceeds_durability_promise = false;
  /// Of a double_failure and a majority_partition.
  size_t failed_replica_count = 2;
  /// The least time between the starts of two faults in a role.
  std::map<Role, Duration> min_intervals;
};

/// Injects random, overlapping faults, each of which ends by itself. By default it stays inside the
/// durability promise: only one merger of a run ever loses its disk or has it rolled back, however often.
class FaultSchedule {
 public:
  FaultSchedule(Simulation& simulation, SimulatedCluster& cluster, std::deque<ChannelWorkload>& workloads,
                FaultOptions options);

  void start();
  void stop() { is_running_ = false; }
  bool has_active_fault() const { return active_fault_count_ > 0; }
  size_t get_fault_count() const { return fault_count_; }
  bool has_affected_host(const std::string& name) const { return affected_hosts_.contains(name); }

 private:
  void schedule_next_fault();
  void inject_fault(Role role);
  SimulatedNode* choose_node(Role role);
  Duration draw_fault_duration();
  /// Logs the fault, and calls `undo` after a random time. No other fault affects `node` meanwhile.
  void hold_fault(const char* name, SimulatedNode* node, std::function<void()> undo);
  void release_node(SimulatedNode* node);

  void inject_node_fault(FaultKind kind, SimulatedNode& node);
  void fill_disk(SimulatedNode& node);
  void replace_node(SimulatedNode& node);
  /// Returns `failed_replica_count` mergers without a fault that hold the same channel, or none.
  std::vector<SimulatedNode*> choose_replicas();
  void inject_double_failure();
  void inject_majority_partition();
  bool holds_last_copy(const SimulatedNode& node) const;
  void inject_disk_loss(FaultKind kind);
  void inject_cluster_power_loss();
  void inject_client_fault();
  void block_links(const char* name, SimulatedRuntime& host, const std::vector<SimulatedRuntime*>& peers);
  void drain_node(SimulatedNode& node);
  void save_disk_copy();
  void inject_metadata_restore();
  void save_metadata_backup();

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  std::deque<ChannelWorkload>& workloads_;
  const FaultOptions options_;
  Random random_;

  bool is_running_ = false;
  size_t fault_count_ = 0;
  size_t active_fault_count_ = 0;
  std::set<std::string> busy_hosts_;
  std::set<std::string> affected_hosts_;
  std::map<Role, Duration> next_fault_times_;
  NodeId latest_leader_ = NodeId::none;
  SimulatedNode& unreliable_merger_;
  /// Earlier states of the unreliable merger's data directory.
  std::deque<SimulatedData> disk_copies_;
  /// The first is an empty store.
  std::vector<MemoryStoreState> metadata_backups_ = std::vector<MemoryStoreState>(1);
  Duration next_restore_time_{};
};

}  // namespace tracksplit
