#pragma once

#include "app/launcher/cluster.h"
#include "faults/fault_plan.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {

/// The actions of a scenario's faults on a simulated cluster; the counterpart of FaultActions.
class SimulatedFaultActions {
 public:
  using Nodes = std::vector<SimulatedNode*>;
  /// By node name.
  using Snapshots = std::map<std::string, SimulatedData>;

  SimulatedFaultActions(Simulation& simulation, SimulatedCluster& cluster)
      : simulation_(simulation), cluster_(cluster) {}

  ProcessState get_state(const SimulatedNode& node) const;
  Snapshots take_snapshots(const FaultSpec& spec) const;
  /// Both return the nodes that the fault has affected or added. `spec` must outlive the fault.
  Nodes start_fault(const FaultSpec& spec, Nodes targets, const Snapshots& snapshots);
  Nodes end_fault(const FaultSpec& spec, Nodes targets);
  /// Pauses the node as a busy host would, without changing its state.
  void stall_node(SimulatedNode& node, Duration duration);

 private:
  struct NodeFaults {
    std::vector<const FaultSpec*> conditions;
    bool is_draining = false;
    bool is_stalled = false;
    /// Of the latest fill_disk.
    uint64_t filled_capacity = 0;
  };

  void drain_node(SimulatedNode& node);
  void end_process(const FaultSpec& spec, SimulatedNode& node, const Snapshots& snapshots);
  void apply_conditions();
  void apply_node_conditions(SimulatedNode& node, const NodeFaults& faults, const NodeConditions& conditions);

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  /// By node name.
  std::map<std::string, NodeFaults> faults_;
  /// Senders and receivers, by their index in the cluster.
  std::set<std::pair<size_t, size_t>> blocked_links_;
};

}  // namespace tracksplit
