#pragma once

#include <vector>

#include "base/net/runtime.h"

namespace tracksplit {

class LeaderStream;

/// Schedules an ingest's paced streams to one leader. It keeps in flight only what the mergers commit within
/// max_commit_queue_time. An acknowledgement needs two loops and two disks, so it measures the slowest of
/// them. The oldest unit goes first, which shares a brief overload equally.
class SendQueue {
 public:
  struct Conditions {
    /// Batches then save nothing.
    bool is_disk_limited = false;
    /// The mergers are then expected to carry the channels that are left.
    bool has_cutoff = false;
  };

  explicit SendQueue(Runtime& runtime)
      : runtime_(runtime), timer_(runtime.create_timer([this] { send_units(); })) {}

  void add_stream(LeaderStream& stream) { streams_.push_back(&stream); }
  void remove_stream(LeaderStream& stream) { std::erase(streams_, &stream); }
  bool empty() const { return streams_.empty(); }
  void set_conditions(const Conditions& conditions) { conditions_ = conditions; }
  /// Sends what the limit allows, at the end of this iteration.
  void schedule_send() { timer_->start_at(runtime_.now()); }
  /// A unit that was sent with `in_flight_count` in flight has been acknowledged after `delay`.
  void record_acknowledgement(size_t in_flight_count, Duration delay, Duration round_trip_time);

 private:
  void send_units();

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  std::vector<LeaderStream*> streams_;
  Conditions conditions_;
  /// Of the units in flight.
  double limit_ = 0;
  double min_limit_ = 0;
  Duration max_backlog_{};
};

}  // namespace tracksplit
