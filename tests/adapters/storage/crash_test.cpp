// Random operations, crashes and corruption, compared with an in-memory model of every replica's history.

#include <spdlog/spdlog.h>

#include <map>

#include "adapters/storage/log_fixture.h"

namespace tracksplit::storage {
namespace {

struct ModelReplica {
  ChannelConfig config;
  ReplicaState state;
  /// The entries after the base.
  std::vector<LogEntry> entries;

  LogIndex get_first_index() const { return state.base.last_removed.index + 1; }
};

struct ModelVersion {
  WriteTicket ticket = 0;
  /// Empty if the replica does not exist.
  std::optional<ModelReplica> replica;
  /// A torn append may keep any prefix of at least this many entries.
  size_t min_entry_count = 0;
};

enum class Fault { none, power_loss, corruption };

class CrashTest : public LogFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr size_t channel_count = 5;

  CrashTest() {
    spdlog::set_level(spdlog::level::err);
    options.segment_size = 32 << 10;
    for (uint64_t number = 1; number <= channel_count; ++number) histories[ChannelId{number}].emplace_back();
  }

  size_t draw_below(size_t limit) { return random() % limit; }

  void run_random_operation() {
    // Low channel numbers are rare, so their data stalls and gets relocated.
    const ChannelId channel{1 + std::max({draw_below(channel_count), draw_below(channel_count)})};
    ModelVersion version = histories[channel].back();
    const size_t choice = draw_below(100);
    if (!version.replica || choice == 0) {
      version.replica = {make_config(std::to_string(++last_id)),
                         make_state(Term{last_id}, LogIndex{draw_below(2) * 1000}),
                         {}};
      version.ticket = log->reset_replica(channel, version.replica->config, version.replica->state);
    } else if (choice == 1) {
      log->remove_replica(channel);
      version = {.ticket = UINT64_MAX};
    } else if (choice < 20) {
      advance_base(channel, version);
    } else if (choice < 25) {
      return check_random_read(channel, *version.replica);
    } else {
      return append_entries(channel, std::move(version));
    }
    version.min_entry_count = version.replica ? version.replica->entries.size() : 0;
    add_version(channel, std::move(version));
  }

  void advance_base(ChannelId channel, ModelVersion& version) {
    ModelReplica& replica = *version.replica;
    const size_t removed_count = to_integer(channel) <= 2 ? 0 : draw_below(replica.entries.size() + 1);
    replica.state = make_state(Term{++last_id}, replica.get_first_index() - 1 + removed_count);
    replica.entries.erase(replica.entries.begin(), replica.entries.begin() + removed_count);
    version.ticket = log->write_state(channel, replica.state);
  }

  void append_entries(ChannelId channel, ModelVersion version) {
    auto& entries = version.replica->entries;
    if (draw_below(10) == 0) entries.resize(draw_below(entries.size() + 1));
    const auto added =
        make_entries(last_id + 1, draw_below(6), draw_below(draw_below(20) == 0 ? 12'000 : 600));
    last_id += added.size();
    version.ticket =
        log->append(channel, version.replica->get_first_index() + entries.size(), encode_entries(added));
    version.min_entry_count = entries.size();
    entries.insert(entries.end(), added.begin(), added.end());
    add_version(channel, std::move(version));
  }

  void add_version(ChannelId channel, ModelVersion version) {
    // A removal has no ticket of its own, and is durable with any later write.
    for (auto& [other_channel, history] : histories) {
      history.back().ticket = std::min(history.back().ticket, version.ticket);
    }
    if (version.replica) last_ticket = version.ticket;
    histories[channel].push_back(std::move(version));
  }

  void check_random_read(ChannelId channel, const ModelReplica& replica) {
    if (replica.entries.empty()) return;
    const size_t offset = draw_below(replica.entries.size());
    const auto entries = read_entries(channel, replica.get_first_index() + offset, draw_below(20'000));
    ASSERT_FALSE(entries.empty());
    ASSERT_LE(offset + entries.size(), replica.entries.size());
    ASSERT_TRUE(std::equal(entries.begin(), entries.end(), replica.entries.begin() + offset,
                           is_same_encoding<LogEntry>));
  }

  /// Damages random blocks from `first_address` on, as if their writes had not reached the disk.
  void damage_blocks(LogAddress first_address, size_t mean_block_distance) {
    for (const SegmentId segment : list_segments(options.directory)) {
      for (size_t offset = 0; offset < options.segment_size; offset += block_size) {
        const LogAddress address = make_address(segment.sequence, offset);
        if (address >= first_address && draw_below(mean_block_distance) == 0) {
          corrupt_byte(address + draw_below(draw_below(2) == 0 ? block_size : 100));
        }
      }
    }
  }

  static bool is_match(const std::optional<ModelReplica>& actual, const ModelVersion& version, Fault fault) {
    if (!actual || !version.replica) return !actual && !version.replica;
    const ModelReplica& expected = *version.replica;
    const size_t min_entry_count = fault == Fault::corruption   ? 0
                                   : fault == Fault::power_loss ? version.min_entry_count
                                                                : expected.entries.size();
    return actual->config == expected.config && is_same_encoding(actual->state, expected.state) &&
           actual->entries.size() >= min_entry_count && actual->entries.size() <= expected.entries.size() &&
           std::equal(actual->entries.begin(), actual->entries.end(), expected.entries.begin(),
                      is_same_encoding<LogEntry>);
  }

  ModelReplica load_replica(const StoredReplica& stored) {
    ModelReplica replica{stored.config, stored.state, {}};
    replica.entries = read_all_entries(stored.channel, replica.get_first_index());
    EXPECT_EQ(stored.last_index + 1, replica.get_first_index() + replica.entries.size());
    std::vector<IndexedEntry> expected_structural_entries;
    for (LogIndex index = replica.get_first_index(); const LogEntry& entry : replica.entries) {
      if (entry.is_structural()) expected_structural_entries.push_back({index, entry});
      ++index;
    }
    EXPECT_TRUE(is_same_encoding(stored.structural_entries, expected_structural_entries));
    return replica;
  }

  void restart_and_check(Fault fault) {
    const WriteTicket synced_ticket = log->get_synced_ticket();
    log.reset();
    if (fault == Fault::power_loss) damage_blocks(synced_ticket, 1 + draw_below(4));
    if (fault == Fault::corruption) damage_blocks(0, 60);

    std::map<ChannelId, std::optional<ModelReplica>> recovered;
    for (const StoredReplica& stored : reopen_log()) recovered[stored.channel] = load_replica(stored);
    for (auto& [channel, history] : histories) {
      // Without corruption, the replica is at least as new as its last synced version.
      auto oldest = fault == Fault::corruption ? history.begin() : history.end() - 1;
      while (fault == Fault::power_loss && oldest->ticket > synced_ticket) --oldest;
      const auto& actual = recovered[channel];
      ASSERT_TRUE(std::any_of(oldest, history.end(),
                              [&](const ModelVersion& version) { return is_match(actual, version, fault); }))
          << "channel=" << to_integer(channel) << " fault=" << to_integer(fault);
      history.push_back({0, actual, actual ? actual->entries.size() : 0});
    }
    last_ticket = 0;
  }

  std::mt19937 random{GetParam()};
  std::map<ChannelId, std::vector<ModelVersion>> histories;
  uint32_t last_id = 0;
  WriteTicket last_ticket = 0;
};

TEST_P(CrashTest, EveryReplicaRecoversToAVersionOfItsHistory) {
  reopen_log();
  for (int restart_count = 0; restart_count < 15 && !HasFailure(); ++restart_count) {
    for (size_t count = draw_below(draw_below(3) == 0 ? 10 : 500); count > 0 && !HasFailure(); --count) {
      run_random_operation();
      if (draw_below(10) == 0) wait_for_sync(last_ticket);
      if (draw_below(200) == 0) {
        // Lets reclamation start, so that it overlaps the following operations.
        const Instant end_time = loop.now() + 100ms;
        wait_until([&] { return loop.now() >= end_time; });
      }
    }
    restart_and_check(static_cast<Fault>(draw_below(3)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashTest, testing::Range(1U, 13U));

}  // namespace
}  // namespace tracksplit::storage
