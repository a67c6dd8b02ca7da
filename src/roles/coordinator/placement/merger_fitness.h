#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Decides from the load reports which mergers must give up work. The ReplicaMover moves it.
class MergerFitness {
 public:
  explicit MergerFitness(ClusterState& state) : state_(state) {}

  /// Sets NodeStatus::ineligibility_reason of every merger. Call it before each pass of the mover.
  void update_mergers();

 private:
  /// The load that an overloaded merger may keep.
  struct LoadLimit {
    int64_t weight = 0;
    Instant next_decrease_time;
  };

  const char* find_ineligibility_reason(NodeId merger);
  bool exceeds_load_limit(NodeId merger);

  ClusterState& state_;
  std::map<NodeId, LoadLimit> load_limits_;
};

}  // namespace tracksplit
