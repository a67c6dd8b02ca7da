#include "channel/lease/duplicate_selection.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

using testing::ElementsAre;

TEST(DuplicateSelection, TakesTheMostWatchedChannelsWithEnoughViewersPerCore) {
  const std::vector<ChannelAudience> channels{{4}, {30}, {10}, {20}, {400, 4'500'000}, {50, 450'000}};
  EXPECT_THAT(select_duplicates(channels, {}, 0), ElementsAre(false, true, true, true, false, true));
  EXPECT_THAT(select_duplicates(channels, {.max_count = 2}, 0),
              ElementsAre(false, true, false, false, false, true));
}

TEST(DuplicateSelection, KeepsADuplicateAgainstASlightlyLargerAudience) {
  const std::vector<ChannelAudience> channels{{100, 0, true}, {120}};
  EXPECT_THAT(select_duplicates(channels, {.max_count = 1}, 0), ElementsAre(true, false));
}

TEST(DuplicateSelection, BusyMergerStartsNoneAndThenHalvesThem) {
  const std::vector<ChannelAudience> channels{{10, 0, true}, {20, 0, true}, {90}};
  EXPECT_THAT(select_duplicates(channels, {}, 0.5F), ElementsAre(true, true, false));
  EXPECT_THAT(select_duplicates(std::span(channels).first(2), {}, 0.7F), ElementsAre(false, true));
}

}  // namespace
}  // namespace tracksplit
