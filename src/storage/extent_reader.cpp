#include "storage/extent_reader.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tracksplit::storage {
namespace {

/// A peer that was down needs every replica's records, and so nearly every block (journal/log-reads.md).
constexpr size_t miss_count_per_prefetch = 48;
constexpr size_t max_counted_segment_count = 4096;
/// A commit waits behind at most a few reads of this size.
constexpr size_t prefetch_chunk_size = size_t{256} << 10;

}  // namespace

std::vector<LogEntry> ExtentReader::read_extent(SegmentId segment, const Extent& extent) {
  const auto path = directory_ / format_segment_name(segment);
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

ExtentReader::StoredRecord ExtentReader::read_record(const File& file, SegmentId segment, size_t offset) {
  // Most records fit, which saves a second read.
  std::array<uint8_t, 1024> buffer{};
  std::span<uint8_t> prefix = buffer;
  if (!file.read_cached_at(offset, buffer)) {
    count_cache_miss(file, segment);
    prefix = file.read_at(offset, buffer);
  }
  RecordHeader header;
  std::memcpy(&header, buffer.data(), sizeof header);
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

void ExtentReader::count_cache_miss(const File& file, SegmentId segment) {
  if (miss_counts_.size() > max_counted_segment_count) miss_counts_.clear();
  if (++miss_counts_[segment.sequence] < miss_count_per_prefetch) return;
  miss_counts_.erase(segment.sequence);
  file.advise(POSIX_FADV_NORMAL);
  try {
    std::vector<uint8_t> chunk(prefetch_chunk_size);
    for (size_t offset = 0; !file.read_at(offset, chunk).empty();) offset += chunk.size();
  } catch (const std::system_error& error) {
    // The bad sector may hold nothing that is needed.
    spdlog::warn("prefetch stopped: {}", error.what());
  }
  file.advise(POSIX_FADV_RANDOM);
}

}  // namespace tracksplit::storage
