#pragma once

#include "protocol/client/seal_message.h"
#include "roles/ingest/backup_wait.h"
#include "roles/ingest/channel_attachment.h"
#include "roles/ingest/channel_resolver.h"
#include "roles/ingest/rate_enforcer.h"
#include "roles/ingest/reservation_raiser.h"
#include "roles/ingest/validation.h"

namespace tracksplit {

/// Serves one connection of a publisher: finds its channel, validates and forwards its units, and returns
/// the acknowledgements. Its owner destroys it some time after is_closed().
class PublisherConnection {
 public:
  PublisherConnection(IngestContext& context, ConnectionId id, std::unique_ptr<Connection> connection);

  // These require an attachment to a channel.
  void handle_leader(Link& link) { attachment_->open_stream(link); }
  void handle_leader_loss(bool is_link_open) { attachment_->stream.close(is_link_open); }
  void handle_channel_change();

  template <class Message>
  void handle_leader_message(const Message& message) {
    if (!attachment_ || !attachment_->is_current_stream(message.stream)) return;
    if constexpr (requires { attachment_->handle_message(message); }) attachment_->handle_message(message);
    if constexpr (requires { this->handle_reply(message); }) handle_reply(message);
  }
  /// Sends heartbeats and applies the timeouts.
  void handle_tick();
  /// Closes the connection with `unavailable` and `address`, by default that of any other ingest.
  void redirect_publisher(std::string reason, const std::string& address = "");
  // See StreamPacer.
  void report_lateness(Duration iteration_time);
  void apply_overload_control();
  std::optional<ChannelRank> find_expired_rank() const {
    return attachment_ ? attachment_->pacer.find_expired_rank() : std::nullopt;
  }
  void end_suspended_stream() { end_stream(attachment_->pacer.make_expiry_error()); }
  bool is_limited_by_ingest() const { return attachment_ && attachment_->pacer.is_limited_by_ingest(); }

  /// Sends ServerBusy or a heartbeat if one is due. It only sends, so it may interrupt an iteration.
  void send_heartbeat();
  /// Like redirect, but a publisher that can hedge first gets time to be accepted elsewhere.
  void start_drain();
  /// Sends SwitchServer, or returns false if the publisher could not act on it.
  bool advise_switch(const std::string& address = {});
  /// Null unless the connection publishes its channel.
  CueForwarder* find_cue_forwarder() { return is_publishing() ? &attachment_->cues : nullptr; }
  bool is_backup() const { return backup_.is_backup(); }

  /// Returns nothing unless the connection publishes its channel, or waits for a leader to do so.
  std::optional<PublisherActivity> describe_activity() const;
  bool is_closed() const { return connection_ == nullptr; }

 private:
  enum class State : uint8_t {
    awaiting_request,
    /// The directory looks the channel's name up.
    awaiting_name,
    resolving_channel,
    awaiting_leader,
    /// A backup, while another session is sending units.
    awaiting_takeover,
    accepted,
  };

  void handle_frame(const Frame& frame);
  void handle_message(PublishAsContinuation&&) {}
  void handle_message(PublishAsWaitingBackup&& message);
  void handle_message(PublishRequest&& request);
  void handle_message(PublishUnit&& message);
  void handle_message(PublishEnd&&);
  void handle_message(PublishSeal&& message);
  void handle_message(PublishReplayUnit&& message);
  void handle_message(PublishReplayEnd&& message);
  void handle_message(PublishCue&& message);
  void handle_message(PublishKeptCue&& message);
  void handle_message(Heartbeat&&) { can_switch_ |= state_ == State::awaiting_request; }

  void handle_reply(const InputProgress& message);
  void handle_reply(const InputOccupied& message);
  void handle_reply(const CloseStream& message);

  void authorize_request(const std::optional<TokenVerdict>& verdict);
  void handle_resolution(const std::variant<ChannelId, Error>& result);
  void attach_channel(ChannelId channel);
  void send_seal_if_due();
  /// Returns false if the connection has skipped input to read a PublishSeal, and must close now.
  bool check_seal();
  /// True if `unit` shows that the log has lost units of a publisher which does not send SettledInput.
  bool reveals_cut(const Unit& unit) const;
  ArrivalStamp stamp_arrival() { return {context_.clocks.read_own_clock(), access_.is_delay_enforced()}; }
  ReplayRelay& get_relay();
  void report_conflict();
  bool is_resuming() const { return request_.session.resumed_incarnation != ChannelId::none; }
  bool is_publishing() const { return attachment_ && state_ == State::accepted; }
  bool has_awaited_incarnation() const { return backup_.get_awaited_incarnation() != ChannelId::none; }
  void accept_publisher(const InputProgress& message);
  /// See check_awaited_broadcast.
  std::optional<Error> find_backup_refusal() const;
  void handle_channel_removal(ChannelId channel);
  /// The incarnation has ended before its first unit, so the publisher may start another.
  void handle_unused_incarnation(ChannelId channel, const Error& error);
  void handle_channel_end(const Error& error);

  void check_state_timeout();
  /// Asks for a higher reservation if the publisher exceeds the current one.
  void check_rates();
  void end_stream(Error cause);
  void check_leader();

  void set_state(State state);
  void update_reading();
  void queue_ack(const PublishProgress& progress);
  template <class Message>
  void send(const Message& message);
  /// Stops reading, and sends `error` once the earlier units are acknowledged.
  void reject_input(Error error);
  void close_with_error(const Error& error);
  void close();

  IngestContext& context_;
  ConnectionId id_;
  std::unique_ptr<Connection> connection_;
  /// Empty once the connection is closed.
  std::optional<PublisherWriter> writer_;
  State state_ = State::awaiting_request;
  PublishRequest request_;
  /// The last one that has preceded the attachment.
  PublishSeal early_seal_;
  Term sent_seal_term_{};
  NameWatch name_watch_;
  PublisherAccess access_{context_.directory, context_.options.publish_policy};
  BackupWait backup_;
  /// Why the request cannot take the channel over. The directory lists a stream as live until its output is
  /// complete, so this is final only once the leader has confirmed that the stream has not ended.
  std::optional<Error> conflict_;
  UnitValidator validator_;
  RateEnforcer rates_;
  /// Set from the resolution of the channel until the close.
  std::optional<ChannelAttachment> attachment_;
  /// They have arrived before the attachment.
  std::vector<PublishKeptCue> early_cues_;
  ChannelResolver resolver_;
  ReservationRaiser reservation_raiser_;
  std::optional<Error> pending_error_;
  /// Why the cluster ends the stream. No more input is read, and the publisher is told once the end is
  /// durable.
  std::optional<Error> end_cause_;
  bool is_reading_paused_ = false;
  bool is_skipping_to_seal_ = false;
  bool can_switch_ = false;

  // In observed time.
  Instant state_start_time_;
  std::optional<Instant> drain_deadline_;
  Instant last_frame_time_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
