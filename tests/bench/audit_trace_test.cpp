#include "bench/audit_trace.h"

#include <gtest/gtest.h>

#include "app/launcher/temporary_directory.h"
#include "base/core/checksum.h"

namespace tracksplit::bench {
namespace {

constexpr ChannelId channel{7};

class AuditTraceTest : public testing::Test {
 protected:
  TraceWriter add_machine(std::string_view clock_rows) {
    const std::filesystem::path directory = directory_.get_path() / std::to_string(directories_.size());
    std::filesystem::create_directories(directories_.emplace_back(directory / "0"));
    std::ofstream(directories_.back() / "clock.json") << clock_rows;
    return TraceWriter({directory, "node"});
  }

  void add_merger(std::string_view clock_rows, Duration sync_time,
                  std::string_view stored_payload = "frame") {
    const Unit unit{.checksum = compute_checksum(Bytes::copy_from("frame")),
                    .payload = Bytes::copy_from(stored_payload)};
    const std::vector<LogEntry> entries{{Term{1}, TermStartRecord{}}, {Term{1}, UnitRecord{.unit = unit}}};
    TraceWriter writer = add_machine(clock_rows);
    for (const SyncedRun& run : summarize_entries(channel, LogIndex{1}, entries, Instant(sync_time)))
      writer.add_run(run);
    writer.finish();
  }

  uint64_t count_violations(Duration ack_time) {
    TraceWriter writer = add_machine("[[0, 0, 0]]");
    writer.add_ack({channel, Source::video, 0, ack_time});
    writer.finish();
    const LogAuditResult result = check_traces(directories_);
    directories_.pop_back();
    EXPECT_EQ(result.checked_unit_count, 1);
    return result.violations.get_total_count();
  }

  TemporaryDirectory directory_;
  std::vector<std::filesystem::path> directories_;
};

TEST_F(AuditTraceTest, ComparesTimesOnTheSharedClockWithinItsError) {
  add_merger("[[0, 0, 0]]", 1s);
  // At 5 s this clock is 3.005 s ahead, so the sync is at 1.995 s, or up to 1 ms earlier.
  add_merger("[[0, -3000000, 500], [10000000, -3010000, 1000]]", 5s);
  EXPECT_EQ(count_violations(1994ms), 0);
  EXPECT_EQ(count_violations(1993ms), 1);
}

TEST_F(AuditTraceTest, AHeaderWithoutItsPayloadIsNoCopy) {
  add_merger("[[0, 0, 0]]", 1s);
  add_merger("[[0, 0, 0]]", 1s, "");
  EXPECT_EQ(count_violations(2s), 1);
  add_merger("[[0, 0, 0]]", 1s);
  EXPECT_EQ(count_violations(2s), 0);
}

TEST_F(AuditTraceTest, RefusesAnIncompleteTrace) {
  add_machine("[[0, 0, 0]]").add_ack({channel});
  EXPECT_THROW(check_traces(directories_), std::runtime_error);
}

}  // namespace
}  // namespace tracksplit::bench
