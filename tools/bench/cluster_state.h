#pragma once

#include <atomic>
#include <mutex>

#include "bench/run_plan.h"

namespace tracksplit::bench {

enum class ChannelPhase : uint8_t { pending, live, ended };

/// A node that a fault takes away for a time, or adds.
struct NodeChange {
  std::string name;
  Role role = Role::coordinator;
  bool is_addition = false;
  Duration start{};
  Duration end = unbounded_time;
};

/// What the load threads know about the cluster as a whole. Thread-safe.
class ClusterState {
 public:
  /// Without `knows_faults`, faults come from outside, so none can excuse a silent output or a raw track.
  ClusterState(const RunPlan& plan, bool knows_faults);

  ChannelPhase get_phase(uint32_t channel_index) const { return phases_[channel_index]; }
  void set_phase(uint32_t channel_index, ChannelPhase phase) { phases_[channel_index] = phase; }

  std::string get_ingest_address(uint32_t channel_index) const;
  void set_ingest_address(uint32_t channel_index, const std::string& address);

  void add_node_change(NodeChange change);
  void end_node_changes(const std::vector<std::string>& names, Duration end);

  /// Whether a silence from `start` to `end` follows a processor fault while the other roles could serve.
  bool is_processor_outage(Duration start, Duration end) const;
  /// Whether the healthy processors of `pool` could carry all of its tracks from `start` to `end`.
  bool has_capacity(Source pool, Duration start, Duration end) const;

 private:
  /// Counts the nodes of `role` that were affected, and those that were healthy, from `start` to `end`.
  std::pair<int64_t, int64_t> count_nodes(Role role, Duration start, Duration end) const;

  const RunPlan& plan_;
  bool knows_faults_;
  std::vector<std::atomic<ChannelPhase>> phases_;
  mutable std::mutex mutex_;
  /// Empty for a channel that was never admitted.
  std::vector<std::string> ingest_addresses_;
  std::vector<NodeChange> node_changes_;
};

}  // namespace tracksplit::bench
