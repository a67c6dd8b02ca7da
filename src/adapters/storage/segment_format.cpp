#include "adapters/storage/segment_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/core/checksum.h"

namespace tracksplit::storage {
namespace {

constexpr size_t checksum_size = sizeof(uint32_t);
constexpr SegmentSequence max_sequence = get_sequence(~LogAddress{0}) - 1;

/// `item` is a batch header or a record, starting with its checksum field. The seed differs between any two
/// uses of one file offset under the same salt, and so then does the checksum of equal bytes.
uint32_t compute_item_checksum(SegmentId segment, size_t offset, std::span<const uint8_t> item) {
  constexpr uint32_t odd_multiplier = 0x9e3779b1;
  const uint32_t seed = segment.salt ^ (static_cast<uint32_t>(segment.sequence) * odd_multiplier) ^
                        static_cast<uint32_t>(offset);
  return compute_checksum(item.subspan(checksum_size), seed);
}

void store_item_checksum(SegmentId segment, size_t offset, std::span<uint8_t> item) {
  const uint32_t checksum = compute_item_checksum(segment, offset, item);
  std::memcpy(item.data(), &checksum, checksum_size);
}

template <class Header>
Header load_header(const uint8_t* bytes) {
  Header header;
  std::memcpy(&header, bytes, sizeof header);
  return header;
}

/// Removes a number and the following `suffix` from the start of `text`.
template <class Number>
bool consume_number(std::string_view& text, int base, std::string_view suffix, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  text.remove_prefix(end - text.data());
  if (error != std::errc() || !text.starts_with(suffix)) return false;
  text.remove_prefix(suffix.size());
  return true;
}

}  // namespace

std::string format_segment_name(SegmentId segment) {
  return fmt::format("{:011}-{:08x}.v{}.wal", segment.sequence, segment.salt, format_version);
}

std::optional<SegmentId> parse_segment_name(const std::string& name) {
  if (!name.ends_with(".wal")) return std::nullopt;
  std::string_view text = name;
  SegmentId segment;
  if (consume_number(text, 10, "-", segment.sequence) && consume_number(text, 16, ".", segment.salt) &&
      segment.sequence != 0 && segment.sequence <= max_sequence && name == format_segment_name(segment)) {
    return segment;
  }
  throw FormatError(fmt::format("unsupported log format: segment file {} is not of format version {}", name,
                                format_version));
}

std::vector<SegmentId> list_segments(const std::filesystem::path& directory) {
  std::vector<SegmentId> segments;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (const auto segment = parse_segment_name(entry.path().filename())) segments.push_back(*segment);
  }
  std::ranges::sort(segments);
  return segments;
}

void seal_batch(SegmentId segment, size_t offset, std::span<uint8_t> batch) {
  const BatchHeader header{.size = batch.size()};
  std::memcpy(batch.data(), &header, sizeof header);
  store_item_checksum(segment, offset, batch.first(sizeof header));
  for (size_t start = sizeof header; start < batch.size();) {
    const size_t size = sizeof(RecordHeader) + load_header<RecordHeader>(&batch[start]).body_size;
    store_item_checksum(segment, offset + start, batch.subspan(start, size));
    start += size;
  }
  std::memset(batch.data() + batch.size(), 0, align_to_block(batch.size()) - batch.size());
}

std::optional<size_t> parse_batch_size(SegmentId segment, size_t offset, std::span<const uint8_t> bytes) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const auto header = load_header<BatchHeader>(bytes.data());
  if (header.magic != BatchHeader::expected_magic || header.size < sizeof header ||
      header.size > max_segment_size ||
      header.checksum != compute_item_checksum(segment, offset, bytes.first(sizeof header))) {
    return std::nullopt;
  }
  return header.size;
}

std::optional<RecordView> parse_record(SegmentId segment, size_t offset, std::span<const uint8_t> bytes) {
  if (bytes.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load_header<RecordHeader>(bytes.data());
  const size_t size = sizeof header + header.body_size;
  if (size > bytes.size() || header.kind < RecordKind::descriptor || header.kind > RecordKind::rename ||
      header.checksum != compute_item_checksum(segment, offset, bytes.first(size))) {
    return std::nullopt;
  }
  return RecordView{make_address(segment.sequence, offset), header,
                    bytes.subspan(sizeof header, header.body_size)};
}

}  // namespace tracksplit::storage
