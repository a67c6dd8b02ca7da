// The entries that the disk cannot read: tracking and rewriting them.

#include "channel/replication/replica_log.h"

namespace tracksplit {
namespace {

void subtract_range(std::vector<LogRange>& ranges, LogRange removed) {
  for (const LogRange range : std::exchange(ranges, {})) {
    if (range.first_index < removed.first_index)
      ranges.push_back({range.first_index, std::min(range.last_index, removed.first_index - 1)});
    if (range.last_index > removed.last_index)
      ranges.push_back({std::max(range.first_index, removed.last_index + 1), range.last_index});
  }
}

}  // namespace

void ReplicaLog::add_damage(LogRange range) {
  subtract_range(damage_, range);
  damage_.insert(std::ranges::lower_bound(damage_, range.first_index, {}, &LogRange::first_index), range);
}

const std::vector<LogRange>& ReplicaLog::update_damage() {
  if (damage_.empty()) return damage_;
  // The damage of a fragment stays known, because the history may join that fragment to the log again.
  subtract_range(damage_,
                 {{}, fragments_.empty() ? get_base_index() : fragments_.front().outline.get_base_index()});
  subtract_range(damage_, {get_last_index() + 1, LogIndex{UINT64_MAX}});
  return damage_;
}

bool ReplicaLog::is_damaged(LogIndex index) const {
  return std::ranges::any_of(damage_, [&](const LogRange& range) { return range.contains(index); });
}

bool ReplicaLog::repair_damage(const HistoryReply& reply) {
  const LogIndex last_index = reply.last_entry.index;
  // Two logs with the same entry have the same entries before it.
  if (reply.entries.count == 0 || !is_damaged(last_index) || last_index > synced_index_ ||
      find_outline(reply.last_entry) != &outline_)
    return false;
  const std::vector<LogEntry> entries = decode_entries(reply.entries);
  const size_t count = std::min<size_t>(entries.size(), last_index - get_base_index());
  const LogIndex first_index = last_index + 1 - count;
  queue_write({.first_index = first_index,
               .entries = encode_entries(std::span(entries).last(count)),
               .is_rewrite = true});
  subtract_range(damage_, {first_index, last_index});
  return true;
}

}  // namespace tracksplit
