#include "channel/lease/packing_model.h"

#include <algorithm>
#include <array>

namespace tracksplit {

int64_t PackingMeasure::measure_processor(int64_t limit_microcores, int64_t max_track_count) const {
  const int64_t space = unit == Unit::slots ? limit_microcores / size_microcores
                                            : std::max<int64_t>(limit_microcores - size_microcores + 1, 0);
  return max_track_count == 0 ? space : std::min(space, max_track_count * measure_track(size_microcores));
}

int64_t PackingMeasure::measure_track(int64_t cost_microcores) const {
  return unit == Unit::slots ? (cost_microcores + size_microcores - 1) / size_microcores : cost_microcores;
}

std::optional<uint64_t> find_unplaceable_cost(
    const TrackCounts& tracks, int64_t max_limit_microcores,
    const std::function<PoolSpace(const PackingMeasure&)>& measure_pool) {
  for (auto entry = tracks.rbegin(); entry != tracks.rend() && entry->first > 0; ++entry) {
    const auto cost = static_cast<int64_t>(entry->first);
    if (cost > max_limit_microcores) return cost;
    const auto proves_free_processor = [&](const PackingMeasure& measure) {
      const PoolSpace space = measure_pool(measure);
      // However large a track is, it blocks only one processor.
      const auto measure_track = [&](uint64_t track_cost) {
        return std::min(measure.measure_track(static_cast<int64_t>(track_cost)), space.max_per_processor);
      };
      int64_t blocked_space = -measure_track(cost);
      for (auto other = tracks.find(cost); other != tracks.end(); ++other)
        blocked_space += other->second * measure_track(other->first);
      return blocked_space < space.total;
    };
    const int64_t max_slot_size = max_limit_microcores / (max_limit_microcores / cost);
    const auto max_similar_cost = static_cast<int64_t>(std::prev(tracks.upper_bound(max_slot_size))->first);
    using enum PackingMeasure::Unit;
    const std::array<PackingMeasure, 4> measures{
        {{microcores, cost}, {slots, cost}, {slots, max_similar_cost}, {slots, max_slot_size}}};
    if (std::ranges::none_of(measures, proves_free_processor)) return cost;
  }
  return std::nullopt;
}

}  // namespace tracksplit
