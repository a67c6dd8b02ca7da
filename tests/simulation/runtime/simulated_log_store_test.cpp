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
  const WriteTicket ticket = append(1, 1, 3);
  EXPECT_LT(store->get_synced_ticket(), ticket);
  simulation.run_for(10ms);
  EXPECT_EQ(store->get_synced_ticket(), ticket);
  append(4, 1, 2);
  store.emplace(host, disk);
  EXPECT_EQ(store->take_stored_replicas().at(0).last_index, 3);
}

TEST_F(SimulatedLogStoreTest, ReadOmitsEntriesThatAreDiscardedOrBelowTheBase) {
  append(1, 1, 5);
  store->write_state(channel, {.base = {.last_removed = {1, 1}}});
  simulation.run_for(10ms);
  EXPECT_EQ(count_readable_entries(1), 0);
  append(4, 2, 3);
  EXPECT_EQ(count_readable_entries(2), 2);
  EXPECT_EQ(count_readable_entries(2), 5);
}

}  // namespace
}  // namespace tracksplit
