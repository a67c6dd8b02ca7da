#include "roles/edge/edge_capacity.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace tracksplit {
namespace {

constexpr double seconds_per_write = 4e-6;
constexpr double seconds_per_byte = 0.6e-9;
/// The rest of each core is for keyframes and joins.
constexpr double max_core_utilization = 0.8;
/// The estimate counts as much as a measurement of this many cores. Otherwise the fixed cost of a nearly
/// empty edge would be taken for the cost of its few viewers.
constexpr double estimate_weight = 0.05;
constexpr size_t max_sample_count = 3s / EdgeCapacity::sampling_interval;
constexpr size_t saturated_sample_count = 1s / EdgeCapacity::sampling_interval;
/// The viewers of a failed edge spread over the few edges that each of them knows.
constexpr size_t max_sharing_edge_count = 8;

}  // namespace

double estimate_viewer_cost(const StreamRate& rate, Duration write_interval) {
  const Duration write_period = rate.frame_interval * (1 + write_interval / rate.frame_interval);
  return seconds_per_write * (1.0s / write_period) + seconds_per_byte * rate.bytes_per_second;
}

void EdgeCapacity::add_sample(const Sample& sample) {
  samples_.push_back(sample);
  if (samples_.size() > max_sample_count) samples_.pop_front();
}

double EdgeCapacity::predict_load(double coalesced_demand) const {
  std::vector<double> core_counts;
  for (const Sample& sample : samples_) {
    // A much smaller audience says little about the present one.
    if (sample.demand < samples_.back().demand / 2) continue;
    const double scale = (sample.used_cores + estimate_weight) / (sample.demand + estimate_weight);
    core_counts.push_back(sample.used_cores + scale * (coalesced_demand - sample.demand));
  }
  if (core_counts.empty()) core_counts.push_back(coalesced_demand);
  // The backlogs of joining viewers only add to a sample, so a low one counts. The lowest would admit more
  // viewers at each lull of a noisy machine.
  const auto chosen = core_counts.begin() + core_counts.size() / 3;
  std::ranges::nth_element(core_counts, chosen);
  return std::max(*chosen, 0.0) / (max_core_utilization * core_count_);
}

bool EdgeCapacity::is_saturated() const {
  return std::cmp_equal(
      std::ranges::count_if(samples_ | std::views::reverse | std::views::take(saturated_sample_count),
                            &Sample::is_saturated),
      saturated_sample_count);
}

double EdgeCapacity::get_admission_limit(size_t edge_count) {
  // A single edge keeps the smallest reserve, for its own viewers when they reconnect.
  const size_t sharing_count =
      edge_count < 2 ? max_sharing_edge_count : std::min(edge_count, max_sharing_edge_count);
  return 1 - 1.0 / static_cast<double>(sharing_count);
}

}  // namespace tracksplit
