// The entries before the base: keeping, serving and restoring them.

#include "channel/replication/replica_log.h"

#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

/// Bounds the descriptor of a replica that keeps falling behind before it can close a gap.
constexpr size_t max_fragment_count = 16;

}  // namespace

void ReplicaLog::skip_to(LogBase base) {
  const LogIndex base_index = base.last_removed.index;
  write_new_entries();
  // The log differs from the committed one at `base`, so none of its later entries is committed.
  if (get_last_index() > base_index) queue_write({.first_index = base_index + 1});
  const LogIndex last_kept_index = std::min(get_last_index(), base_index);
  if (last_kept_index > get_base_index()) {
    outline_.truncate_from(last_kept_index + 1);
    fragments_.push_back({outline_, last_kept_index});
    // Each substitution leaves a short fragment, which must not displace a former holder's history.
    if (fragments_.size() > max_fragment_count) {
      fragments_.erase(std::ranges::min_element(
          fragments_.begin(), fragments_.end() - 1, {},
          [](const Fragment& item) { return item.last_index - item.outline.get_base_index(); }));
    }
  }
  truncate_from(LogIndex{1});
  outline_ = LogOutline(std::move(base));
  advance_commit_index(base_index);
  written_index_ = base_index;
  cache_.truncate(base_index + 1);
  state_.is_history_missing = true;
  is_history_lost_ = false;
  state_write_count_ = write_state();
  pending_writes_.push_back({written_index_, state_write_count_});
}

void ReplicaLog::release_entries() {
  if (get_last_index() > get_base_index()) skip_to(outline_.make_base_at(get_last_index()));
  if (fragments_.empty()) return;
  commit_times_.clear();
  expire_fragments(get_base_index());
}

bool ReplicaLog::lacks_entries_before_takeover() const {
  return is_history_pending() && get_generation_number(state_.base.last_removed.term) != get_generation() &&
         !spans_output(min_replay_duration);
}

bool ReplicaLog::spans_output(Duration duration) const {
  const auto& checkpoints = outline_.get_checkpoints();
  const auto first = std::ranges::find_if(
      checkpoints, [&](const auto& item) { return item.value.replay_from > get_base_index(); });
  return first != checkpoints.end() &&
         checkpoints.back().value.output_time - first->value.output_time >= duration;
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

HistoryReply ReplicaLog::make_history_reply(EntryId last_entry, std::span<const LogEntry> entries,
                                            Instant now) const {
  const LogOutline* outline = find_outline(last_entry);
  HistoryReply reply{.channel = channel_,
                     .last_entry = last_entry,
                     .has_entry = outline != nullptr && (!entries.empty() || !is_damaged(last_entry.index)),
                     .expired_index = state_.is_history_missing ? LogIndex{} : get_base_index()};
  const LogIndex base_index = last_entry.index - entries.size();
  if (outline == nullptr || entries.empty()) return reply;
  // Retention may have passed the first entries during the read.
  reply.base = outline->make_base_at(std::max(base_index, outline->get_base_index()));
  reply.entries = encode_entries(entries.subspan(reply.base.last_removed.index - base_index));
  const auto commit = std::ranges::lower_bound(commit_times_, last_entry.index, {}, &Indexed<Instant>::index);
  if (commit != commit_times_.end()) reply.commit_age = now - commit->value;
  return reply;
}

void ReplicaLog::add_history(const HistoryReply& reply, Instant now) {
  if (!state_.is_history_missing || reply.last_entry != state_.base.last_removed || reply.entries.count == 0)
    return;
  const bool is_within_delay = config_.request.playout_delay > 0us &&
                               find_resume_base(compute_max_viewer_delay(config_)) == get_base_index();
  prepend_entries(reply.base, reply.entries);
  if (is_within_delay) cache_.prepend(reply.base.last_removed.index + 1, {reply.entries});
  const LogIndex index = reply.last_entry.index;
  commit_times_.insert(std::ranges::lower_bound(commit_times_, index, {}, &Indexed<Instant>::index),
                       {index, now - reply.commit_age});
  if (get_base_index() == LogIndex{}) complete_history();
}

void ReplicaLog::expire_fragments(LogIndex index) {
  if (std::erase_if(fragments_, [&](const Fragment& item) { return item.last_index <= index; }) != 0)
    write_state();
}

void ReplicaLog::prepend_entries(const LogBase& base, const EncodedEntries& entries) {
  LogOutline older(base);
  LogIndex index = base.last_removed.index;
  for (const LogEntry& entry : decode_entries(entries)) older.add_entry(++index, entry);
  if (EntryId{older.get_entry_term(index), index} != state_.base.last_removed)
    throw ProtocolError("the history does not end with the requested entry");
  if (!has_unsynced_history()) unsynced_history_index_ = index;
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
  history_write_count_ = write_state(base.last_removed.index + 1, entries);
}

}  // namespace tracksplit
