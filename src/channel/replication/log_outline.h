#pragma once

#include <deque>

#include "base/core/prefetch.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

template <class Value>
struct Indexed {
  LogIndex index{};
  Value value;
};

/// The base and the structural entries of a range of consecutive entries: their terms, memberships and
/// checkpoints. Index arguments must be from the base to the end of that range.
class LogOutline {
 public:
  explicit LogOutline(LogBase base) : base_(std::move(base)) {}

  const LogBase& get_base() const { return base_; }
  LogIndex get_base_index() const { return base_.last_removed.index; }
  Term get_entry_term(LogIndex index) const;
  const Membership& get_membership_at(LogIndex index) const;
  /// The base of a log that starts after `index`.
  LogBase make_base_at(LogIndex index) const {
    return {{get_entry_term(index), index}, get_membership_at(index)};
  }
  /// Returns the last entry with an index and a term no greater than those of `limit`, or zero if that
  /// precedes the base.
  EntryId find_possible_match(EntryId limit) const;
  /// The index of the latest membership entry, or the base.
  LogIndex get_membership_index() const;
  /// The last entry that was certainly committed when the latest membership entry was appended: the previous
  /// membership entry or the first entry of that term, whichever is later.
  EntryId get_commit_before_membership() const;
  const std::deque<Indexed<CheckpointRecord>>& get_checkpoints() const { return checkpoints_; }

  void add_entry(LogIndex index, const LogEntry& entry);
  void truncate_from(LogIndex index);
  void advance_base(LogIndex index);
  /// The range of `older` must end at this base.
  void prepend(const LogOutline& older);

  void prefetch_members() const {
    prefetch_elements(term_starts_);
    prefetch_elements(memberships_);
  }

 private:
  template <class Predicate>
  void erase_entries(Predicate is_erased);

  std::vector<Indexed<Term>> term_starts_;
  std::vector<Indexed<Membership>> memberships_;
  LogBase base_;
  std::deque<Indexed<CheckpointRecord>> checkpoints_;
};

}  // namespace tracksplit
