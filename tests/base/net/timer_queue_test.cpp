#include "base/net/timer_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/random.h"

namespace tracksplit {
namespace {

TEST(TimerQueueTest, ExpiresInDeadlineOrderAfterRestartsAndCancellations) {
  TimerQueue queue;
  Random random(1);
  std::vector<std::optional<Instant>> deadlines(200);
  std::vector<std::unique_ptr<Timer>> timers;
  timers.reserve(deadlines.size());
  std::vector<Instant> actual;
  for (auto& deadline : deadlines)
    timers.push_back(queue.create_timer([&] { actual.push_back(deadline.value()); }));
  for (int step = 0; step < 2000; ++step) {
    const size_t index = random.draw_index(timers.size());
    if (random.draw_boolean(0.3)) {
      deadlines[index].reset();
      timers[index]->cancel();
    } else {
      deadlines[index] = Instant(random.draw_duration(0s, 1s));
      timers[index]->start_at(*deadlines[index]);
    }
  }
  std::vector<Instant> expected;
  for (const auto& deadline : deadlines) {
    if (deadline) expected.push_back(*deadline);
  }
  std::ranges::sort(expected);
  queue.run_expired(Instant(1s));
  EXPECT_EQ(actual, expected);
}

TEST(TimerQueueTest, PostponesATimerThatKeepsRestartingItself) {
  TimerQueue queue;
  std::unique_ptr<Timer> timer = queue.create_timer([&] { timer->start_at({}); });
  timer->start_at({});
  queue.run_expired({});
  EXPECT_EQ(queue.get_next_deadline(), Instant(1us));
}

TEST(TimerQueueTest, CallbackMayDestroyItsTimer) {
  TimerQueue queue;
  std::string result;
  std::unique_ptr<Timer> timer = queue.create_timer([&, text = std::string(100, 'x')] {
    timer.reset();
    result = text;
  });
  timer->start_at({});
  queue.run_expired({});
  EXPECT_EQ(result, std::string(100, 'x'));
}

}  // namespace
}  // namespace tracksplit
