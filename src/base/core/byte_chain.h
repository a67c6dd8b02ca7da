#pragma once

#include <boost/container/small_vector.hpp>

#include "base/core/bytes.h"

namespace tracksplit {

/// A byte string in several slices, so that concatenation copies no payload.
class ByteChain {
 public:
  void append(Bytes slice) {
    size_ += slice.size();
    if (!slice.empty()) slices_.push_back(std::move(slice));
  }
  void append(const ByteChain& other) {
    for (const Bytes& slice : other.slices_) append(slice);
  }

  size_t size() const { return size_; }
  std::span<const Bytes> get_slices() const { return {slices_.data(), slices_.size()}; }
  /// Copies the content unless it is one slice already.
  Bytes join_slices() const;

 private:
  boost::container::small_vector<Bytes, 1> slices_;
  size_t size_ = 0;
};

}  // namespace tracksplit
