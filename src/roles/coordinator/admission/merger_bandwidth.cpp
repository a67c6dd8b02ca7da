#include "roles/coordinator/admission/merger_bandwidth.h"

namespace tracksplit {
namespace {

/// A publisher first sends what it has buffered while it waited for its start.
constexpr int64_t start_backlog_factor = 2;
/// An idle disk has no estimate, so its first starts get only what a disk of 10 MB/s carries with a backlog.
constexpr int64_t initial_window_kbps = 40'000;
constexpr int64_t min_initial_window = 4;
/// A disk that has no estimate under load is much faster than that load.
constexpr int64_t unestimated_growth_factor = 5;

int64_t compute_admitted_kbps(uint64_t kbps, int64_t percent = admitted_share_percent) {
  return static_cast<int64_t>(std::min<uint64_t>(kbps, UINT32_MAX)) * percent / 100;
}

int64_t compute_mean_kbps(const MergerUsage& usage) {
  return std::max<int64_t>(usage.demand.kbps / std::max<int64_t>(usage.live_count + usage.starting_count, 1),
                           1);
}

}  // namespace

const char* find_exhausted_share(const ClusterState& state, const NodeEntry& merger,
                                 const ReplicaDemand& demand) {
  const NodeStatus& status = state.get_status(merger.id);
  if (demand.delay_bytes != 0 && std::cmp_greater(status.usage.demand.delay_bytes + demand.delay_bytes,
                                                  state.get_policy().max_delay_memory_size))
    return "merger memory for delays";
  // The first channel is exempt, so that a small merger can still run one.
  if (status.usage.demand.kbps == 0) return nullptr;
  if (status.signal.get_network().is_overloaded() || state.network.is_exhausted())
    return "merger network (measured queueing delay)";
  const int64_t needed_kbps = status.usage.demand.kbps + demand.kbps;
  if (merger.max_kbps != 0 &&
      status.usage.get_reserved_kbps() + demand.kbps >
          compute_admitted_kbps(merger.max_kbps, state.network.get_admitted_percent()))
    return "merger bandwidth";
  if (status.signal.is_disk_bandwidth_confirmed() &&
      needed_kbps > compute_admitted_kbps(status.signal.get_disk_throughput().bandwidth_kbps))
    return "merger disk bandwidth";
  return nullptr;
}

int64_t compute_excess_disk_percent(const NodeStatus& merger) {
  const DiskThroughput& throughput = merger.signal.get_disk_throughput();
  if (!is_disk_loaded(throughput)) return 0;
  const uint64_t needed_kbps = merger.usage.demand.kbps + compute_mean_kbps(merger.usage);
  const auto percent = static_cast<int64_t>(needed_kbps * 100 / throughput.bandwidth_kbps);
  return std::max<int64_t>(percent - admitted_share_percent, 0);
}

int64_t compute_disk_start_window(const NodeStatus& merger) {
  const DiskThroughput& throughput = merger.signal.get_disk_throughput();
  const MergerUsage& usage = merger.usage;
  if (usage.demand.kbps == 0) return INT64_MAX;
  const int64_t mean_kbps = compute_mean_kbps(usage);
  if (throughput.bandwidth_kbps == 0) {
    const int64_t measured_count = usage.live_count - merger.signal.count_unmeasured_starts();
    return std::max(
        {initial_window_kbps / mean_kbps, min_initial_window, unestimated_growth_factor * measured_count});
  }
  // The estimate of a lightly loaded disk may be too low, so unused reservations do not count against it.
  const int64_t used_kbps =
      is_disk_loaded(throughput) ? usage.demand.kbps : static_cast<int64_t>(throughput.write_kbps);
  const int64_t free_kbps = compute_admitted_kbps(throughput.bandwidth_kbps) - used_kbps;
  // Further such reports confirm the estimate, which refuses the start.
  if (is_disk_loaded(merger.load.disk.throughput) && free_kbps < mean_kbps &&
      !merger.signal.is_disk_bandwidth_confirmed())
    return 0;
  return std::max<int64_t>(free_kbps / (start_backlog_factor * mean_kbps), 1);
}

}  // namespace tracksplit
