#include "channel/lease/latency_estimator.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(LatencyEstimator, PauseOfTheProcessorIsNotAttributedToTheStage) {
  LatencyEstimator estimator(2500ms);
  for (int count = 0; count < 20; ++count) estimator.add_sample(4s, Instant());
  EXPECT_EQ(estimator.get_outlier_threshold(), 4s);
  EXPECT_EQ(estimator.get_stage_threshold(), 2500ms);
}

}  // namespace
}  // namespace tracksplit
