#pragma once

#include <cstdint>

namespace tracksplit {

/// The version of a data directory. Every earlier version opens; a later one is refused.
/// docs/internals/formats.md says when it changes.
inline constexpr uint16_t stored_format_version = 5;

}  // namespace tracksplit
