#include "adapters/etcd/log_position.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <vector>

#include "adapters/storage/file.h"
#include "base/core/checksum.h"

namespace tracksplit {
namespace {

// etcd's log is a sequence of frames: a 64-bit header, then a padded protobuf message
// Record{1: type, 2: rolling CRC-32C, 3: data}.
constexpr uint64_t entry_record_type = 2;     // data is Entry{2: term, 3: index}
constexpr uint64_t state_record_type = 3;     // data is HardState{1: term, 2: vote, 3: commit index}
constexpr uint64_t checksum_record_type = 4;  // sets the rolling checksum
constexpr uint64_t snapshot_record_type = 5;  // data is Snapshot{1: index, 2: term}
constexpr uint64_t max_record_size = uint64_t{64} << 20;

using ByteSpan = std::span<const uint8_t>;

/// The integer fields with small numbers and the last bytes field of a protobuf message.
struct ProtobufFields {
  std::array<uint64_t, 4> integers{};
  ByteSpan bytes;
};

/// What the valid records of a log amount to, and where they end in its last segment.
struct LogEnd {
  LogPosition position;
  uint64_t term = 0;
  uint64_t vote = 0;
  std::filesystem::path segment_path;
  size_t offset = 0;
  uint32_t checksum = 0;
  /// A record with a wrong checksum has a successor, so it is not a torn last write.
  bool is_damaged = false;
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

void read_segment(const std::filesystem::path& path, LogEnd& end) {
  end.segment_path = path;
  end.offset = 0;
  std::ifstream file(path, std::ios::binary);
  std::vector<uint8_t> frame;
  uint64_t header = 0;
  const auto read_header = [&] {
    return file.read(reinterpret_cast<char*>(&header), sizeof header) && header != 0;
  };
  while (read_header()) {
    const uint64_t size = header & ((uint64_t{1} << 56) - 1);
    end.is_damaged |= size > max_record_size;
    if (size > max_record_size) return;
    frame.resize(size + (header >> 56 & 7));
    if (!file.read(reinterpret_cast<char*>(frame.data()), std::ssize(frame))) return;

    const ProtobufFields record = parse_fields(ByteSpan(frame).first(size));
    const uint64_t type = record.integers[1];
    if (type == 0 || (type != checksum_record_type &&
                      compute_checksum(record.bytes, end.checksum) != record.integers[2])) {
      end.is_damaged |= read_header();
      return;
    }
    end.checksum = record.integers[2];
    end.offset += sizeof header + frame.size();
    const std::array<uint64_t, 4> fields = parse_fields(record.bytes).integers;
    if (type == entry_record_type) {
      // A later entry replaces those from its index on, so the last one is the end of the log.
      end.position = {fields[2], fields[3]};
    } else if (type == snapshot_record_type) {
      end.position = std::max(end.position, {fields[2], fields[1]});
    } else if (type == state_record_type) {
      end.term = fields[1];
      end.vote = fields[2];
    }
  }
}

LogEnd read_log_end(const std::filesystem::path& data_directory) {
  std::vector<std::filesystem::path> segments;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member" / "wal", ignored)) {
    if (entry.path().extension() == ".wal") segments.push_back(entry.path());
  }
  std::ranges::sort(segments);
  // The last segment may hold no entry yet.
  LogEnd end;
  for (const auto& segment : std::span(segments).last(std::min<size_t>(segments.size(), 2))) {
    read_segment(segment, end);
  }
  return end;
}

void append_varint(std::vector<uint8_t>& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<uint8_t>(value | 0x80));
  output.push_back(static_cast<uint8_t>(value));
}

/// Encodes `values` as the integer fields 1, 2 and so on.
std::vector<uint8_t> encode_integer_fields(std::initializer_list<uint64_t> values) {
  std::vector<uint8_t> message;
  for (uint64_t number = 1; const uint64_t value : values) {
    append_varint(message, number++ << 3);
    append_varint(message, value);
  }
  return message;
}

std::vector<uint8_t> encode_frame(uint64_t type, uint32_t previous_checksum, ByteSpan data) {
  std::vector<uint8_t> record = encode_integer_fields({type, compute_checksum(data, previous_checksum)});
  append_varint(record, 3 << 3 | 2);
  append_varint(record, data.size());
  record.insert(record.end(), data.begin(), data.end());

  const uint64_t padding_size = -record.size() % 8;
  const uint64_t header = record.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  std::vector<uint8_t> frame(sizeof header + record.size() + padding_size);
  std::memcpy(frame.data(), &header, sizeof header);
  std::ranges::copy(record, frame.begin() + sizeof header);
  return frame;
}

}  // namespace

LogPosition read_log_position(const std::filesystem::path& data_directory) {
  return read_log_end(data_directory).position;
}

bool write_commit_index(const std::filesystem::path& data_directory, uint64_t commit_index) {
  const LogEnd end = read_log_end(data_directory);
  if (end.offset == 0 || end.is_damaged) return false;
  // Entries are written before the state of their term, so a crash can leave the stored term behind.
  const std::vector<uint8_t> state =
      encode_integer_fields({std::max(end.term, end.position.term), end.vote, commit_index});
  std::filesystem::resize_file(end.segment_path, end.offset);
  const storage::File segment(end.segment_path, O_WRONLY);
  segment.write_at(end.offset, encode_frame(state_record_type, end.checksum, state));
  segment.sync_all();
  return true;
}

}  // namespace tracksplit
