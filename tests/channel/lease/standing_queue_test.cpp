#include "channel/lease/standing_queue.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

TEST(StandingQueue, IgnoresOccasionalWaits) {
  StandingQueue queue;
  for (const Duration wait_time : {90ms, 90ms, 10ms, 90ms, 90ms}) {
    queue.add_result(wait_time, 50ms, 200ms);
    EXPECT_FALSE(queue.should_move(Instant(1h)));
  }
}

TEST(StandingQueue, MovesThatDoNotHelpBecomeRare) {
  StandingQueue queue;
  std::vector<int64_t> move_times_ms;
  for (Duration time = 200ms; time < 20s; time += 200ms) {
    queue.add_result(90ms, 50ms, 200ms);
    if (!queue.should_move(Instant(time))) continue;
    queue.add_move(Instant(time));
    move_times_ms.push_back(time / 1ms);
  }
  EXPECT_THAT(move_times_ms, testing::ElementsAre(600, 1600, 3600, 7600, 15600));
}

}  // namespace
}  // namespace tracksplit
