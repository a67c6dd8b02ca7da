#pragma once

#include "adapters/links/peer_permissions.h"
#include "base/core/timing.h"
#include "base/net/runtime.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

/// Never reused within a LinkPool. A dialed link keeps its id across reconnects.
enum class LinkId : uint64_t { none = 0 };

/// A connection between two nodes, with identification, heartbeats and failure detection.
class Link {
 public:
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
    connection_->send(message);
    last_send_time_ = runtime_->now();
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
  Instant last_send_time_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Connection> urgent_connection_;
  Duration round_trip_time_{};
  JitterEstimator jitter_;
  Duration shared_jitter_{};
};

enum class LinkLoss : uint8_t {
  /// Nothing has arrived for the failure timeout. No message is lost unless `closed` follows.
  silent,
  /// Messages may be lost, and the peer drops its state for this link. An accepted link is destroyed after
  /// the callback; a dialed one reconnects.
  closed,
};

using LinkOptions = Timing;

/// All links of one node.
class LinkPool {
 public:
  /// Handlers never run inside a call to the pool or to a link, and must not destroy the pool.
  struct Handlers {
    /// Frames arrive only while the link is up.
    std::function<void(Link&, const Frame&)> on_frame;
    /// After the peer's Hello, and again when a silence ends.
    std::function<void(Link&)> on_up;
    /// Only for a link that has been up since it last closed. `closed` may follow `silent`.
    std::function<void(Link&, LinkLoss)> on_down;
    /// Returns the JSON for a StatusReply.
    std::function<std::string(const StatusRequest&)> on_status;
    /// A link that is up has become suspected at either end, or has ceased to be at this one.
    std::function<void(Link&)> on_suspicion_change;
    /// Polled. The links of a fenced node are closed, and it cannot open new ones.
    std::function<bool(NodeId)> is_fenced;
  };

  LinkPool(Runtime& runtime, Hello self, Handlers handlers, Timing timing = {});
  ~LinkPool();

  /// Accepts links and status requests; returns the bound address.
  std::string listen(const std::string& address);
  /// Keeps a link to `peer` until close_link, reconnecting with backoff. Idempotent; a new `address` replaces
  /// the old one. A node with another id at that address counts as unreachable, unless `peer` is none.
  Link& dial_peer(NodeId peer, const std::string& address);
  /// Keeps a second connection beside a dialed link, for Link::send_urgent.
  void enable_urgent_messages(Link& link);
  /// Extends the silence timeouts of `link` by Timing::get_lag_allowance(), until its connection closes.
  void set_peer_lagging(Link& link, bool is_lagging);
  /// Tests `link` without waiting for a heartbeat. Returns how long the probe has been unanswered.
  Duration probe_link(Link& link);
  /// Returns the share of recent round trips that took much longer than usual, on the median link. It thus
  /// shows this node's own machine and network, and not those of a few peers.
  float compute_late_echo_share() const;
  /// The node's signal of congestion; see CongestionMeter. Zero while it has fewer than three peers.
  Duration get_network_delay() const;
  /// Closes and destroys a link without a callback.
  void close_link(LinkId id);

  const Timing& get_timing() const;
  Link* find(LinkId id);
  Link* find_dialed(NodeId peer);
  /// Some peer is up and not quiet.
  bool has_responsive_link() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
