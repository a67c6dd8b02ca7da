#include "base/core/byte_chain.h"

#include <algorithm>

namespace tracksplit {

Bytes ByteChain::join_slices() const {
  if (slices_.size() == 1) return slices_.front();
  Bytes result = Bytes::allocate(size_);
  uint8_t* destination = result.get_writable_data();
  for (const Bytes& slice : slices_) destination = std::copy_n(slice.data(), slice.size(), destination);
  return result;
}

}  // namespace tracksplit
