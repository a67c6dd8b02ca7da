#pragma once

#include "app/admin/cluster_client.h"
#include "bench/cue_checker.h"
#include "client/publisher.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/violations.h"

namespace tracksplit {

/// The cues of one channel. They come in turn from its publisher and from an operator, who schedules some
/// ahead and repeats some requests.
class CueWorkload {
 public:
  CueWorkload(Simulation& simulation, SimulatedCluster& cluster, const std::string& channel_name,
              Duration interval, Violations& violations);

  /// Call it before `unit` is published.
  void send_due_cue(Publisher& publisher, const Unit& unit);
  bench::CueChecker& get_checker() { return checker_; }

 private:
  void submit_cue(const SubmitCue& request);

  Simulation& simulation_;
  const std::string channel_name_;
  const Duration interval_;
  bench::CueChecker checker_;
  ClusterClient client_;
  Duration next_time_{};
  uint64_t cue_count_ = 0;
};

}  // namespace tracksplit
