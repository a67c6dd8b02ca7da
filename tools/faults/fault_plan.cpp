#include "faults/fault_plan.h"

#include <algorithm>

namespace tracksplit {
namespace {

template <class Value>
void lower_limit(std::optional<Value>& limit, const std::optional<Value>& other) {
  if (other) limit = std::min(limit.value_or(*other), *other);
}

}  // namespace

std::vector<FaultOccurrence> list_fault_occurrences(std::span<const FaultSpec> specs, Duration run_duration) {
  std::vector<FaultOccurrence> occurrences;
  for (size_t spec_index = 0; spec_index < specs.size(); ++spec_index) {
    const Duration interval = specs[spec_index].repeat_interval.value_or(0us);
    for (Duration at = specs[spec_index].at; at <= run_duration; at += interval) {
      occurrences.push_back({at, spec_index});
      if (interval <= 0us || at + interval >= run_duration) break;
    }
  }
  std::ranges::stable_sort(occurrences, {}, &FaultOccurrence::at);
  return occurrences;
}

bool is_condition(FaultAction action) {
  using enum FaultAction;
  return action == pause || action == partition || action == slow || action == fill_disk || action == starve;
}

NodeConditions::NodeConditions(std::span<const FaultSpec* const> specs) {
  for (const FaultSpec* spec : specs) {
    is_paused |= spec->action == FaultAction::pause;
    is_disk_filled |= spec->action == FaultAction::fill_disk;
    if (spec->action == FaultAction::starve) {
      lower_limit(core_count, spec->core_count);
      lower_limit(disk_bandwidth, spec->disk_bandwidth);
      lower_limit(network_bandwidth, spec->network_bandwidth);
      lower_limit(packet_rate, spec->packet_rate);
    }
    if (spec->action == FaultAction::slow) slow_factor = std::max(slow_factor, spec->factor);
    if (spec->action == FaultAction::partition) {
      partition_mode =
          std::max(partition_mode, spec->is_one_way ? PartitionMode::one_way : PartitionMode::two_way);
    }
  }
}

}  // namespace tracksplit
