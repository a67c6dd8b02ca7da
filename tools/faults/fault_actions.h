#pragma once

#include "faults/cpu_throttle.h"
#include "faults/fault.h"
#include "faults/node_control.h"

namespace tracksplit {

/// The snapshot slot of each node that a rollback may select.
using Snapshots = std::map<NodeControl*, int>;

/// Starts and ends faults on given nodes. Thread-safe. Faults may overlap on one node.
class FaultActions {
 public:
  /// `specs` determine which nodes load the shim. A `merger_disk_size` of zero leaves the real size.
  explicit FaultActions(std::vector<FaultSpec> specs, uint64_t merger_disk_size = 0)
      : specs_(std::move(specs)), merger_disk_size_(merger_disk_size) {}

  /// Creates the control on first use.
  NodeControl& get_control(const NodeInfo& node);
  NodeControl* find_control(const std::string& node_name);

  Snapshots take_snapshots(Cluster& cluster, const FaultSpec& spec);
  /// These return the affected nodes: the new ones where nodes join, otherwise `targets`.
  std::vector<NodeInfo> start_fault(Cluster& cluster, const FaultSpec& spec,
                                    const std::vector<NodeInfo>& targets, const Snapshots& snapshots);
  std::vector<NodeInfo> end_fault(Cluster& cluster, const FaultSpec& spec,
                                  const std::vector<NodeInfo>& targets);
  /// Returns a function that tells whether `action` has affected any of `targets` since this call.
  std::function<bool()> watch_effect(FaultAction action, const std::vector<NodeInfo>& targets);

 private:
  void damage_disk(FaultAction action, const NodeInfo& node, const Snapshots& snapshots);
  /// Applies the combined effect of the node's active pauses, partitions, slowdowns and resource limits.
  void set_condition(Cluster& cluster, const NodeInfo& node, const FaultSpec& spec, bool is_active);
  void apply_conditions(Cluster& cluster, const NodeInfo& node);

  const std::vector<FaultSpec> specs_;
  const uint64_t merger_disk_size_;
  std::mutex controls_mutex_;
  std::map<std::string, NodeControl> controls_;
  std::mutex conditions_mutex_;
  std::map<std::string, std::vector<const FaultSpec*>> conditions_;
  std::map<std::string, CpuThrottle> throttles_;
};

}  // namespace tracksplit
