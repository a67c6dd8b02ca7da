#include "base/core/time_slice.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace tracksplit {
namespace {

/// The kernel's struct sched_attr, which glibc declares only from version 2.41.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

constexpr uint64_t reset_on_fork_flag = 1;
constexpr uint64_t shortest_time_slice_ns = 100'000;

}  // namespace

void request_short_time_slices() {
  // Another policy is the operator's choice, and with the reset flag the request has been made already.
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  const int nice = getpriority(PRIO_PROCESS, 0);
  // Stage programs should keep the default, but the flag would also take a negative nice value from them.
  const SchedulingAttributes attributes{
      .flags = nice < 0 ? 0 : reset_on_fork_flag, .nice = nice, .runtime_ns = shortest_time_slice_ns};
  // A refusal only leaves the default.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace tracksplit
