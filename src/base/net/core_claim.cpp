#include "base/net/core_claim.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "base/core/usable_cores.h"

namespace tracksplit {
namespace {

// Background threads sleep on this counter as a futex. With a condition variable, the foreground would have
// to take a mutex that a preempted background thread may hold.
std::atomic<uint32_t> foreground_thread_count = 0;
std::atomic<uint32_t> background_thread_count = 0;
std::atomic<uint32_t> sleeping_thread_count = 0;

}  // namespace

CoreClaim::CoreClaim(CorePriority priority, size_t thread_count)
    : priority_(priority), thread_count_(thread_count) {
  if (priority_ == CorePriority::foreground) foreground_thread_count += thread_count_;
  if (priority_ == CorePriority::background) background_thread_count += thread_count_;
}

CoreClaim::~CoreClaim() {
  if (priority_ == CorePriority::background) background_thread_count -= thread_count_;
  if (priority_ != CorePriority::foreground) return;
  foreground_thread_count -= thread_count_;
  if (sleeping_thread_count != 0) syscall(SYS_futex, &foreground_thread_count, FUTEX_WAKE_PRIVATE, INT_MAX);
}

bool CoreClaim::yield_to_foreground() const {
  if (priority_ != CorePriority::background || foreground_thread_count == 0) return false;
  const size_t core_count = count_usable_cores();
  const auto deadline = std::chrono::steady_clock::now() + max_yield_time;
  const auto deadline_ns = deadline.time_since_epoch() / 1ns;
  const timespec timeout{.tv_sec = deadline_ns / (1s / 1ns), .tv_nsec = deadline_ns % (1s / 1ns)};
  bool has_slept = false;
  do {
    const uint32_t foreground_count = foreground_thread_count;
    if (foreground_count == 0 || foreground_count + background_thread_count <= core_count) break;
    background_thread_count -= thread_count_;
    ++sleeping_thread_count;
    syscall(SYS_futex, &foreground_thread_count, FUTEX_WAIT_BITSET_PRIVATE, foreground_count, &timeout,
            nullptr, FUTEX_BITSET_MATCH_ANY);
    --sleeping_thread_count;
    background_thread_count += thread_count_;
    has_slept = true;
  } while (std::chrono::steady_clock::now() < deadline);
  return has_slept;
}

}  // namespace tracksplit
