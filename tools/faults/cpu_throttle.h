#pragma once

#include <sys/types.h>

#include <atomic>
#include <thread>

namespace tracksplit {

/// Limits a process to `core_count` cores while it exists, as a cgroup's CPU quota would but without
/// privileges: it stops the process whenever that has used up its CPU time. The process runs afterwards.
class CpuThrottle {
 public:
  /// Increments `stop_count` whenever it finds the process over its quota.
  CpuThrottle(pid_t process_id, double core_count, std::atomic<uint64_t>& stop_count);

 private:
  std::jthread thread_;
};

}  // namespace tracksplit
