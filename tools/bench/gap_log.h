#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace tracksplit::bench {

/// A time without a frame, or without audio, at one viewer.
struct Gap {
  uint32_t channel_index = 0;
  Duration start{};
  Duration length{};
  /// The address of the edge that ended it.
  std::string edge;
  /// That of the edge before it; empty for a join.
  std::string previous_edge;
  /// See ViewerTrace.
  std::string events;
  uint32_t shard_index = 0;
};

/// A merger that stayed away for long enough to be replaced as a leader.
struct MergerFailure {
  std::string merger;
  Duration time{};
  /// The channels that had a replica there.
  std::set<std::string> channels;
};

/// Keeps each channel's longest gap of each second, so that a report can tell where and when the gaps were.
struct GapLog {
  struct Key {
    uint32_t channel_index = 0;
    int64_t second = 0;

    auto operator<=>(const Key&) const = default;
  };

  /// Returns the new entry, or null if the gap is not listed.
  Gap* add(uint32_t channel_index, Duration start, Duration length, const std::string& edge);
  void merge(const GapLog& other);

  /// Shorter gaps occur in every second, so only their maximum is kept.
  static constexpr Duration min_listed_length = 100ms;

  std::map<Key, Gap> gaps;
  std::optional<Duration> longest_unlisted;
};

/// The longest gaps with and without those of channels that lost two replicas in close succession.
struct DoubleFailureSummary {
  std::set<std::string> channels;
  std::optional<Duration> gap;
  std::optional<Duration> other_gap;
  /// The listed gaps behind `other_gap`.
  std::vector<Gap> other_gaps;
};

/// Two failures within this time are a double failure. Gaps that start within it of the second belong to it.
inline constexpr Duration double_failure_window = 3s;

DoubleFailureSummary summarize_double_failures(const GapLog& log, const std::vector<MergerFailure>& failures);

}  // namespace tracksplit::bench
