#include "channel/replication/stored_log.h"

namespace tracksplit {

StoredReplica StoredLog::create(LogStore& store, ChannelId channel, const ChannelConfig& config,
                                const ReplicaState& state) {
  store.reset_replica(channel, config, state);
  return {.channel = channel, .config = config, .state = state};
}

void StoredLog::submit_writes() {
  take_writes([this](const LogWrite& write) {
    if (write.state == nullptr) {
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
  store_.read(get_channel(), first_index, max_size, priority,
              lifetime_.guard_callback(
                  [this, suffix = get_empty_suffix(first_index), truncation_count = get_truncation_count(),
                   on_read = std::move(on_read)](const std::vector<LogEntry>& entries) mutable {
                    if (get_truncation_count() == truncation_count) suffix.entries = encode_entries(entries);
                    on_read(std::move(suffix));
                  }));
}

void StoredLog::read_history(EntryId last_entry, Instant now,
                             std::function<void(const HistoryReply&)> on_read) const {
  const LogOutline* outline = find_outline(last_entry);
  if (outline == nullptr) return on_read(make_history_reply(last_entry, {}, now));
  store_.read_history(
      get_channel(), outline->get_base_index() + 1, last_entry.index, history_chunk_size,
      lifetime_.guard_callback([=, this, on_read = std::move(on_read)](const std::vector<LogEntry>& entries) {
        on_read(make_history_reply(last_entry, entries, now));
      }));
}

}  // namespace tracksplit
