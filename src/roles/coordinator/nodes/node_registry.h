#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns the reason if no node may register with `node`.
std::optional<std::string> validate_node_entry(const NodeEntry& node);

/// Keeps the node entries in step with registrations, disconnections and load reports.
class NodeRegistry {
 public:
  explicit NodeRegistry(ClusterState& state);

  /// Returns the reason if `node` is rejected.
  std::optional<std::string> register_node(NodeEntry node, Duration start_time);
  /// Adds the entry of a node that the store lacks, unless the cluster is full. It counts as disconnected.
  void add_unregistered_node(NodeEntry node);
  /// Marks the mergers as lost that an adopted record names.
  void apply_lost_records();
  /// `silence` has passed since the node was last heard.
  void handle_disconnect(NodeId id, Duration silence);
  void handle_load(NodeId id, const NodeLoad& load);
  /// Returns the node of that name that is not lost, or null.
  const NodeEntry* find_node_by_name(const std::string& name) const;
  /// Marks a connected node as draining, so that the next request no longer counts on it. Unless `is_forced`,
  /// returns a refusal instead if no channel could stay live without the node.
  std::optional<std::string> start_drain(NodeId id, bool is_forced);
  /// Removes a node that is gone for good. A merger is declared lost instead, which never reverts.
  void retire_node(NodeId id, std::string_view reason);

  /// Gives every node time to reconnect, after an election or an outage of this coordinator.
  void start_grace_period();
  bool is_in_grace_period() const { return state_.now() < grace_end_time_; }
  /// The grace period has ended, or half of the mergers have connected. Nodes find a new coordinator at
  /// nearly the same time, so the absence of another one then confirms an ingest's report of its failure.
  bool is_link_state_known() const;
  /// More than half of the mergers that are not lost are connected.
  bool has_merger_majority() const;
  /// Marks, declares lost or removes the nodes that have been disconnected for long enough.
  void check_timeouts();

 private:
  void remove_node(NodeId id, std::string_view reason);

  ClusterState& state_;
  Instant grace_end_time_;
  /// The latest check without has_merger_majority(). No merger's lost timeout starts before it.
  Instant outage_time_;
};

}  // namespace tracksplit
