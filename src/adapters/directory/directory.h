#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/core/token_verdict.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/activity_messages.h"
#include "protocol/peer/takeover_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

class Link;

/// Returns the refusal of `verdict`, or one for a token that `blocks` revoke.
inline std::optional<std::string> find_token_refusal(const TokenVerdict& verdict,
                                                     const std::set<AccessBlock>& blocks) {
  if (!blocks.empty() && (blocks.contains({BlockKind::credential, verdict.token_id}) ||
                          blocks.contains({BlockKind::credential, verdict.key_id})))
    return "the token has been revoked";
  return verdict.refusal;
}

/// See Directory::watch_name.
using NameWatch = std::shared_ptr<const void>;

/// A node's view of the cluster, and its connection to the coordinator. The view stays usable while no
/// coordinator is reachable.
class Directory {
 public:
  /// Handlers run after the view has changed, and never inside a call.
  struct Handlers {
    /// The node was added, changed or removed.
    std::function<void(NodeId)> on_node_change;
    /// The channel was added, changed or removed.
    std::function<void(ChannelId)> on_channel_change;
    /// Polled every load_report_interval.
    std::function<NodeLoad()> get_load;
    /// Ingests: the publisher of the channel must continue at this address.
    std::function<void(ChannelId, const std::string&)> on_publisher_move;
    /// The blocks may have changed.
    std::function<void()> on_block_change;
    /// Polled every activity_report_interval while a coordinator is reachable.
    std::function<ReportActivity()> measure_activity;
    /// Mergers: returns the ids of their replicas. Polled at each registration.
    std::function<std::vector<ChannelId>()> list_replica_ids;
  };
  /// Receives the live incarnation, whose entry is in the view by then, or the refusal.
  using OpenHandler = std::function<void(std::variant<ChannelId, Error>)>;

  virtual ~Directory() = default;

  /// Registers `self` and starts following the directory.
  virtual void start(const NodeEntry& self, Handlers handlers) = 0;
  virtual NodeId get_self_id() const = 0;

  virtual const std::map<NodeId, NodeEntry>& get_nodes() const = 0;
  /// Ingests and edges have only the entries of the names that they watch.
  virtual const std::map<ChannelId, ChannelEntry>& get_channels() const = 0;
  /// Ingests and edges: keeps the entries of `name` in the view while the result exists, and for some seconds
  /// more. Unless the name is known already, `on_lookup_end` runs once: when it is, or after a timeout.
  virtual NameWatch watch_name(const std::string& /*name*/,
                               const std::function<void()>& /*on_lookup_end*/) const {
    return nullptr;
  }
  NameWatch hold_name(const std::string& name) const { return watch_name(name, nullptr); }
  /// The entries of the watched `name`, if it has any, have arrived.
  virtual bool is_name_known(const std::string& /*name*/) const { return true; }
  /// True only if the view proves that the watched `name` has no incarnation `channel`, and will have none.
  virtual bool is_incarnation_removed(const std::string& /*name*/, ChannelId channel) const {
    return is_channel_removed(channel);
  }
  /// Returns the latest incarnation of `name`, or null.
  virtual const ChannelEntry* find_channel_by_name(const std::string& name) const = 0;
  /// Mergers: a coordinator has said that it has removed `channel`. The absence of an entry proves nothing.
  virtual bool is_channel_removed(ChannelId channel) const = 0;
  virtual const std::set<AccessBlock>& get_blocks() const {
    static const std::set<AccessBlock> no_blocks;
    return no_blocks;
  }
  /// Zero until the view is known.
  virtual uint64_t get_cluster_id() const { return 0; }
  /// Every node speaks at least this peer protocol version, and always will. See docs/internals/formats.md.
  virtual uint16_t get_cluster_version() const { return min_peer_protocol_version; }

  /// The link to the active coordinator is up.
  virtual bool is_coordinator_reachable() const { return true; }
  /// In addition, it has not missed its last heartbeats.
  virtual bool is_coordinator_responsive() const { return is_coordinator_reachable(); }
  /// Returns false if the coordinator does not answer within a round trip. Call it repeatedly.
  virtual bool probe_coordinator() const { return false; }
  /// Admits the channel, or returns its live incarnation, with a reservation that covers `request`. `on_open`
  /// always runs once, with `unavailable` if no coordinator answers in time. `awaited_incarnation` is none,
  /// unless a backup has waited in it; see check_awaited_broadcast.
  virtual void open_channel(const ChannelRequest& request, ChannelId awaited_incarnation,
                            OpenHandler on_open) = 0;
  /// Raises the rates and the picture size of the live `channel` to those of `request`, or refuses and
  /// changes nothing. `on_raise` runs like the handler of open_channel.
  virtual void raise_reservation(ChannelId /*channel*/, const ChannelRequest& request, OpenHandler on_raise) {
    open_channel(request, {}, std::move(on_raise));
  }
  /// Keeps `report` current at the coordinator, across reconnects, until withdraw_report.
  virtual void report_channel(const ChannelReport& report) = 0;
  virtual void withdraw_report(ChannelId channel) = 0;
  /// Sends `request` once, if a coordinator is reachable.
  virtual void request_takeover(const RequestTakeover& /*request*/) {}
  /// Asks the coordinator to mark this node as draining.
  virtual void announce_drain() = 0;

  /// Mergers pass on each frame that they do not know, so that nodes can fetch this view while no coordinator
  /// is reachable. Returns false if the frame is not a directory request.
  virtual bool serve_cached_view(Link& link, const Frame& frame) = 0;

  bool is_blocked(BlockKind kind, const std::string& name) const {
    return get_blocks().contains({kind, name});
  }
  std::optional<std::string> find_token_refusal(const TokenVerdict& verdict) const {
    return tracksplit::find_token_refusal(verdict, get_blocks());
  }
  const NodeEntry* find_node(NodeId id) const {
    const auto found = get_nodes().find(id);
    return found == get_nodes().end() ? nullptr : &found->second;
  }
  bool is_node_avoided(NodeId id) const {
    const NodeEntry* node = find_node(id);
    return node != nullptr && node->is_avoided;
  }
  bool is_self_avoided() const { return is_node_avoided(get_self_id()); }
  bool is_node_lost(NodeId id) const {
    const NodeEntry* node = find_node(id);
    return node != nullptr ? node->state == NodeState::lost
                           : get_blocks().contains(make_lost_merger_block(id));
  }
  const ChannelEntry* find_channel(ChannelId id) const {
    const auto found = get_channels().find(id);
    return found == get_channels().end() ? nullptr : &found->second;
  }
};

}  // namespace tracksplit
