// fixtures/v<N> holds a log that format version N wrote. Never change one: add a directory for a new version,
// by running this program with TRACKSPLIT_FIXTURE_OUTPUT_DIRECTORY set to it.

#include "adapters/storage/log_fixture.h"
#include "adapters/storage/segment_scanner.h"

namespace tracksplit::storage {
namespace {

constexpr ChannelId expiring_channel{3};

Bytes make_bytes(std::string_view text) { return Bytes::copy_from(text); }

/// Every field has a distinct value, so that a change of order or width is noticed.
const Membership membership{{NodeId{1}, NodeId{2}}, {NodeId{3}}, {NodeId{4}}, 5};
const ReplicaState state{Term{6}, NodeId{7}, {{Term{8}, LogIndex{9}}, membership}, 10};
const ChannelConfig config{
    .request = {"name", "pipeline", MediaFormat::h264_aac, {"es", "fr"}, {{11us, 12}, {13us, 14}}, 15us},
    .tracks = {{"track", Source::audio, 16, {"kind", "{}", 17us, 18us, true}, 19}},
    .outputs = {{"es", 20, 21}},
    .retention = 22us};
const std::vector<LogEntry> entries{
    {Term{8}, TermStartRecord{NodeId{23}}},
    {Term{8}, membership},
    {Term{8},
     CheckpointRecord{.replay_from = LogIndex{24}, .next_bundle = 25, .snapshot = make_bytes("snapshot")}},
    {Term{8}, SessionRecord{26, {27, 28}}},
    {Term{8}, TimestampOffsetRecord{29us}},
    {Term{8},
     UnitRecord{Position{30}, {Source::audio, 31, 32, SourceTime(33us), 34, 35, 36, make_bytes("unit")}}},
    {Term{8}, RejectionRecord{Source::audio, RejectReason::timestamp_jump}},
    {Term{8}, GapRecord{Source::audio, SourceTime(37us)}},
    {Term{8}, GrantRecord{38, {Term{39}, 40}, NodeId{41}, Position{42}}},
    {Term{8},
     DecisionRecord{
         43, FallbackReason::stage_error, 44, 45, Position{46}, {Term{47}, 48}, make_bytes("result")}},
    {Term{8}, EndRecord{}},
    {Term{8}, BarrierRecord{}},
};

class StoredFormatTest : public LogFixture {
 protected:
  StoredFormatTest() { options.segment_size = 16 << 10; }

  /// Leaves records of every kind.
  void write_log() {
    reopen_log();
    log->reset_replica(first_channel, config, state);
    append_entries(first_channel, LogIndex{10}, std::span(entries).first(5));
    log->reset_replica(expiring_channel, {}, {});
    for (LogIndex index{1}; log->get_statistics().relocated_size == 0; ++index) {
      append_entries(expiring_channel, index, make_entries(1, 1));
      wait_for_sync(log->write_state(expiring_channel, make_state(Term{1}, index)));
    }
    log->remove_replica(expiring_channel);
    append_entries(first_channel, LogIndex{15}, make_entries(1, 2));
    append_entries(first_channel, LogIndex{15}, std::span(entries).subspan(5));
    wait_until([&] { return list_segments(options.directory).size() <= 10; });
    log.reset();
  }

  void check_log() {
    const auto replicas = reopen_log();
    ASSERT_EQ(replicas.size(), 1);
    EXPECT_EQ(log->get_statistics().damaged_range_count, 0);
    EXPECT_EQ(replicas[0].config, config);
    EXPECT_TRUE(is_same_encoding(replicas[0].state, state));
    EXPECT_EQ(replicas[0].structural_entries.size(), 3);
    EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{10}), entries));
  }
};

TEST_F(StoredFormatTest, ReadsWhatThisVersionWrites) {
  ASSERT_EQ(entries.size(), codec_detail::base_alternative_count<Record>);
  write_log();
  if (const char* output_directory = std::getenv("TRACKSPLIT_FIXTURE_OUTPUT_DIRECTORY")) {
    std::filesystem::create_directories(output_directory);
    for (const SegmentId segment : list_segments(options.directory)) {
      AlignedBuffer buffer;
      if (SegmentScanner(options.directory, segment).read_next(max_segment_size, buffer).empty()) continue;
      std::filesystem::copy(get_segment_path(segment), output_directory);
    }
  }
  check_log();
}

TEST_F(StoredFormatTest, ReadsVersion1) {
  std::filesystem::copy(std::filesystem::path(STORAGE_FIXTURE_DIRECTORY) / "v1", options.directory);
  check_log();
}

}  // namespace
}  // namespace tracksplit::storage
