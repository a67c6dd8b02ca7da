#pragma once

#include "faults/fault.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {

/// Schedules a fault of a benchmark scenario, and its repetitions until `end_time`; both count from now.
/// Throws std::invalid_argument for a fault that is not simulated.
void schedule_scripted_fault(Simulation& simulation, SimulatedCluster& cluster, const FaultSpec& fault,
                             Duration end_time);

}  // namespace tracksplit
