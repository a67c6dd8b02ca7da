#pragma once

#include "roles/ingest/cue_forwarder.h"
#include "roles/ingest/outage_monitor.h"
#include "roles/ingest/publisher_writer.h"
#include "roles/ingest/replay_relay.h"
#include "roles/ingest/stream_pacer.h"

namespace tracksplit {

/// The channel's side of one publisher connection. It keeps a LeaderStream open at the current leader, and
/// takes it through replays and takeovers.
class ChannelAttachment {
 public:
  /// `writer` must outlive this object.
  ChannelAttachment(IngestContext& context, ConnectionId owner, ChannelId channel,
                    const PublishRequest& request, bool is_backup, PublisherWriter& writer);
  ~ChannelAttachment();
  ChannelAttachment(const ChannelAttachment&) = delete;
  ChannelAttachment& operator=(const ChannelAttachment&) = delete;

  /// The connection that opened the stream with this serial.
  static ConnectionId get_stream_owner(const StreamKey& key);

  void open_stream(Link& link);
  /// Opens a closed stream if the leader is known.
  void open_closed_stream();
  void reopen_stream();
  bool is_current_stream(const StreamKey& key) const {
    return stream.get_link() != nullptr && stream.get_key() == key;
  }

  // These require is_current_stream.
  void handle_message(const InputProgress& message);
  void handle_message(const InputOccupied& message);
  void handle_message(const ReplayRequest& message);
  void handle_message(const ReplayFinished& message);
  void handle_message(const InputCueOutcome& message) { cues.handle_message(message); }
  void handle_message(const LogBehind& /*message*/) { monitor.record_log_behind(); }

  void send_unit(Unit unit, const ArrivalStamp& arrival);
  ChannelId get_channel() const { return stream.get_key().channel; }
  /// How long the oldest unacknowledged input has waited.
  Duration estimate_backlog() const;

  LeaderStream stream;
  StreamPacer pacer;
  OutageMonitor monitor;
  ReplayRelay relay{stream};
  CueForwarder cues;

 private:
  IngestContext& context_;
  ConnectionId owner_;
  PublisherWriter& writer_;
  uint32_t open_count_ = 0;
};

}  // namespace tracksplit
