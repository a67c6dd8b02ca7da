#pragma once

#include "adapters/links/link.h"

namespace tracksplit {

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
  /// Neither end of some link suspects the other.
  bool has_responsive_link() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
