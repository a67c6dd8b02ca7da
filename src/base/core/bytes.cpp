#include "base/core/bytes.h"

#include <algorithm>
#include <new>

namespace tracksplit {

Bytes Bytes::allocate(size_t size) {
  Bytes result;
  if (size == 0) return result;
  result.block_ = new (::operator new(sizeof(Block) + size)) Block;
  result.data_ = reinterpret_cast<uint8_t*>(result.block_ + 1);
  result.size_ = size;
  return result;
}

Bytes Bytes::copy_from(std::span<const uint8_t> source) {
  Bytes result = allocate(source.size());
  // GCC 12 compiles std::ranges::copy of constant bytes to a loop over single bytes.
  std::copy_n(source.data(), source.size(), result.data_);
  return result;
}

Bytes Bytes::copy_from(std::string_view source) {
  return copy_from(std::span(reinterpret_cast<const uint8_t*>(source.data()), source.size()));
}

void Bytes::free_block(Block* block) { ::operator delete(block); }

}  // namespace tracksplit
