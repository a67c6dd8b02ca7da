#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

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

  void add_progress(NodeId ingest, const std::vector<ChannelProgress>& channels);
  /// Call it a few times per second.
  Actions plan_actions();

 private:
  struct Sample {
    Instant time;
    /// How much further behind its source the channel is than at its first sample.
    Duration lag{};
  };
  struct DelayedChannel {
    NodeId ingest = NodeId::none;
    std::optional<SourceTime> acknowledged_time;
    std::deque<Sample> samples;
  };
  /// Means over channels.
  struct Progress {
    Duration lag{};
    /// Source time per time: below 1 a channel falls behind, above 1 it catches up.
    double speed = 0;
    /// The same for the older and the newer half of the measurement.
    std::array<double, 2> half_speeds{};
    /// Of the channel that is furthest behind.
    Duration max_lag{};
  };

  /// A period in which a node has been too slow for its channels.
  struct Shortage {
    Instant start_time;
    Instant last_time;
    /// Source time that its channels have advanced since start_time, on average.
    std::chrono::duration<double> progress{};
  };

  bool is_saturated(NodeId node, Duration min_duration) const;
  /// Returns the live channels that can be no faster than `node`, the newest first.
  std::vector<const ChannelEntry*> list_limited_channels(const NodeEntry& node) const;
  Progress measure_progress(const std::vector<const ChannelEntry*>& channels) const;
  bool can_move_replica(const ChannelEntry& channel, NodeId source) const;
  /// Records that `node` is too slow now. Returns its mean speed once that has lasted long enough.
  std::optional<double> confirm_shortage(NodeId node, double speed);
  void reduce_node_load(const NodeEntry& node, Actions& actions);

  ClusterState& state_;
  std::map<ChannelId, DelayedChannel> delayed_channels_;
  std::map<NodeId, Shortage> shortages_;
  /// Until then, the measurements of a node predate the work that left it.
  std::map<NodeId, Instant> next_action_times_;
};

}  // namespace tracksplit
