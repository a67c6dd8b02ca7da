#pragma once

#include "faults/fault.h"
#include "simulation/cluster/fault_schedule.h"

namespace tracksplit {

enum class FaultProfile : uint8_t {
  /// Only processors fail, on a calm network, so the limits on resume time and isolation are checked too.
  processors,
  /// Frequent faults of mergers, their disks and their links.
  mergers,
  /// Every fault on every role.
  mixed,
  /// Several mergers lose their disks. Output may be lost, but every channel must continue.
  disk_losses,
  /// Any merger loses its disk, and one also has it rolled back.
  wipes_and_rollbacks,
  /// A fleet with default settings, full payloads and a full retention, whose nodes fail and are replaced
  /// continuously. Enough are always left, so no live viewer may stall.
  churn,
  /// The same fleet, where two replicas of a channel fail at once.
  double_failures,
  /// Mergers or ingests lack CPU time or disk bandwidth for a while. Only the lowest channels may be
  /// suspended,
  /// and no other may stall.
  shortages,
  /// The same shortages, together with every other fault.
  shortages_and_faults,
  /// A run of another profile whose audio stages work in sentences.
  sentences,
  /// A run of another profile whose channels have a playout delay of 8 or 20 s.
  playout_delays,
  /// A run of `double_failures` in which all three replicas get the fault.
  triple_failures,
  /// A run of `double_failures` on links that can hardly carry the channels, with repeated takeovers,
  /// between which publishers change their ingest.
  congested_takeovers,
  /// A run of another profile whose channels get cues.
  cues,
  /// A run of `mixed` in which all coordinators also return with an outdated or empty store.
  restores,
};

/// Indexed by FaultProfile.
inline constexpr std::array<std::string_view, 15> fault_profile_names{
    "processors",           "mergers",   "mixed",           "disk_losses",
    "wipes_and_rollbacks",  "churn",     "double_failures", "shortages",
    "shortages_and_faults", "sentences", "playout_delays",  "triple_failures",
    "congested_takeovers",  "cues",      "restores"};

/// Everything about a run that its seed decides in advance.
struct RunPlan {
  uint64_t seed = 0;
  FaultProfile profile = FaultProfile::mixed;
  NetworkOptions network;
  SimulatedClusterOptions cluster;
  std::vector<WorkloadOptions> workloads;
  FaultOptions faults;
  std::vector<FaultSpec> scripted_faults;
  /// From the start of the publishers to the first and the last possible fault.
  Duration fault_start_time{};
  Duration fault_end_time{};
  /// Whether a gap or an added delay of over 2 s at a live viewer is a violation.
  bool forbids_stalls = false;
};

/// Without `profile`, the seed chooses one.
RunPlan create_run_plan(uint64_t seed, std::optional<FaultProfile> profile = std::nullopt);
std::string describe_run_plan(const RunPlan& plan);

}  // namespace tracksplit
