#include "roles/processor/unreserved_load.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(UnreservedLoad, CountsAnExcessOnlyWhileItHasLastedThreeSeconds) {
  UnreservedLoad load;
  for (Duration time{}; time < 3s; time += load_report_interval) {
    EXPECT_EQ(load.get_microcores(), 0);
    load.add_sample(1'500'000, 950'000);
  }
  EXPECT_NEAR(load.get_microcores(), 500'000, 1);
  load.add_sample(990'000, 950'000);
  EXPECT_EQ(load.get_microcores(), 0);
}

}  // namespace
}  // namespace tracksplit
