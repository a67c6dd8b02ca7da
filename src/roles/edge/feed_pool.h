#pragma once

#include <algorithm>
#include <ranges>

#include "adapters/directory/leader_tracker.h"
#include "adapters/links/node_clocks.h"
#include "roles/edge/edge_topology.h"
#include "roles/edge/feed.h"
#include "roles/edge/holder_sequence.h"
#include "roles/edge/relay_probe.h"
#include "roles/edge/release_gate.h"

namespace tracksplit {

/// Owns this edge's feeds and keeps each subscribed: to the parent in the channel's relay tree, or to the
/// channel leader if there is no parent or it has failed. A feed stays valid while it has readers.
///
/// The owner forwards its link and directory events to the handle_* methods.
class FeedPool {
 public:
  struct Statistics {
    uint64_t subscription_count = 0;
    uint64_t relay_failure_count = 0;
    size_t live_feed_count = 0;
    size_t replay_feed_count = 0;
    size_t relayed_feed_count = 0;
    size_t cached_byte_count = 0;
  };

  FeedPool(Runtime& runtime, const Directory& directory, LinkPool& links, EdgeTopology& topology,
           const EdgeOptions& options);

  const Feed* find_live_feed(ChannelId channel) const;
  /// Returns a feed that a takeover has replaced, and that has the bundle at `cursor`, or null.
  Feed* find_replaced_feed(ChannelId channel, const Cursor& cursor) const;
  /// Creates the feed if necessary. `has_cursor` says that the caller resumes, so it needs old bundles too.
  /// A new feed omits the bundles before `resume_bundle` if it can.
  Feed& get_live_feed(const ChannelEntry& channel, bool has_cursor,
                      std::optional<BundleIndex> resume_bundle = {});
  /// Returns the live feed, for one look at its latest bundles. A new one is not kept for later viewers.
  Feed& get_probe_feed(const ChannelEntry& channel);
  /// The live feed of `channel` reads from another edge.
  bool is_relayed(ChannelId channel) const;
  /// Returns a replay feed whose range contains `index`, or null at max_replay_count. With
  /// `needs_references`, it includes them. With `archive`, it reads that.
  Feed* get_replay_feed(const ChannelEntry& channel, BundleIndex index, bool needs_references,
                        const std::optional<Archive>& archive = {});
  /// Returns a replay feed for an `index` that the live feed has not reached yet. Null at half of
  /// max_replay_count, because the caller can wait for the live feed instead.
  Feed* get_lookahead_feed(const ChannelEntry& channel, BundleIndex index);
  /// The process has just been paused, so the join points of its live feeds may be stale.
  bool is_recovering_from_pause() const;
  Statistics get_statistics() const;
  NodeClocks& get_clocks() { return clocks_; }
  const DurationHistogram& get_gaps() const { return gaps_; }

  /// Returns false if `frame` is not part of a subscription.
  bool handle_frame(Link& link, const Frame& frame);
  void handle_link_up(Link& link);
  void handle_link_down(Link& link, LinkLoss loss);
  void handle_link_suspected(const Link& link);
  void handle_channel_change(ChannelId channel) { leaders_.handle_channel_change(channel); }
  void handle_node_change(NodeId node) { leaders_.handle_node_change(node); }

 private:
  /// A feed and where its messages come from.
  struct Route {
    std::unique_ptr<Feed> feed;
    std::string channel_name;
    NameWatch name_watch;
    /// None while the feed follows the leader.
    NodeId relay = NodeId::none;
    /// The parent of a new feed, while its link is connecting and the feed tries the leader too.
    NodeId awaited_relay = NodeId::none;
    RelayProbe probe;
    bool is_tracking_leader = false;
    /// A leader has accepted a subscription since then.
    bool has_reached_leader = false;
    /// Only get_probe_feed has returned the feed.
    bool is_probe = false;
    /// Set while the subscriptions go to these instead of a leader.
    std::optional<HolderSequence> holders;
    /// The open subscription, if `link` is set.
    LinkId link = LinkId::none;
    uint64_t serial = 0;
    /// ChannelEntry::get_generation_term() when the last subscription was opened.
    Term generation_term{};
    uint32_t reported_viewer_count = 0;
    /// Set once the subscription has asked for an early release.
    std::unique_ptr<ReleaseGate> gate;
    // Observed times.
    Instant next_audience_report_time;
    std::optional<Instant> relay_accept_deadline;
    Instant next_relay_check_time;
    Instant last_use_time;
    /// Until then the feed may be behind, because this edge was paused or cut off from the channel.
    Instant stale_end_time;
    /// Until then viewers may return for the bundles that the feed has missed. In real time, so that it
    /// expires during a pause of this process.
    Instant cursor_demand_end_time;
  };
  /// Ordered by channel, then by age.
  using RouteKey = std::pair<ChannelId, uint64_t>;

  auto get_routes(ChannelId channel) const {
    return std::ranges::subrange(routes_.lower_bound({channel, 0}),
                                 routes_.upper_bound({channel, UINT64_MAX}));
  }
  Feed& add_feed(const ChannelEntry& channel, std::optional<BundleRange> range,
                 const std::function<void(Feed&)>& prepare_feed = {});
  Feed* find_or_add_replay_feed(const ChannelEntry& channel, BundleIndex index, BundleIndex first_index,
                                size_t max_feed_count, bool needs_references,
                                const std::optional<Archive>& archive = {});
  Route* find_live_route(ChannelId channel) const;
  Route* find_route(const Link& link, const StreamKey& stream) const;

  void follow_leader(Route& route);
  void follow_relay(Route& route, Link& link);
  /// Follows the relay once that has the feed's next bundle.
  void move_to_relay(Route& route, Link& link);
  void handle_probe_part(Link& link, const StreamKey& stream);
  void bypass_relay(Route& route);
  void stop_following(Route& route);
  Link& dial_relay(const NodeEntry& relay);
  void open_subscription(Route& route, Link& link);
  void close_subscription(Route& route);
  /// Returns false if the subscription's log is of another generation than the feed's bundles, or outdated.
  bool accept_generation(Route& route, const SubscribeAccepted& accepted);
  void replace_feeds(const SubscribeAccepted& accepted);
  void handle_close(Route& route, const Error& error);
  void handle_leader(ChannelId channel, Link& link);
  void handle_leader_loss(ChannelId channel);

  // feed_pool_holders.cpp
  void maintain_holder(Route& route);
  bool has_lost_quorum(const Feed& feed) const;
  void ask_holder(Route& route);
  void ask_next_holder(Route& route);
  /// Returns false if the holder has another generation than the archive's feed.
  bool accept_archive(Route& route, const SubscribeAccepted& accepted);

  void maintain_feeds();
  void discard_feed_if_stale(Route& route);
  void report_audience(Route& route);
  void request_early_release(Route& route);
  bool handle_release_frame(const Link& link, const Frame& frame);
  /// Passes a message of the route's subscription on to its feed.
  template <class Message>
  void forward_message(Route& route, const Message& message);
  void release_held_parts(Route& route);
  void maintain_relay(Route& route);
  /// The directory has a takeover that is later than the feed's subscription.
  bool has_missed_takeover(const Route& route) const;
  FeedStatus compute_status(const Route& route) const;
  void evaluate_outage(const Route& route, FeedStatus& status) const;

  Runtime& runtime_;
  DurationHistogram gaps_;
  NodeClocks clocks_{runtime_};
  const Directory& directory_;
  LinkPool& links_;
  EdgeTopology& topology_;
  const EdgeOptions& options_;
  LeaderTracker leaders_;
  std::map<RouteKey, std::unique_ptr<Route>> routes_;
  /// The observed time at which each dialed relay was last needed.
  std::map<NodeId, Instant> relay_use_times_;
  uint64_t last_serial_ = 0;
  size_t replay_feed_count_ = 0;
  Statistics counters_;
  /// In real time.
  Instant last_maintenance_time_;
  /// In observed time.
  Instant pause_recovery_end_time_;
  PeriodicTimer maintenance_timer_;
};

}  // namespace tracksplit
