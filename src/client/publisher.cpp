#include "client/publisher.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/checksum.h"
#include "client/cue_ring.h"
#include "client/reconnecting_connection.h"
#include "client/unit_ring.h"
#include "client/unit_window.h"
#include "protocol/client/backup_messages.h"
#include "protocol/client/cue_messages.h"
#include "protocol/client/seal_message.h"

namespace tracksplit {
namespace {

/// Keeps the connection of a silent source within the ingest's idle timeout.
constexpr Duration heartbeat_interval = default_timing.close_timeout;
/// Bounds the buffer when payloads are tiny.
constexpr size_t max_buffered_unit_count = size_t{1} << 18;
constexpr size_t max_open_cue_count = 64;

}  // namespace

class Publisher::Impl {
 public:
  Impl(Runtime& runtime, PublisherOptions options, Handlers handlers)
      : runtime_(runtime),
        options_(std::move(options)),
        handlers_(std::make_shared<Handlers>(std::move(handlers))),
        session_{.id = generate_session_id()},
        connection_(runtime, std::move(options_.addresses),
                    {.on_open = [this](ServerConnection& server, uint8_t) { send_request(server); },
                     .on_frame = [this](const Frame& frame) { handle_frame(frame); },
                     .on_loss = [this](const Error& cause, bool) { handle_loss(cause); }},
                    ReconnectingConnection::ClientKind::publisher),
        heartbeat_timer_(runtime, heartbeat_interval, [this] { connection_.send(Heartbeat{}); }) {}

  bool publish(Unit unit) {
    if (is_end_requested_ || is_finished_ || window_.size() >= max_buffered_unit_count ||
        window_.get_payload_size() + unit.payload.size() > options_.max_buffered_size) {
      return false;
    }
    unit.sequence = next_sequence_[unit.source]++;
    unit.checksum = compute_checksum(unit.payload);
    if (is_streaming_) send_unit(unit);
    window_.push(std::move(unit));
    return true;
  }

  bool publish_cue(Cue cue) {
    if (is_end_requested_ || is_finished_ || cue.data.size() > max_cue_size ||
        open_cues_.size() >= max_open_cue_count)
      return false;
    if (cue.id == 0) cue.id = runtime_.generate_random();
    if (is_streaming_) connection_.send(PublishCue{cue});
    open_cues_.push_back(std::move(cue));
    return true;
  }

  void request_end() {
    if (!std::exchange(is_end_requested_, true) && is_streaming_) connection_.send(PublishEnd{});
  }

  void reconnect_after(Duration delay) {
    if (is_finished_) return;
    is_streaming_ = false;
    connection_.reconnect_after(delay);
  }

  void set_addresses(std::vector<std::string> addresses) { connection_.set_addresses(std::move(addresses)); }
  void report_new_input() { connection_.send(PublishAsBackup{}); }
  size_t get_buffered_size() const { return window_.get_payload_size(); }
  size_t get_retained_size() const { return ring_.get_payload_byte_count(); }

 private:
  struct Outcome {
    Unit unit;
    UnitOutcome outcome = UnitOutcome::acknowledged;
    std::optional<RejectReason> reason;
  };

  /// The callbacks that one event causes. They run after all state has changed, so a handler may call or
  /// destroy the publisher.
  struct Notifications {
    std::optional<std::string> accepted_address;
    std::vector<Outcome> outcomes;
    std::optional<PublishCueOutcome> cue_outcome;
    std::optional<Error> interruption;
    std::optional<ChannelSuspension> suspension;
    bool is_waiting = false;
    bool is_delayed = false;
    bool is_finished = false;
    std::optional<Error> final_error;
  };

  uint64_t generate_session_id() { return runtime_.generate_random() | 1; }

  void send_request(ServerConnection& server) {
    ++session_.attempt;
    is_request_hedged_ = is_streaming_;
    if (options_.is_backup) server.send(PublishAsWaitingBackup{awaited_incarnation_});
    if (seal_.term > (has_incarnation() ? settled_.term : Term{})) server.send(seal_);
    server.send(PublishRequest{.channel = options_.channel.to_client_format(),
                               .token = options_.renew_token
                                            ? options_.renew_token(options_.channel.name, options_.token)
                                            : options_.token,
                               .session = session_,
                               .acknowledged_timestamps = acknowledged_timestamps_,
                               .settled = settled_,
                               .keeps_cues = true});
    for (const Cue& cue : kept_cues_.get_cues()) server.send(PublishKeptCue{cue});
  }

  void send_unit(const Unit& unit) {
    connection_.send(PublishUnit{unit});
    first_unsent_sequence_[unit.source] = unit.sequence + 1;
  }

  void handle_frame(const Frame& frame) {
    // This frame may have made a hedge the current connection, which gets no unit before its acceptance.
    if (!connection_.is_accepted()) is_streaming_ = false;
    dispatch_frame<PublishAck, PublishAccepted, PublishWaiting, AwaitedIncarnation, PublishDelayed,
                   PublishTerm, PublishReplayRequest, ChannelSuspension, PublishRetention, PublishCueOutcome,
                   PublishSeal>(frame, [this](const auto& message) { handle_message(message); });
    notify_handler();
  }

  void handle_message(const PublishAck& ack) {
    if (!is_streaming_) throw ProtocolError("received PublishAck before PublishAccepted");
    apply_progress(ack.progress);
  }

  void handle_message(const PublishTerm& message) {
    leader_term_ = message.term;
    settled_.term = has_incarnation() ? std::max(settled_.term, message.term) : message.term;
  }

  void handle_message(const PublishSeal& seal) {
    if (seal.incarnation != seal_.incarnation || seal.term > seal_.term) seal_ = seal;
    connection_.send(seal_);
  }

  bool has_incarnation() const { return session_.resumed_incarnation != ChannelId::none; }

  void handle_message(const PublishReplayRequest& request) {
    for (StampedUnit& stamped : ring_.list_units(request))
      connection_.send(PublishReplayUnit{std::move(stamped.unit)});
    connection_.send(ring_.get_summary());
  }

  void handle_message(const PublishCueOutcome& outcome) {
    if (const auto open = std::ranges::find(open_cues_, outcome.cue.id, &Cue::id); open != open_cues_.end()) {
      open_cues_.erase(open);
      notifications_.cue_outcome = outcome;
    }
    if (!outcome.refusal.empty()) return;
    kept_cues_.add_cue(outcome.cue, std::max(acknowledged_timestamps_.video, acknowledged_timestamps_.audio));
    connection_.send(PublishKeptCue{outcome.cue});
  }

  void handle_message(const PublishRetention& retention) {
    ring_.set_replay_duration(retention.replay_duration);
  }
  void handle_message(const PublishWaiting&) { notifications_.is_waiting = true; }
  void handle_message(const AwaitedIncarnation& awaited) { awaited_incarnation_ = awaited.incarnation; }
  void handle_message(const PublishDelayed&) { notifications_.is_delayed = true; }
  void handle_message(const ChannelSuspension& suspension) {
    is_suspended_ = !suspension.reason.empty();
    notifications_.suspension = suspension;
  }

  void handle_message(const PublishAccepted& accepted) {
    // Resending to another incarnation could output a unit twice.
    const bool is_expected = !has_incarnation() || accepted.incarnation == session_.resumed_incarnation;
    if (!is_expected || connection_.is_accepted()) {
      throw ProtocolError(
          fmt::format("unexpected PublishAccepted for incarnation={}", to_integer(accepted.incarnation)));
    }
    // The progress in the acceptance of a hedge can be stale:
    // 1. The leader accepts the hedge.
    // 2. The leader changes, and the new one acknowledges more units on the previous connection.
    // 3. The acceptance arrives, with less progress than is acknowledged.
    // No unit is lost, so the publisher only asks again.
    if (std::exchange(is_request_hedged_, false) && is_behind(accepted.progress)) return reconnect_after(0us);
    // The request of a hedge may also have preceded the seal.
    if (accepted.incarnation == seal_.incarnation && leader_term_ < seal_.term) return reconnect_after(0us);
    session_.resumed_incarnation = accepted.incarnation;
    awaited_incarnation_ = ChannelId::none;
    has_been_accepted_ = true;
    connection_.mark_accepted();
    notifications_.accepted_address = connection_.get_address();
    // The ingest repeats a suspension that still lasts.
    if (is_suspended_) handle_message(ChannelSuspension{});
    apply_progress(accepted.progress);
    if (is_finished_) return;
    is_streaming_ = true;
    for (const Cue& cue : open_cues_) connection_.send(PublishCue{cue});
    window_.for_each([this](const Unit& unit) { send_unit(unit); });
    if (is_end_requested_) connection_.send(PublishEnd{});
  }

  bool is_behind(const PublishProgress& progress) const {
    return std::ranges::any_of(all_sources, [&](Source source) {
      return progress.next_sequence[source] < settled_.end_sequence[source];
    });
  }

  void apply_progress(const PublishProgress& progress) {
    for (const Source source : all_sources)
      settled_.end_sequence[source] = std::max(settled_.end_sequence[source], progress.next_sequence[source]);
    rejected_ranges_.insert(rejected_ranges_.end(), progress.rejected.begin(), progress.rejected.end());
    ring_.add_rejections(progress.rejected);
    while (auto unit = window_.pop_below(progress.next_sequence)) {
      const Source source = unit->source;
      const auto reason = find_reject_reason(*unit);
      if (!reason) {
        settled_.timestamp_offset = progress.timestamp_offset;
        acknowledged_timestamps_[source] = unit->timestamp + progress.timestamp_offset;
        ring_.add_unit({*unit}, runtime_.now());
      }
      add_outcome(std::move(*unit), reason ? UnitOutcome::rejected : UnitOutcome::acknowledged, reason);
    }
    std::erase_if(rejected_ranges_, [&](const RejectedRange& range) {
      return range.end_sequence <= progress.next_sequence[range.source];
    });
    if (progress.is_ended) {
      finish({.code = ErrorCode::channel_ended, .message = "the cluster ended the channel"});
    }
  }

  std::optional<RejectReason> find_reject_reason(const Unit& unit) const {
    const auto found = std::ranges::find_if(rejected_ranges_,
                                            [&](const RejectedRange& range) { return range.contains(unit); });
    return found == rejected_ranges_.end() ? std::nullopt : std::optional(found->reason);
  }

  void handle_loss(const Error& cause) {
    is_streaming_ = false;
    if (is_retryable(cause)) {
      if (cause.code == ErrorCode::incarnation_lost) restart_session();
      connection_.retry_connection(cause);
      notifications_.interruption = cause;
    } else {
      finish(cause);
    }
    notify_handler();
  }

  bool is_retryable(const Error& error) const {
    const ErrorCode code = error.code;
    // A channel that has been live waits for capacity, unless the cluster has ended it.
    if (code == ErrorCode::capacity_exhausted) return has_been_accepted_ && error.retry_after > 0us;
    if (code == ErrorCode::incarnation_lost) return !settled_.timestamp_offset;
    // The publisher numbers its units itself, so a gap is the log's, and the next request starts a replay.
    return code == ErrorCode::unavailable || code == ErrorCode::sequence_gap || code == ErrorCode::too_slow;
  }

  /// The incarnation has ended before its first unit, so the window starts a new one.
  void restart_session() {
    session_ = {.id = generate_session_id(), .first_sequence = settled_.end_sequence};
    settled_ = {.end_sequence = session_.first_sequence};
    rejected_ranges_.clear();
    ring_ = {};
  }

  void finish(const Error& cause) {
    is_finished_ = true;
    is_streaming_ = false;
    connection_.close();
    ring_ = {};
    notifications_.is_finished = true;
    const bool is_complete = cause.code == ErrorCode::channel_ended && is_end_requested_ && window_.empty();
    if (!is_complete) notifications_.final_error = cause;
    abandon_units(first_unsent_sequence_, UnitOutcome::unknown);
    abandon_units(next_sequence_, UnitOutcome::rejected);
  }

  void abandon_units(const PerSource<uint64_t>& end_sequence, UnitOutcome outcome) {
    for (const Source source : all_sources) {
      while (auto unit = window_.pop_below(source, end_sequence[source])) {
        add_outcome(std::move(*unit), outcome, std::nullopt);
      }
    }
  }

  void add_outcome(Unit unit, UnitOutcome outcome, std::optional<RejectReason> reason) {
    if (handlers_->on_outcome) notifications_.outcomes.push_back({std::move(unit), outcome, reason});
  }

  void notify_handler() {
    const Notifications events = std::exchange(notifications_, {});
    const std::shared_ptr<Handlers> handlers = handlers_;
    const auto call = [&](const auto& handler, const auto&... arguments) {
      const bool is_publisher_alive = handlers.use_count() > 1;
      if (handler && is_publisher_alive) handler(arguments...);
    };
    if (events.is_waiting) call(handlers->on_waiting);
    if (events.is_delayed) call(handlers->on_delayed);
    if (events.accepted_address) {
      call(handlers->on_accepted, ChannelId(session_.resumed_incarnation), *events.accepted_address);
    }
    for (const auto& [unit, outcome, reason] : events.outcomes)
      call(handlers->on_outcome, unit, outcome, reason);
    if (events.cue_outcome)
      call(handlers->on_cue_outcome, events.cue_outcome->cue, events.cue_outcome->refusal);
    if (events.suspension) call(handlers->on_suspension, *events.suspension);
    if (events.interruption) call(handlers->on_interrupted, *events.interruption);
    if (events.is_finished) call(handlers->on_finished, events.final_error);
  }

  Runtime& runtime_;
  PublisherOptions options_;
  std::shared_ptr<Handlers> handlers_;
  PublisherSession session_;
  /// See PublishAsWaitingBackup.
  ChannelId awaited_incarnation_ = ChannelId::none;
  /// See PublishRequest.
  SettledInput settled_;
  PublishSeal seal_;
  /// Of the last PublishTerm.
  Term leader_term_{};
  PerSource<std::optional<SourceTime>> acknowledged_timestamps_;

  UnitWindow window_;
  UnitRing ring_;
  std::vector<Cue> open_cues_;
  CueRing kept_cues_;
  PerSource<uint64_t> next_sequence_;
  /// No merger can have a unit from here on.
  PerSource<uint64_t> first_unsent_sequence_;
  std::vector<RejectedRange> rejected_ranges_;
  Notifications notifications_;

  bool has_been_accepted_ = false;
  /// The current connection is accepted and has carried every unit of the window.
  bool is_streaming_ = false;
  /// The latest request was a hedge.
  bool is_request_hedged_ = false;
  bool is_suspended_ = false;
  bool is_end_requested_ = false;
  bool is_finished_ = false;

  ReconnectingConnection connection_;
  PeriodicTimer heartbeat_timer_;
};

Publisher::Publisher(Runtime& runtime, PublisherOptions options, Handlers handlers)
    : impl_(std::make_unique<Impl>(runtime, std::move(options), std::move(handlers))) {}
Publisher::~Publisher() = default;

void Publisher::set_addresses(std::vector<std::string> addresses) {
  impl_->set_addresses(std::move(addresses));
}
void Publisher::report_new_input() { impl_->report_new_input(); }
bool Publisher::publish(Unit unit) { return impl_->publish(std::move(unit)); }
bool Publisher::publish_cue(Cue cue) { return impl_->publish_cue(std::move(cue)); }
void Publisher::finish() { impl_->request_end(); }
void Publisher::reconnect_after(Duration delay) { impl_->reconnect_after(delay); }
size_t Publisher::get_retained_size() const { return impl_->get_retained_size(); }
size_t Publisher::get_buffered_size() const { return impl_->get_buffered_size(); }

}  // namespace tracksplit
