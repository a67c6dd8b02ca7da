#pragma once

#include <map>
#include <set>

#include "protocol/stored/log_records.h"

namespace tracksplit::bench {

/// Checks promise 2 on the log entries of one incarnation, from any number of disks: each grant has a higher
/// epoch than the track's previous one, and each result has the epoch of the latest grant, with no fallback
/// in between. That grant may be of an earlier term, but not one that the entry's own log has discarded.
class GrantHistory {
 public:
  /// Returns a description of the violation, if any. One leader wrote all entries of a term, so an entry that
  /// was added before is skipped.
  std::optional<std::string> add_entry(LogIndex index, const LogEntry& entry);
  /// Leaves out the decisions whose grant may be among entries that were never added.
  uint64_t get_checked_decision_count() const { return checked_decision_count_; }

 private:
  struct Grant {
    Epoch epoch;
    bool is_valid = false;
  };
  struct TermHistory {
    /// The entries that were added without a gap.
    LogIndex first_index{};
    LogIndex end_index{};
    bool has_term_start = false;
    std::map<TrackIndex, std::map<LogIndex, Grant>> changes;
  };

  /// Returns the track's grant after `entry`: one for each log that may precede its term, or none if unknown.
  std::vector<Grant> list_grants(EntryId entry, TrackIndex track) const;

  std::map<Term, TermHistory> terms_;
  /// Only these may be granted in a later term than their own.
  std::set<std::pair<TrackIndex, Epoch>> candidates_;
  uint64_t checked_decision_count_ = 0;
};

}  // namespace tracksplit::bench
