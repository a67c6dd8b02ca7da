#pragma once

#include "base/core/lifetime.h"
#include "channel/merge/frame_loader.h"
#include "channel/merge/salvage.h"
#include "channel/merge/salvage_stamps.h"
#include "channel/replication/stored_log.h"
#include "protocol/peer/live_salvage.h"
#include "roles/merger/carried_units.h"

namespace tracksplit {

/// Builds the live salvages of one origin from a log that takes no more input. They include uncommitted
/// units, because a replica does not know which of its last ones have been acknowledged.
class LiveSalvageReader {
 public:
  /// Returns the origin that the bundle `index` of a LiveSalvageId or a SalvageTailId has in `log`.
  static BundleIndex resolve_origin(const StoredLog& log, BundleIndex index);

  /// `origin` is a result of resolve_origin. `on_readable` runs when a read has finished.
  /// `carried_units`, if set, may extend the log.
  LiveSalvageReader(const StoredLog& log, BundleIndex origin,
                    std::shared_ptr<const CarriedUnitList> carried_units, std::function<void()> on_readable);

  /// The log has changed since it was read.
  bool is_outdated() const { return remaining_ && log_state_ != get_log_state(); }
  /// Returns false while it is still reading. The other methods require true.
  bool read_units();
  /// Returns the first bundle of the longest salvage, or zero if the log has no unit from the origin on.
  BundleIndex find_start() const;
  /// If the log has fewer units, the result has the bundles that do not depend on the others.
  const std::vector<Release>& get_salvage(uint64_t unit_count);
  /// Returns no bundle if the log has fewer units than `id`.
  std::vector<Release> build_tail(const SalvageTailId& id) const;
  /// Returns the bundles from `start` on of the units after the first `unit_count`. The last ones are
  /// included only if the log has ended or `is_final`, because no longer log can then pair them otherwise.
  std::vector<Release> build_extension(uint64_t unit_count, BundleIndex start, bool is_final) const;
  /// Returns the first bundle of the units that build_extension omits unless `is_final`, or zero.
  BundleIndex find_tail_start(uint64_t unit_count) const;
  /// The log or the carried units have a committed end.
  bool has_ended() const {
    return gap_until_.video == SourceTime::max() && gap_until_.audio == SourceTime::max();
  }
  /// The log has more than `unit_count` units and no committed end, so build_extension may omit the last
  /// ones.
  bool needs_end(uint64_t unit_count) const { return unit_count < remaining_->units.size() && !has_ended(); }
  /// See OutputEnded::last_resumable_bundle.
  BundleIndex find_last_resumable_bundle(uint64_t unit_count);

 private:
  using LogState = std::tuple<EntryId, LogIndex, LogIndex>;

  LogState get_log_state() const {
    return {log_.get_last_entry(), log_.get_commit_index(), log_.get_base_index()};
  }
  void add_carried_units();
  void add_entries(const EncodedEntries& entries);
  /// Returns the units from `first_index` to `end_index`, after the references of their first frame.
  std::vector<Unit> list_extension_units(size_t first_index, size_t end_index) const;

  const StoredLog& log_;
  BundleIndex origin_;
  std::shared_ptr<const CarriedUnitList> carried_units_;
  std::function<void()> on_readable_;
  /// Has applied the log up to `input_index_`.
  InputState input_;
  LogIndex input_index_{};
  OutputProgress progress_;
  UnitWindows units_;
  FrameLoader frames_;
  SalvageStamps stamps_;
  PerSource<SourceTime> gap_until_;
  LogIndex next_index_{1};
  bool is_reading_ = false;
  std::optional<RemainingUnits> remaining_;
  /// When `remaining_` was set.
  LogState log_state_ = get_log_state();
  /// The latest result of get_salvage.
  uint64_t salvage_unit_count_ = 0;
  std::vector<Release> salvage_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
