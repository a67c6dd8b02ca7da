#pragma once

#include <map>
#include <set>

#include "simulation/simulated_log_store.h"

namespace tracksplit {

/// Finds the logs in which one voter restarted while another was erased and not yet replaced. The restarted
/// voter cannot rule out its own rollback, so only these logs may end with a salvage after a single wipe.
class RestartOverlaps {
 public:
  using Disks = std::map<NodeId, const SimulatedDisk*>;

  void record_start(NodeId merger, const Disks& disks, Duration time);
  void record_entry(NodeId merger, ChannelId channel) { starts_[merger].synced_channels.insert(channel); }
  /// `disks` still has the contents of `merger`.
  void record_wipe(NodeId merger, const Disks& disks, Duration time);
  bool has_overlap(ChannelId channel) const { return channels_.contains(channel); }

 private:
  struct Start {
    Duration time{};
    /// The logs of which the merger has synced an entry since.
    std::set<ChannelId> synced_channels;
  };

  std::map<NodeId, Start> starts_;
  std::set<NodeId> erased_mergers_;
  std::set<ChannelId> channels_;
};

}  // namespace tracksplit
