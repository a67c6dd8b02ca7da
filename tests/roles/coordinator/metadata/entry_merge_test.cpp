#include "roles/coordinator/metadata/entry_merge.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

ChannelEntry make_entry() {
  return {.id = ChannelId{1},
          .state = ChannelState::live,
          .placement_version = 1,
          .replicas = {NodeId{1}, NodeId{2}, NodeId{3}},
          .revision = 1};
}

TEST(EntryMergeTest, LaterGenerationWinsAndKeepsTheOperatorsChangesOfTheOtherCopy) {
  ChannelEntry taken_over = make_entry();
  taken_over.generations = {{.term = make_first_term(1)}};
  taken_over.placement_version = 2;
  taken_over.replicas = {NodeId{4}, NodeId{5}};
  ChannelEntry edited = make_entry();
  edited.placement_version = 5;
  edited.revision = 9;
  edited.state = ChannelState::ended;
  edited.is_stopped = edited.is_ended_by_operator = true;
  edited.priority = 3;
  edited.priority_timestamp = 1;
  edited.timeline_limit = SourceTime(1h);
  edited.previous_end.add_replaced_session(7);
  const ChannelEntry merged = merge_entries(taken_over, edited);
  EXPECT_EQ(merged, merge_entries(edited, taken_over));
  EXPECT_EQ(merged, merge_entries(merged, edited));
  EXPECT_EQ(merged.replicas, taken_over.replicas);
  EXPECT_EQ(merged.generations, taken_over.generations);
  EXPECT_EQ(merged.placement_version, 6);
  EXPECT_EQ(merged.state, ChannelState::stopping);
  EXPECT_TRUE(merged.is_stopped && merged.is_ended_by_operator);
  EXPECT_EQ(merged.priority, 3);
  EXPECT_EQ(merged.timeline_limit, SourceTime(1h));
  EXPECT_TRUE(merged.previous_end.has_replaced_session(7));
}

TEST(EntryMergeTest, LogThatAnOutdatedStoreHasGivenUpContinuesOnItsLaterHolders) {
  ChannelEntry moved = make_entry();
  moved.placement_version = 4;
  ChannelEntry abandoned = make_entry();
  abandoned.revision = 9;
  abandoned.state = ChannelState::ended;
  abandoned.is_log_lost = true;
  EXPECT_EQ(merge_entries(abandoned, moved), moved);
}

}  // namespace
}  // namespace tracksplit
