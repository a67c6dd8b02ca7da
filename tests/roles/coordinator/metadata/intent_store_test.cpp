#include "roles/coordinator/metadata/intent_store.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tracksplit {
namespace {

IntentStore make_store(const char* key = "key") { return {{}, RecordSigner(key)}; }

std::vector<StoreWrite> take_all_writes(IntentStore& store) {
  std::vector<StoreWrite> writes;
  while (store.has_changes()) store.take_writes(writes, 1);
  return writes;
}

TEST(IntentStoreTest, CopiesMergeToTheNewestRecordInAnyOrder) {
  IntentStore source = make_store();
  std::vector<IntentRecord> copies;
  // The clock steps back between the writes.
  for (const auto& [value, time] : {std::pair<std::optional<std::string>, Duration>("first", 30s),
                                    {"second", 20s},
                                    {std::nullopt, 10s}}) {
    source.write_value("show/news", value, time);
    copies.push_back(source.get_records().at("show/news"));
  }
  std::array<size_t, 3> order{0, 1, 2};
  do {
    IntentStore store = make_store();
    for (const size_t index : order) store.merge_record(copies[index]);
    EXPECT_EQ(store.get_records(), source.get_records());
    EXPECT_EQ(store.find_value("show/news"), nullptr);
    store.write_value("show/news", "third", 0s);
    EXPECT_FALSE(store.merge_record(copies.back()));
    EXPECT_EQ(store.find_value("show/news")->value, "third");
  } while (std::ranges::next_permutation(order).found);
}

TEST(IntentStoreTest, WritersWithTheSameTimestampConverge) {
  IntentStore left = make_store();
  IntentStore right = make_store();
  left.write_value("show/news", "left", 1s);
  right.write_value("show/news", "right", 1s);
  const IntentRecord copy = left.get_records().at("show/news");
  left.merge_record(right.get_records().at("show/news"));
  right.merge_record(copy);
  EXPECT_EQ(left.get_records(), right.get_records());
}

TEST(IntentStoreTest, ForgedCopiesHaveNoValidSignature) {
  IntentStore source = make_store();
  source.write_value("show/news", "", 1s);
  const IntentRecord record = source.get_records().at("show/news");
  const std::function<void(IntentRecord&)> edits[] = {
      [](IntentRecord& copy) { copy.key = "show/sport"; }, [](IntentRecord& copy) { ++copy.timestamp; },
      [](IntentRecord& copy) { copy.value = "other"; }, [](IntentRecord& copy) { copy.value.reset(); },
      [](IntentRecord& copy) { copy.signature.clear(); }};
  for (const auto& edit_copy : edits) {
    IntentRecord copy = record;
    edit_copy(copy);
    EXPECT_FALSE(make_store().has_valid_signature(copy));
  }
  EXPECT_FALSE(make_store("other").has_valid_signature(record));
  EXPECT_TRUE(make_store().has_valid_signature(record));
}

TEST(IntentStoreTest, StoredRecordsOutlastTheKeyAndTheClock) {
  IntentStore store = make_store();
  store.write_value("show/news", "first", 1h);
  IntentStore next(take_all_writes(store), RecordSigner("other"));
  EXPECT_EQ(next.get_records(), store.get_records());
  EXPECT_FALSE(next.has_changes());
  next.renew_signatures();
  EXPECT_TRUE(next.has_valid_signature(*next.find_value("show/news")));
  EXPECT_TRUE(next.has_changes());
  next.write_value("show/news", "second", 1s);
  EXPECT_GT(next.find_value("show/news")->timestamp, store.find_value("show/news")->timestamp);
}

TEST(IntentStoreTest, OnlyTheOldestTombstonesAreDropped) {
  IntentStore store;
  store.write_value("show/kept", "value", 0s);
  for (size_t index = 0; index <= IntentStore::max_tombstone_count; ++index)
    store.write_value("show/" + std::to_string(index), std::nullopt, 0s);
  EXPECT_EQ(store.get_records().size(), IntentStore::max_tombstone_count + 1);
  EXPECT_FALSE(store.get_records().contains("show/0"));
  EXPECT_NE(store.find_value("show/kept"), nullptr);
  EXPECT_EQ(std::ranges::count(take_all_writes(store), "", &StoreWrite::value), 1);
}

TEST(IntentStoreTest, CapacityCountsAReplacedValueOnce) {
  IntentStore store;
  store.write_value("show/news", std::string(IntentStore::max_total_size, ' '), 0s);
  EXPECT_TRUE(store.has_capacity("show/news", IntentStore::max_total_size));
  EXPECT_FALSE(store.has_capacity("show/sport", 1));
  store.write_value("show/news", std::nullopt, 0s);
  EXPECT_TRUE(store.has_capacity("show/sport", 1));
}

}  // namespace
}  // namespace tracksplit
