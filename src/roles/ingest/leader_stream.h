#pragma once

#include "adapters/links/link_pool.h"
#include "client/unit_window.h"
#include "protocol/peer/stream_messages.h"
#include "roles/ingest/send_queue.h"
#include "roles/ingest/session_history.h"

namespace tracksplit {

/// The merger side of one publisher connection: its unacknowledged units, resent to each new leader.
class LeaderStream {
 public:
  LeaderStream(const Runtime& runtime, ChannelId channel, const PublishRequest& request, bool is_backup,
               std::shared_ptr<SessionHistory> history);

  ~LeaderStream();
  LeaderStream(const LeaderStream&) = delete;
  LeaderStream& operator=(const LeaderStream&) = delete;

  /// Opens the stream on `link`, offers the settled units and resends the window.
  void open(Link& link, uint64_t serial);
  /// Forgets the link, and tells the merger if `should_notify`.
  void close(bool should_notify);
  /// From now on, no leader before `term` gets a unit or acknowledges one.
  void seal(Term term);

  /// For the next request of a waiting backup.
  void record_new_input() { has_new_input_ = true; }
  /// See OpenInput::is_probe.
  void mark_as_probe() { is_probe_ = true; }
  void send_unit(Unit unit, const ArrivalStamp& arrival);
  /// See SessionHistory::settle_before. The stream must be opened again.
  void settle_before(const Unit& unit) { history_->settle_before(unit, timestamp_offset_); }
  /// An earlier connection has sent `unit` to a leader. It must not be rejected, because a takeover may yet
  /// adopt that leader's log.
  bool was_forwarded(const Unit& unit) const { return unit.sequence < forwarded_end_[unit.source]; }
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

  /// Of the latest leader that has answered the session.
  Term get_leader_term() const { return history_->get_settled().term; }
  Term get_min_term() const { return std::max(seal_term_, get_leader_term()); }
  /// See IngestSealed.
  std::optional<SourceTime> get_released_bound() const;
  SessionHistory& get_history() { return *history_; }
  const StreamKey& get_key() const { return key_; }
  /// Null while the stream is closed.
  Link* get_link() const { return link_; }
  /// The current leader has accepted the stream.
  bool is_answered() const { return is_answered_; }
  /// Some leader has accepted the session, possibly on an earlier connection.
  bool was_accepted() const { return history_->was_accepted(); }
  bool is_suspended() const { return !suspension_reason_.empty(); }
  bool is_end_sent() const { return end_state_ != EndState::none; }
  bool has_unacknowledged_units() const { return !window_.empty(); }
  size_t count_unacknowledged_units() const { return window_.size(); }
  bool is_window_full() const {
    return window_.size() >= input_window_unit_count || window_.get_payload_size() >= input_window_size;
  }
  /// There is no leader, or it owes an InputProgress.
  bool is_awaiting_progress() const {
    return link_ == nullptr || !is_answered_ || !send_times_.empty() || is_end_sent();
  }

 private:
  /// Of the end of the stream. It is due while it waits for a link, or behind the deferred units.
  enum class EndState : uint8_t { none, due, sent };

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
  bool is_backup_;
  bool has_publisher_ring_;
  /// An earlier connection has published, and no leader has accepted this one yet.
  bool is_resumption_pending_;
  bool has_new_input_ = false;
  bool is_probe_ = false;
  /// See OpenInput::has_full_ring.
  bool has_full_ring_ = false;
  Instant first_progress_time_ = Instant::max();
  Link* link_ = nullptr;
  UnitWindow window_;
  std::shared_ptr<SessionHistory> history_;
  Term seal_term_{};
  /// Of the latest progress.
  Duration timestamp_offset_{};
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
  /// The sequence numbers after the last unit that `link_` has been sent, that any leader has been sent, and
  /// that is discarded.
  PerSource<uint64_t> sent_end_;
  PerSource<uint64_t> forwarded_end_;
  PerSource<uint64_t> discarded_end_;
  /// Of the units that were discarded since the last report.
  size_t discarded_size_ = 0;
  std::string suspension_reason_;
  bool is_answered_ = false;
  EndState end_state_ = EndState::none;
  std::string end_reason_;
  /// The report waits behind the deferred units.
  bool is_suspension_due_ = false;
};

}  // namespace tracksplit
