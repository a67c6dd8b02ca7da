#include "channel/lease/lane_deficit.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(LaneDeficit, CountsOnlyWhatTheProcessorLoses) {
  const struct {
    const char* name;
    Duration send_interval;
    Duration result_interval;
    Duration first_excess_latency;
    Duration expected_deficit;
  } cases[] = {{"slow core", 160ms, 170ms, 0ms, 100ms},
               {"still within the declared latency", 160ms, 170ms, -100ms, 0ms},
               {"burst of input", 0ms, 150ms, 0ms, 0ms},
               {"low frame rate and a latency that is declared too low", 320ms, 320ms, 500ms, 0ms}};
  for (const auto& item : cases) {
    LaneDeficit deficit;
    for (int index = 0; index <= 10; ++index) {
      deficit.add_result(item.first_excess_latency + index * (item.result_interval - item.send_interval),
                         160ms, Instant(index * item.result_interval));
    }
    EXPECT_EQ(deficit.get_duration(), item.expected_deficit) << item.name;
  }
}

}  // namespace
}  // namespace tracksplit
