#pragma once

#include <map>
#include <set>

#include "protocol/log_records.h"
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
/// decision carries its track's current epoch, and it knows what has reached two disks.
class LogChecker {
 public:
  explicit LogChecker(Violations& violations) : violations_(violations) {}

  void record_synced_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry);

  bool is_unit_replicated(ChannelId channel, const Unit& unit) const;
  bool is_decision_replicated(ChannelId channel, TrackIndex track, const Unit& unit, Epoch epoch) const;
  /// The number of terms with a logged entry, over all channels.
  size_t get_term_count() const;

 private:
  struct EntryRecord {
    uint32_t checksum = 0;
    NodeId first_node = NodeId::none;
    bool is_replicated = false;
  };
  struct TermRecord {
    std::map<LogIndex, EntryRecord> entries;
    std::map<TrackIndex, Epoch> granted_epochs;
    std::map<TrackIndex, Epoch> valid_epochs;
  };
  struct ChannelRecord {
    std::map<Term, TermRecord> terms;
    /// A unit has several positions if a term that logged it did not commit it.
    std::multimap<UnitKey, Position> replicated_units;
    std::set<std::tuple<TrackIndex, Position, Epoch>> replicated_decisions;
  };

  void check_epochs(ChannelId channel, LogIndex index, const LogEntry& entry);

  Violations& violations_;
  std::map<ChannelId, ChannelRecord> channels_;
};

}  // namespace tracksplit
