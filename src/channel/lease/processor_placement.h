#pragma once

#include <map>
#include <memory>
#include <span>

#include "protocol/peer/lease_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

class Link;

enum class ProcessorHealth : uint8_t { disconnected, silent, suspected, responsive };

/// What one merger knows about a processor.
struct ProcessorView {
  /// For the code that performs effects. The next four members are copies of its state.
  Link* link = nullptr;
  ProcessorHealth health = ProcessorHealth::disconnected;
  size_t queued_size = 0;
  Duration jitter{};
  /// False while the processor reports this merger as silent.
  bool receives_input = true;
  /// Empty until the processor has reported on the current connection.
  std::optional<ProcessorLoad> load;
  /// The leases offered, and those that have started to move away, since `load` was reported.
  LeaseUsage offered;
  LeaseUsage offered_duplicates;
  LeaseUsage leaving;
  /// This merger's planned moves that are warming up here.
  uint32_t warming_count = 0;
  /// One of the processors that this merger places new leases on.
  bool is_in_window = false;
  /// False also if the merger's zone has too few processors for its mergers.
  bool is_in_own_zone = false;
  /// Dialed only for the leases of an earlier leader, which move away so that links do not accumulate.
  bool is_inherited = false;
  Instant dial_time;
  Instant up_time;
  Instant down_time;
  Instant last_saturation_time;
  /// The latest time at which a unit was sent that it has answered in its track's usual time.
  Instant timely_send_time;
  /// Until then, its leases move only if it is busy.
  Instant return_time;
  /// A processor that was slow is the last resort until then.
  Instant penalty_end;
  /// The number, among this merger's requests with has_replay, of the last one that it got.
  uint64_t last_replay_number = 0;
  NodeEntry entry;

  bool is_up() const { return health >= ProcessorHealth::suspected; }
  bool is_responsive() const { return health == ProcessorHealth::responsive; }
  /// Without a coordinator, `entry` may still describe the process before a restart.
  bool is_draining() const { return load ? load->is_draining : entry.state == NodeState::draining; }
};
/// Each lease holds one, which keeps the link open.
using ProcessorHandle = std::shared_ptr<ProcessorView>;

struct PlacementRequest {
  uint64_t cost_microcores = 0;
  Reservation reservation = Reservation::planned;
  uint32_t viewer_count = 0;
  /// Where the load does not decide, leases are spread by a hash of this and the node.
  uint64_t spreading_key = 0;
  /// Viewers wait while the lease decodes a group of pictures, which takes a core however little it reserves.
  bool has_replay = false;
  /// Whether a processor that is suspected, or was slow, may serve as the last resort.
  bool allows_suspect = false;
  std::span<const NodeId> excluded;
  /// The processors of the channel's other languages, once for each. Those with the fewest are preferred.
  std::span<const NodeId> avoided;
  /// For a renderer: the cost of one of its lanes. It prefers free capacity that is too small for a lane.
  uint64_t lane_microcores = 0;
  ChannelRank rank;
  /// The track is the audio of an output.
  bool is_language = false;
};

/// The optional moves that have started, by their cause.
struct MoveCounters {
  /// Away from an avoided processor.
  uint64_t avoidance_count = 0;
  /// Into the leader's zone or window.
  uint64_t locality_count = 0;
  uint64_t balance_count = 0;
};

/// Chooses among the video or audio processors that one merger works with. It performs no I/O.
class ProcessorPlacement {
 public:
  std::map<NodeId, ProcessorHandle>& get_processors() { return processors_; }
  const std::map<NodeId, ProcessorHandle>& get_processors() const { return processors_; }
  ProcessorHandle find_processor(NodeId node) const;
  /// `covers_pool` tells that the window holds every processor of the pool.
  void set_covers_pool(bool covers_pool) { covers_pool_ = covers_pool; }
  /// Returns whether a track has found no capacity since the previous call.
  bool take_shortage() { return std::exchange(has_shortage_, false); }
  /// False if the tracks of a failed processor might have to wait for a wider window.
  bool has_failover_capacity() const;
  /// Decides how many leases may move until the next call. `rounding` is random, from 0 to 1.
  void update_move_budget(double sharing_merger_count, double rounding, Instant now);

  /// Returns the least loaded processor that fits, or null, and counts the lease against it.
  ProcessorHandle choose_processor(const PlacementRequest& request, Instant now);
  bool has_free_processor(const PlacementRequest& request, Instant now) const {
    return find_best(request, now) != nullptr;
  }
  /// For a request that fits nowhere: returns the processor from which the least load in smaller tracks must
  /// move, or null if they would find no capacity in the window.
  ProcessorHandle find_displacement_target(const PlacementRequest& request, Instant now) const;
  /// Also counts the lease against it.
  ProcessorHandle choose_displacement_target(const PlacementRequest& request, Instant now);
  /// Returns the processor on which preempting the lowest channels below `request.rank` frees enough
  /// capacity, or null.
  ProcessorHandle find_preemption_target(const PlacementRequest& request) const;
  /// Also counts the lease against it.
  ProcessorHandle choose_preemption_target(const PlacementRequest& request);
  /// True while offers or moves are under way, so that the reported loads are about to change.
  bool has_pending_changes() const;
  /// Returns where to move a lease that `holder` should shed, or null.
  ProcessorHandle choose_move_target(const ProcessorView& holder, PlacementRequest request, Instant now);
  /// Returns where to move a lane whose frames queue on `holder`, or null. A processor is a target only
  /// `claim_delay` after it has drained its own backlog.
  ProcessorHandle choose_backlog_move_target(const ProcessorView& holder, PlacementRequest request,
                                             Duration claim_delay, Instant now);
  bool should_shed(const ProcessorView& holder) const {
    return holder.is_draining() || holder.entry.is_avoided ||
           (move_budget_ > 0 && &holder == shedding_processor_);
  }
  const MoveCounters& get_move_counters() const { return move_counters_; }
  /// False while a processor is merely silent or still connecting, so that waiting may yet avoid a fallback.
  bool is_exhaustion_certain(Instant now, Duration connect_timeout) const;
  static void penalize_processor(ProcessorView& processor, Instant now);
  /// It has got a lease, which may soon be back with its previous leader, and is best left alone meanwhile.
  static void delay_return(ProcessorView& processor, Instant now);

 private:
  /// Counts the responsive processors of the window that are in this merger's zone.
  size_t count_local_processors() const;
  /// Chooses a processor whose leases should leave whatever the load, or returns false.
  bool choose_vacated_processor(double rounding, Instant now);
  ProcessorHandle find_best(const PlacementRequest& request, Instant now) const;
  ProcessorHandle count_offer(ProcessorHandle processor, const PlacementRequest& request);

  std::map<NodeId, ProcessorHandle> processors_;
  MoveCounters move_counters_;
  uint64_t replay_count_ = 0;
  /// Of the latest lease that was not preemptible.
  uint64_t last_cost_microcores_ = 0;
  bool covers_pool_ = false;
  bool has_shortage_ = false;
  const ProcessorView* shedding_processor_ = nullptr;
  uint32_t move_budget_ = 0;
  /// `shedding_processor_` is from choose_vacated_processor.
  bool is_vacating_ = false;
};

}  // namespace tracksplit
