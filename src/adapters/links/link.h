#pragma once

#include "adapters/links/peer_permissions.h"
#include "base/core/timing.h"
#include "base/net/batch_pacer.h"
#include "base/net/runtime.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

/// False for the messages that flow whether or not two nodes share a channel.
bool is_work_message(MessageType type);

/// Never reused within a LinkPool. A dialed link keeps its id across reconnects.
enum class LinkId : uint64_t { none = 0 };

/// A connection between two nodes, with identification, heartbeats and failure detection. A link that has
/// carried no work for seconds is idle, and detects a failure late unless it is used; see FailureDetector.
class Link {
 public:
  static constexpr Duration max_deferral_time = default_timing.get_min_jitter() / 4;

  LinkId get_id() const { return id_; }
  NodeId get_peer() const { return peer_.node; }
  Role get_peer_role() const { return peer_.role; }
  uint16_t get_peer_version() const { return peer_.version; }
  const PeerPermissions& get_permissions() const { return permissions_; }
  bool is_dialed() const { return is_dialed_; }
  /// The peer has identified itself and is not silent.
  bool is_up() const { return is_up_; }
  /// The peer has been silent for the suspicion timeout: it may be failing, even if the link still counts as
  /// up.
  bool is_suspected() const { return is_suspected_; }
  /// The link is up, and the peer has not reported this node as silent.
  bool is_up_both_ways() const { return is_up_ && !is_silent_to_peer_; }
  /// Neither end suspects the other.
  bool is_responsive() const { return is_up_both_ways() && !is_suspected_ && !is_suspected_by_peer_; }
  /// The recent round trip without queueing; zero before the first measurement.
  Duration get_round_trip_time() const { return round_trip_time_; }
  /// The peer's recent lateness, or that of most peers if it is greater, for the timeouts of Timing.
  Duration get_jitter() const {
    return std::max(jitter_.get_jitter(runtime_->get_observed_time()), shared_jitter_);
  }

  /// Dropped if the link has no connection, or if the handshake fails. Queued in order while the peer is
  /// merely silent.
  template <class Message>
  void send(const Message& message) {
    if (connection_ == nullptr) return;
    if (!deferred_.empty()) flush_deferred();
    connection_->send(message);
    record_send(Message::type);
  }
  /// Like send, for a small message that is seldom awaited. If those are frequent, it shares the packet of
  /// the next send, or waits until max_deferral_time after the previous one.
  template <class Message>
  void send_deferred(const Message& message) {
    try_defer() ? write_frame(deferred_, message) : send(message);
  }
  /// Like send, but after LinkPool::enable_urgent_messages it overtakes queued payloads. The receiver gets it
  /// on an accepted link of its own, on which it cannot answer.
  template <class Message>
  void send_urgent(const Message& message) {
    is_urgent_connection_up_ ? urgent_connection_->send(message) : send(message);
  }
  size_t get_queued_size() const { return connection_ == nullptr ? 0 : connection_->get_queued_size(); }
  std::optional<DeliveryStatus> get_delivery_status() const {
    return connection_ == nullptr ? std::nullopt : connection_->get_delivery_status();
  }
  /// Skips a message that the role does not know if the peer is newer, and throws ProtocolError otherwise.
  void handle_unknown_frame(const Frame& frame) const;

 protected:
  void record_send(MessageType type);
  void record_work();
  bool try_defer();
  void flush_deferred();
  /// Starts the short timeouts if the peer is idle. They last until anything arrives from it.
  void expect_answer();

  Runtime* runtime_ = nullptr;
  LinkId id_ = LinkId::none;
  Hello peer_;
  PeerPermissions permissions_;
  bool is_dialed_ = false;
  bool is_up_ = false;
  bool is_suspected_ = false;
  bool is_silent_to_peer_ = false;
  bool is_suspected_by_peer_ = false;
  bool is_urgent_connection_up_ = false;
  /// Each end is idle from its IdleHeartbeat until it sends a Heartbeat or work.
  bool is_idle_ = false;
  bool is_peer_idle_ = false;
  Instant last_send_time_;
  /// When work was last sent or received.
  Instant last_work_time_;
  /// The observed time of expect_answer().
  std::optional<Instant> request_time_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Connection> urgent_connection_;
  ByteQueue deferred_;
  BatchPacer deferral_pacer_{max_deferral_time, 2, {}};
  std::unique_ptr<Timer> deferral_timer_;
  Duration round_trip_time_{};
  JitterEstimator jitter_;
  Duration shared_jitter_{};
};

}  // namespace tracksplit
