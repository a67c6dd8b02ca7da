#include "storage/segment_reader.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tracksplit::storage {
namespace {

struct StoredRecord {
  RecordHeader header;
  Bytes body;
};

StoredRecord read_record(const File& file, SegmentId segment, size_t offset) {
  // Most records fit, which saves a second system call.
  std::array<uint8_t, 1024> buffer;
  const auto prefix = file.read_at(offset, buffer);
  RecordHeader header;
  if (prefix.size() >= sizeof header) std::memcpy(&header, prefix.data(), sizeof header);
  const size_t size = std::min(sizeof header + header.body_size, max_segment_size);

  Bytes bytes = Bytes::allocate(size);
  const std::span content(bytes.get_writable_data(), size);
  size_t read_size = std::min(size, prefix.size());
  std::copy_n(prefix.begin(), read_size, content.begin());
  if (read_size < size) read_size += file.read_at(offset + read_size, content.subspan(read_size)).size();
  if (!parse_record(segment, offset, content.first(read_size))) {
    throw FormatError(fmt::format("checksum mismatch in the record at offset {}", offset));
  }
  return {header, bytes.slice(sizeof header, header.body_size)};
}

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
    return file_.read_at(offset_, buffer);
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

std::vector<LogEntry> read_extent(const std::filesystem::path& directory, SegmentId segment,
                                  const Extent& extent) {
  const auto path = directory / format_segment_name(segment);
  try {
    const File file(path, O_RDONLY);
    file.advise(POSIX_FADV_RANDOM);
    std::vector<LogEntry> entries(extent.entry_count);
    for (LogAddress address = extent.last_record;;) {
      const auto [header, body] = read_record(file, segment, get_offset(address));
      LogIndex index = header.first_index;
      for (LogEntry& entry : decode_entries(body, header.entry_count)) {
        if (index >= extent.first_index && index < extent.get_end_index()) {
          entries[index - extent.first_index] = std::move(entry);
        }
        ++index;
      }
      if (header.first_index <= extent.first_index) return entries;
      address = header.previous;
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot read log entries {} to {} from {}: {}", extent.first_index,
                  extent.get_end_index() - 1, path.string(), error.what());
    return {};
  }
}

}  // namespace tracksplit::storage
