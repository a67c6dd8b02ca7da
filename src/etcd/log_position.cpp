#include "etcd/log_position.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <vector>

#include "core/checksum.h"

namespace tracksplit {
namespace {

// etcd's log is a sequence of frames: a 64-bit header, then a padded protobuf message
// Record{1: type, 2: rolling CRC-32C, 3: data}.
constexpr uint64_t entry_record_type = 2;     // data is Entry{2: term, 3: index}
constexpr uint64_t checksum_record_type = 4;  // sets the rolling checksum
constexpr uint64_t snapshot_record_type = 5;  // data is Snapshot{1: index, 2: term}
constexpr uint64_t max_record_size = uint64_t{64} << 20;

using ByteSpan = std::span<const uint8_t>;

/// The integer fields with small numbers and the last bytes field of a protobuf message.
struct ProtobufFields {
  std::array<uint64_t, 4> integers{};
  ByteSpan bytes;
};

uint64_t take_varint(ByteSpan& input) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const uint8_t byte = input.front();
    input = input.subspan(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

ProtobufFields parse_fields(ByteSpan input) {
  ProtobufFields fields;
  while (!input.empty()) {
    const uint64_t tag = take_varint(input);
    const uint64_t value = take_varint(input);
    if ((tag & 7) == 2) {
      fields.bytes = input.first(std::min<uint64_t>(value, input.size()));
      input = input.subspan(fields.bytes.size());
    } else if (tag >> 3 < fields.integers.size()) {
      fields.integers.at(tag >> 3) = value;
    }
  }
  return fields;
}

void read_segment(const std::filesystem::path& path, LogPosition& position) {
  std::ifstream file(path, std::ios::binary);
  std::vector<uint8_t> frame;
  uint32_t checksum = 0;
  uint64_t header = 0;
  while (file.read(reinterpret_cast<char*>(&header), sizeof header)) {
    const uint64_t size = header & ((uint64_t{1} << 56) - 1);
    if (size == 0 || size > max_record_size) return;
    frame.resize(size + (header >> 56 & 7));
    if (!file.read(reinterpret_cast<char*>(frame.data()), std::ssize(frame))) return;

    const ProtobufFields record = parse_fields(ByteSpan(frame).first(size));
    const uint64_t type = record.integers[1];
    checksum = type == checksum_record_type ? record.integers[2] : compute_checksum(record.bytes, checksum);
    if (checksum != record.integers[2]) return;
    if (type == entry_record_type) {
      // A later entry replaces those from its index on, so the last one is the end of the log.
      const ProtobufFields entry = parse_fields(record.bytes);
      position = {entry.integers[2], entry.integers[3]};
    } else if (type == snapshot_record_type) {
      const ProtobufFields snapshot = parse_fields(record.bytes);
      position = std::max(position, {snapshot.integers[2], snapshot.integers[1]});
    }
  }
}

}  // namespace

LogPosition read_log_position(const std::filesystem::path& data_directory) {
  std::vector<std::filesystem::path> segments;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member" / "wal", ignored)) {
    if (entry.path().extension() == ".wal") segments.push_back(entry.path());
  }
  std::ranges::sort(segments);
  // The last segment may hold no entry yet.
  LogPosition position;
  for (const auto& segment : std::span(segments).last(std::min<size_t>(segments.size(), 2))) {
    read_segment(segment, position);
  }
  return position;
}

}  // namespace tracksplit
