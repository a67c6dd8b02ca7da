#include "adapters/storage/log_fixture.h"

namespace tracksplit::storage {
namespace {

class ErasureTest : public LogFixture {
 protected:
  void SetUp() override {
    options.erase_delay = 100ms;
    reopen_log();
    ChannelConfig config = make_config("channel");
    config.retention = 200ms;
    log->reset_replica(first_channel, config, make_state(Term{1}));
    log->reset_replica(second_channel, config, make_state(Term{1}));
  }

  /// Appends `count` entries of 10 kB that consist of `marker`, and returns the last index.
  LogIndex append_marked_entries(ChannelId channel, const std::string& marker, size_t count) {
    std::string payload;
    while (payload.size() < 10'000) payload += marker;
    const std::vector<LogEntry> entries(count,
                                        {Term{1}, DecisionRecord{.payload = Bytes::copy_from(payload)}});
    LogIndex& last_index = last_indexes[channel];
    wait_for_sync(append_entries(channel, last_index + 1, entries));
    EXPECT_TRUE(is_on_disk(marker));
    return last_index += count;
  }

  bool is_on_disk(const std::string& marker) const {
    const std::vector<SegmentId> segments = list_segments(options.directory);
    const auto has_marker = [&](SegmentId segment) {
      std::ostringstream content;
      content << std::ifstream(get_segment_path(segment), std::ios::binary).rdbuf();
      return content.view().find(marker) != std::string_view::npos;
    };
    // A file that was renamed meanwhile has not been searched.
    return std::ranges::any_of(segments, has_marker) || list_segments(options.directory) != segments;
  }

  void wait_until_erased(const std::string& marker) {
    wait_until([&] { return !is_on_disk(marker); });
  }

  std::map<ChannelId, LogIndex> last_indexes;
};

TEST_F(ErasureTest, ErasesARemovedReplicaFromTheOpenSegmentOfAnIdleLog) {
  append_marked_entries(first_channel, "removed-video", 1);
  log->remove_replica(first_channel);
  wait_until_erased("removed-video");
}

TEST_F(ErasureTest, ErasesRecycledSegmentsWhenABusyLogBecomesIdle) {
  for (int count = 0; count < 60; ++count) {
    const LogIndex last_index = append_marked_entries(first_channel, "expired-video", 5);
    log->write_state(first_channel, make_state(Term{1}, last_index));
  }
  wait_until_erased("expired-video");
}

TEST_F(ErasureTest, ErasesExpiredEntriesBesideThoseOfAStalledReplica) {
  for (int count = 0; count < 5; ++count) {
    append_marked_entries(first_channel, "expired-video", 1);
    append_marked_entries(second_channel, "retained-video", 3);
  }
  log->write_state(first_channel, make_state(Term{1}, LogIndex{5}));
  wait_until_erased("expired-video");
  EXPECT_EQ(reopen_log().at(1).last_index, LogIndex{15});
  EXPECT_EQ(read_all_entries(second_channel, LogIndex{1}).size(), 15);
  EXPECT_EQ(log->get_statistics().damaged_range_count, 0);
}

TEST_F(ErasureTest, ErasesWhatExpiredJustBeforeARestart) {
  append_marked_entries(first_channel, "removed-video", 20);
  log->remove_replica(first_channel);
  log->remove_replica(second_channel);
  EXPECT_TRUE(reopen_log().empty());
  wait_until_erased("removed-video");
}

}  // namespace
}  // namespace tracksplit::storage
