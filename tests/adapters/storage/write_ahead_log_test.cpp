#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "adapters/storage/log_fixture.h"
#include "adapters/storage/segment_scanner.h"

namespace tracksplit::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class WriteAheadLogTest : public LogFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(reopen_log().empty());
    log->reset_replica(first_channel, make_config("first"), make_state(Term{1}));
    wait_for_sync(log->reset_replica(second_channel, make_config("second"), make_state(Term{1})));
  }

  /// Writes about `segment_count` segments to the second channel, whose base follows its end.
  void write_expiring_segments(size_t segment_count) {
    for (size_t count = 0; count < segment_count; ++count) {
      append_entries(second_channel, second_last_index + 1,
                     make_entries(to_integer(second_last_index) + 1, 6, 10'000));
      wait_for_sync(log->write_state(second_channel, make_state(Term{1}, second_last_index += 6)));
    }
  }

  void wait_for_file_count(size_t max_file_count) {
    wait_until([&] { return list_segments(options.directory).size() <= max_file_count; });
  }

  LogIndex second_last_index{};
};

TEST_F(WriteAheadLogTest, RestoresConfigStateAndEntries) {
  const auto entries = make_entries(1, 20);
  append_entries(first_channel, LogIndex{1}, entries);
  log->write_state(first_channel, make_state(Term{5}, LogIndex{8}));

  const auto replicas = reopen_log();
  ASSERT_EQ(replicas.size(), 2);
  EXPECT_EQ(replicas[0].config, make_config("first"));
  EXPECT_TRUE(is_same_encoding(replicas[0].state, make_state(Term{5}, LogIndex{8})));
  EXPECT_EQ(replicas[0].last_index, LogIndex{20});
  EXPECT_TRUE(is_same_encoding(replicas[0].structural_entries, {{LogIndex{14}, make_entry(14)}}));
  EXPECT_EQ(replicas[1].last_index, LogIndex{});
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{9}), make_entries(9, 12)));
  EXPECT_TRUE(read_entries(first_channel, LogIndex{8}, 1000).empty());
  EXPECT_TRUE(read_entries(ChannelId{99}, LogIndex{1}, 1000).empty());
}

TEST_F(WriteAheadLogTest, KeepsAFragmentUntilHistoryJoinsItToTheLog) {
  const auto read_history = [&](LogIndex first_index, LogIndex last_index) {
    std::optional<std::vector<LogEntry>> result;
    log->read_history(first_channel, first_index, last_index, 1 << 20,
                      [&](std::vector<LogEntry> entries) { result = std::move(entries); });
    wait_until([&] { return result.has_value(); });
    return result.value();
  };
  append_entries(first_channel, LogIndex{1}, make_entries(1, 9));
  append_entries(first_channel, LogIndex{10}, make_entries(700, 1));
  ReplicaState state = make_state(Term{1}, LogIndex{20});
  state.fragments = {{.last_index = LogIndex{10}}};
  log->write_state(first_channel, state);
  append_entries(first_channel, LogIndex{21}, make_entries(21, 5));
  write_expiring_segments(20);
  wait_for_file_count(14);

  EXPECT_EQ(reopen_log()[0].structural_entries.size(), 3);
  EXPECT_TRUE(is_same_encoding(read_history(LogIndex{3}, LogIndex{8}), make_entries(3, 6)));
  EXPECT_TRUE(read_history(LogIndex{1}, LogIndex{15}).empty());

  log->write_history(first_channel, LogIndex{10}, encode_entries(make_entries(10, 11)), make_state(Term{1}));
  EXPECT_TRUE(is_same_encoding(
      reopen_log()[0].structural_entries,
      {{LogIndex{7}, make_entry(7)}, {LogIndex{14}, make_entry(14)}, {LogIndex{21}, make_entry(21)}}));
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), make_entries(1, 25)));
  EXPECT_TRUE(is_same_encoding(read_history(LogIndex{1}, LogIndex{22}), make_entries(1, 22)));
}

TEST_F(WriteAheadLogTest, KeepsExpectedReadsInThePageCacheAndRestoresBothKindsOfWrite) {
  const auto entries = make_entries(1, 30);
  const std::span<const LogEntry> all_entries = entries;
  wait_for_sync(append_entries(first_channel, LogIndex{1}, all_entries.first(10)));
  log->expect_reads();
  const WriteTicket ticket =
      wait_for_sync(append_entries(first_channel, LogIndex{11}, all_entries.subspan(10, 10)));
  std::array<uint8_t, 1> last_byte{};
  const File segment(get_segment_path(list_segments(options.directory).front()), O_RDONLY);
  EXPECT_TRUE(segment.read_cached_at(get_offset(ticket) - 1, last_byte));

  const Instant expiry_time = loop.now() + 1s;
  wait_until([&] { return loop.now() > expiry_time; });
  wait_for_sync(append_entries(first_channel, LogIndex{21}, all_entries.last(10)));
  reopen_log();
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), entries));
}

TEST_F(WriteAheadLogTest, CommitsTheWritesOfOneIterationTogether) {
  const uint64_t sync_count = log->get_statistics().sync_count;
  size_t notification_count = 0;
  log->set_sync_handler([&] { ++notification_count; });
  WriteTicket ticket = 0;
  for (uint32_t index = 1; index <= 200; ++index)
    ticket = append_entries(first_channel, LogIndex{index}, make_entries(index, 1));
  EXPECT_LT(log->get_synced_ticket(), ticket);
  EXPECT_EQ(notification_count, 0);
  wait_for_sync(ticket);
  // The commit thread may still be awake from the previous commit, and take a first part early.
  EXPECT_LT(log->get_statistics().sync_count - sync_count, 100);
  EXPECT_GE(notification_count, 1);
}

TEST_F(WriteAheadLogTest, ReadReflectsTheLogAtTheCall) {
  wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 5)));
  append_entries(first_channel, LogIndex{6}, make_entries(6, 1));
  std::vector<LogEntry> entries;
  log->read(first_channel, LogIndex{2}, 1 << 20, ReadPriority::urgent,
            [&](std::vector<LogEntry> result) { entries = std::move(result); });
  append_entries(first_channel, LogIndex{3}, make_entries(50, 2));
  wait_until([&] { return !entries.empty(); });
  EXPECT_TRUE(is_same_encoding(entries, make_entries(2, 5)));
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{2}),
                               {make_entry(2), make_entry(50), make_entry(51)}));
}

TEST_F(WriteAheadLogTest, ReadReturnsOneEntryAtLeastAndStopsNearMaxSize) {
  wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 300, 10'000)));
  EXPECT_THAT(read_entries(first_channel, LogIndex{7}, 1).size(),
              testing::AllOf(testing::Ge(1), testing::Le(26)));
  EXPECT_THAT(read_entries(first_channel, LogIndex{7}, 1'000'000).size(),
              testing::AllOf(testing::Ge(70), testing::Le(100)));
}

TEST_F(WriteAheadLogTest, StoresAnEntryThatExceedsASegment) {
  const std::vector entries{make_entry(1), make_entry(2, max_payload_size), make_entry(3)};
  append_entries(first_channel, LogIndex{1}, entries);
  reopen_log();
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), entries));
}

TEST_F(WriteAheadLogTest, RunsNoCallbackAfterDestruction) {
  log->set_sync_handler([] { FAIL(); });
  log->read(first_channel, LogIndex{1}, 1, ReadPriority::urgent,
            [](const std::vector<LogEntry>&) { FAIL(); });
  append_entries(first_channel, LogIndex{1}, make_entries(1, 1));
  EXPECT_EQ(reopen_log()[0].last_index, LogIndex{1});
  wait_for_sync(log->write_state(first_channel, make_state(Term{2})));
}

TEST_F(WriteAheadLogTest, DropsATornTail) {
  wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 3)));
  const WriteTicket ticket = append_entries(first_channel, LogIndex{4}, make_entries(4, 3));
  log.reset();
  corrupt_byte(ticket - 1);
  EXPECT_EQ(reopen_log()[0].last_index, LogIndex{3});
  EXPECT_EQ(log->get_statistics().damaged_range_count, 1);
}

TEST_F(WriteAheadLogTest, CorruptionRollsBackOnlyTheAffectedReplica) {
  wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 3)));
  const WriteTicket damaged_ticket =
      wait_for_sync(append_entries(first_channel, LogIndex{4}, make_entries(4, 3)));
  append_entries(first_channel, LogIndex{7}, make_entries(7, 3));
  log->write_state(first_channel, make_state(Term{9}));
  append_entries(second_channel, LogIndex{1}, make_entries(1, 5));
  log.reset();
  corrupt_byte(damaged_ticket - 1);

  auto replicas = reopen_log();
  EXPECT_EQ(replicas[0].last_index, LogIndex{3});
  EXPECT_EQ(replicas[0].state.term, Term{1});
  EXPECT_EQ(replicas[1].last_index, LogIndex{5});

  // Later writes survive although the damage is still in the log.
  append_entries(first_channel, LogIndex{4}, make_entries(40, 2));
  EXPECT_EQ(reopen_log()[0].last_index, LogIndex{5});
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{4}), make_entries(40, 2)));
}

TEST_F(WriteAheadLogTest, ReadReturnsNothingForACorruptRecord) {
  corrupt_byte(wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 3))) - 1);
  EXPECT_TRUE(read_entries(first_channel, LogIndex{1}, 1000).empty());
  EXPECT_EQ(log->get_statistics().damaged_range_count, 1);
}

TEST_F(WriteAheadLogTest, ReportsACorruptRecordAndReadsItAfterARewrite) {
  reopen_log();
  log->reset_replica(first_channel, make_config("first"), make_state(Term{1}));
  const std::vector<LogEntry> entries = make_entries(1, 10);
  corrupt_byte(wait_for_sync(append_entries(first_channel, LogIndex{1}, entries)) - 1);
  EXPECT_TRUE(read_entries(first_channel, LogIndex{1}, 1 << 20).empty());
  EXPECT_EQ(log->take_damaged_ranges(first_channel), (std::vector<LogRange>{{LogIndex{1}, LogIndex{10}}}));

  append_entries(first_channel, LogIndex{11}, make_entries(11, 5));
  log->rewrite_entries(first_channel, LogIndex{1}, encode_entries(entries));
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), make_entries(1, 15)));
  EXPECT_TRUE(log->take_damaged_ranges(first_channel).empty());
}

TEST_F(WriteAheadLogTest, RelocatesAStalledReplicaAndReclaimsTheRest) {
  append_entries(first_channel, LogIndex{1}, make_entries(1, 30, 1000));
  write_expiring_segments(100);
  wait_for_file_count(12);
  EXPECT_GT(log->get_statistics().relocated_size, 30'000);
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), make_entries(1, 30, 1000)));

  const auto replicas = reopen_log();
  EXPECT_EQ(replicas[0].config, make_config("first"));
  EXPECT_EQ(replicas[0].structural_entries.size(), 4);
  EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), make_entries(1, 30, 1000)));
}

TEST_F(WriteAheadLogTest, CorruptLiveDataDoesNotBlockReclamation) {
  corrupt_byte(wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 3))) - 1);
  write_expiring_segments(30);
  append_entries(first_channel, LogIndex{4}, make_entries(4, 3));
  wait_for_file_count(12);
  EXPECT_EQ(reopen_log()[0].last_index, LogIndex{0});
}

TEST_F(WriteAheadLogTest, RemovedReplicaStaysRemovedWhileItsSegmentsAreReclaimed) {
  for (uint32_t index = 1; index <= 30; index += 6) {
    append_entries(first_channel, LogIndex{index}, make_entries(index, 6, 10'000));
    log->write_state(first_channel, make_state(static_cast<Term>(index)));
  }
  log->remove_replica(first_channel);
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(reopen_log().size(), 1);
    write_expiring_segments(1);
    wait_for_file_count(12);
  }
}

TEST_F(WriteAheadLogTest, RenamedReplicaSurvivesTheReuseOfItsIdAndTheReclamationOfItsSegments) {
  const ChannelId new_id{3};
  append_entries(first_channel, LogIndex{1}, make_entries(1, 30, 3000));
  log->rename_replica(first_channel, new_id);
  log->reset_replica(first_channel, make_config("next"), {});
  wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(100, 2)));
  for (int count = 0; count < 4; ++count) {
    const auto replicas = reopen_log();
    ASSERT_EQ(replicas.size(), 3);
    EXPECT_EQ(replicas[0].config, make_config("next"));
    EXPECT_EQ(replicas[2].config, make_config("first"));
    EXPECT_EQ(replicas[2].structural_entries.size(), 4);
    EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{1}), make_entries(100, 2)));
    EXPECT_TRUE(is_same_encoding(read_all_entries(new_id, LogIndex{1}), make_entries(1, 30, 3000)));
    write_expiring_segments(30);
    wait_for_file_count(14);
  }
}

TEST_F(WriteAheadLogTest, LostReplicaDoesNotReturnWhenTheDamageIsReclaimed) {
  const ChannelId lost_channel{3};
  const WriteTicket damaged_ticket = wait_for_sync(log->reset_replica(lost_channel, {}, make_state(Term{1})));
  write_expiring_segments(2);
  log->write_state(lost_channel, make_state(Term{2}));
  append_entries(second_channel, second_last_index + 1, make_entries(1, 1));
  log.reset();
  corrupt_byte(damaged_ticket - 1);

  EXPECT_EQ(reopen_log().size(), 2);
  wait_until(
      [&] { return list_segments(options.directory).front().sequence > get_sequence(damaged_ticket); });
  EXPECT_EQ(reopen_log().size(), 2);
}

TEST_F(WriteAheadLogTest, OldContentOfARecycledSegmentIsNotData) {
  const auto old_content = directory.get_path() / "old_content";
  wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 3)));
  std::filesystem::copy_file(get_segment_path(list_segments(options.directory).front()), old_content);
  log->remove_replica(first_channel);
  log.reset();
  const SegmentId last = list_segments(options.directory).back();
  std::filesystem::copy_file(old_content, get_segment_path({last.sequence + 1, last.salt}));
  EXPECT_EQ(reopen_log().size(), 1);
  EXPECT_EQ(log->get_statistics().damaged_range_count, 0);
}

TEST_F(WriteAheadLogTest, IsCongestedWhileTooManyBytesAreUnsynced) {
  options.max_unsynced_size = 100'000;
  options.min_commit_interval = 2s;
  reopen_log();
  wait_for_sync(log->write_state(first_channel, make_state(Term{2})));
  EXPECT_FALSE(log->is_congested());
  const WriteTicket ticket = append_entries(first_channel, LogIndex{1}, make_entries(1, 1, max_payload_size));
  EXPECT_TRUE(log->is_congested());
  wait_for_sync(ticket);
  EXPECT_FALSE(log->is_congested());
}

class SmallCommitTest : public WriteAheadLogTest {
 protected:
  /// Leaves one small entry waiting for an interval that outlasts the test.
  void hold_small_entry() {
    options.small_commit_interval = options.erase_delay = 1h;
    options.small_commit_size = 8000;
    reopen_log();
    wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 1, 10'000)));
    const WriteTicket ticket = append_entries(first_channel, LogIndex{2}, make_entries(2, 1, 100));
    const Instant end = loop.now() + 20ms;
    wait_until([&] { return loop.now() >= end; });
    EXPECT_LT(log->get_synced_ticket(), ticket);
  }
};

TEST_F(SmallCommitTest, ALargeWriteEndsTheWait) {
  hold_small_entry();
  wait_for_sync(append_entries(first_channel, LogIndex{3}, make_entries(3, 1, 10'000)));
}

TEST_F(SmallCommitTest, ANewTermEndsTheWait) {
  hold_small_entry();
  wait_for_sync(log->write_state(first_channel, make_state(Term{2})));
}

TEST_F(SmallCommitTest, ClosingTheLogEndsTheWait) {
  hold_small_entry();
  reopen_log();
  EXPECT_EQ(read_all_entries(first_channel, LogIndex{1}).size(), 2);
}

TEST_F(WriteAheadLogTest, RunsInItsOwnSegmentsBelowMinFreeSize) {
  EXPECT_GT(log->measure_load().capacity, 100 * options.segment_size);
  options.min_free_size = UINT64_MAX;
  reopen_log();
  EXPECT_EQ(log->measure_load().capacity, 0);
  EXPECT_FALSE(log->is_congested());
  uint32_t last_index = 0;
  while (!log->is_congested()) {
    ASSERT_LT(++last_index, 50);
    wait_for_sync(append_entries(first_channel, LogIndex{last_index}, make_entries(last_index, 1, 10'000)));
  }
  EXPECT_TRUE(log->is_low_on_space());
  EXPECT_TRUE(log->measure_load().is_full);
  EXPECT_GT(log->measure_load().max_size, options.segment_size);
  EXPECT_LT(log->measure_load().max_size, 3 * options.segment_size);

  const uint32_t full_index = last_index;
  while (log->has_reserve()) {
    ASSERT_LT(++last_index, 50);
    wait_for_sync(append_entries(first_channel, LogIndex{last_index}, make_entries(last_index, 1, 10'000)));
  }
  EXPECT_GT(last_index, full_index + 1);

  log->write_state(first_channel, make_state(Term{1}, LogIndex{last_index}));
  wait_until([&] { return !log->is_congested() && !log->is_low_on_space(); });
  write_expiring_segments(10);
}

TEST_F(WriteAheadLogTest, FailedWriteTerminatesTheProcess) {
  log.reset();
  const auto write_beyond_file_size_limit = [&] {
    reopen_log();
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{options.segment_size, options.segment_size};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    wait_for_sync(append_entries(first_channel, LogIndex{1}, make_entries(1, 1, 2 * options.segment_size)));
  };
  EXPECT_EXIT(write_beyond_file_size_limit(), testing::ExitedWithCode(EXIT_FAILURE), "");
  EXPECT_EQ(reopen_log()[0].last_index, LogIndex{0});
}

TEST_F(WriteAheadLogTest, RefusesAnotherFormatVersionAndChangesNothing) {
  log.reset();
  const auto segments = list_segments(options.directory);
  const auto path = options.directory / "00000000009-00000000.v2.wal";
  File(path, O_WRONLY | O_CREAT).sync_all();
  EXPECT_THAT([&] { reopen_log(); }, ThrowsMessage<FormatError>(HasSubstr("00000000009-00000000.v2.wal")));
  std::filesystem::remove(path);
  EXPECT_EQ(list_segments(options.directory), segments);
}

TEST_F(WriteAheadLogTest, RefusesAnInvalidSegmentSize) {
  options.segment_size = 100'000;
  EXPECT_THAT([&] { reopen_log(); }, ThrowsMessage<std::invalid_argument>(HasSubstr("segment_size=100000")));
}

TEST_F(WriteAheadLogTest, ScannerFollowsALiveSegment) {
  SegmentScanner scanner(options.directory, list_segments(options.directory).front());
  AlignedBuffer buffer;
  EXPECT_EQ(scanner.read_next(get_offset(log->get_synced_ticket()), buffer).size(), 2);
  for (uint32_t index = 1; index <= 5; ++index) {
    const WriteTicket ticket =
        wait_for_sync(append_entries(first_channel, LogIndex{index}, make_entries(index, 1)));
    const auto records = scanner.read_next(get_offset(ticket), buffer);
    ASSERT_EQ(records.size(), 1);
    EXPECT_TRUE(
        is_same_encoding(decode_entries(Bytes::copy_from(records[0].body), 1), make_entries(index, 1)));
  }
  EXPECT_EQ(scanner.get_damaged_range_count(), 0);
}

}  // namespace
}  // namespace tracksplit::storage
