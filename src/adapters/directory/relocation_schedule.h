#pragma once

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"

namespace tracksplit {

/// Tells an ingest or edge when to advise a channel's clients to return to the channel's home zone, which
/// they have left after a failure. That only saves traffic, so it is slow and yields to any congestion.
class RelocationSchedule {
 public:
  struct Handlers {
    /// Returns the node that the clients of the channel should use instead of this one, or null.
    std::function<const NodeEntry*(const ChannelEntry& channel, const NodeEntry& leader)> find_target;
    std::function<void(ChannelId channel, const NodeEntry& target)> on_due;
  };

  RelocationSchedule(Runtime& runtime, const Directory& directory, LinkPool& links, Handlers handlers);

 private:
  void handle_tick();
  /// Null unless the channel is live, and its preferred leader is in its home zone.
  const NodeEntry* find_target(const ChannelEntry& channel) const;

  const Directory& directory_;
  LinkPool& links_;
  Handlers handlers_;
  /// For how many ticks each channel has had a target without interruption.
  std::map<ChannelId, int> tick_counts_;
  PeriodicTimer timer_;
};

}  // namespace tracksplit
