#pragma once

#include <map>

#include "protocol/stored/log_records.h"

namespace tracksplit {

/// Follows leases, replicas and leaders in the channel logs, and counts their moves.
class PlacementMeter {
 public:
  struct Counts {
    uint64_t track_count = 0;
    uint64_t replica_count = 0;
    uint64_t leader_count = 0;
    uint64_t fallback_count = 0;
  };

  void record_synced_entry(ChannelId channel, LogIndex index, const LogEntry& entry);
  /// Returns the moves and fallbacks since the previous call.
  Counts take_moves() { return std::exchange(moves_, {}); }
  /// What `node` holds now.
  Counts count_assignments(NodeId node) const;

 private:
  struct Placement {
    EntryId last_entry;
    NodeId leader = NodeId::none;
    std::vector<NodeId> voters;
    std::map<TrackIndex, NodeId> processors;
  };

  std::map<ChannelId, Placement> placements_;
  Counts moves_;
};

}  // namespace tracksplit
