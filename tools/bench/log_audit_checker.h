#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/small_vector.hpp>
#include <map>
#include <span>

#include "bench/grant_history.h"
#include "bench/violations.h"
#include "protocol/stored/log_records.h"

namespace tracksplit::bench {

/// Units in [first_sequence, end_sequence) that a publisher saw acknowledged. An incarnation has one session.
struct AckedRange {
  ChannelId incarnation = ChannelId::none;
  Source source = Source::video;
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;
  /// Read from the monotonic clock after the acknowledgement arrived; not a loop's cached time.
  Instant receive_time;
};

/// What durability depends on, of consecutive entries of one term that one sync completed.
struct SyncedRun {
  struct Payload {
    Source source = Source::video;
    /// From `first_index`.
    uint16_t entry_offset = 0;
    uint64_t sequence = 0;
  };

  ChannelId channel = ChannelId::none;
  Term term{};
  LogIndex first_index{};
  uint16_t entry_count = 0;
  /// Since the epoch of the monotonic clock.
  Duration sync_time{};
  /// A unit whose payload does not match its checksum is no copy.
  std::vector<Payload> payloads;
};

/// `entries` are those of one record of the write-ahead log.
std::vector<SyncedRun> summarize_entries(ChannelId channel, LogIndex first_index,
                                         std::span<const LogEntry> entries, Instant sync_time);

struct LogAuditResult {
  ViolationLog violations;
  uint64_t checked_unit_count = 0;
  uint64_t checked_decision_count = 0;
  /// Syncs whose data was deleted or overwritten before the audit could read it.
  uint64_t unreadable_sync_count = 0;
  /// Acknowledged units for which the audit found no two copies after such a sync. They fail the run.
  uint64_t unverified_unit_count = 0;
};

/// The rules of LogAudit, without I/O. It keeps a unit only until its acknowledgement is judged.
class LogAuditChecker {
 public:
  /// Call it in the order of each node's log.
  void add_synced_entries(size_t node_index, ChannelId channel, LogIndex first_index,
                          std::span<const LogEntry> entries, Instant sync_time);
  /// The two halves of add_synced_entries, which need not run in the same process.
  void check_epochs(ChannelId channel, LogIndex first_index, std::span<const LogEntry> entries);
  void add_synced_run(size_t node_index, const SyncedRun& run);
  /// Every sync up to `ack.receive_time` must have been added.
  void check_ack(const AckedRange& ack);
  void count_unreadable_syncs(size_t count) { result_.unreadable_sync_count += count; }

  const LogAuditResult& get_result() const { return result_; }

 private:
  struct UnitCopy {
    size_t node_index = 0;
    EntryId entry;
    Instant sync_time;
    /// When a conflicting entry replaced it on that node.
    Instant truncation_time = Instant::max();
  };
  using UnitCopies = boost::container::small_vector<UnitCopy, 3>;

  struct SourceHistory {
    uint64_t checked_end_sequence = 0;
    std::map<uint64_t, UnitCopies> unchecked_units;
  };

  /// The terms of the entries that one node has synced. A rollback or a wipe does not shorten it.
  struct NodeHistory {
    LogIndex end_index{};
    std::map<LogIndex, Term> term_starts;
  };

  struct ChannelHistory {
    PerSource<SourceHistory> sources;
    GrantHistory grants;
    std::map<size_t, NodeHistory> nodes;
  };

  /// Adds `entry` to `node`. Returns true if it replaces an entry of another term, and so all later ones.
  static bool add_entry_term(NodeHistory& node, EntryId entry);
  static void mark_truncated(ChannelHistory& history, size_t node_index, LogIndex first_index, Instant time);
  static bool has_two_copies(const UnitCopies& copies, Instant time);

  absl::flat_hash_map<ChannelId, ChannelHistory> channels_;
  LogAuditResult result_;
};

}  // namespace tracksplit::bench
