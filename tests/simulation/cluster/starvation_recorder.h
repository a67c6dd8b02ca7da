#pragma once

#include "bench/shortage_checker.h"
#include "simulation/cluster/channel_workload.h"

namespace tracksplit {

/// Records when each node had less CPU time or disk bandwidth than planned, and which mergers held each
/// channel.
class StarvationRecorder {
 public:
  void observe_cluster(SimulatedCluster& cluster, std::deque<ChannelWorkload>& workloads, Duration now);
  const std::vector<bench::Starvation>& get_starvations() const { return starvations_; }
  bool has_starved_node() const { return !open_indexes_.empty(); }

 private:
  std::vector<bench::Starvation> starvations_;
  /// By node name, into starvations_.
  std::map<std::string, size_t> open_indexes_;
};

}  // namespace tracksplit
