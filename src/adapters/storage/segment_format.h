#pragma once

// The stored format, described in docs/internals/storage.md. Any change to it, or to the encoding of the
// types in protocol/log_records.h, needs a new format_version.

#include <filesystem>
#include <optional>
#include <stdexcept>

#include "channel/replication/log_store.h"

namespace tracksplit::storage {

inline constexpr uint32_t format_version = 1;
/// Batches start and end at multiples of this size, so a torn write cannot damage an earlier batch.
inline constexpr size_t block_size = 4096;
inline constexpr size_t max_segment_size = size_t{128} << 20;

constexpr size_t align_to_block(size_t size) { return (size + block_size - 1) & ~(block_size - 1); }

/// Thrown for a log directory that this version must not open.
class FormatError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

using SegmentSequence = uint64_t;

/// A segment sequence and a byte offset in one integer that grows with every write. Zero precedes all
/// records.
using LogAddress = uint64_t;
inline constexpr int address_offset_bit_count = 28;

constexpr LogAddress make_address(SegmentSequence sequence, size_t offset) {
  return (sequence << address_offset_bit_count) + offset;
}
constexpr SegmentSequence get_sequence(LogAddress address) { return address >> address_offset_bit_count; }
constexpr size_t get_offset(LogAddress address) { return address - make_address(get_sequence(address), 0); }

/// One use of a segment file. It seeds every checksum in the file, so the rename that recycles the file
/// invalidates all of its old content.
struct SegmentId {
  SegmentSequence sequence = 0;
  /// Random per opening of the log, because a restored backup repeats sequence numbers.
  uint32_t salt = 0;

  auto operator<=>(const SegmentId&) const = default;
};

std::string format_segment_name(SegmentId segment);
/// Returns nothing for another kind of file. Throws FormatError for a segment of another format version.
std::optional<SegmentId> parse_segment_name(const std::string& name);
/// Returns the segments in `directory` in log order.
std::vector<SegmentId> list_segments(const std::filesystem::path& directory);

/// Starts the records of one write.
struct BatchHeader {
  static constexpr uint32_t expected_magic = 0x4c415754;  // "TWAL"

  uint32_t checksum = 0;
  uint32_t magic = expected_magic;
  /// Of this header and the records, without the zero padding up to the next block.
  uint64_t size = 0;
};

enum class RecordKind : uint8_t {
  /// The body is a ReplicaDescriptor. Entries at and after `first_index` are discarded.
  descriptor = 1,
  /// The body is `entry_count` entries, which replace all entries at and after `first_index`.
  append = 2,
  /// The body is a copy of `entry_count` existing entries from an older segment.
  relocation = 3,
  /// The replica is removed. There is no body.
  removal = 4,
  /// The replica's further records have `first_index` as their channel. There is no body.
  rename = 5,
};

#pragma pack(push, 4)
struct RecordHeader {
  /// Of the rest of this header and the body.
  uint32_t checksum = 0;
  uint32_t body_size = 0;
  ChannelId channel = ChannelId::none;
  /// The previous record of the same replica, or zero if this record starts or removes the replica.
  LogAddress previous = 0;
  LogIndex first_index{};
  uint16_t entry_count = 0;
  RecordKind kind = RecordKind::append;
  /// Nonzero if any entry is structural. Recovery decodes no other entries.
  uint8_t has_structural_entry = 0;
};
#pragma pack(pop)
static_assert(sizeof(BatchHeader) == 16 && sizeof(RecordHeader) == 36);

struct ReplicaDescriptor {
  ReplicaState state;
  /// An encoded ChannelConfig.
  Bytes config;
};

/// A record whose checksum was verified. `body` points into the reader's buffer.
struct RecordView {
  LogAddress address = 0;
  RecordHeader header;
  std::span<const uint8_t> body;

  size_t get_size() const { return sizeof(RecordHeader) + body.size(); }
};

/// Fills in the batch header, the record checksums and the padding. `batch` starts with space for the header
/// and is followed by space for the padding.
void seal_batch(SegmentId segment, size_t offset, std::span<uint8_t> batch);

/// Returns the size of the batch that starts `bytes`, or nothing if no valid header is there. `offset` is the
/// file offset of `bytes`.
std::optional<size_t> parse_batch_size(SegmentId segment, size_t offset, std::span<const uint8_t> bytes);
/// Returns the record that starts `bytes`, or nothing if it is incomplete or its checksum is wrong.
std::optional<RecordView> parse_record(SegmentId segment, size_t offset, std::span<const uint8_t> bytes);

}  // namespace tracksplit::storage
