#pragma once

// The model that admission and placement share. A track may take a processor on which it fits beside the
// tracks that cost at least as much; the smaller ones that then exceed the limit move away by the same rule.
// So a track is unplaceable only if tracks of at least its cost block every processor. The model proves that
// they are too few for that, wherever earlier starts, stops and failures have left them.

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

namespace tracksplit {

/// The number of tracks by their cost in microcores.
using TrackCounts = std::map<uint64_t, int64_t>;

/// A unit of space, in which the tracks that block a processor measure at least as much as the processor.
struct PackingMeasure {
  enum class Unit : uint8_t {
    /// A processor is blocked once less than `size_microcores` is free. This is tight for small tracks.
    microcores,
    /// Tracks are rounded up to slots of `size_microcores`. This is tight for tracks of similar cost.
    slots,
  };

  /// A `max_track_count` of zero is unlimited.
  int64_t measure_processor(int64_t limit_microcores, int64_t max_track_count) const;
  int64_t measure_track(int64_t cost_microcores) const;
  auto operator<=>(const PackingMeasure&) const = default;

  Unit unit = Unit::microcores;
  int64_t size_microcores = 0;
};

/// The results of PackingMeasure::measure_processor over a pool.
struct PoolSpace {
  int64_t total = 0;
  int64_t max_per_processor = 0;
};

/// Returns the highest cost among `tracks` that some placement leaves without a processor.
/// `max_limit_microcores` is the limit of the largest processor.
std::optional<uint64_t> find_unplaceable_cost(
    const TrackCounts& tracks, int64_t max_limit_microcores,
    const std::function<PoolSpace(const PackingMeasure&)>& measure_pool);

}  // namespace tracksplit
