#pragma once

// A forced takeover continues a channel's log in a new generation; see docs/architecture.md.

#include <optional>
#include <vector>

#include "base/core/identifiers.h"
#include "base/core/unit.h"

namespace tracksplit {

/// The high bits of a Term are the number of its generation, so terms and epochs fence earlier generations.
inline constexpr uint32_t election_bit_count = 20;
inline constexpr uint32_t max_generation_number = (uint32_t{1} << (32 - election_bit_count)) - 1;

/// A log starts in generation zero.
constexpr uint32_t get_generation_number(Term term) { return to_integer(term) >> election_bit_count; }

/// A restored etcd can issue `generation_number` twice. `random` keeps the terms of the two apart.
constexpr Term make_first_term(uint32_t generation_number, uint64_t random = 0) {
  constexpr uint32_t offset_count = uint32_t{1} << (election_bit_count - 2);
  return Term{generation_number << election_bit_count | static_cast<uint32_t>(random % offset_count)};
}

/// A lossy takeover, as viewers see it. A cursor is valid in a log if its incarnation is the channel's id or
/// the `generation` of one of the log's cuts, and it is within the shared bundles of every later cut.
struct OutputCut {
  /// The incarnation in viewers' cursors from then on: GenerationEntry::id.
  ChannelId generation = ChannelId::none;
  /// By output: the bundles before this index are equal on both sides of the cut. Empty if none is.
  std::vector<BundleIndex> shared_bundle_ends;
  /// No earlier generation has released a unit with a later timestamp. Empty if no ingest was sealed.
  std::optional<SourceTime> released_bound;

  bool operator==(const OutputCut&) const = default;
};

/// Acknowledged units from `first_timestamp` up to `end_timestamp` that no reachable node held after a
/// takeover. The timestamps include the session's offset.
struct LostRange {
  Source source = Source::video;
  SourceTime first_timestamp;
  SourceTime end_timestamp;

  bool operator==(const LostRange&) const = default;
};

}  // namespace tracksplit
