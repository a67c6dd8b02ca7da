#pragma once

// The values of FrameHeader::version. The two protocols evolve separately; docs/internals/formats.md says
// when each version changes.

#include <cstdint>

namespace tracksplit {

inline constexpr uint16_t client_protocol_version = 1;

inline constexpr uint16_t peer_protocol_version = 5;
/// There is no upper bound: of two nodes, the newer one decides whether they can work together.
inline constexpr uint16_t min_peer_protocol_version = 5;

}  // namespace tracksplit
