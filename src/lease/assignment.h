#pragma once

#include "lease/processor_pool.h"
#include "merge/track_buffers.h"

namespace tracksplit {

/// One epoch of a track on one processor, from the offer to the release: sends its input in order and holds
/// its results until they can be decided in order. Destroying it releases the lease.
class Assignment {
 public:
  /// Sends the offer. Input starts at `decode_start` and is decode-only until start_processing.
  Assignment(ProcessorHandle processor, const OfferLease& offer, Position decode_start);
  ~Assignment();
  Assignment(const Assignment&) = delete;
  Assignment& operator=(const Assignment&) = delete;

  ProcessorView& get_processor() const { return *processor_; }
  NodeId get_node() const { return node_; }
  Epoch get_epoch() const { return lease_.epoch; }
  Position get_next_position() const { return next_position_; }
  std::optional<Position> get_first_position() const { return first_position_; }

  void prefetch_members() const { send_times_.prefetch_back(); }

  /// Counts this lease among its processor's planned moves until start_processing.
  void start_warming();
  /// `position` must not have been sent yet.
  void start_processing(Position position);
  /// Results from `position` on are ignored. Input continues, because a codec needs later units for its last
  /// results: B-frames, and the overlap of audio packets. `position` must not have been sent yet.
  void stop_processing(Position position) { end_position_ = position; }

  /// Sends the input below `end`. Returns false if it stopped early to let live tracks use the link.
  bool send_input(const TrackBuffers& buffers, Position end, Instant now);
  /// Each is sent at most once.
  void send_probe();
  void send_flush();

  void store_result(WorkResult result, Instant now);
  /// Removes and returns the result of the first undecided position, if it has arrived.
  std::optional<WorkResult> take_next_result();
  /// True if the oldest outstanding unit is later than a healthy processor would be.
  bool is_stalled(Duration max_latency, Instant now) const;

 private:
  ProcessorHandle processor_;
  NodeId node_;
  LeaseKey lease_;
  Position next_position_;
  std::optional<Position> first_position_;
  Position end_position_ = std::numeric_limits<Position>::max();
  /// Of the units that have been sent for processing and are not decided yet.
  SlidingWindow<Instant> send_times_;
  /// Nearly every result is the next one to decide, so it stays out of the map.
  std::optional<WorkResult> next_result_;
  std::map<Position, WorkResult> early_results_;
  std::optional<Instant> last_result_time_;
  bool is_warming_ = false;
  bool is_probe_sent_ = false;
  bool is_flush_sent_ = false;
};

}  // namespace tracksplit
