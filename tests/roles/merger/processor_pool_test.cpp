#include "roles/merger/processor_pool.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(ProcessorWindowTest, FewMergersUseTwelveProcessors) { EXPECT_EQ(compute_window_size(12, 4), 12); }

TEST(ProcessorWindowTest, ManyMergersUseFewerProcessorsEach) {
  EXPECT_EQ(compute_window_size(200, 300), 8);
  EXPECT_EQ(compute_window_size(60, 246), 6);
}

TEST(ProcessorWindowTest, ThreeMergersShareEachProcessorOfALargePool) {
  EXPECT_EQ(compute_window_size(400, 10), 120);
}

}  // namespace
}  // namespace tracksplit
