#include "bench/log_audit.h"

#include <gmock/gmock.h>

#include "adapters/storage/log_fixture.h"

namespace tracksplit::bench {
namespace {

constexpr ChannelId channel{7};

Instant make_time(int64_t milliseconds) { return Instant(milliseconds * 1ms); }
LogEntry make_term_start(Term term) { return {term, TermStartRecord{}}; }
LogEntry make_unit(Term term, uint64_t sequence) {
  return {term, UnitRecord{.unit = {.sequence = sequence}}};
}
LogEntry make_grant(Term term, Epoch epoch) { return {term, GrantRecord{.epoch = epoch}}; }
LogEntry make_decision(Term term, Epoch epoch) { return {term, DecisionRecord{.epoch = epoch}}; }

uint64_t get_count(const LogAuditResult& result, Violation kind) {
  return result.violations.counts[to_integer(kind)];
}

struct Sync {
  size_t node_index = 0;
  int64_t time_ms = 0;
  LogIndex first_index{};
  std::vector<LogEntry> entries;
};

LogAuditChecker make_checker(const std::vector<Sync>& syncs) {
  LogAuditChecker checker;
  for (const Sync& sync : syncs) {
    checker.add_synced_entries(sync.node_index, channel, sync.first_index, sync.entries,
                               make_time(sync.time_ms));
  }
  return checker;
}

struct AuditCase {
  std::string name;
  std::vector<Sync> syncs;
  uint64_t expected_count = 0;
};

TEST(LogAuditCheckerTest, RequiresTwoDisksAtTheTimeOfTheAck) {
  const std::vector first_term{make_term_start(Term{1}), make_unit(Term{1}, 0)};
  const std::vector second_term{make_term_start(Term{2}), make_unit(Term{2}, 0)};
  const std::vector<AuditCase> cases{
      {"two disks", {{0, 10, LogIndex{1}, first_term}, {1, 100, LogIndex{1}, first_term}}, 0},
      {"no disk", {}, 1},
      {"one disk", {{0, 10, LogIndex{1}, first_term}}, 1},
      {"second disk too late", {{0, 10, LogIndex{1}, first_term}, {1, 101, LogIndex{1}, first_term}}, 1},
      {"one node twice, around a wipe",
       {{0, 10, LogIndex{1}, first_term}, {0, 20, LogIndex{1}, first_term}},
       1},
      {"two different entries", {{0, 10, LogIndex{1}, first_term}, {1, 20, LogIndex{1}, second_term}}, 1},
      {"truncated before",
       {{0, 10, LogIndex{1}, first_term},
        {0, 20, LogIndex{2}, {make_term_start(Term{2})}},
        {1, 30, LogIndex{1}, first_term}},
       1},
      {"resent in a later term",
       {{0, 10, LogIndex{1}, first_term},
        {0, 20, LogIndex{1}, second_term},
        {1, 20, LogIndex{1}, second_term}},
       0},
      {"repair after a rollback",
       {{0, 10, LogIndex{1}, first_term},
        {1, 10, LogIndex{1}, first_term},
        {0, 50, LogIndex{1}, {make_term_start(Term{1})}}},
       0},
  };
  for (const auto& [name, syncs, expected_count] : cases) {
    LogAuditChecker checker = make_checker(syncs);
    checker.check_ack({channel, Source::video, 0, 1, make_time(100)});
    checker.check_ack({channel, Source::video, 0, 1, make_time(200)});
    EXPECT_EQ(get_count(checker.get_result(), Violation::under_replicated_ack), expected_count) << name;
    EXPECT_EQ(checker.get_result().checked_unit_count, 1) << name;
  }
}

TEST(LogAuditCheckerTest, RequiresTheEpochOfTheLatestGrant) {
  const Sync granted{0, 0, LogIndex{1}, {make_term_start(Term{1}), make_grant(Term{1}, {Term{1}, 2})}};
  const LogEntry fallback{Term{1}, DecisionRecord{.fallback_reason = FallbackReason::deadline}};
  const std::vector<AuditCase> cases{
      {"current epoch and fallback",
       {granted, {0, 0, LogIndex{3}, {make_decision(Term{1}, {Term{1}, 2}), fallback}}},
       0},
      {"replaced epoch",
       {granted,
        {0, 0, LogIndex{3}, {make_grant(Term{1}, {Term{1}, 3}), make_decision(Term{1}, {Term{1}, 2})}}},
       1},
      {"epoch before its grant", {granted, {0, 0, LogIndex{3}, {make_decision(Term{1}, {Term{1}, 3})}}}, 1},
      {"grant of another track",
       {granted, {0, 0, LogIndex{3}, {{Term{1}, DecisionRecord{.track = 1, .epoch = {Term{1}, 2}}}}}},
       1},
      {"resumed lease",
       {granted,
        {0,
         0,
         LogIndex{3},
         {make_term_start(Term{2}), make_term_start(Term{3}), make_decision(Term{3}, {Term{1}, 2})}}},
       0},
      {"resumed lease whose grant was discarded",
       {granted, {1, 0, LogIndex{2}, {make_term_start(Term{2}), make_decision(Term{2}, {Term{1}, 2})}}},
       1},
      {"resumed lease that was replaced",
       {granted,
        {0,
         0,
         LogIndex{3},
         {make_grant(Term{1}, {Term{1}, 3}), make_term_start(Term{2}),
          make_decision(Term{2}, {Term{1}, 2})}}},
       1},
      {"resumed lease that fell back",
       {granted,
        {0, 0, LogIndex{3}, {fallback, make_term_start(Term{2}), make_decision(Term{2}, {Term{1}, 2})}}},
       1},
      {"grant of an inherited candidate",
       {granted,
        {0,
         0,
         LogIndex{3},
         {{Term{1}, CandidateRecord{.epoch = {Term{1}, 3}}},
          make_term_start(Term{2}),
          make_grant(Term{2}, {Term{1}, 3})}}},
       0},
      {"result without an epoch", {granted, {0, 0, LogIndex{3}, {make_decision(Term{1}, {})}}}, 1},
      {"decreasing grant", {granted, {0, 0, LogIndex{3}, {make_grant(Term{1}, {Term{1}, 1})}}}, 1},
      {"reused epoch", {granted, {0, 0, LogIndex{3}, {make_grant(Term{1}, {Term{1}, 2})}}}, 1},
      {"grant for an earlier term",
       {granted, {0, 0, LogIndex{3}, {make_term_start(Term{2}), make_grant(Term{2}, {Term{1}, 3})}}},
       1},
      {"a replica repeats old entries",
       {granted,
        {0, 0, LogIndex{3}, {make_decision(Term{1}, {Term{1}, 2}), make_grant(Term{1}, {Term{1}, 3})}},
        {1, 0, LogIndex{3}, {make_decision(Term{1}, {Term{1}, 2})}}},
       0},
      {"a deposed leader continues its term",
       {granted,
        {1, 0, LogIndex{3}, {make_term_start(Term{2}), make_grant(Term{2}, {Term{2}, 1})}},
        {0, 0, LogIndex{3}, {make_decision(Term{1}, {Term{1}, 2})}}},
       0},
  };
  for (const auto& [name, syncs, expected_count] : cases) {
    EXPECT_EQ(get_count(make_checker(syncs).get_result(), Violation::stale_epoch), expected_count) << name;
  }
}

/// Two real logs, with sync records as the file-system shim would report them.
class LogAuditTest : public storage::LogFixture {
 protected:
  LogAuditTest() {
    for (const char* name : {"first", "second"}) audit.add_merger(name, directory.get_path() / name);
  }

  void open_node(const std::string& name) {
    options.directory = directory.get_path() / name;
    if (reopen_log().empty()) log->reset_replica(channel, {}, {});
  }

  void append_and_sync(LogIndex first_index, const std::vector<LogEntry>& entries, int64_t time_ms) {
    const WriteTicket ticket = wait_for_sync(log->append(channel, first_index, encode_entries(entries)));
    SyncRecord record{time_ms * 1'000'000, storage::align_to_block(storage::get_offset(ticket))};
    for (const auto segment : storage::list_segments(options.directory)) {
      if (segment.sequence != storage::get_sequence(ticket)) continue;
      storage::format_segment_name(segment).copy(record.file_name, sizeof record.file_name - 1);
    }
    const std::lock_guard lock(mutex);
    syncs[options.directory.filename()].push_back(record);
  }

  std::mutex mutex;
  std::map<std::string, std::vector<SyncRecord>> syncs;
  LogAudit audit{[this](const std::string& name) {
    const std::lock_guard lock(mutex);
    return std::exchange(syncs[name], {});
  }};
};

TEST_F(LogAuditTest, FindsBothViolationsInRealLogsAcrossSegmentsAndAWipe) {
  for (const char* name : {"first", "second"}) {
    open_node(name);
    append_and_sync(LogIndex{1}, {make_term_start(Term{1}), make_grant(Term{1}, {Term{1}, 1})}, 0);
    for (uint64_t sequence = 0; sequence < 40; ++sequence) {
      append_and_sync(LogIndex{3} + 2 * sequence,
                      {make_unit(Term{1}, sequence), make_decision(Term{1}, {Term{1}, 1})}, sequence);
      if (sequence == 35) audit.catch_up();
    }
    append_and_sync(LogIndex{83}, {make_decision(Term{1}, {Term{1}, 9})}, 40);
    // Written, but not reported as synced.
    log->append(channel, LogIndex{84}, encode_entries(std::vector{make_unit(Term{1}, 40)}));
    log.reset();
    std::filesystem::remove_all(options.directory);
  }
  audit.record_ack({channel, Source::video, 0, 30, make_time(29)});
  audit.record_ack({channel, Source::video, 30, 39, make_time(36)});
  audit.record_ack({channel, Source::video, 39, 41, make_time(1000)});

  const LogAuditResult result = audit.finish();
  EXPECT_EQ(result.checked_unit_count, 41);
  EXPECT_EQ(result.checked_decision_count, 41);
  EXPECT_EQ(result.unreadable_sync_count, 0);
  EXPECT_EQ(get_count(result, Violation::stale_epoch), 1);
  EXPECT_THAT(result.violations.examples[to_integer(Violation::under_replicated_ack)],
              testing::ElementsAre(testing::HasSubstr("sequence=37"), testing::HasSubstr("sequence=38"),
                                   testing::HasSubstr("sequence=40")));
}

TEST_F(LogAuditTest, CountsSyncsOfAMissingFile) {
  {
    const std::lock_guard lock(mutex);
    syncs["first"] = {{0, 4096, "00000000001-00000000.v1.wal"}, {0, 10, "identity"}};
  }
  audit.record_ack({channel, Source::video, 0, 3, make_time(1)});
  const LogAuditResult result = audit.finish();
  EXPECT_EQ(result.unreadable_sync_count, 1);
  EXPECT_EQ(result.unverified_unit_count, 3);
  EXPECT_EQ(get_count(result, Violation::under_replicated_ack), 0);
}

}  // namespace
}  // namespace tracksplit::bench
