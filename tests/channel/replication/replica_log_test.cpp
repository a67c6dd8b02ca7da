#include "channel/replication/stored_log.h"

#include <gtest/gtest.h>

#include "simulation/simulated_log_store.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

EncodedEntries encode_list(const std::vector<LogEntry>& entries) { return encode_entries(entries); }

class ReplicaLogTest : public testing::Test {
 protected:
  void append_term(Term term, int further_entry_count) {
    log.append({term, TermStartRecord{}});
    for (int count = 0; count < further_entry_count; ++count) log.append({term, EndRecord{}});
  }
  void sync() {
    log.write_new_entries();
    log.submit_writes();
    simulation.run_for(100ms);
    log.observe_syncs();
  }
  void trim_log(LogIndex commit_index, Duration time) {
    log.advance_commit_index(commit_index);
    if (store.is_low_on_space()) log.expire_oldest_checkpoint(Instant(time));
    log.trim_entries(Instant(time));
  }
  /// The checkpoints have the indexes 2 to 11.
  void write_ten_seconds() {
    append_term(Term{1}, 0);
    for (uint64_t second = 0; second < 10; ++second) {
      log.append({Term{1}, CheckpointRecord{.replay_from = LogIndex{second + 2},
                                            .next_bundle = 30 * second,
                                            .output_time = SourceTime(second * 1s)}});
    }
    sync();
  }

  Simulation simulation;
  SimulatedDisk disk;
  SimulatedLogStore store{simulation.add_host("merger"), disk};
  StoredLog log{store, StoredLog::create(store, ChannelId{1}, {.retention = 3s}, {})};
};

TEST_F(ReplicaLogTest, ConflictingSuffixReplacesEntriesAndIsNotSyncedUntilWritten) {
  append_term(Term{1}, 4);
  sync();
  ASSERT_EQ(log.get_synced_index(), LogIndex{5});
  ASSERT_TRUE(
      log.merge_suffix({.previous = {Term{1}, LogIndex{2}},
                        .entries = encode_list({{Term{2}, TermStartRecord{}}, {Term{2}, EndRecord{}}})}));
  EXPECT_EQ(log.get_last_entry(), (EntryId{Term{2}, LogIndex{4}}));
  EXPECT_EQ(log.get_synced_index(), LogIndex{2});
  sync();
  EXPECT_EQ(log.get_synced_index(), LogIndex{4});
}

TEST_F(ReplicaLogTest, CommitIndexStaysWithinATruncatedLog) {
  append_term(Term{1}, 9);
  log.advance_commit_index(LogIndex{10});
  ASSERT_TRUE(log.merge_suffix(
      {.previous = {Term{1}, LogIndex{2}}, .entries = encode_list({{Term{2}, TermStartRecord{}}})}));
  EXPECT_EQ(log.get_commit_index(), LogIndex{2});
}

TEST_F(ReplicaLogTest, RepeatedPrefixKeepsLaterEntries) {
  append_term(Term{1}, 4);
  ASSERT_TRUE(log.merge_suffix(
      {.previous = {Term{1}, LogIndex{1}}, .entries = encode_list({{Term{1}, EndRecord{}}})}));
  EXPECT_EQ(log.get_last_index(), LogIndex{5});
}

TEST_F(ReplicaLogTest, MismatchPointsBeforeTheConflictingTerm) {
  append_term(Term{1}, 2);
  append_term(Term{3}, 2);
  EXPECT_FALSE(log.merge_suffix({.previous = {Term{2}, LogIndex{5}}}));
  EXPECT_EQ(log.find_possible_match({Term{2}, LogIndex{5}}), (EntryId{Term{1}, LogIndex{3}}));
}

TEST_F(ReplicaLogTest, StartsFromTheSendersBaseWhenItLacksThatEntry) {
  append_term(Term{1}, 2);
  ASSERT_TRUE(log.merge_suffix(
      {{Term{4}, LogIndex{90}}, Membership{.voters = {NodeId{7}}}, encode_list({{Term{4}, EndRecord{}}})}));
  EXPECT_EQ(log.get_last_entry(), (EntryId{Term{4}, LogIndex{91}}));
  EXPECT_EQ(log.get_membership().voters, std::vector{NodeId{7}});
  EXPECT_EQ(log.get_synced_index(), LogIndex{0});
}

TEST_F(ReplicaLogTest, RetentionCountsBackFromTheCommittedOutput) {
  write_ten_seconds();
  trim_log(LogIndex{4}, 10s);
  trim_log(LogIndex{9}, 10s);
  EXPECT_EQ(log.find_checkpoint(0, LogIndex{11}), LogIndex{2})
      << "a burst of output must not expire before the retention time";
  trim_log(LogIndex{11}, 13s);
  EXPECT_EQ(log.find_checkpoint(179, LogIndex{11}), std::nullopt);
  EXPECT_EQ(log.find_checkpoint(180, LogIndex{11}), LogIndex{8});
}

TEST_F(ReplicaLogTest, FullDiskExpiresTheOldestEntriesWithoutANewCheckpoint) {
  write_ten_seconds();
  trim_log(LogIndex{10}, 10s);
  store.get_options().capacity = 1;
  trim_log(LogIndex{10}, 10s);
  EXPECT_EQ(log.get_base_index(), LogIndex{1}) << "space is freed in steps";
  for (Duration time = 10s; time < 11s; time += 20ms) trim_log(LogIndex{10}, time);
  EXPECT_EQ(log.get_base_index(), LogIndex{6}) << "viewers may still need the last 3 s";
  for (Duration time = 11s; time < 20s; time += 20ms) trim_log(LogIndex{10}, time);
  EXPECT_EQ(log.get_base_index(), LogIndex{8}) << "the last two committed checkpoints always stay";
}

TEST_F(ReplicaLogTest, CopiedHistoryExpiresWhenItsOriginalDoes) {
  write_ten_seconds();
  trim_log(LogIndex{4}, 0s);
  trim_log(LogIndex{10}, 10s);
  ASSERT_EQ(log.get_base_index(), LogIndex{3});
  log.advance_commit_index(LogIndex{11});
  log.append({Term{1}, CheckpointRecord{.replay_from = LogIndex{11},
                                        .next_bundle = 270,
                                        .output_time = SourceTime(9s),
                                        .commit_index = LogIndex{11}}});
  sync();
  LogSuffix head = log.get_cached_suffix(log.find_head_base() + 1, 1000);
  log.allow_skip(head, log.find_head_base());
  ReplicaLog copy({.config = log.get_config()});
  ASSERT_TRUE(copy.merge_suffix(head));
  EXPECT_EQ(copy.find_checkpoint(60, LogIndex{11}), std::nullopt);
  EXPECT_TRUE(copy.is_history_pending());

  log.read_history({.last_entry = head.previous}, Instant(13s),
                   [&](const HistoryReply& reply) { copy.add_history(reply, Instant(500s)); });
  sync();
  EXPECT_EQ(copy.find_checkpoint(60, LogIndex{11}), std::nullopt) << "a replay reads only synced entries";
  copy.write_new_entries();
  copy.set_synced_write_count(UINT64_MAX);
  EXPECT_EQ(copy.find_checkpoint(60, LogIndex{11}), LogIndex{4});
  copy.advance_commit_index(LogIndex{11});
  copy.trim_entries(Instant(500s));
  EXPECT_EQ(copy.get_base_index(), LogIndex{7});
  EXPECT_FALSE(copy.is_history_pending());
}

TEST_F(ReplicaLogTest, HistoryWithinThePlayoutDelayIsCachedUntilItIsReleased) {
  write_ten_seconds();
  ReplicaLog copy({.config = {.request = {.playout_delay = 4s}, .retention = 60s}});
  LogSuffix head = log.get_cached_suffix(LogIndex{10}, SIZE_MAX);
  head.base_membership.emplace();
  ASSERT_TRUE(copy.merge_suffix(head));
  copy.advance_commit_index(LogIndex{11});
  log.read_history({.last_entry = head.previous}, Instant(),
                   [&](const HistoryReply& reply) { copy.add_history(reply, Instant()); });
  sync();
  EXPECT_TRUE(copy.is_cached(LogIndex{7}));
  for (uint64_t second = 10; second < 16; ++second) {
    copy.append({Term{1}, CheckpointRecord{.replay_from = LogIndex{second + 2},
                                           .output_time = SourceTime(second * 1s)}});
    copy.write_new_entries();
  }
  copy.set_synced_write_count(UINT64_MAX);
  copy.advance_commit_index(LogIndex{17});
  copy.trim_entries(Instant());
  EXPECT_FALSE(copy.is_cached(LogIndex{9}));
  EXPECT_TRUE(copy.is_cached(LogIndex{12}));
}

TEST_F(ReplicaLogTest, LaterGenerationReplacesALogWhoseBaseIsBeyondTheCut) {
  write_ten_seconds();
  trim_log(LogIndex{7}, 0s);
  trim_log(LogIndex{11}, 10s);
  ASSERT_GT(log.get_base_index(), LogIndex{2});
  const Term term = make_first_term(1);
  log.set_term(term, NodeId::none);
  const Membership membership{.voters = {NodeId{4}, NodeId{5}}};
  LogSuffix suffix{.entries = encode_list({{term, GenerationRecord{.membership = membership}}})};
  EXPECT_FALSE(log.merge_suffix(suffix, 1));

  suffix.base_membership.emplace();
  ASSERT_TRUE(log.merge_suffix(suffix, 1));
  sync();
  EXPECT_EQ(log.get_commit_index(), LogIndex{});
  const ReplicaLog reopened(store.take_stored_replicas().at(0));
  EXPECT_EQ(reopened.get_base_index(), LogIndex{});
  EXPECT_EQ(reopened.get_last_entry(), (EntryId{term, LogIndex{1}}));
  EXPECT_EQ(reopened.get_membership(), membership);
  EXPECT_EQ(reopened.get_state().term, term);
}

TEST_F(ReplicaLogTest, LaterGenerationOverwritesNoEntryBeforeTheOwnerHasMovedTheReplica) {
  append_term(Term{1}, 4);
  const LogSuffix conflict{.previous = {Term{1}, LogIndex{3}},
                           .entries = encode_list({{make_first_term(1), GenerationRecord{}}})};
  EXPECT_FALSE(log.merge_suffix(conflict, 1));
  EXPECT_EQ(log.get_last_index(), LogIndex{});

  log.submit_writes([this](const LogSummary&) { store.rename_replica(ChannelId{1}, ChannelId{2}); });
  sync();
  EXPECT_TRUE(disk.replicas.at(ChannelId{1}).entries.empty());
  EXPECT_EQ(disk.replicas.at(ChannelId{2}).entries.size(), 5);
}

// A replica that has fetched its log without a leader has been told no commit index.
TEST_F(ReplicaLogTest, OutdatedLogAcceptsTheHeadThatTheCheckpointsProveCommitted) {
  append_term(Term{1}, 0);
  ReplicaLog outdated({.config = log.get_config()});
  ASSERT_TRUE(outdated.merge_suffix(log.get_cached_suffix(LogIndex{1}, 1000)));
  for (uint64_t index = 2; index <= 10; ++index)
    log.append(
        {Term{1}, CheckpointRecord{.replay_from = LogIndex{index}, .commit_index = LogIndex{index - 1}}});
  log.advance_commit_index(log.get_recorded_commit_index());
  ASSERT_EQ(log.find_head_base(), LogIndex{8});

  LogSuffix head = log.get_cached_suffix(log.find_head_base() + 1, 1000);
  log.allow_skip(head, log.find_head_base());
  ASSERT_TRUE(outdated.merge_suffix(head));
  EXPECT_EQ(outdated.get_last_entry(), log.get_last_entry());
}

}  // namespace
}  // namespace tracksplit
