#include "base/core/time_slice.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace tracksplit {
namespace {

/// Zero before Linux 6.12.
uint64_t read_time_slice_ns() {
  std::array<uint64_t, 6> attributes{};
  EXPECT_EQ(syscall(SYS_sched_getattr, 0, attributes.data(), sizeof(attributes), 0), 0);
  return attributes[3];
}

TEST(TimeSlice, ShortensOnlyThatOfTheCallingThreadAndKeepsItsNiceValue) {
  const uint64_t default_slice_ns = read_time_slice_ns();
  if (default_slice_ns <= 100'000 || sched_getscheduler(0) != SCHED_OTHER)
    GTEST_SKIP() << "the kernel or the scheduling policy leaves no time slice to shorten";
  std::jthread([&] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, 0, 19), 0);
    request_short_time_slices();
    EXPECT_EQ(read_time_slice_ns(), 100'000);
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), 19);
    std::jthread([&] { EXPECT_EQ(read_time_slice_ns(), default_slice_ns); }).join();
  }).join();
}

}  // namespace
}  // namespace tracksplit
