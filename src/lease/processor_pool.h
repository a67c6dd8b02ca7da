#pragma once

#include <map>
#include <span>

#include "directory/directory.h"
#include "net/link_pool.h"
#include "protocol/lease_messages.h"

namespace tracksplit {

/// What one merger knows about a processor.
struct ProcessorView {
  NodeEntry entry;
  /// Null once the processor has left the pool.
  Link* link = nullptr;
  /// The link has been up since it last closed.
  bool is_connected = false;
  bool has_load = false;
  ProcessorLoad load;
  /// Leases offered since `load` was reported.
  uint64_t offered_microcores = 0;
  uint32_t offered_count = 0;
  /// This merger's planned moves that are warming up here.
  uint32_t warming_count = 0;
  /// One of the processors that this merger places new leases on.
  bool is_candidate = false;
  Instant dial_time;
  Instant up_time;
  Instant suspect_until;

  bool is_up() const { return link != nullptr && link->is_up(); }
  bool is_quiet() const { return is_up() && link->is_quiet(); }
  bool is_draining() const { return load.is_draining || entry.state == NodeState::draining; }
};
/// Each lease holds one, which keeps the link open.
using ProcessorHandle = std::shared_ptr<ProcessorView>;

struct PlacementRequest {
  uint64_t cost_microcores = 0;
  bool is_failover = false;
  /// Whether a processor that has recently stalled may serve as the last resort.
  bool allows_suspect = true;
  /// Taken if usable, even when it looks full: it still counts the track's lease of an earlier term.
  NodeId previous_holder = NodeId::none;
  std::span<const NodeId> excluded;
  /// Taken only if no other processor has room.
  std::span<const NodeId> avoided;
};

/// How many processors of a pool a merger works with while they have room. `merger_count` must be positive.
size_t compute_window_size(size_t processor_count, size_t merger_count);

/// The video or audio processors that one merger works with. Each merger takes a window of the pool, so that
/// messages batch and the number of links per node does not grow with the cluster.
class ProcessorPool {
 public:
  ProcessorPool(Runtime& runtime, LinkPool& links, const Directory& directory, Role role);

  void handle_directory_change() { is_window_stale_ = true; }
  void handle_link_up(NodeId node);
  void handle_link_down(NodeId node, LinkLoss loss);
  void handle_load(NodeId node, const ProcessorLoad& load);
  void tick();

  /// Returns the least loaded processor that fits, or null, and counts the lease against it.
  ProcessorHandle choose_processor(const PlacementRequest& request);
  /// Returns where to move a lease that `holder` should shed because of a drain or an imbalance, or null.
  ProcessorHandle choose_move_target(const ProcessorView& holder, PlacementRequest request);
  bool should_shed(const ProcessorView& holder) const {
    return holder.is_draining() || (move_budget_ > 0 && &holder == most_loaded_);
  }
  /// False while a processor is merely silent or still connecting, so that waiting may yet avoid a fallback.
  bool is_exhaustion_certain() const;
  /// True if `processor` is up, not draining, and has not stalled recently.
  bool is_healthy(const ProcessorView& processor) const;
  void mark_suspect(ProcessorView& processor);
  bool has_quiet_processor() const;

 private:
  void update_window();
  void update_move_budget();
  ProcessorHandle find_best(const PlacementRequest& request, uint32_t max_warming_count) const;

  Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  Role role_;
  std::map<NodeId, ProcessorHandle> processors_;

  bool is_window_stale_ = true;
  bool covers_pool_ = false;
  /// Doubles whenever the window has no room, and halves again after a quiet minute.
  size_t window_scale_ = 1;
  bool needs_wider_window_ = false;
  Instant window_scale_time_;
  /// How many mergers share a typical processor of the window.
  double sharing_merger_count_ = 1;

  Instant next_balance_time_;
  const ProcessorView* most_loaded_ = nullptr;
  uint32_t move_budget_ = 0;
};

}  // namespace tracksplit
