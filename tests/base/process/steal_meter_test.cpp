#include "base/process/steal_meter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace tracksplit {
namespace {

TEST(StealMeter, MeasuresTheStolenShareOfTheTimeThatIsNotIdle) {
  const std::filesystem::path path = testing::TempDir() + "stat-" + std::to_string(getpid());
  std::ofstream(path) << "cpu  100 0 100 5000 10 0 0 300 0 0\ncpu0 1 2 3\n";
  StealMeter meter(path);
  std::ofstream(path) << "cpu  130 5 120 9000 90 2 3 340 0 0\ncpu0 1 2 3\n";
  EXPECT_FLOAT_EQ(meter.measure_share(), 0.4F);
  EXPECT_EQ(meter.measure_share(), 0);
  std::filesystem::remove(path);
  EXPECT_EQ(meter.measure_share(), 0);
}

}  // namespace
}  // namespace tracksplit
