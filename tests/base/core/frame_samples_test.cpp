#include "base/core/frame_samples.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(FrameSamplesTest, SamplesTheStatedShareAtAConstantFrameRate) {
  for (const Duration interval : {33'333us, 40'000us, 16'384us}) {
    int sample_count = 0;
    for (int index = 0; index < 128'000; ++index)
      sample_count += is_sampled_frame(ChannelId{7}, SourceTime(index * interval)) ? 1 : 0;
    EXPECT_NEAR(sample_count, 1000, 120) << interval.count();
  }
}

TEST(FrameSamplesTest, KeepsOnlyTheLatestSamples) {
  for (size_t index = 0; index <= max_frame_sample_count; ++index)
    record_frame_sample(FramePoint::edge_received, ChannelId{7}, SourceTime(Duration(index)));
  const std::vector<FrameSample> samples = list_frame_samples();
  ASSERT_EQ(samples.size(), max_frame_sample_count);
  EXPECT_EQ(samples.front().timestamp, SourceTime(1us));
  EXPECT_LE(samples.front().time, samples.back().time);
  EXPECT_TRUE(format_frame_samples().starts_with(R"([["edge_received",7,1,)"));
}

}  // namespace
}  // namespace tracksplit
