#pragma once

#include "faults/fault.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {

/// Starves all nodes of the fault's role, or random ones. Its time counts from now.
void schedule_starvation(Simulation& simulation, SimulatedCluster& cluster, const FaultSpec& fault);

}  // namespace tracksplit
