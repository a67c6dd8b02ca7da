#include "roles/ingest/refusal_counter.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

TEST(RefusalCounterTest, InvalidTokenCannotNameAChannel) {
  RefusalCounter counter;
  for (const char* channel : {"news", "sport"}) counter.add_refusal(channel, RefusalCause::invalid_token);
  EXPECT_THAT(counter.take_refusals(),
              testing::ElementsAre(PublisherRefusal{"", RefusalCause::invalid_token, 2}));
  EXPECT_THAT(counter.take_refusals(), testing::IsEmpty());
}

TEST(RefusalCounterTest, ExcessNamesAreCountedTogether) {
  RefusalCounter counter;
  for (size_t index = 0; index < RefusalCounter::max_name_count + 500; ++index)
    counter.add_refusal(std::to_string(index), RefusalCause::unauthorized);
  const std::vector<PublisherRefusal> refusals = counter.take_refusals();
  ASSERT_THAT(refusals, testing::SizeIs(RefusalCounter::max_name_count + 1));
  EXPECT_EQ(refusals.front().channel, "0");
  EXPECT_EQ(refusals.back(), (PublisherRefusal{"", RefusalCause::unauthorized, 500}));
}

}  // namespace
}  // namespace tracksplit
