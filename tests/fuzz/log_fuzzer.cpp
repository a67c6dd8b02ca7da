// Recovers segments that hold an arbitrary sequence of records with valid checksums, then damaged at
// arbitrary bytes. Whatever replica comes out must be readable from its base to its last entry.

#include <fcntl.h>
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <map>

#include "adapters/storage/extent_reader.h"
#include "adapters/storage/recovery.h"
#include "app/launcher/temporary_directory.h"
#include "base/core/check.h"

namespace tracksplit::storage {
namespace {

class LogGenerator {
 public:
  explicit LogGenerator(FuzzedDataProvider& provider) : provider_(provider) {}

  std::vector<uint8_t> generate_segment(SegmentId segment) {
    std::vector<uint8_t> content;
    for (size_t batch_count = draw_up_to(3); batch_count > 0; --batch_count) {
      const size_t offset = content.size();
      content.resize(offset + sizeof(BatchHeader));
      for (size_t record_count = draw_up_to(8); record_count > 0; --record_count) {
        const Bytes record = generate_record(make_address(segment.sequence, content.size()));
        content.insert(content.end(), record.begin(), record.end());
      }
      const size_t size = content.size() - offset;
      content.resize(offset + align_to_block(size));
      seal_batch(segment, offset, {&content[offset], size});
    }
    while (!content.empty() && provider_.ConsumeBool())
      content[draw_up_to(content.size() - 1)] ^= draw_up_to(255);
    if (provider_.ConsumeBool()) content.resize(draw_up_to(content.size()));
    return content;
  }

 private:
  size_t draw_up_to(size_t max) { return provider_.ConsumeIntegralInRange<size_t>(0, max); }

  Bytes generate_record(LogAddress address) {
    RecordHeader header{.channel = ChannelId{1 + draw_up_to(1)},
                        .first_index = LogIndex{1} + draw_up_to(15),
                        .kind = static_cast<RecordKind>(1 + draw_up_to(4))};
    auto& addresses = record_addresses_.try_emplace(ChannelId{header.channel}, 1, 0).first->second;
    header.previous = addresses[addresses.size() - 1 - draw_up_to(addresses.size() - 1)];
    addresses.push_back(address);

    ByteQueue body;
    if (header.kind == RecordKind::descriptor) {
      encode(body, ReplicaDescriptor{{.base = {{.index = LogIndex{draw_up_to(15)}}}},
                                     encode_to_bytes(ChannelConfig{})});
    } else {
      header.entry_count = draw_up_to(6);
      header.has_structural_entry = 1;
      for (uint32_t count = 0; count < header.entry_count; ++count) {
        // The term tells the reader which index the entry was written for.
        encode(body, LogEntry{static_cast<Term>(header.first_index + count), TermStartRecord{}});
      }
    }
    header.body_size = body.size();
    ByteQueue record;
    record.append(&header, sizeof header);
    record.append(body.take_all());
    return record.take_all();
  }

  FuzzedDataProvider& provider_;
  std::map<ChannelId, std::vector<LogAddress>> record_addresses_;
};

void check_recovery(const std::filesystem::path& directory) {
  SegmentTable segments;
  RecoveredLog log = recover_log(directory, segments);
  for (const StoredReplica& stored : log.stored_replicas) {
    LogIndex index = stored.state.base.last_removed.index + 1;
    TRACKSPLIT_CHECK(stored.structural_entries.size() == stored.last_index + 1 - index);
    for (const Extent& extent : log.replicas.at(stored.channel)->find_extents(index, SIZE_MAX)) {
      for (const LogEntry& entry : ExtentReader(directory).read_extent(
               segments.get_segment_id(extent.last_record), extent, ReadPriority::urgent)) {
        TRACKSPLIT_CHECK(to_integer(entry.term) == to_integer(index++));
      }
    }
    TRACKSPLIT_CHECK(index == stored.last_index + 1);
  }
  log.replicas.clear();
  TRACKSPLIT_CHECK(segments.get_live_size() == 0);
}

}  // namespace
}  // namespace tracksplit::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tracksplit::storage;
  spdlog::set_level(spdlog::level::off);
  const tracksplit::TemporaryDirectory directory;
  FuzzedDataProvider provider(data, size);
  LogGenerator generator(provider);
  for (SegmentId segment{.sequence = 1}; segment.sequence <= 3; ++segment.sequence) {
    const auto content = generator.generate_segment(segment);
    if (content.empty()) continue;
    File(directory.get_path() / format_segment_name(segment), O_WRONLY | O_CREAT).write_at(0, content);
  }
  check_recovery(directory.get_path());
  return 0;
}
