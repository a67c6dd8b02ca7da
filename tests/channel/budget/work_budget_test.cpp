#include "channel/budget/work_budget.h"

#include <gtest/gtest.h>

#include <map>

namespace tracksplit {
namespace {

constexpr Instant start_time(1h);

/// Asks for `work` every millisecond for 10 s.
int count_starts(OptionalWork work, const LiveLoad& load) {
  WorkBudget budget;
  int count = 0;
  for (Duration time{}; time < 10s; time += 1ms) {
    budget.update_load(start_time + time, load);
    count += budget.try_start(work) ? 1 : 0;
  }
  return count;
}

TEST(WorkBudget, LeavesOnlyAReservedShareOfAResourceForWhichLiveUnitsWait) {
  using enum OptionalWork;
  struct TestCase {
    OptionalWork work;
    LiveLoad load;
    int expected_count;
  };
  const std::vector<TestCase> test_cases{
      {sent_history_chunk, {.loop_utilization = 0.9F}, 10'000},
      {sent_history_chunk, {.loop_delay = 20ms}, 10},
      {fetched_history_chunk, {.disk_delay = 25ms}, 10},
      {head_chunk, {.loop_delay = 10ms}, 250},
      {head_chunk, {.loop_delay = 10ms, .disk_delay = 25ms}, 100},
      {head_chunk, {.disk_delay = 5s}, 40},
      {replay_chunk, {.disk_delay = 25ms}, 100},
      {hedge, {.disk_delay = 5s}, 10'000},
      {hedge, {.loop_delay = 25ms}, 100},
      {move, {.loop_delay = 25ms}, 100},
      {move, {.network_delay = 5ms}, 10'000},
      {move, {.network_delay = 15ms}, 2},
      {sent_history_chunk, {.network_delay = 15ms}, 10},
      {hedge, {.network_delay = 15ms}, 10'000},
      {hedge, {.network_delay = 25ms}, 100},
      {head_chunk, {.network_delay = 1s}, 10'000},
  };
  for (size_t index = 0; index < test_cases.size(); ++index) {
    const auto& [work, load, expected_count] = test_cases[index];
    EXPECT_EQ(count_starts(work, load), expected_count) << index;
  }
}

TEST(WorkBudget, SendsOneHeadAtATimeOnACongestedNetworkUnlessThatOneStalls) {
  WorkBudget budget;
  budget.update_load(start_time, {.network_delay = 15ms});
  const auto first = budget.try_send_head();
  EXPECT_NE(first, nullptr);
  EXPECT_EQ(budget.try_send_head(), nullptr);
  budget.update_load(start_time + 1s, {.network_delay = 15ms});
  EXPECT_NE(budget.try_send_head(), nullptr);
}

TEST(WorkBudget, OneKindOfWorkDoesNotUseTheShareOfAnother) {
  WorkBudget budget;
  budget.update_load(start_time, {.loop_delay = 30ms});
  EXPECT_TRUE(budget.try_start(OptionalWork::move));
  EXPECT_FALSE(budget.try_start(OptionalWork::move));
  EXPECT_TRUE(budget.try_start(OptionalWork::hedge));
  EXPECT_TRUE(budget.try_acknowledge_head(ChannelId{1}));
  EXPECT_EQ(budget.get_loop_pressure(), 1);
}

TEST(WorkBudget, ReservedShareCompletesOneHeadAfterTheOther) {
  WorkBudget budget;
  std::map<uint64_t, int> remaining_counts{{1, 3}, {2, 3}, {3, 3}};
  std::vector<uint64_t> order;
  for (int step = 0; step < 400; ++step) {
    budget.update_load(start_time + step * 10ms, {.disk_delay = 1s});
    const uint64_t channel = step % 3 + 1;
    if (remaining_counts[channel] == 0 || !budget.try_acknowledge_head(ChannelId{channel})) continue;
    --remaining_counts[channel];
    order.push_back(channel);
  }
  EXPECT_EQ(order.size(), 9);
  EXPECT_EQ(std::unique(order.begin(), order.end()) - order.begin(), 3);
}

TEST(WorkBudget, AcknowledgesEveryHeadAtOnceWhileNoLiveUnitWaits) {
  WorkBudget budget;
  budget.update_load(start_time, {});
  for (uint64_t channel = 1; channel <= 3; ++channel)
    EXPECT_TRUE(budget.try_acknowledge_head(ChannelId{channel}));
}

size_t fetch_all_chunks(WorkBudget& budget) {
  std::vector<std::shared_ptr<void>> fetches;
  while (auto fetch = budget.try_fetch_chunk(true)) fetches.push_back(std::move(fetch));
  return fetches.size();
}

TEST(WorkBudget, ConcurrentFetchesGrowUntilTheLoopIsBusy) {
  WorkBudget budget;
  budget.update_load(start_time, {});
  EXPECT_EQ(fetch_all_chunks(budget), 1);
  for (int round = 0; round < 20; ++round) fetch_all_chunks(budget);
  EXPECT_EQ(fetch_all_chunks(budget), 8);
  budget.update_load(start_time, {.loop_utilization = 0.7F});
  EXPECT_EQ(fetch_all_chunks(budget), 1);
}

TEST(WorkBudget, HistoryWithoutASecondCopyGoesFirst) {
  WorkBudget budget;
  budget.update_load(start_time, {.disk_delay = 50ms});
  EXPECT_NE(budget.try_fetch_chunk(false), nullptr);
  budget.update_load(start_time + 990ms, {.disk_delay = 50ms});
  EXPECT_EQ(budget.try_fetch_chunk(true), nullptr);
  budget.update_load(start_time + 1s, {.disk_delay = 50ms});
  EXPECT_EQ(budget.try_fetch_chunk(false), nullptr);
  EXPECT_NE(budget.try_fetch_chunk(true), nullptr);
}

}  // namespace
}  // namespace tracksplit
