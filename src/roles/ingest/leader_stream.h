#pragma once

#include "adapters/links/link_pool.h"
#include "client/unit_ring.h"
#include "client/unit_window.h"
#include "protocol/peer/stream_messages.h"
#include "roles/ingest/retained_units.h"
#include "roles/ingest/send_queue.h"

namespace tracksplit {

/// The merger side of one publisher connection: its unacknowledged units, resent to each new leader.
class LeaderStream {
 public:
  LeaderStream(const Runtime& runtime, ChannelId channel, const PublishRequest& request, bool is_backup,
               bool is_continuation)
      : runtime_(runtime),
        key_{channel},
        session_(request.session),
        rates_(request.channel.rates),
        has_timestamp_offset_(request.lost_incarnation != ChannelId::none),
        is_backup_(is_backup),
        is_continuation_(is_continuation),
        is_resumption_pending_(request.session.resumed_incarnation != ChannelId::none) {}

  ~LeaderStream() { close(false); }
  LeaderStream(const LeaderStream&) = delete;
  LeaderStream& operator=(const LeaderStream&) = delete;

  /// Opens the stream on `link` and resends the window.
  void open(Link& link, uint64_t serial);
  /// Forgets the link, and tells the merger if `should_notify`.
  void close(bool should_notify);

  /// For the next request of a waiting backup.
  void record_new_input() { has_new_input_ = true; }
  /// See OpenInput::is_probe.
  void mark_as_probe() { is_probe_ = true; }
  /// The units that are settled from now on are added to `ring`.
  void set_ring(std::shared_ptr<UnitRing> ring) { ring_ = std::move(ring); }
  void send_unit(Unit unit, const ArrivalStamp& arrival);
  /// Passes on a repeated unit if it is a frame from before the session's first in this incarnation, which
  /// the leader may need in order to decode that one.
  void forward_reference(const Unit& unit);
  /// `unit` is rejected with the next report of the suspension.
  void discard_unit(const Unit& unit);
  /// Does the same for the units that no leader has been sent.
  void discard_unforwarded_units();
  /// See SuspensionRecord.
  void report_suspension(std::string reason);
  void send_end(std::string reason = "");
  /// Units wait for `queue` to send them, unless it is null. Closing the stream resets it.
  void set_queue(SendQueue* queue);
  const SendQueue* get_queue() const { return queue_; }
  /// Returns the number of units sent.
  size_t send_deferred_units(size_t max_count);
  /// How long the oldest deferred unit has waited, and the oldest unacknowledged one.
  Duration get_deferred_time() const;
  Duration get_lateness() const;
  /// The total source time of the acknowledged units.
  Duration get_served_time() const { return std::max(served_times_.video, served_times_.audio); }
  bool has_deferred_units() const { return !deferred_units_.empty(); }
  /// A backup's units are deferred while the leader may have failed, because only those that no leader has
  /// been sent can continue in a successor. See PublishForwarded.
  bool is_holding_units() const;
  size_t count_units_in_flight() const { return send_times_.size(); }
  /// The units per second that the publisher has declared.
  double get_unit_rate() const;
  /// Returns how many units make up `duration` at that rate, and at least 1.
  size_t count_units_in(Duration duration) const;
  /// The stream waits for a failover, not for its SendQueue.
  bool is_stalled() const {
    return link_ == nullptr || get_in_flight_time() > default_timing.get_stall_timeout();
  }
  Duration get_in_flight_time() const {
    return send_times_.empty() ? 0us : runtime_.now() - send_times_.front();
  }
  /// Lets the stream end after the units that the leader already has.
  void discard_deferred_units() { deferred_units_.clear(); }
  void apply_progress(const InputProgress& message);
  void apply_session_change(const SessionChange& change) { retained_units_.set_session_change(change); }
  /// For a log that has lost its majority.
  CarriedUnits list_carried_units() const;
  /// For a log that may continue without this connection. It includes the units in flight.
  CarriedUnits list_forwarded_units() const;

  /// Of the last acknowledged units, with the session's offset.
  const PerSource<std::optional<SourceTime>>& get_acknowledged_timestamps() const {
    return acknowledged_timestamps_;
  }
  const StreamKey& get_key() const { return key_; }
  /// The sequence numbers after the last unit that any leader has been sent.
  const PerSource<uint64_t>& get_forwarded_end() const { return forwarded_end_; }
  /// Null while the stream is closed.
  Link* get_link() const { return link_; }
  /// The current leader has accepted the stream.
  bool is_answered() const { return is_answered_; }
  /// An earlier connection has published in this incarnation, and no leader has accepted this one yet.
  bool is_resumption_pending() const { return is_resumption_pending_; }
  bool is_suspended() const { return !suspension_reason_.empty(); }
  bool is_end_sent() const { return is_end_sent_; }
  bool has_unacknowledged_units() const { return !window_.empty(); }
  size_t count_unacknowledged_units() const { return window_.size(); }
  bool is_window_full() const {
    return window_.size() >= input_window_unit_count || window_.get_payload_size() >= input_window_size;
  }
  /// There is no leader, or it owes an InputProgress.
  bool is_awaiting_progress() const {
    return link_ == nullptr || !is_answered_ || !send_times_.empty() || is_end_sent_;
  }

 private:
  struct UnitTime {
    uint64_t sequence = 0;
    Instant time;
    SourceTime timestamp;
    ArrivalStamp arrival;
  };

  void send_to_leader(const InputUnit& message);
  void flush_messages();
  /// `unit` must be in the window.
  const UnitTime& get_unit_time(const Unit& unit) const;
  void send_suspension(const PerSource<uint64_t>& end_sequence, const std::string& reason);

  const Runtime& runtime_;
  StreamKey key_;
  PublisherSession session_;
  PerSource<SourceRate> rates_;
  bool has_timestamp_offset_;
  bool is_backup_;
  bool is_continuation_;
  bool is_resumption_pending_;
  bool has_new_input_ = false;
  bool is_probe_ = false;
  Link* link_ = nullptr;
  UnitWindow window_;
  /// Null until the publisher is accepted, and so has no units.
  std::shared_ptr<UnitRing> ring_;
  RetainedUnits retained_units_;
  /// Each leader needs them until a frame of the session is settled.
  std::vector<Unit> references_;
  size_t reference_size_ = 0;
  /// The units of `window_` that `link_` has not been sent yet.
  std::deque<Unit> deferred_units_;
  /// Of the units of `window_` that it has been sent.
  std::deque<Instant> send_times_;
  SendQueue* queue_ = nullptr;
  /// When each unit of `window_` was added.
  PerSource<std::deque<UnitTime>> unit_times_;
  /// A resumed session starts with the units that have waited in its publisher. They arrive before this time.
  std::optional<Instant> backlog_deadline_;
  /// The last of those units. The timestamps show how much older the others are.
  PerSource<std::optional<UnitTime>> backlog_end_;
  PerSource<Duration> served_times_;
  PerSource<std::optional<SourceTime>> acknowledged_timestamps_;
  PerSource<uint64_t> rejected_end_;
  /// The sequence numbers after the last unit that is settled, that `link_` has been sent, that any leader
  /// has been sent, and that is discarded.
  PerSource<uint64_t> settled_end_;
  PerSource<uint64_t> sent_end_;
  PerSource<uint64_t> forwarded_end_;
  PerSource<uint64_t> discarded_end_;
  /// Of the units that were discarded since the last report.
  size_t discarded_size_ = 0;
  std::string suspension_reason_;
  bool is_answered_ = false;
  bool is_end_sent_ = false;
  std::string end_reason_;
  /// The messages that wait behind the deferred units.
  bool is_suspension_due_ = false;
  bool is_end_due_ = false;
};

}  // namespace tracksplit
