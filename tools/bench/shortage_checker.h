#pragma once

// Judges which channels a cluster suspended and ended. The benchmark and the simulator share it.

#include <functional>
#include <span>

#include "bench/channel_service.h"
#include "bench/violations.h"
#include "faults/fault.h"

namespace tracksplit::bench {

/// A time in which `node` had less CPU time or disk bandwidth than planned.
struct Starvation {
  std::string node;
  TimeInterval interval;
  Role role = Role::merger;
};

/// Reports each channel that was interrupted while a lower one on the same nodes was served. It also
/// reports a suspension that started although no unit was late or that lasted too long, and an end that came
/// before 10 s of suspension or after the starvations. A full disk justifies such an end only if
/// `has_disk_limit`, which says that the scenario fills a disk or limits its size.
void check_suspensions(std::span<const ChannelService> channels, std::span<const Starvation> starvations,
                       ViolationLog& violations, bool has_disk_limit = false);
/// The part of check_suspensions that judges the end of `channel`, which must have a forced_end_time.
void check_forced_end(ChannelService channel, std::span<const Starvation> starvations,
                      ViolationLog& violations);

/// A control run measures what the remaining capacity carries, so a backlog must not get it through `fault`.
void make_starvation_permanent(FaultSpec& fault);

/// Runs the first `channel_count` channels under permanent starvations, and returns the admitted ones.
using ControlRun = std::function<std::vector<ChannelService>(uint32_t channel_count)>;

/// The survivors are the mean number of served channels while a node was starved and a channel interrupted.
/// Reports if they are less than 70% of a number of channels that `run_control` serves without interruption,
/// or if that run is refused a channel and so shows nothing.
void check_survivor_count(std::span<const ChannelService> channels, std::span<const Starvation> starvations,
                          const ControlRun& run_control, ViolationLog& violations);

}  // namespace tracksplit::bench
