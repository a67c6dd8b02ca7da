#pragma once

#include <set>

#include "app/launcher/cluster.h"
#include "faults/fault.h"
#include "faults/sync_record.h"

namespace tracksplit {

enum class FaultPhase : uint8_t {
  start,
  /// The fault's duration has passed: the nodes are restarted, resumed, healed or replaced.
  end,
};

struct FaultEvent {
  size_t spec_index = 0;
  /// Numbers the occurrences of all specs; equal in the start and the end of one occurrence.
  size_t occurrence_index = 0;
  FaultPhase phase = FaultPhase::start;
  /// Read from the monotonic clock just before the action.
  Instant time;
  /// The targets. For `add`, and at the end of `drain`, the new nodes.
  std::vector<NodeInfo> nodes;
  /// Why the action had no effect, such as a selector without a match; empty on success.
  std::string error;
};

/// Applies a schedule of faults to a Cluster from outside the servers' logic, on its own threads.
class FaultInjector {
 public:
  static constexpr Duration end_preparation_time = 100ms;

  /// Handlers run on the injector's threads.
  struct Handlers {
    /// Optional. It may block, for example to ask the nodes what they hold, and runs concurrently with any
    /// handler. A start waits for it. An end does not, so it is called end_preparation_time earlier.
    std::function<void(const FaultEvent&)> prepare_event;
    /// Optional. Runs just before the action. It and on_event run one at a time, and must not block.
    std::function<void(const FaultEvent&)> on_before_event;
    /// Runs after the action.
    std::function<void(const FaultEvent&)> on_event;
  };

  /// A `merger_disk_size` of zero leaves the size of the real disk.
  FaultInjector(std::vector<FaultSpec> specs, uint64_t seed, uint64_t merger_disk_size = 0);
  ~FaultInjector();

  /// Makes the nodes that need it load the shim. This object must outlive the cluster's last node start.
  void configure_cluster(ClusterOptions& options);
  /// No fault starts after `start_time + run_duration`; those in progress still end on schedule.
  void start(Cluster& cluster, Instant start_time, Duration run_duration, Handlers handlers);
  /// True once every fault has started and every fault with a duration has ended.
  bool is_finished() const;
  /// Cancels the rest of the schedule. Call it before destroying the cluster.
  void stop();
  /// After stop(): the indexes of the specs that were due, but never affected a node.
  std::set<size_t> list_ineffective_specs() const;

  /// Returns the syncs that the merger `node_name` completed since the last call, in order, across restarts.
  /// Thread-safe. Throws if more than sync_record_capacity have accumulated.
  std::vector<SyncRecord> take_sync_records(const std::string& node_name);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
