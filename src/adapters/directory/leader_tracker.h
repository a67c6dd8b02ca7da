#pragma once

#include <map>
#include <set>

#include "adapters/directory/channel_outage.h"
#include "adapters/directory/directory.h"
#include "adapters/directory/link_outage.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// Follows the leaders of the channels that an ingest or an edge uses. It keeps a link to every member of a
/// tracked channel, so a failover costs one LeaderNotice and no connection set-up.
///
/// The owner forwards its link and directory events to the handle_* methods.
class LeaderTracker {
 public:
  /// The two alternate per channel, starting with on_leader. They may call track and untrack.
  struct Handlers {
    /// Open the channel's streams on this link, each with a fresh serial.
    std::function<void(ChannelId, Link&)> on_leader;
    /// The channel's streams have ended. The link is null if it closed; otherwise send CloseStream on it.
    std::function<void(ChannelId, Link*)> on_leader_lost;
  };

  LeaderTracker(Runtime& runtime, const Directory& directory, LinkPool& links, Handlers handlers);

  /// Reference-counted; neither runs a handler. A later user of a channel checks find_leader_link itself.
  void track_channel(ChannelId channel);
  void untrack_channel(ChannelId channel);

  /// The link of the last on_leader, or null after on_leader_lost. It may be silent.
  Link* find_leader_link(ChannelId channel) const;
  /// The links that are up to the mergers of a tracked channel.
  std::vector<Link*> list_member_links(ChannelId channel) const;
  /// Returns the link to any merger, or null without its address. It stays open for a few seconds.
  Link* dial_merger(NodeId node);
  /// Call when the leader accepts a stream. Only that, not a notice, proves that the channel has a leader.
  void confirm_leader(ChannelId channel);
  /// Call when the leader acknowledges further units, which proves that the channel has a quorum.
  void confirm_commit(ChannelId channel);
  /// Call on CloseStream with `unavailable` for a current stream. Runs on_leader_lost now, and on_leader
  /// after the next notice or a short backoff.
  void report_unavailable(ChannelId channel);

  /// `stall_time` is how long the owner's streams of the channel have made no progress.
  ChannelOutage describe_outage(ChannelId id, Duration stall_time) const;

  /// Returns false if `frame` is not a LeaderNotice.
  bool handle_frame(Link& link, const Frame& frame);
  void handle_link_up(Link& link);
  void handle_link_down(Link& link, LinkLoss loss);
  void handle_channel_change(ChannelId channel);
  void handle_node_change(NodeId node);

 private:
  struct Channel {
    size_t user_count = 0;
    Instant tracking_start_time;
    std::set<NodeId> members;
    Term term{};
    /// Of the latest notice, unless a takeover has replaced its generation.
    NodeId leader = NodeId::none;
    /// Set between on_leader and on_leader_lost.
    Link* leader_link = nullptr;
    bool is_confirmed = false;
    std::optional<Instant> leaderless_since;
    /// Of the last confirm_commit, in observed time.
    Instant commit_time;
    Duration retry_delay{};
    std::unique_ptr<Timer> retry_timer;
  };
  struct Member {
    /// Null while the directory has no address for the node.
    Link* link = nullptr;
    /// The current connection has carried a WatchLeader for each of `channels`.
    bool is_watching = false;
    std::set<ChannelId> channels;
    Instant unused_since;
    bool has_been_connected = false;
    /// In observed time. The node may have restarted just before.
    std::optional<Instant> reconnect_time;
    /// In observed time: when its link last came up or went down.
    Instant link_change_time;
    LinkOutage outage;
  };

  Channel* find_channel(ChannelId id);
  Member* find_member(const Link& link);
  /// Whether the log has committed since the last change of a link to one of its members. The mergers that
  /// are reachable then vote, even those that have reconnected.
  bool is_quorum_confirmed(const Channel& channel) const;
  void update_members(ChannelId id, Channel& channel);
  void add_member(ChannelId id, NodeId node);
  void remove_member(ChannelId id, NodeId node);
  void dial_member(NodeId node, Member& member);
  void close_unused_links();
  /// Tells each running member that this node cannot reach so, through other members.
  void report_unreachable_members();
  void handle_notice(const LeaderNotice& notice);
  void follow_leader(ChannelId id, Channel& channel, NodeId leader, bool is_new_term);
  void offer_leader(ChannelId id);
  void withdraw_leader(ChannelId id, Link* open_link);
  void mark_leaderless(Channel& channel, Duration age = {});

  Runtime& runtime_;
  const Directory& directory_;
  LinkPool& links_;
  Handlers handlers_;
  std::map<ChannelId, Channel> channels_;
  std::map<NodeId, Member> members_;
  PeriodicTimer unused_link_timer_;
  PeriodicTimer report_timer_;
};

}  // namespace tracksplit
