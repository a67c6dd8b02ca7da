#pragma once

#include <mutex>

#include "faults/shim/data_file.h"

namespace tracksplit::shim {

/// Decides whether a file may grow within the node's disk quota. No other file grows while this object
/// exists, so keep it until the change is made. Construct it in a PassThroughScope.
class SpaceReservation {
 public:
  SpaceReservation() = default;
  /// For a write or an allocation of `size` bytes at `offset`.
  SpaceReservation(const DataFile& file, uint64_t offset, uint64_t size);

  bool is_granted() const { return is_granted_; }

 private:
  std::unique_lock<std::mutex> lock_;
  bool is_granted_ = true;
};

}  // namespace tracksplit::shim
