#include "roles/processor/thread_pool.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "base/net/event_loop.h"

namespace tracksplit {
namespace {

struct CallbackTask final : Task {
  void run() override { on_run(); }
  bool is_finished() const override { return !has_next_slice; }
  void complete() override { on_complete(); }

  bool has_next_slice = false;
  std::function<void()> on_run = [] {};
  std::function<void()> on_complete = [] {};
};

class ThreadPoolTest : public testing::Test {
 protected:
  /// Submits a task, and counts its completion.
  void submit_task(
      ThreadPool& pool, Duration cost, Duration delay, std::function<void()> on_run,
      std::function<void()> on_complete = [] {}, Instant rank = {}) {
    auto task = std::make_unique<CallbackTask>();
    task->cost = cost;
    task->delay = delay;
    task->rank = rank;
    task->on_run = std::move(on_run);
    task->on_complete = [this, on_complete = std::move(on_complete)] {
      on_complete();
      if (--outstanding_count == 0) loop.stop();
    };
    ++outstanding_count;
    pool.submit(std::move(task));
  }

  EventLoop loop;
  int outstanding_count = 0;
};

TEST_F(ThreadPoolTest, LongTasksRunInParallel) {
  ThreadPool pool(loop, {.thread_count = 5});
  // Each task returns only when all five are running.
  std::latch started(5);
  std::atomic<int> run_count = 0;
  for (int index = 0; index < 5; ++index) {
    submit_task(pool, 150ms, 0us, [&] {
      started.arrive_and_wait();
      ++run_count;
    });
  }
  loop.run();
  EXPECT_EQ(run_count, 5);
}

TEST_F(ThreadPoolTest, LongTaskDoesNotBlockALaterShortTask) {
  ThreadPool pool(loop, {.thread_count = 2, .inline_budget = 0us});
  std::promise<void> short_task_completion;
  std::future_status status = std::future_status::timeout;
  submit_task(pool, 150ms, 0us, [&] {
    loop.post([&] {
      submit_task(
          pool, 1us, 0us, [] {}, [&] { short_task_completion.set_value(); });
    });
    status = short_task_completion.get_future().wait_for(60s);
  });
  loop.run();
  EXPECT_EQ(status, std::future_status::ready);
}

TEST_F(ThreadPoolTest, EarlierRankTakesTheThreadBetweenSlices) {
  ThreadPool pool(loop, {.thread_count = 1, .inline_budget = 0us});
  auto task = std::make_unique<CallbackTask>();
  CallbackTask& sliced = *task;
  sliced.cost = 150ms;
  sliced.rank = Instant::max();
  sliced.has_next_slice = true;
  // Only the second task lets the first one finish.
  sliced.on_run = [&, is_started = false]() mutable {
    if (!std::exchange(is_started, true))
      loop.post([&] { submit_task(pool, 1ms, 0us, [&] { sliced.has_next_slice = false; }); });
  };
  sliced.on_complete = [&] { loop.stop(); };
  ++outstanding_count;
  pool.submit(std::move(task));
  loop.run();
  EXPECT_EQ(outstanding_count, 1);
}

TEST_F(ThreadPoolTest, DelayHoldsNoThreadAndNeverEndsEarly) {
  ThreadPool pool(loop, {.thread_count = 1, .inline_budget = 0us});
  submit_task(pool, 1us, 1h, [] {});
  --outstanding_count;
  std::chrono::steady_clock::time_point run_time;
  submit_task(
      pool, 1us, 30ms, [&] { run_time = std::chrono::steady_clock::now(); },
      [&] { EXPECT_GE(std::chrono::steady_clock::now() - run_time, 30ms); });
  loop.run();
  EXPECT_EQ(outstanding_count, 0);
}

TEST_F(ThreadPoolTest, TasksStartInRankOrder) {
  ThreadPool pool(loop, {.thread_count = 1, .inline_budget = 0us});
  std::vector<int> order;
  for (const int rank : {3, 1, 4, 2}) {
    submit_task(
        pool, 1us, 0us, [&order, rank] { order.push_back(rank); }, [] {}, Instant(rank * 1ms));
  }
  loop.run();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3, 4));
}

TEST_F(ThreadPoolTest, OnlyShortTasksWithinTheBudgetRunInline) {
  ThreadPool pool(loop, {.thread_count = 2, .inline_budget = 250us});
  const std::thread::id loop_thread = std::this_thread::get_id();
  const std::array costs{240us, 100us, 100us, 100us};
  std::array<bool, costs.size()> has_run_inline{};
  for (size_t index = 0; index < costs.size(); ++index) {
    submit_task(pool, costs[index], 0us,
                [&, index] { has_run_inline[index] = std::this_thread::get_id() == loop_thread; });
  }
  loop.run();
  EXPECT_THAT(has_run_inline, testing::ElementsAre(false, true, true, false));
}

TEST_F(ThreadPoolTest, NoWakeUpIsLostInChainsOfMixedTasks) {
  ThreadPool pool(loop, {.thread_count = 8, .completion_interval = 50us});
  constexpr int task_count = 30'000;
  int submitted_count = 0;
  std::atomic<int> run_count = 0;
  std::function<void()> submit_next = [&] {
    if (submitted_count == task_count) return;
    ++submitted_count;
    submit_task(
        pool, submitted_count % 7 == 0 ? 1ms : 1us, submitted_count % 3 * 20us, [&] { ++run_count; },
        submit_next);
  };
  for (int index = 0; index < 16; ++index) submit_next();
  loop.run();
  EXPECT_EQ(run_count, task_count);
}

}  // namespace
}  // namespace tracksplit
