#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

namespace tracksplit {

/// Identity of a data directory. A node that restarts on an empty directory gets a new one.
enum class NodeId : uint64_t { none = 0 };

/// One incarnation of a channel name. Later incarnations have greater values.
enum class ChannelId : uint64_t { none = 0 };

/// Leadership number of a channel log.
using Term = uint32_t;

/// One-based index of an entry in a channel log.
using LogIndex = uint64_t;

/// Index into ChannelConfig::tracks.
using TrackIndex = uint8_t;

/// Zero-based ordinal of a unit among the logged units of its source. Unlike the publisher's sequence
/// number it has no holes and does not restart with a new publisher session.
using Position = uint64_t;

/// Zero-based ordinal of a bundle, equal in all outputs of an incarnation. It is the viewer's cursor.
using BundleIndex = uint64_t;

/// Fencing token of a lease within one incarnation. The zero epoch marks a fallback.
struct Epoch {
  Term term = 0;
  uint32_t counter = 0;

  auto operator<=>(const Epoch&) const = default;
};

template <class Enum>
  requires std::is_enum_v<Enum>
constexpr auto to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace tracksplit
