#include "base/net/fork_join_pool.h"

#include <gmock/gmock.h>

#include <latch>

namespace tracksplit {
namespace {

TEST(ForkJoinPoolTest, EachIndexRunsOnceInEveryRun) {
  ForkJoinPool pool(4);
  for (size_t count = 0; count < 2000; count += 7) {
    std::vector<int> call_counts(count);
    pool.run_tasks(count, [&](size_t index, size_t /*thread_index*/) { ++call_counts[index]; });
    ASSERT_THAT(call_counts, testing::Each(1));
  }
}

TEST(ForkJoinPoolTest, LargeRunUsesSeveralThreads) {
  ForkJoinPool pool(2);
  std::latch both_ends_started(2);
  std::vector<std::thread::id> thread_ids(1000);
  std::vector<size_t> thread_indexes(thread_ids.size());
  pool.run_tasks(thread_ids.size(), [&](size_t index, size_t thread_index) {
    if (index == 0 || index + 1 == thread_ids.size()) both_ends_started.arrive_and_wait();
    thread_ids[index] = std::this_thread::get_id();
    thread_indexes[index] = thread_index;
  });
  EXPECT_NE(thread_ids.front(), thread_ids.back());
  EXPECT_THAT((std::array{thread_indexes.front(), thread_indexes.back()}),
              testing::UnorderedElementsAre(0, 1));
}

}  // namespace
}  // namespace tracksplit
