#pragma once

#include <memory>
#include <vector>

#include "base/core/bytes.h"

namespace tracksplit {

/// Encoded frames that many connections send.
struct SharedFrames {
  /// Below IOV_MAX, so that one system call takes them all.
  static constexpr size_t max_slice_count = 512;

  void append(const Bytes& slice) {
    slices.push_back(slice);
    size += slice.size();
  }

  std::vector<Bytes> slices;
  size_t size = 0;
};

using SharedFramesPointer = std::shared_ptr<const SharedFrames>;

}  // namespace tracksplit
