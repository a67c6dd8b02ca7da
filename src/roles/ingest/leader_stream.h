#pragma once

#include "adapters/links/link_pool.h"
#include "client/unit_window.h"
#include "protocol/peer/stream_messages.h"
#include "protocol/stored/directory_entries.h"
#include "roles/ingest/input_pacer.h"

namespace tracksplit {

/// The merger side of one publisher connection: its unacknowledged units, resent to each new leader.
class LeaderStream {
 public:
  LeaderStream(const Runtime& runtime, const InputPacer& pacer, ChannelId channel,
               const PublishRequest& request, bool is_backup, bool is_continuation)
      : runtime_(runtime),
        pacer_(pacer),
        key_{channel},
        session_(request.session),
        has_timestamp_offset_(request.lost_incarnation != ChannelId::none),
        is_backup_(is_backup),
        is_continuation_(is_continuation) {}

  /// Opens the stream on `link` and resends the window.
  void open(Link& link, uint64_t serial);
  /// Forgets the link, and tells the merger if `should_notify`.
  void close(bool should_notify);

  /// For the next request of a waiting backup.
  void record_new_input() { has_new_input_ = true; }
  void send_unit(Unit unit);
  void send_end();
  /// Call it when the pacer's decision may have changed.
  void update_pacing();
  /// The source time that the deferred units span.
  Duration get_deferred_duration() const;
  /// Lets the stream end after the units that the leader already has.
  void discard_deferred_units() { deferred_units_.clear(); }
  void apply_progress(const PublishProgress& progress);

  const StreamKey& get_key() const { return key_; }
  /// Null while the stream is closed.
  Link* get_link() const { return link_; }
  /// The current leader has accepted the stream.
  bool is_answered() const { return is_answered_; }
  bool is_end_sent() const { return is_end_sent_; }
  bool has_unacknowledged_units() const { return !window_.empty(); }
  size_t count_unacknowledged_units() const { return window_.size(); }
  bool is_window_full() const {
    return window_.size() >= input_window_unit_count || window_.get_payload_size() >= input_window_size;
  }
  /// There is no leader, or it owes an InputProgress.
  bool is_awaiting_progress() const {
    return link_ == nullptr || !is_answered_ || !window_.empty() || is_end_sent_;
  }
  /// Returns nothing unless the session waits to resume, or its unacknowledged units span `min_backlog`.
  std::optional<ChannelProgress> find_delayed_progress(Duration min_backlog) const;

 private:
  bool can_send() const { return !send_window_ || send_window_->can_send(in_flight_count_); }
  void send_to_leader(const InputUnit& message);
  void send_deferred_units();

  const Runtime& runtime_;
  const InputPacer& pacer_;
  StreamKey key_;
  PublisherSession session_;
  bool has_timestamp_offset_;
  bool is_backup_;
  bool is_continuation_;
  bool has_new_input_ = false;
  Link* link_ = nullptr;
  UnitWindow window_;
  /// The units of `window_` that `link_` has not been sent yet. EndInput waits behind them.
  std::deque<Unit> deferred_units_;
  /// The units of `window_` that it has been sent.
  size_t in_flight_count_ = 0;
  /// Set while the stream is paced.
  std::optional<SendWindow> send_window_;
  /// Starts at the first unit.
  std::optional<SourceTime> acknowledged_time_;
  SourceTime sent_time_;
  bool is_answered_ = false;
  bool is_end_sent_ = false;
};

}  // namespace tracksplit
