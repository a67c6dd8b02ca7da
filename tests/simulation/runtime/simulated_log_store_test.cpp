#include "simulation/simulated_log_store.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

constexpr ChannelId channel{7};

class SimulatedLogStoreTest : public testing::Test {
 protected:
  SimulatedLogStoreTest() { store->reset_replica(channel, {}, {}); }

  WriteTicket append(LogIndex first_index, Term term, size_t count) {
    return store->append(channel, first_index,
                         encode_entries(std::vector<LogEntry>(count, {term, EndRecord{}})));
  }
  size_t count_readable_entries(LogIndex first_index) {
    size_t count = SIZE_MAX;
    store->read(channel, first_index, 1 << 20, ReadPriority::urgent,
                [&](const std::vector<LogEntry>& entries) { count = entries.size(); });
    simulation.run_for(10ms);
    return count;
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("host");
  SimulatedDisk disk;
  std::optional<SimulatedLogStore> store{std::in_place, host, disk};
};

TEST_F(SimulatedLogStoreTest, OnlySyncedWritesSurvive) {
  const WriteTicket ticket = append(LogIndex{1}, Term{1}, 3);
  EXPECT_LT(store->get_synced_ticket(), ticket);
  simulation.run_for(10ms);
  EXPECT_EQ(store->get_synced_ticket(), ticket);
  append(LogIndex{4}, Term{1}, 2);
  store.emplace(host, disk);
  EXPECT_EQ(store->take_stored_replicas().at(0).last_index, LogIndex{3});
}

TEST_F(SimulatedLogStoreTest, ReadOmitsEntriesThatAreDiscardedOrBelowTheBase) {
  append(LogIndex{1}, Term{1}, 5);
  store->write_state(channel, {.base = {.last_removed = {Term{1}, LogIndex{1}}}});
  simulation.run_for(10ms);
  EXPECT_EQ(count_readable_entries(LogIndex{1}), 0);
  append(LogIndex{4}, Term{2}, 3);
  EXPECT_EQ(count_readable_entries(LogIndex{2}), 2);
  EXPECT_EQ(count_readable_entries(LogIndex{2}), 5);
}

TEST_F(SimulatedLogStoreTest, ThroughputDelaysSyncsAndReads) {
  store->get_options().bytes_per_second = 100 * get_encoded_size(LogEntry{Term{1}, EndRecord{}});
  const WriteTicket ticket = append(LogIndex{1}, Term{1}, 100);
  simulation.run_for(990ms);
  EXPECT_LT(store->get_synced_ticket(), ticket);
  simulation.run_for(20ms);
  EXPECT_EQ(store->get_synced_ticket(), ticket);
  bool is_read = false;
  store->read(channel, LogIndex{51}, 1 << 20, ReadPriority::urgent, [&](const auto&) { is_read = true; });
  simulation.run_for(490ms);
  EXPECT_FALSE(is_read);
  simulation.run_for(20ms);
  EXPECT_TRUE(is_read);
}

TEST_F(SimulatedLogStoreTest, FullStoreIsCongestedUntilEntriesAreRemoved) {
  store->get_options().capacity = 5 * get_encoded_size(LogEntry{Term{1}, EndRecord{}});
  append(LogIndex{1}, Term{1}, 4);
  append(LogIndex{3}, Term{2}, 2);
  simulation.run_for(10ms);
  EXPECT_FALSE(store->is_congested());
  append(LogIndex{5}, Term{2}, 1);
  simulation.run_for(10ms);
  EXPECT_TRUE(store->is_congested());
  store->write_state(channel, {.base = {.last_removed = {Term{1}, LogIndex{1}}}});
  simulation.run_for(10ms);
  EXPECT_FALSE(store->is_congested());
}

}  // namespace
}  // namespace tracksplit
