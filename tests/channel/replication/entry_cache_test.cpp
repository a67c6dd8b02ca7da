#include "channel/replication/entry_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace tracksplit {
namespace {

/// The term identifies the entry. Some payloads are large enough to be shared rather than copied.
LogEntry make_entry(uint32_t id) {
  return {Term{id}, DecisionRecord{.payload = Bytes::copy_from(std::string(id % 7 * 400, 'x'))}};
}

std::vector<uint32_t> list_ids(const EncodedEntries& entries) {
  std::vector<uint32_t> ids;
  for (const LogEntry& entry : decode_entries(entries)) ids.push_back(to_integer(entry.term));
  return ids;
}

TEST(EntryCacheTest, PrependsOnlyBlocksThatReachItsEntries) {
  EntryCache cache(LogIndex{3});
  for (const uint32_t id : {3, 4}) cache.append(make_entry(id));
  const std::vector entries{make_entry(1), make_entry(2), make_entry(3)};
  cache.prepend(LogIndex{1}, {encode_entries(std::span(entries).first(1))});
  EXPECT_EQ(cache.get_first_index(), LogIndex{3});
  cache.prepend(LogIndex{1}, {encode_entries(entries)});
  EXPECT_EQ(list_ids(cache.get_entries(LogIndex{1}, SIZE_MAX)), (std::vector<uint32_t>{1, 2, 3, 4}));
}

TEST(EntryCacheTest, CompactionKeepsTheNewestBlocksThatFit) {
  EntryCache cache(LogIndex{1});
  for (const uint32_t id : {3, 10, 17, 24, 31}) cache.append(encode_entries(std::array{make_entry(id)}));
  const size_t block_size = cache.get_entries(LogIndex{5}, SIZE_MAX).bytes.size();
  cache.compact_before(LogIndex{4}, 2 * block_size);
  ASSERT_EQ(cache.get_first_index(), LogIndex{2});
  EXPECT_EQ(list_ids(cache.get_entries(LogIndex{2}, SIZE_MAX)), (std::vector<uint32_t>{10, 17, 24, 31}));
}

TEST(EntryCacheTest, AgreesWithAPlainListUnderRandomOperations) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  EntryCache cache(LogIndex{});
  std::vector<uint32_t> expected;
  uint32_t next_id{1};
  const auto draw_cached_index = [&] {
    return cache.get_first_index() + random() % (LogIndex{expected.size()} - cache.get_first_index() + 1);
  };
  for (int step = 0; step < 5000; ++step) {
    const auto operation = random() % 20;
    if (operation < 10) {
      cache.append(make_entry(expected.emplace_back(next_id++)));
    } else if (operation < 14) {
      std::vector<LogEntry> entries(random() % 5);
      for (LogEntry& entry : entries) entry = make_entry(expected.emplace_back(next_id++));
      cache.append(encode_entries(entries));
    } else if (operation == 14) {
      expected.resize(to_integer(draw_cached_index()));
      cache.truncate(LogIndex{expected.size()});
    } else if (operation == 15) {
      const LogIndex index = draw_cached_index();
      cache.drop_before(index);
      ASSERT_LE(cache.get_first_index(), index);
    } else {
      const LogIndex index = draw_cached_index();
      ASSERT_EQ(list_ids(cache.get_entries(index, SIZE_MAX)),
                std::vector(expected.begin() + static_cast<ptrdiff_t>(index), expected.end()));
    }
    ASSERT_EQ(cache.get_end_index(), LogIndex{expected.size()});
  }
}

TEST(EntryCacheTest, StopsAtTheFirstBlockBoundaryBeyondMaxSize) {
  EntryCache cache(LogIndex{1});
  for (const uint32_t id : {1, 8, 15}) cache.append(encode_entries(std::vector{make_entry(id)}));
  EXPECT_EQ(list_ids(cache.get_entries(LogIndex{1}, 600)), (std::vector<uint32_t>{1, 8}));
}

TEST(EntryCacheTest, TruncationBeforeTheCacheMovesItsEnd) {
  EntryCache cache(LogIndex{10});
  cache.append(make_entry(1));
  cache.truncate(LogIndex{4});
  EXPECT_EQ(cache.get_first_index(), LogIndex{4});
  EXPECT_EQ(cache.get_end_index(), LogIndex{4});
}

}  // namespace
}  // namespace tracksplit
