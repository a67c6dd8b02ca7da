#pragma once

#include "base/core/lifetime.h"
#include "channel/merge/salvage_stamps.h"
#include "protocol/stored/directory_entries.h"
#include "roles/merger/output_streams.h"

namespace tracksplit {

/// Serves a log that has no quorum. The missing replicas may have committed anything after this one's commit
/// index, so it writes and decides nothing: viewers get the committed bundles, and the rest as salvage.
class LastCopyReader {
 public:
  LastCopyReader(Runtime& runtime, const StoredLog& log, WorkBudget& budget, NodeClocks& clocks,
                 std::function<void()> request_flush);

  OutputStreams& get_outputs() { return outputs_; }
  /// Returns false while it is still reading the log. Once `entry` has lost its majority, no quorum can
  /// return, so subscriptions end after the last committed bundle.
  bool publish(const ChannelEntry& entry);
  /// The log holds the regular end of its stream, so no later incarnation continues it.
  bool has_stream_end() const { return has_stream_end_; }
  /// A follower may not know of the commit, but its leader had the entry too. `led_term` is the last term
  /// that this replica has led.
  bool has_replicated_stream_end(Term led_term) const {
    return has_carried_end_ ||
           (has_stream_end_ && (end_entry_.index <= log_.get_commit_index() || end_entry_.term != led_term));
  }
  /// The log has changed since this reader was created, so its salvage may lack units.
  bool is_outdated() const { return log_.get_last_entry() != last_entry_; }
  /// The salvage ends at an entry that was unreadable, and has been repaired since.
  bool is_repaired() const { return has_damage_ && !log_.is_damaged(next_index_); }

 private:
  void read_next_chunk();
  std::optional<UnverifiedEnd> find_unverified_end(const ChannelEntry& entry);

  Runtime& runtime_;
  const StoredLog& log_;
  std::function<void()> request_flush_;
  OutputStreams outputs_;
  EntryId last_entry_;
  LogIndex next_index_;
  bool is_reading_ = false;
  /// No merger can read the entry at `next_index_`, so the salvage ends before it.
  bool has_damage_ = false;
  bool has_stream_end_ = false;
  /// See OutputStreams::has_carried_end. Only live viewers get that end.
  bool has_carried_end_ = false;
  EntryId end_entry_;
  FrameLoader frames_;
  SalvageStamps stamps_;
  std::vector<Unit> packets_;
  std::optional<Salvage> salvage_;
  /// Valid with `salvage_`.
  PerSource<std::optional<SourceTime>> last_timestamps_;
  /// In observed time. Set once the entry is interrupted.
  std::optional<Instant> report_deadline_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
