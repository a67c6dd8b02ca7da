#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/net/runtime.h"
#include "protocol/peer/channel_rank.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

class LeaderStream;

/// Schedules an ingest's paced streams to one leader or one set of disks. It keeps in flight only what the
/// mergers commit within a target delay. An acknowledgement needs two loops and two disks, so it measures the
/// slowest of them. The oldest unit goes first, which shares a brief overload equally. In a deep shortage of
/// CPU time the highest rank goes first, because the units of a channel that is then suspended cannot be
/// recalled.
class SendQueue {
 public:
  struct Conditions {
    /// The union of the mergers' announcements.
    MergerLag lag;
    /// The mergers are then expected to carry the channels that are left.
    bool has_cutoff = false;

    bool waits_for_disk() const { return lag.lacks_disk_bandwidth && !lag.is_overrunning; }
  };

  SendQueue(Runtime& runtime, std::function<ChannelRank(ChannelId)> get_rank)
      : runtime_(runtime),
        get_rank_(std::move(get_rank)),
        timer_(runtime.create_timer([this] { send_units(); })) {}

  void add_stream(LeaderStream& stream) { streams_.push_back(&stream); }
  void remove_stream(LeaderStream& stream) { std::erase(streams_, &stream); }
  bool empty() const { return streams_.empty(); }
  void set_conditions(const Conditions& conditions) { conditions_ = conditions; }
  /// Sends what the limit allows, at the end of this iteration.
  void schedule_send() { timer_->start_at(runtime_.now()); }
  /// A unit has been acknowledged `delay` after it was sent.
  void record_acknowledgement(Duration delay, Duration round_trip_time);
  /// The acknowledgements have stopped suddenly, or have only just resumed. Those of a slow leader have
  /// repeated gaps instead.
  bool is_blocked() const;
  /// Returns the channels that a deep shortage would make miss max_output_delay unless they are suspended
  /// now.
  std::vector<ChannelId> list_overdue_channels() const;
  bool waits_for_disk() const { return conditions_.waits_for_disk(); }

 private:
  void send_units();
  Duration compute_target_delay() const;
  /// The mergers overrun, most streams are late, and under half of their input is acknowledged. Neither a
  /// pause with its backlog nor the burst of one channel counts.
  bool has_deep_shortage() const;

  Runtime& runtime_;
  std::function<ChannelRank(ChannelId)> get_rank_;
  std::unique_ptr<Timer> timer_;
  std::vector<LeaderStream*> streams_;
  Conditions conditions_;
  /// Of the units in flight. It has no value until the first pass has seen the streams.
  std::optional<double> limit_;
  double min_limit_ = 0;
  Duration max_backlog_{};
  Instant send_time_ = runtime_.now();
  std::optional<Instant> acknowledgement_time_;
  /// When the last long gap between acknowledgements ended, and the last one of twice that length.
  Instant gap_end_time_;
  Instant stall_end_time_;
  /// One per unit, for the last LatenessMeter::window.
  std::deque<Instant> acknowledgement_times_;
  Instant first_acknowledgement_time_;
};

}  // namespace tracksplit
