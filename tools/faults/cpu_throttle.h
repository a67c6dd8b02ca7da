#pragma once

#include <sys/types.h>

#include <thread>

namespace tracksplit {

/// Limits a process to `core_count` cores while it exists, as a cgroup's CPU quota would but without
/// privileges: it stops the process whenever that has used up its CPU time. The process runs afterwards.
class CpuThrottle {
 public:
  CpuThrottle(pid_t process_id, double core_count);

 private:
  std::jthread thread_;
};

}  // namespace tracksplit
