#pragma once

#include "roles/ingest/ingest_context.h"

namespace tracksplit {

/// Sends messages to one publisher. It batches acknowledgements under load, and sends heartbeats while idle.
class PublisherWriter {
 public:
  /// `connection` must outlive the writer.
  PublisherWriter(IngestContext& context, Connection& connection)
      : context_(context), connection_(connection), last_send_time_(context.runtime.now()) {}

  template <class Message>
  void send_message(const Message& message) {
    connection_.send(message);
    last_send_time_ = context_.runtime.now();
  }
  void queue_ack(const PublishProgress& progress);
  void flush_ack();
  /// Sends PublishRetention if the value has changed.
  void announce_retention(Duration replay_duration) {
    if (std::exchange(replay_duration_, replay_duration) != replay_duration)
      send_message(PublishRetention{replay_duration});
  }
  /// Sends ServerBusy if `is_busy` differs from the previous call, and returns whether it did.
  bool announce_busy_state(bool is_busy);
  /// A queued acknowledgement is sent instead of the Heartbeat.
  void send_heartbeat_if_due();

 private:
  IngestContext& context_;
  Connection& connection_;
  Instant last_send_time_;
  std::optional<PublishAck> pending_ack_;
  Duration replay_duration_{};
  bool is_busy_announced_ = false;
};

}  // namespace tracksplit
