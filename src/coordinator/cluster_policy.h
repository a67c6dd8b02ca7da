#pragma once

#include "coordinator/pipeline.h"

namespace tracksplit {

/// The part of the cluster configuration that the active coordinator applies.
struct ClusterPolicy {
  std::vector<PipelineConfig> pipelines{make_synthetic_pipeline()};
  Duration retention = 60s;
  /// The share of each processor pool that admission keeps free, from 0 to below 1. The pool's largest node
  /// is kept free if that is more.
  double headroom_fraction = 0;
  /// The replicas of a merger that has been silent for this long move to other mergers.
  Duration repair_delay = 1500ms;
  /// A merger that has been silent for this long is declared lost; any other node is removed.
  Duration lost_timeout = 10min;
};

}  // namespace tracksplit
