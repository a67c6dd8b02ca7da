#include "bench/synced_log_reader.h"

namespace tracksplit::bench {
namespace {

constexpr size_t max_open_segment_count = 4;

}  // namespace

size_t SyncedLogReader::read_syncs(std::span<const SyncRecord> syncs, storage::AlignedBuffer& buffer) {
  size_t unreadable_count = 0;
  for (auto first = syncs.begin(); first != syncs.end();) {
    const std::string name = first->file_name;
    const auto end =
        std::find_if(first, syncs.end(), [&](const auto& sync) { return sync.file_name != name; });
    const auto segment = storage::parse_segment_name(name);
    if (segment && !read_segment(*segment, {first, end}, buffer)) unreadable_count += end - first;
    first = end;
  }
  return unreadable_count;
}

bool SyncedLogReader::read_segment(storage::SegmentId segment, std::span<const SyncRecord> syncs,
                                   storage::AlignedBuffer& buffer) {
  if (segment != current_segment_) open_segments_from(segment);
  const auto scanner = scanners_.find(segment);
  if (scanner == scanners_.end()) return false;

  const size_t start_offset = scanner->second.get_offset();
  const uint64_t end_offset = std::ranges::max(syncs, {}, &SyncRecord::end_offset).end_offset;
  const std::vector<storage::RecordView> records = scanner->second.read_next(end_offset, buffer);
  // An open file that was recycled meanwhile holds another segment's records.
  if (records.empty() && scanner->second.get_offset() > start_offset) return false;

  auto sync = syncs.begin();
  for (const storage::RecordView& record : records) {
    if (record.header.kind != storage::RecordKind::append) continue;
    while (sync->end_offset <= storage::get_offset(record.address) && sync + 1 != syncs.end()) ++sync;
    on_entries_(record.header.channel, record.header.first_index,
                decode_entries(Bytes::copy_from(record.body), record.header.entry_count),
                Instant(Duration(sync->completion_time_ns / 1000)));
  }
  return true;
}

void SyncedLogReader::open_segments_from(storage::SegmentId first_segment) {
  current_segment_ = first_segment;
  std::erase_if(scanners_, [&](const auto& item) {
    return item.first.salt != first_segment.salt || item.first < first_segment;
  });
  for (auto segment = first_segment; segment.sequence < first_segment.sequence + max_open_segment_count;
       ++segment.sequence) {
    try {
      scanners_.try_emplace(segment, directory_, segment);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory) throw;
      return;
    }
  }
}

}  // namespace tracksplit::bench
