#pragma once

#include "protocol/peer/control_messages.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// The channels that were restored from the views of nodes that do not have their configurations. Each of
/// their mergers is asked for its copy before it registers, and the newest copy counts.
class MissingConfigs {
 public:
  explicit MissingConfigs(const ClusterState& state);

  bool awaits_merger(const ClusterState& state, NodeId merger) const;
  void add_copy(ClusterState& state, NodeId merger, ChannelConfigNotice notice) const;
  void record_answer(NodeId merger) { answered_mergers_.insert(merger); }

 private:
  std::set<ChannelId> channels_;
  std::set<NodeId> answered_mergers_;
};

}  // namespace tracksplit
