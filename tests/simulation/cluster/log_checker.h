#pragma once

#include <map>
#include <set>

#include "bench/grant_history.h"
#include "protocol/stored/log_records.h"
#include "simulation/cluster/violations.h"

namespace tracksplit {

/// Identifies a source unit within a channel. Each publisher session restarts at sequence zero, so the
/// workload gives each session its own unit durations, which reach the viewers unchanged.
struct UnitKey {
  Source source = Source::video;
  uint32_t duration_us = 0;
  uint64_t sequence = 0;

  explicit UnitKey(const Unit& unit)
      : source(unit.source), duration_us(unit.duration_us), sequence(unit.sequence) {}
  auto operator<=>(const UnitKey&) const = default;
};

/// Watches every entry that becomes durable on any disk. It checks that each term has one log and that each
/// decision carries its track's current epoch. It knows what has reached two disks, and what the generations
/// of a log have in common.
class LogChecker {
 public:
  explicit LogChecker(Violations& violations) : violations_(violations) {}

  void record_synced_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry);
  /// One of several disks of `channel` is lost, and no other has a log that ends after `surviving_end`.
  void record_disk_loss(ChannelId channel, EntryId surviving_end);
  void record_rollback() { has_rollback_ = true; }
  bool has_rollback() const { return has_rollback_; }
  /// `record` is the first entry of `term`, and follows an entry of `previous_term`.
  void record_takeover(ChannelId channel, Term term, Term previous_term, const GenerationRecord& record);

  /// Returns the channel that clients know as `incarnation`, which is its own id or that of a generation.
  ChannelId find_channel(ChannelId incarnation) const;
  /// Returns the earliest generation whose bundle at `index` must equal that of `incarnation`.
  ChannelId find_bundle_origin(ChannelId incarnation, size_t output_index, BundleIndex index) const;
  size_t count_takeovers(ChannelId channel) const;
  size_t count_lossy_takeovers(ChannelId channel) const;
  bool has_end(ChannelId channel) const {
    return channels_.contains(channel) && channels_.at(channel).has_end;
  }
  /// Returns the timestamp, with its session's offset, under which `unit` first reached two disks.
  std::optional<SourceTime> find_timestamp(ChannelId channel, UnitKey unit) const;

  /// Whether every disk that held some possibly committed entry was lost, which the guarantees exclude.
  bool has_lost_entries(ChannelId channel) const;
  /// The same, and one of those disks may have been rolled back, which no node can detect.
  bool may_diverge(ChannelId channel) const;
  bool is_unit_lost(ChannelId channel, UnitKey unit) const;
  bool is_unit_replicated(ChannelId channel, const Unit& unit) const;
  bool is_decision_durable(ChannelId channel, TrackIndex track, const Unit& unit, Epoch epoch) const;
  /// The number of terms with a logged entry, over all channels.
  size_t get_term_count() const;

 private:
  struct EntryRecord {
    uint32_t checksum = 0;
    NodeId first_node = NodeId::none;
    bool is_replicated = false;
  };
  struct UnitCopy {
    Position position{};
    SourceTime timestamp;
    EntryId entry;
  };
  struct LossyGeneration {
    ChannelId channel = ChannelId::none;
    /// The incarnation under which viewers knew the log that it has adopted.
    ChannelId parent = ChannelId::none;
    std::vector<BundleIndex> shared_bundle_ends;
  };
  struct ChannelRecord {
    std::map<Term, std::map<LogIndex, EntryRecord>> terms;
    bench::GrantHistory grants;
    /// A unit has several copies if a term that logged it did not commit it.
    std::multimap<UnitKey, UnitCopy> units;
    std::map<std::tuple<TrackIndex, Position, Epoch>, std::vector<EntryId>> decisions;
    /// The latest entry that may be committed.
    EntryId last_durable_entry;
    std::set<UnitKey> lost_units;
    bool has_lost_entries = false;
    bool has_end = false;
    /// By the first term of each takeover: the incarnation that viewers get from then on.
    std::map<Term, ChannelId> incarnations;
    size_t lossy_takeover_count = 0;

    bool is_replicated(EntryId entry) const { return terms.at(entry.term).at(entry.index).is_replicated; }
  };

  void check_epochs(ChannelId channel, LogIndex index, const LogEntry& entry);

  Violations& violations_;
  bool has_rollback_ = false;
  std::map<ChannelId, ChannelRecord> channels_;
  std::map<ChannelId, LossyGeneration> generations_;
};

}  // namespace tracksplit
