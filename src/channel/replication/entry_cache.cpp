#include "channel/replication/entry_cache.h"

#include <algorithm>
#include <ranges>

namespace tracksplit {
namespace {

/// Bounds how far get_entries exceeds `max_size` when one flush logs a whole backlog.
constexpr size_t max_open_block_size = 128 * 1024;

}  // namespace

void EntryCache::append(const LogEntry& entry) {
  open_block_.add_entry(entry);
  if (open_block_.get_size() >= max_open_block_size) seal_open_block();
}

void EntryCache::append(EncodedEntries entries) {
  seal_open_block();
  if (entries.count == 0) return;
  const LogIndex first_index = std::exchange(end_index_, end_index_ + entries.count);
  blocks_.push_back({first_index, std::move(entries)});
}

void EntryCache::prepend(LogIndex first_index, std::vector<EncodedEntries> blocks) {
  EntryCache extended(first_index);
  for (EncodedEntries& block : blocks) extended.append(std::move(block));
  if (first_index >= first_index_ || extended.end_index_ < first_index_) return;
  extended.truncate(first_index_);
  seal_open_block();
  for (; !blocks_.empty(); blocks_.pop_front()) extended.blocks_.push_back(std::move(blocks_.front()));
  blocks_ = std::move(extended.blocks_);
  first_index_ = first_index;
}

void EntryCache::seal_open_block() const {
  if (open_block_.get_entry_count() == 0) return;
  const LogIndex first_index = std::exchange(end_index_, get_end_index());
  blocks_.push_back({first_index, open_block_.take_entries()});
}

EncodedEntries EntryCache::get_entries(LogIndex first_index, size_t max_size) const {
  seal_open_block();
  if (first_index == end_index_) return {};
  uint64_t ordinal = blocks_.get_end() - 1;
  // Nearly every read is of the last block, and a search would access memory that is not in the CPU's cache.
  if (blocks_[ordinal].first_index > first_index) {
    ordinal = *std::ranges::partition_point(
        std::views::iota(blocks_.get_first(), ordinal),
        [&](uint64_t item) { return blocks_[item + 1].first_index <= first_index; });
  }

  const Block& block = blocks_[ordinal];
  EncodedEntries entries = block.entries;
  if (block.first_index < first_index) {
    const std::vector<LogEntry> decoded = decode_entries(entries);
    entries = encode_entries(std::span(decoded).subspan(first_index - block.first_index));
  }
  while (++ordinal < blocks_.get_end() && entries.bytes.size() < max_size) {
    entries.append(blocks_[ordinal].entries);
  }
  return entries;
}

std::vector<LogEntry> EntryCache::get_last_entries(LogIndex first_index, LogIndex last_index,
                                                   size_t max_size) const {
  seal_open_block();
  std::vector<LogEntry> entries;
  size_t size = 0;
  for (uint64_t ordinal = blocks_.get_end(); ordinal-- > blocks_.get_first() && size < max_size;) {
    const Block& block = blocks_[ordinal];
    if (block.get_end_index() <= first_index) break;
    if (block.first_index > last_index) continue;
    size += block.entries.bytes.size();
    LogIndex index = block.get_end_index();
    for (std::vector decoded = decode_entries(block.entries);
         LogEntry & entry : decoded | std::views::reverse) {
      if (--index <= last_index && index >= first_index) entries.push_back(std::move(entry));
    }
  }
  std::ranges::reverse(entries);
  return entries;
}

void EntryCache::truncate(LogIndex index) {
  seal_open_block();
  SlidingWindow<Block> kept_blocks;
  for (; !blocks_.empty() && blocks_.front().first_index < index; blocks_.pop_front()) {
    Block& block = blocks_.front();
    if (block.get_end_index() > index) {
      const std::vector<LogEntry> decoded = decode_entries(block.entries);
      block.entries = encode_entries(std::span(decoded).first(index - block.first_index));
    }
    kept_blocks.push_back(std::move(block));
  }
  TRACKSPLIT_CHECK(index <= end_index_ || kept_blocks.empty());
  blocks_ = std::move(kept_blocks);
  end_index_ = index;
  first_index_ = blocks_.empty() ? index : first_index_;
}

void EntryCache::drop_before(LogIndex index) {
  for (; !blocks_.empty() && blocks_.front().get_end_index() <= index; blocks_.pop_front()) {
    first_index_ = blocks_.front().get_end_index();
  }
}

void EntryCache::compact_before(LogIndex index, size_t max_size) {
  size_t size = 0;
  for (uint64_t ordinal = blocks_.get_end(); ordinal-- > blocks_.get_first();) {
    Block& block = blocks_[ordinal];
    if (block.get_end_index() > index) continue;
    size += block.entries.bytes.size();
    if (size > max_size) return drop_before(block.get_end_index());
    if (std::exchange(block.is_copied, true)) continue;
    const ByteChain bytes = std::exchange(block.entries.bytes, {});
    block.entries.bytes.append(bytes.get_slices().size() == 1
                                   ? Bytes::copy_from(bytes.join_slices().as_text())
                                   : bytes.join_slices());
  }
}

}  // namespace tracksplit
