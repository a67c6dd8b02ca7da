#include "adapters/storage/segment_scanner.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tracksplit::storage {
namespace {

/// Other processes on the same disk wait behind the reads in flight for each of their syncs.
constexpr size_t max_read_size = size_t{256} << 10;

}  // namespace

SegmentScanner::SegmentScanner(const std::filesystem::path& directory, SegmentId segment)
    : segment_(segment), file_(directory / format_segment_name(segment), O_RDONLY | O_DIRECT) {}

std::vector<RecordView> SegmentScanner::read_next(size_t end_offset, AlignedBuffer& buffer) {
  std::vector<RecordView> records;
  end_offset = align_to_block(std::min({end_offset, file_.get_size(), max_segment_size}));
  if (end_offset <= offset_) return records;
  if (buffer.size() < end_offset - offset_) buffer = AlignedBuffer(end_offset - offset_);
  const auto bytes = read_blocks({buffer.data(), end_offset - offset_});

  size_t expected_start = 0;
  for (size_t start = 0; start < bytes.size();) {
    const auto batch_size = parse_batch_size(segment_, offset_ + start, bytes.subspan(start));
    if (!batch_size) {
      start += block_size;
      continue;
    }
    const auto available = bytes.first(std::min(start + *batch_size, bytes.size()));
    size_t cursor = start + sizeof(BatchHeader);
    while (const auto record = parse_record(segment_, offset_ + cursor, available.subspan(cursor))) {
      records.push_back(*record);
      cursor += record->get_size();
    }
    if (start != expected_start || cursor != start + *batch_size) ++damaged_range_count_;
    start = expected_start = start + align_to_block(*batch_size);
  }
  offset_ = end_offset;
  return records;
}

std::span<const uint8_t> SegmentScanner::read_blocks(std::span<uint8_t> buffer) const {
  try {
    size_t size = 0;
    for (size_t read_size = max_read_size; read_size == max_read_size && size < buffer.size();
         size += read_size) {
      read_size =
          file_.read_at(offset_ + size, buffer.subspan(size, std::min(max_read_size, buffer.size() - size)))
              .size();
    }
    return buffer.first(size);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error) throw;
  }
  // A bad sector costs only its block, which then fails its checksum.
  for (size_t start = 0; start < buffer.size(); start += block_size) {
    const auto block = buffer.subspan(start, block_size);
    std::ranges::fill(block, 0);
    try {
      file_.read_at(offset_ + start, block);
    } catch (const std::system_error& error) {
      spdlog::error("{} at offset {}", error.what(), offset_ + start);
    }
  }
  return buffer;
}

}  // namespace tracksplit::storage
