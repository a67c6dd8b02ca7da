#pragma once

#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/progress_tracker.h"

namespace tracksplit {

/// Whether another merger has room for the replica of `channel` on `source`.
bool can_move_replica(const ClusterState& state, const ChannelEntry& channel, NodeId source);

/// Finds the channels that fall behind because of an overloaded node, and chooses those that must leave it:
/// the newest. A channel is ended only if it cannot move.
class LoadShedder {
 public:
  struct PublisherMove {
    NodeId ingest = NodeId::none;
    MovePublisher message;
  };
  struct Actions {
    std::vector<PublisherMove> moves;
    /// With the reason for the publisher.
    std::map<ChannelId, std::string> ended_channels;
  };

  explicit LoadShedder(ClusterState& state) : state_(state) {}

  void add_progress(NodeId ingest, const std::vector<ChannelProgress>& channels, Instant now);
  /// Call it a few times per second. Speeds need a finer `now` than that of ClusterState.
  Actions plan_actions(Instant now);

 private:
  using Channels = std::vector<const ChannelEntry*>;
  /// A period in which a node has been too slow for its channels.
  struct Shortage {
    Instant start_time;
    Instant last_time;
  };
  /// A channel that was ended or moved so recently that the speed of the others does not show it yet.
  struct Removal {
    NodeId ingest = NodeId::none;
    Instant time;
  };

  bool has_lost_capacity(NodeId node) const;
  /// Returns the channels that can be no faster than `node`, the newest first, with those of removals_.
  Channels list_limited_channels(const NodeEntry& node) const;
  /// Records that `node` is too slow now. Returns true if that is not a transient.
  bool confirm_shortage(NodeId node, double speed);
  void reduce_node_load(const NodeEntry& node, Channels channels, Actions& actions);

  ClusterState& state_;
  ProgressTracker progress_;
  std::map<NodeId, Shortage> shortages_;
  std::map<ChannelId, Removal> removals_;
};

}  // namespace tracksplit
