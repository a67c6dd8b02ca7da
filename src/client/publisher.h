#pragma once

#include "base/net/runtime.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

struct PublisherOptions {
  /// Ingest addresses as "host:port", tried in order.
  std::vector<std::string> addresses;
  ChannelRequest channel;
  std::string token;
  /// publish() refuses units beyond this many unacknowledged payload bytes.
  size_t max_buffered_size = 64 * 1024 * 1024;
  /// Waits while another publisher is sending units, instead of taking the channel over.
  bool is_backup = false;
  /// If set, returns what each connection presents in place of `token`.
  std::function<std::string(std::string_view channel, std::string_view token)> renew_token;
};

enum class UnitOutcome : uint8_t {
  /// Synced on two nodes; it appears exactly once in each output.
  acknowledged,
  /// The unit appears in no output.
  rejected,
  /// It was sent, but a final refusal has preceded its acknowledgement.
  unknown,
};

/// Publishes one channel. It reconnects by itself and resends from the last acknowledgement.
class Publisher {
 public:
  /// Each handler is optional, and may call or destroy the publisher.
  struct Handlers {
    /// After every accepted connection.
    std::function<void(ChannelId incarnation, const std::string& address)> on_accepted;
    /// Once per published unit, in sequence order per source. `reason` is set for a rejection by the cluster.
    std::function<void(const Unit& unit, UnitOutcome outcome, std::optional<RejectReason> reason)> on_outcome;
    /// The last callback: without an error once the end of the stream is durable, or with a final refusal.
    std::function<void(std::optional<Error>)> on_finished;
    /// A connection failed or was refused for now; the publisher tries again.
    std::function<void(const Error& cause)> on_interrupted;
    /// A backup has found another publisher sending units. It runs again while that publisher pauses.
    std::function<void()> on_waiting;
    /// The cluster has suspended or resumed the channel. The application keeps publishing.
    std::function<void(const ChannelSuspension& suspension)> on_suspension;
    /// After on_waiting, runs repeatedly while nothing shows that the source of the other publisher still
    /// runs.
    std::function<void()> on_delayed;
    /// For each cue of publish_cue, with its timestamp on the channel's timeline. It is durable unless there
    /// is a `refusal`.
    std::function<void(const Cue& cue, const std::string& refusal)> on_cue_outcome;
  };

  Publisher(Runtime& runtime, PublisherOptions options, Handlers handlers);
  ~Publisher();

  /// Queues `unit`, filling in its sequence (from 0 per source) and checksum. Returns false, and consumes no
  /// sequence number, if the buffer is full or the stream has finished.
  [[nodiscard]] bool publish(Unit unit);
  /// Queues a cue for the first frame from its timestamp on, which is on the timeline of the units. Call it
  /// before publishing that frame. An id of zero is replaced by a random one. Returns false if the cue
  /// exceeds max_cue_size, too many have no outcome, or the stream has finished.
  [[nodiscard]] bool publish_cue(Cue cue);
  /// A waiting backup has new frames. That lets it replace a publisher that only repeats a picture.
  void report_new_input();
  /// Ends the stream after the queued units.
  void finish();
  /// Drops the connection and reconnects after `delay`.
  void reconnect_after(Duration delay);
  /// Replaces the addresses for later reconnects.
  void set_addresses(std::vector<std::string> addresses);
  /// Payload bytes of the units that have no outcome yet.
  size_t get_buffered_size() const;
  /// Payload bytes of the acknowledged units that it still keeps, at most 32 MiB.
  size_t get_retained_size() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
