#pragma once

#include <compare>
#include <cstdint>

#include "base/core/ordinal.h"

namespace tracksplit {

/// Identity of a data directory. A node that restarts on an empty directory gets a new one.
enum class NodeId : uint64_t { none = 0 };

/// One incarnation of a channel name. Later incarnations have greater values.
enum class ChannelId : uint64_t { none = 0 };

/// Leadership number of a channel log.
enum class Term : uint32_t {};
template <>
inline constexpr bool is_ordinal<Term> = true;

/// One-based index of an entry in a channel log.
enum class LogIndex : uint64_t {};
template <>
inline constexpr bool is_ordinal<LogIndex> = true;

/// Index into ChannelConfig::tracks.
using TrackIndex = uint8_t;

/// Zero-based ordinal of a unit among the logged units of its source. Unlike the publisher's sequence
/// number it has no holes and does not restart with a new publisher session.
enum class Position : uint64_t {};
template <>
inline constexpr bool is_ordinal<Position> = true;

/// Zero-based ordinal of a bundle, equal in all outputs of an incarnation. It is the viewer's cursor.
using BundleIndex = uint64_t;

/// Fencing token of a lease within one incarnation. The zero epoch marks a fallback.
struct Epoch {
  Term term{};
  uint32_t counter = 0;

  auto operator<=>(const Epoch&) const = default;
};

}  // namespace tracksplit
