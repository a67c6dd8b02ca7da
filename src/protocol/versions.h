#pragma once

// The three formats evolve separately; docs/internals/formats.md says when each version changes.

#include <cstdint>

namespace tracksplit {

inline constexpr uint16_t client_protocol_version = 1;

inline constexpr uint16_t peer_protocol_version = 2;
/// There is no upper bound: of two nodes, the newer one decides whether they can work together.
inline constexpr uint16_t min_peer_protocol_version = 2;

/// Of a data directory. Every earlier version opens; a later one is refused.
inline constexpr uint16_t stored_format_version = 2;

}  // namespace tracksplit
