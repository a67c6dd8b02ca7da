#include "roles/coordinator/events/event_log.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class EventLogTest : public testing::Test {
 protected:
  void commit_events(size_t count, Duration time = 1s) {
    for (size_t index = 0; index < count; ++index) log_.append_event({.time = time, .text = "text"});
    std::vector<StoreWrite> writes;
    log_.take_writes(writes);
    EXPECT_LE(writes.size(), EventLog::max_write_count);
    for (const auto& [key, value] : writes) {
      store_[key] = value;
      if (value.empty()) store_.erase(key);
    }
    log_.handle_commit();
  }

  EventLog load_log() const {
    std::vector<StoreWrite> entries;
    entries.reserve(store_.size());
    for (const auto& [key, value] : store_) entries.push_back({key, value});
    return EventLog(entries);
  }

  std::map<std::string, std::string> store_;
  EventLog log_ = load_log();
};

TEST_F(EventLogTest, PagesThroughCommittedEventsOnly) {
  commit_events(150);
  log_.append_event({});
  const EventPage first = log_.list_events({.cursor = 0});
  const EventPage second = log_.list_events({.cursor = first.next_cursor});
  EXPECT_EQ(first.events.size(), 100);
  EXPECT_TRUE(first.has_more);
  EXPECT_EQ(second.events, log_.list_events({.max_count = 50}).events);
  EXPECT_FALSE(second.has_more || second.has_gap || first.has_gap);
  EXPECT_EQ(log_.list_events({.cursor = second.next_cursor}).next_cursor, second.next_cursor);
}

TEST_F(EventLogTest, RetentionIsBoundedAndAnExpiredCursorReportsAGap) {
  commit_events(5);
  const uint64_t cursor = log_.list_events({}).next_cursor;
  for (int round = 0; round < 30; ++round) {
    commit_events(1001);
    ASSERT_EQ(load_log().get_events(), log_.get_events());
    log_ = load_log();
  }
  EXPECT_EQ(store_.size(), EventLog::max_key_count);
  EXPECT_TRUE(log_.list_events({.cursor = cursor}).has_gap);
}

TEST_F(EventLogTest, CursorAtTheLastDeletedEventHasNoGap) {
  for (size_t index = 0; index < EventLog::max_key_count; ++index) commit_events(EventLog::events_per_key);
  const uint64_t cursor = log_.get_events()[EventLog::events_per_key - 1].id;
  commit_events(1);
  ASSERT_GT(log_.get_events().front().id, cursor);
  EXPECT_GE(log_.get_events().size(), 20'000);
  for (const EventLog& log : {log_, load_log()}) {
    EXPECT_FALSE(log.list_events({.cursor = cursor}).has_gap);
    EXPECT_TRUE(log.list_events({.cursor = cursor - 1}).has_gap);
  }
}

TEST_F(EventLogTest, DeposedCoordinatorKeepsTheCursorOfItsSuccessor) {
  commit_events(5);
  const EventLog deposed_log = load_log();
  commit_events(5, 2s);
  const uint64_t cursor = log_.list_events({}).next_cursor;
  const EventPage page = deposed_log.list_events({.cursor = cursor});
  EXPECT_TRUE(page.events.empty());
  EXPECT_EQ(page.next_cursor, cursor);
  EXPECT_FALSE(page.has_gap);
}

TEST_F(EventLogTest, CursorFromBeforeARollbackGetsTheNewEventsAndAGap) {
  commit_events(5);
  const auto old_store = store_;
  commit_events(50, 2s);
  const uint64_t cursor = log_.list_events({}).next_cursor;
  store_ = old_store;
  log_ = load_log();
  commit_events(3, 3s);
  EXPECT_EQ(log_.list_events({.cursor = cursor}).events.size(), 3);
  EXPECT_TRUE(log_.list_events({.cursor = cursor}).has_gap);
}

}  // namespace
}  // namespace tracksplit
