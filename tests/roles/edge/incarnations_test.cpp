#include "adapters/directory/incarnations.h"

#include <gtest/gtest.h>

#include "adapters/directory/directory_view.h"

namespace tracksplit {
namespace {

/// "news" has the timelines {1, 3, 4} and {6, 7}. "sport" has {2, 5}.
class IncarnationsTest : public testing::Test {
 protected:
  IncarnationsTest() {
    for (const uint64_t id : {1U, 3U, 4U}) add_incarnation("news", id, 1);
    for (const uint64_t id : {2U, 5U}) add_incarnation("sport", id, 2);
    for (const uint64_t id : {6U, 7U}) add_incarnation("news", id, 6);
  }

  void add_incarnation(const std::string& name, uint64_t id, uint64_t timeline_start) {
    view.put_channel({.id = ChannelId{id}, .name = name, .timeline_start = ChannelId{timeline_start}});
  }
  static uint64_t get_id(const ChannelEntry* entry) { return entry == nullptr ? 0 : to_integer(entry->id); }

  DirectoryView view;
};

TEST_F(IncarnationsTest, FindsTheNextIncarnationOfTheSameTimeline) {
  EXPECT_EQ(get_id(find_next_incarnation(view, "news", ChannelId{1})), 3);
  EXPECT_EQ(get_id(find_next_incarnation(view, "news", ChannelId{3})), 4);
  EXPECT_EQ(get_id(find_next_incarnation(view, "news", ChannelId{4})), 0);
  EXPECT_EQ(get_id(find_next_incarnation(view, "news", ChannelId{7})), 0);
  EXPECT_EQ(get_id(find_next_incarnation(view, "weather", ChannelId{1})), 0);
}

TEST_F(IncarnationsTest, SkipsRemovedIncarnations) {
  view.erase_channel(ChannelId{1});
  view.erase_channel(ChannelId{3});
  EXPECT_EQ(get_id(find_next_incarnation(view, "news", ChannelId{1})), 4);
}

TEST_F(IncarnationsTest, FindsTheLastContinuationBeforeTheNextBroadcast) {
  EXPECT_EQ(get_id(find_last_continuation(view, "news", ChannelId{1})), 4);
  EXPECT_EQ(get_id(find_last_continuation(view, "news", ChannelId{4})), 0);
}

}  // namespace
}  // namespace tracksplit
