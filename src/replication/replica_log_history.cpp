// The entries before the base: keeping, serving and restoring them.

#include "replication/replica_log.h"

namespace tracksplit {
namespace {

/// Bounds the descriptor of a replica that keeps falling behind before it can close a gap.
constexpr size_t max_fragment_count = 16;

}  // namespace

void ReplicaLog::skip_to(LogBase base) {
  const LogIndex base_index = base.last_removed.index;
  flush();
  // The log differs from the committed one at `base`, so none of its later entries is committed.
  if (get_last_index() > base_index) store_.append(channel_, base_index + 1, {});
  const LogIndex last_kept_index = std::min(get_last_index(), base_index);
  if (last_kept_index > get_base_index()) {
    outline_.truncate_from(last_kept_index + 1);
    fragments_.push_back({outline_, last_kept_index});
    if (fragments_.size() > max_fragment_count) fragments_.erase(fragments_.begin());
  }
  truncate_from(1);
  outline_ = LogOutline(std::move(base));
  written_index_ = base_index;
  cache_.truncate(base_index + 1);
  state_.is_history_missing = true;
  is_history_lost_ = false;
  last_ticket_ = state_ticket_ = store_.write_state(channel_, update_stored_ranges());
  pending_writes_.push_back({written_index_, last_ticket_});
}

const LogOutline* ReplicaLog::find_outline(EntryId entry) const {
  const auto has_entry = [&](const LogOutline& outline, LogIndex last_index) {
    return outline.get_base_index() < entry.index && entry.index <= last_index &&
           outline.get_entry_term(entry.index) == entry.term;
  };
  for (const Fragment& fragment : fragments_) {
    if (has_entry(fragment.outline, fragment.last_index)) return &fragment.outline;
  }
  return has_entry(outline_, get_last_index()) ? &outline_ : nullptr;
}

void ReplicaLog::read_history(EntryId last_entry, size_t max_size, HistoryHandler on_read) const {
  HistoryReply reply{.channel = channel_,
                     .last_entry = last_entry,
                     .expired_index = state_.is_history_missing ? 0 : get_base_index()};
  const LogOutline* outline = find_outline(last_entry);
  if (outline == nullptr) return on_read(reply);
  reply.has_entry = true;
  store_.read_history(channel_, outline->get_base_index() + 1, last_entry.index, max_size,
                      [this, lifetime = std::weak_ptr(truncation_count_), reply,
                       on_read = std::move(on_read)](const std::vector<LogEntry>& entries) mutable {
                        if (lifetime.expired()) return;
                        const LogIndex base_index = reply.last_entry.index - entries.size();
                        const LogOutline* current = find_outline(reply.last_entry);
                        if (current != nullptr && current->get_base_index() <= base_index) {
                          reply.base = current->make_base_at(base_index);
                          reply.entries = encode_entries(entries);
                        }
                        on_read(std::move(reply));
                      });
}

Duration ReplicaLog::get_commit_age(LogIndex index, Instant now) const {
  if (index <= expired_checkpoint_index_) return config_.retention;
  const auto found = std::ranges::lower_bound(commit_times_, index, {}, &Indexed<Instant>::index);
  return found == commit_times_.end() ? 0us : now - found->value;
}

void ReplicaLog::add_history(const HistoryReply& reply, Instant now) {
  if (!state_.is_history_missing || reply.last_entry != state_.base.last_removed) return;
  std::erase_if(fragments_, [&](const Fragment& item) { return item.last_index <= reply.expired_index; });
  if (reply.entries.count != 0) {
    prepend_entries(reply.base, reply.entries);
    const LogIndex index = reply.last_entry.index;
    commit_times_.insert(std::ranges::lower_bound(commit_times_, index, {}, &Indexed<Instant>::index),
                         {index, now - reply.commit_age});
  }
  if (get_base_index() <= reply.expired_index) advance_base(get_base_index());
}

void ReplicaLog::prepend_entries(const LogBase& base, const EncodedEntries& entries) {
  LogOutline older(base);
  LogIndex index = base.last_removed.index;
  for (const LogEntry& entry : decode_entries(entries)) older.add_entry(++index, entry);
  if (EntryId{older.get_entry_term(index), index} != state_.base.last_removed)
    throw ProtocolError("the history does not end with the requested entry");
  outline_.prepend(older);

  while (!fragments_.empty() && fragments_.back().last_index >= get_base_index()) {
    auto& [outline, last_index] = fragments_.back();
    if (outline.get_base_index() < get_base_index()) {
      last_index = get_base_index();
      outline.truncate_from(last_index + 1);
      // Two logs with the same entry have the same entries before it.
      if (outline.get_entry_term(last_index) != get_entry_term(last_index)) break;
      outline_.prepend(outline);
    }
    fragments_.pop_back();
  }
  is_history_lost_ = false;
  last_ticket_ = history_ticket_ =
      store_.write_history(channel_, base.last_removed.index + 1, entries, update_stored_ranges());
}

}  // namespace tracksplit
