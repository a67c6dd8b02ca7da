#include "channel/lease/packing_model.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace tracksplit {

int64_t ProcessorLimit::take_tracks(uint64_t cost_microcores, int64_t count) {
  const auto cost = static_cast<int64_t>(cost_microcores);
  count = std::max<int64_t>(std::min({count, track_count, cost == 0 ? count : microcores / cost}), 0);
  microcores -= count * cost;
  track_count -= count;
  return count;
}

bool PackedProcessor::accepts_track(uint64_t cost_microcores) const {
  ProcessorLimit remaining = limit;
  for (const auto& [cost, count] : tracks) {
    if (cost >= cost_microcores && remaining.take_tracks(cost, count) < count) return false;
  }
  return remaining.take_tracks(cost_microcores, 1) == 1;
}

int64_t PackedProcessor::compute_free_microcores() const {
  int64_t free_microcores = limit.microcores;
  for (const auto& [cost, count] : tracks) free_microcores -= static_cast<int64_t>(cost) * count;
  return free_microcores;
}

bool can_displace_tracks(std::vector<PackedProcessor> processors, size_t target_index,
                         uint64_t cost_microcores) {
  TrackCounts displaced;
  for (PackedProcessor* target = &processors[target_index]; target != nullptr;) {
    ++target->tracks[cost_microcores];
    ProcessorLimit remaining = target->limit;
    for (auto& [cost, count] : target->tracks) {
      const int64_t kept_count = remaining.take_tracks(cost, count);
      if (kept_count < count) displaced[cost] += count - kept_count;
      count = kept_count;
    }
    if (displaced.empty()) return true;
    cost_microcores = displaced.begin()->first;
    if (--displaced.begin()->second == 0) displaced.erase(displaced.begin());
    target = nullptr;
    for (PackedProcessor& processor : processors) {
      if (processor.accepts_track(cost_microcores) &&
          (target == nullptr || processor.compute_free_microcores() > target->compute_free_microcores())) {
        target = &processor;
      }
    }
  }
  return false;
}

int64_t PackingMeasure::measure_processor(const ProcessorLimit& limit) const {
  const int64_t space = unit == Unit::slots ? limit.microcores / size_microcores
                                            : std::max<int64_t>(limit.microcores - size_microcores + 1, 0);
  return std::min(space, limit.track_count * measure_track(size_microcores));
}

int64_t PackingMeasure::measure_track(int64_t cost_microcores) const {
  return unit == Unit::slots ? (cost_microcores + size_microcores - 1) / size_microcores : cost_microcores;
}

std::optional<uint64_t> find_unplaceable_cost(
    const TrackCounts& tracks, const ProcessorLimit& max_limit,
    const std::function<PoolSpace(const PackingMeasure&)>& measure_pool) {
  using enum PackingMeasure::Unit;
  int64_t sum_microcores = 0;
  for (auto entry = tracks.begin(); entry != tracks.end() && entry->first > 0; ++entry) {
    const auto cost = static_cast<int64_t>(entry->first);
    if (cost > max_limit.microcores) return cost;
    sum_microcores += cost * entry->second;
    // Most costs pass this weaker form of the first measure, which needs no loop over the costlier tracks.
    if (sum_microcores - cost < measure_pool({microcores, cost}).total) continue;

    const auto leaves_free_processor = [&](const PackingMeasure& measure) {
      const PoolSpace space = measure_pool(measure);
      // However large a track is, it blocks only one processor.
      const auto measure_track = [&](uint64_t track_cost) {
        return std::min(measure.measure_track(static_cast<int64_t>(track_cost)), space.max_per_processor);
      };
      int64_t blocked_space = -measure_track(cost);
      for (const auto& [other_cost, count] : std::ranges::subrange(tracks.begin(), std::next(entry)))
        blocked_space += count * measure_track(other_cost);
      return blocked_space < space.total;
    };
    // Slots of any size from `cost` on are valid. These sizes waste the least of a processor.
    const int64_t max_slot_size = max_limit.microcores / (max_limit.microcores / cost);
    const std::array<PackingMeasure, 5> measures{
        {{microcores, cost},
         {slots, cost},
         {slots, static_cast<int64_t>(tracks.lower_bound(max_slot_size)->first)},
         {slots, max_slot_size},
         {slots, std::max(cost, max_limit.microcores / max_limit.track_count)}}};
    if (std::ranges::none_of(measures, leaves_free_processor)) return cost;
  }
  return std::nullopt;
}

}  // namespace tracksplit
