#include "channel/replication/stored_log.h"

namespace tracksplit {

StoredReplica StoredLog::create(LogStore& store, ChannelId channel, const ChannelConfig& config,
                                const ReplicaState& state) {
  store.reset_replica(channel, config, state);
  return {.channel = channel, .config = config, .state = state};
}

void StoredLog::submit_writes(const std::function<void(const LogSummary&)>& before_reset) {
  take_writes([&](const LogWrite& write) {
    if (write.is_rewrite) {
      tickets_.push_back(store_.rewrite_entries(get_channel(), write.first_index, write.entries));
    } else if (write.discarded_log != nullptr) {
      if (before_reset) before_reset(*write.discarded_log);
      tickets_.push_back(store_.reset_replica(get_channel(), get_config(), *write.state));
    } else if (write.state == nullptr) {
      tickets_.push_back(store_.append(get_channel(), write.first_index, write.entries));
    } else if (write.entries.count == 0) {
      tickets_.push_back(store_.write_state(get_channel(), *write.state));
    } else {
      tickets_.push_back(store_.write_history(get_channel(), write.first_index, write.entries, *write.state));
    }
  });
}

void StoredLog::observe_syncs() {
  const WriteTicket synced_ticket = store_.get_synced_ticket();
  while (!tickets_.empty() && tickets_.front() <= synced_ticket) tickets_.pop_front();
  set_synced_write_count(tickets_.get_first());
}

void StoredLog::read(LogIndex first_index, size_t max_size, ReadPriority priority,
                     std::function<void(LogSuffix)> on_read) const {
  if (is_cached(first_index)) return on_read(get_cached_suffix(first_index, max_size));
  start_read({get_empty_suffix(first_index), max_size, priority, get_truncation_count(), std::move(on_read)});
}

void StoredLog::start_read(Read read) const {
  const LogIndex first_index = read.get_first_index();
  read.has_met_damage = is_damaged(first_index);
  if (read.has_met_damage) return failed_reads_.push_back(std::move(read));
  const size_t max_size = read.max_size;
  const ReadPriority priority = read.priority;
  store_.read(
      get_channel(), first_index, max_size, priority,
      lifetime_.guard_callback([this, read = std::move(read)](const std::vector<LogEntry>& entries) mutable {
        if (get_truncation_count() == read.truncation_count) {
          if (entries.empty()) return failed_reads_.push_back(std::move(read));
          read.suffix.entries = encode_entries(entries);
        }
        read.on_read(std::move(read.suffix));
      }));
}

void StoredLog::observe_damage() {
  for (const LogRange& range : store_.take_damaged_ranges(get_channel())) add_damage(range);
  for (Read& read : failed_reads_) read.has_met_damage |= is_damaged(read.get_first_index());
}

void StoredLog::resume_reads(const std::function<bool(LogIndex)>& awaits_repair) {
  for (Read& read : std::exchange(failed_reads_, {})) {
    const LogIndex index = read.get_first_index();
    const bool is_valid =
        read.has_met_damage && get_truncation_count() == read.truncation_count && index > get_base_index();
    if (is_valid && awaits_repair(index)) {
      failed_reads_.push_back(std::move(read));
    } else if (is_valid && !is_damaged(index)) {
      start_read(std::move(read));
    } else {
      read.on_read(std::move(read.suffix));
    }
  }
}

void StoredLog::read_history(const HistoryRequest& request, Instant now,
                             std::function<void(const HistoryReply&)> on_read) const {
  const EntryId last_entry = request.last_entry;
  const bool is_partial = request.chunk_share > 0 && request.chunk_share < 1;
  const auto max_size = static_cast<size_t>((is_partial ? request.chunk_share : 1) * history_chunk_size);
  const LogOutline* outline = find_outline(last_entry);
  if (outline == nullptr || is_damaged(last_entry.index))
    return on_read(make_history_reply(last_entry, {}, now));
  // A new holder fetches the head while commits wait for both disks.
  if (has_standbys() && outline == &get_outline()) {
    const std::vector<LogEntry> head = get_cached_head(last_entry.index, max_size);
    if (!head.empty()) return on_read(make_history_reply(last_entry, head, now));
  }
  LogIndex first_index = outline->get_base_index() + 1;
  for (const LogRange& range : get_damage()) {
    if (range.last_index < last_entry.index) first_index = std::max(first_index, range.last_index + 1);
  }
  store_.read_history(
      get_channel(), first_index, last_entry.index, max_size,
      lifetime_.guard_callback([=, this, on_read = std::move(on_read)](const std::vector<LogEntry>& entries) {
        on_read(make_history_reply(last_entry, entries, now));
      }));
}

}  // namespace tracksplit
