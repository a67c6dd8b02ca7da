#include "protocol/stored/encoded_entries.h"

namespace tracksplit {

void EntryEncoder::add_entry(const LogEntry& entry) {
  ++entry_count_;
  has_structural_entry_ |= entry.is_structural();
  encode(queue_, entry);
}

EncodedEntries EntryEncoder::take_entries() {
  return {std::exchange(entry_count_, 0), std::exchange(has_structural_entry_, false), queue_.take_slices()};
}

EncodedEntries encode_entries(std::span<const LogEntry> entries) {
  EntryEncoder encoder;
  for (const LogEntry& entry : entries) encoder.add_entry(entry);
  return encoder.take_entries();
}

std::vector<LogEntry> decode_entries(const Bytes& bytes, size_t entry_count) {
  std::vector<LogEntry> entries;
  // A forged count must not allocate more than the input can fill.
  entries.reserve(std::min(entry_count, bytes.size() / sizeof(Term)));
  Decoder decoder(bytes);
  while (entries.size() < entry_count) decoder.read(entries.emplace_back());
  return entries;
}

std::vector<LogEntry> decode_entries(const EncodedEntries& entries) {
  return decode_entries(entries.bytes.join_slices(), entries.count);
}

}  // namespace tracksplit
