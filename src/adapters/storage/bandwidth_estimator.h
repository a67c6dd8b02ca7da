#pragma once

#include <cstddef>
#include <deque>

#include "protocol/peer/disk_load.h"

namespace tracksplit::storage {

/// Estimates a disk's bandwidth before it is saturated. Noise only lengthens a commit, so the estimate is the
/// highest rate of any commit of the last 3 to 4 s. It is valid only if a commit that is much longer than the
/// disk's latency had nearly that rate, because a larger commit would otherwise be faster.
class BandwidthEstimator {
 public:
  void add_commit(Instant end_time, size_t size, Duration duration);
  DiskThroughput estimate_throughput(Instant now) const;

 private:
  struct Period {
    Instant start_time;
    size_t written_size = 0;
    /// An upper bound of the latency.
    Duration min_duration{};
    uint64_t max_kbps = 0;
    /// The longest commit with nearly `max_kbps`.
    uint64_t long_commit_kbps = 0;
    Duration long_commit_duration{};

    void add_period(const Period& other);
  };

  std::deque<Period> periods_;
};

}  // namespace tracksplit::storage
