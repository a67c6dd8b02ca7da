#pragma once

#include <cstdint>
#include <span>

namespace tracksplit {

/// Standard CRC-32C (Castagnoli). Pass the result for the preceding bytes as `previous` to continue it.
uint32_t compute_checksum(std::span<const uint8_t> bytes, uint32_t previous = 0);

}  // namespace tracksplit
