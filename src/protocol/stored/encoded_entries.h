#pragma once

#include <span>

#include "protocol/stored/log_records.h"

namespace tracksplit {

/// Consecutive log entries in their stored encoding. The leader encodes an entry once; it is then sent,
/// written and cached as bytes, and decoded only to be applied. See journal/merger-cpu.md.
struct EncodedEntries {
  uint32_t count = 0;
  /// Without a structural entry, all entries have the term of the entry that precedes them.
  bool has_structural_entry = false;
  ByteChain bytes;

  void append(const EncodedEntries& other) {
    count += other.count;
    has_structural_entry |= other.has_structural_entry;
    bytes.append(other.bytes);
  }
};

/// Collects entries into an EncodedEntries. Large payloads are shared, not copied.
class EntryEncoder {
 public:
  void add_entry(const LogEntry& entry);
  uint32_t get_entry_count() const { return entry_count_; }
  size_t get_size() const { return queue_.size(); }
  void prefetch_end() const { queue_.prefetch_end(); }
  /// Leaves the encoder empty.
  EncodedEntries take_entries();

 private:
  uint32_t entry_count_ = 0;
  bool has_structural_entry_ = false;
  ByteQueue queue_;
};

EncodedEntries encode_entries(std::span<const LogEntry> entries);
/// The payloads share the encoding. Both throw ProtocolError if it is malformed.
std::vector<LogEntry> decode_entries(const Bytes& bytes, size_t entry_count);
std::vector<LogEntry> decode_entries(const EncodedEntries& entries);

}  // namespace tracksplit
