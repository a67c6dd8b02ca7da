#include "base/core/checksum.h"

#include <isa-l/crc.h>

namespace tracksplit {

uint32_t compute_checksum(std::span<const uint8_t> bytes, uint32_t previous) {
  if (bytes.empty()) return previous;
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous);
}

}  // namespace tracksplit
