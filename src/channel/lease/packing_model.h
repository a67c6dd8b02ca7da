#pragma once

// The model that admission and placement share. A track may take a processor on which it fits beside the
// tracks that cost at least as much. The smaller ones that then exceed the limit are displaced, and move away
// by the same rule. So a track is unplaceable only if tracks of at least its cost block every processor.

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

namespace tracksplit {

/// The number of tracks by their cost in microcores, from the highest cost to the lowest.
using TrackCounts = std::map<uint64_t, int64_t, std::greater<>>;

/// What one processor may hold, or can still take.
struct ProcessorLimit {
  int64_t microcores = 0;
  int64_t track_count = 0;

  /// A `max_track_count` of zero is unlimited.
  static ProcessorLimit create(int64_t microcores, int64_t max_track_count) {
    return {microcores, max_track_count == 0 ? INT32_MAX : max_track_count};
  }
  /// Deducts as many of `count` tracks as fit, and returns their number.
  int64_t take_tracks(uint64_t cost_microcores, int64_t count);
};

struct PackedProcessor {
  /// True if such a track fits beside the ones that cost at least as much.
  bool accepts_track(uint64_t cost_microcores) const;
  int64_t compute_free_microcores() const;

  ProcessorLimit limit;
  TrackCounts tracks;
};

/// For placement: true if every track that a new one displaces from `processors[target_index]`, directly or
/// in turn, finds a processor.
bool can_displace_tracks(std::vector<PackedProcessor> processors, size_t target_index,
                         uint64_t cost_microcores);

/// A unit of space, in which the tracks that block a processor measure at least as much as the processor.
struct PackingMeasure {
  enum class Unit : uint8_t {
    /// A processor is blocked once less than `size_microcores` is free. This is tight for small tracks.
    microcores,
    /// Tracks are rounded up to slots of `size_microcores`. This is tight for tracks of similar cost.
    slots,
  };

  int64_t measure_processor(const ProcessorLimit& limit) const;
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

/// For admission: returns the highest cost among `tracks` that might find no processor, wherever starts,
/// stops and failures have left the others. `max_limit` is that of the largest processor.
std::optional<uint64_t> find_unplaceable_cost(
    const TrackCounts& tracks, const ProcessorLimit& max_limit,
    const std::function<PoolSpace(const PackingMeasure&)>& measure_pool);

}  // namespace tracksplit
