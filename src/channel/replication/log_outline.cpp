#include "channel/replication/log_outline.h"

#include <ranges>

namespace tracksplit {

Term LogOutline::get_entry_term(LogIndex index) const {
  for (const auto& start : term_starts_ | std::views::reverse) {
    if (start.index <= index) return start.value;
  }
  return base_.last_removed.term;
}

const Membership& LogOutline::get_membership_at(LogIndex index) const {
  for (const auto& membership : memberships_ | std::views::reverse) {
    if (membership.index <= index) return membership.value;
  }
  return base_.membership;
}

EntryId LogOutline::find_possible_match(EntryId limit) const {
  LogIndex index = limit.index;
  for (const auto& start : term_starts_ | std::views::reverse) {
    if (start.value > limit.term) index = std::min(index, start.index - 1);
  }
  if (index < get_base_index() || get_entry_term(index) > limit.term) return {};
  return {get_entry_term(index), index};
}

LogIndex LogOutline::get_membership_index() const {
  return memberships_.empty() ? get_base_index() : memberships_.back().index;
}

EntryId LogOutline::get_commit_before_membership() const {
  const Term term = get_entry_term(get_membership_index());
  LogIndex index = memberships_.size() < 2 ? get_base_index() : memberships_[memberships_.size() - 2].index;
  for (const auto& start : term_starts_) {
    if (start.value == term) index = std::max(index, start.index);
  }
  return {term, index};
}

void LogOutline::add_entry(LogIndex index, const LogEntry& entry) {
  if (std::holds_alternative<TermStartRecord>(entry.record)) {
    term_starts_.push_back({index, entry.term});
  } else if (const auto* membership = std::get_if<Membership>(&entry.record)) {
    memberships_.push_back({index, *membership});
  } else if (const auto* generation = std::get_if<GenerationRecord>(&entry.record)) {
    term_starts_.push_back({index, entry.term});
    memberships_.push_back({index, generation->membership});
  } else if (const auto* checkpoint = std::get_if<CheckpointRecord>(&entry.record)) {
    checkpoints_.push_back({index, *checkpoint});
    // A slice would pin a whole receive buffer for the retention time.
    checkpoints_.back().value.snapshot = Bytes::copy_from(checkpoint->snapshot.as_text());
  }
}

template <class Predicate>
void LogOutline::erase_entries(Predicate is_erased) {
  std::erase_if(term_starts_, is_erased);
  std::erase_if(memberships_, is_erased);
  std::erase_if(checkpoints_, is_erased);
}

void LogOutline::truncate_from(LogIndex index) {
  erase_entries([&](const auto& item) { return item.index >= index; });
}

void LogOutline::advance_base(LogIndex index) {
  base_ = make_base_at(index);
  erase_entries([&](const auto& item) { return item.index <= index; });
}

void LogOutline::prepend(const LogOutline& older) {
  base_ = older.base_;
  term_starts_.insert(term_starts_.begin(), older.term_starts_.begin(), older.term_starts_.end());
  memberships_.insert(memberships_.begin(), older.memberships_.begin(), older.memberships_.end());
  for (const auto& checkpoint : older.checkpoints_ | std::views::reverse) checkpoints_.push_front(checkpoint);
}

}  // namespace tracksplit
