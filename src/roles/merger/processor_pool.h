#pragma once

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"
#include "channel/lease/processor_placement.h"

namespace tracksplit {

/// How many processors of a pool a merger works with while they have capacity. `merger_count` must be
/// positive.
size_t compute_window_size(size_t processor_count, size_t merger_count);

/// One merger's links to the video or audio processors, whose state it copies into a ProcessorPlacement. Each
/// merger takes a window of the pool, so that messages batch and the number of links per node does not grow
/// with the cluster.
class ProcessorPool {
 public:
  ProcessorPool(Runtime& runtime, LinkPool& links, const Directory& directory, Role role);

  void handle_directory_change();
  void handle_link_up(NodeId node);
  void handle_link_down(NodeId node, LinkLoss loss);
  void handle_load(NodeId node, const ProcessorLoad& load);
  void handle_tick(bool has_replicas);

  /// Dials the holder of an earlier leader's lease, even if it is outside the window.
  void add_inherited_processor(NodeId node);
  /// Copies the state that changes without an event.
  void refresh_links();
  bool has_suspected_processor() const;
  ProcessorPlacement& get_placement() { return placement_; }
  const MoveCounters& get_move_counters() const { return placement_.get_move_counters(); }

 private:
  ProcessorView& dial_processor(const NodeEntry& entry);
  void update_window();

  Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  Role role_;
  ProcessorPlacement placement_;

  bool is_window_stale_ = true;
  bool has_replicas_ = false;
  bool covers_pool_ = false;
  /// Doubles whenever the window has no capacity, and halves again after a minute without a shortage.
  size_t window_scale_ = 1;
  Instant window_scale_time_;
  /// How many mergers share a typical processor of the window.
  double sharing_merger_count_ = 1;
  Instant next_balance_time_;
};

}  // namespace tracksplit
