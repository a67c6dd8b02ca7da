// fixtures/v<N>.txt holds the etcd entries that format version N wrote, one "KEY HEX_VALUE" per line. Never
// change one: add a file for a new version, by running this program with TRACKSPLIT_FIXTURE_OUTPUT_FILE set.

#include "roles/coordinator/metadata/stored_directory.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <fstream>

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Every field has a distinct value, so that a change of order or width is noticed.
DirectoryUpdate make_update() {
  const ChannelConfig config{
      .request = {"news", "pipeline", MediaFormat::h264_aac, {"es", "fr"}, {{11us, 12}, {13us, 14}}, 15us},
      .tracks = {{"track", Source::audio, 16, {"kind", "{}", 17us, 18us, true}, 19}},
      .outputs = {{"es", 20, 21}},
      .retention = 22us};
  return {.version = {23, 24},
          .next_channel_id = ChannelId{40},
          .nodes = {{NodeId{25}, Role::merger, NodeState::lost, "node", "zone", "peer:1", "client:2", 26, 27,
                     28, 29}},
          .channels = {{ChannelId{30},
                        "news",
                        ChannelState::stopping,
                        31,
                        {NodeId{32}, NodeId{33}},
                        {NodeId{34}},
                        config,
                        ChannelId{29}}}};
}

void expect_stored_update(const std::vector<StoreWrite>& entries) {
  const DirectoryUpdate expected = make_update();
  const DirectoryUpdate actual = decode_store_entries(entries);
  EXPECT_EQ(actual.version, expected.version);
  EXPECT_EQ(actual.next_channel_id, expected.next_channel_id);
  EXPECT_EQ(actual.nodes, expected.nodes);
  EXPECT_EQ(actual.channels, expected.channels);
}

std::vector<StoreWrite> read_fixture(const std::string& name) {
  std::ifstream file(COORDINATOR_FIXTURE_DIRECTORY "/" + name);
  std::vector<StoreWrite> entries;
  for (std::string key, value; file >> key >> value;) entries.push_back({key, absl::HexStringToBytes(value)});
  return entries;
}

TEST(StoredDirectoryTest, ReadsWhatThisVersionWrites) {
  const std::vector<StoreWrite> entries = encode_store_writes(make_update());
  if (const char* output_path = std::getenv("TRACKSPLIT_FIXTURE_OUTPUT_FILE")) {
    std::ofstream file(output_path);
    for (const auto& [key, value] : entries) file << key << ' ' << absl::BytesToHexString(value) << '\n';
  }
  expect_stored_update(entries);
}

TEST(StoredDirectoryTest, ReadsVersion1) { expect_stored_update(read_fixture("v1.txt")); }

TEST(StoredDirectoryTest, FieldsOfAForkedBroadcastAreDiscarded) {
  DirectoryUpdate update = make_update();
  ChannelEntry& channel = update.channels.front();
  channel.is_interrupted.value = channel.has_lost_majority.value = true;
  channel.last_copy.value = NodeId{32};
  channel.acknowledged_end.value.last_timestamps.value.video = SourceTime(1s);
  expect_stored_update(encode_store_writes(update));
}

TEST(StoredDirectoryTest, UnknownVersionAndTruncatedValueNameTheKey) {
  const std::vector<StoreWrite> entries = read_fixture("v1.txt");
  ASSERT_EQ(entries.size(), 3);
  StoreWrite newer_entry = entries.front();
  newer_entry.value[0] = 2;
  EXPECT_THAT([&] { decode_store_entries({newer_entry}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("\"cluster\" is unreadable: format_version=2")));
  StoreWrite truncated_entry = entries.back();
  truncated_entry.value.pop_back();
  EXPECT_THAT([&] { decode_store_entries({truncated_entry}); },
              ThrowsMessage<std::runtime_error>(HasSubstr(truncated_entry.key)));
}

}  // namespace
}  // namespace tracksplit
