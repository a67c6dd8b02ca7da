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
  EXPECT_EQ(load.get_microcores(), 550'000);
  load.add_sample(950'000, 950'000);
  EXPECT_EQ(load.get_microcores(), 0);
}

TEST(UnreservedLoad, AdmissionToleratesOnlyASmallError) {
  UnreservedLoad load;
  for (Duration time{}; time < 3s; time += load_report_interval) load.add_sample(1'040'000, 1'000'000);
  EXPECT_NEAR(load.get_excess_microcores(), 15'000, 1);
  load.add_sample(1'020'000, 1'000'000);
  EXPECT_EQ(load.get_excess_microcores(), 0);
  EXPECT_EQ(load.get_microcores(), 20'000);
}

}  // namespace
}  // namespace tracksplit
