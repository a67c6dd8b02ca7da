#include "adapters/storage/extent_reader.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tracksplit::storage {

std::vector<LogEntry> ExtentReader::read_extent(SegmentId segment, const Extent& extent,
                                                ReadPriority priority) {
  const auto path = directory_ / format_segment_name(segment);
  try {
    const File file(path, O_RDONLY);
    file.advise(POSIX_FADV_RANDOM);
    std::vector<LogEntry> entries(extent.entry_count);
    for (LogAddress address = extent.last_record;;) {
      const auto [header, body] = read_record(file, segment, get_offset(address), priority);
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

ExtentReader::StoredRecord ExtentReader::read_record(const File& file, SegmentId segment, size_t offset,
                                                     ReadPriority priority) {
  // Most records fit, which saves a second read.
  std::array<uint8_t, 1024> buffer{};
  std::span<uint8_t> prefix = buffer;
  if (!file.read_cached_at(offset, buffer)) {
    if (priority == ReadPriority::urgent) prefetcher_.count_cache_miss(segment);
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

}  // namespace tracksplit::storage
