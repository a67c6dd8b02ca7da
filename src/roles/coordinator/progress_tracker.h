#pragma once

#include <deque>
#include <map>
#include <span>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Derives the lag and the speed of channels from the reports of their ingests.
class ProgressTracker {
 public:
  static constexpr Duration speed_window = 4 * load_report_interval;

  /// Means over channels.
  struct Progress {
    /// How far the acknowledgements are behind the source.
    Duration lag{};
    /// Source time per time over speed_window: below 1 a channel falls behind, above 1 it catches up.
    double speed = 1;
    /// The same over the newer half of that window.
    double recent_speed = 1;
  };

  void add_report(NodeId ingest, const std::vector<ChannelProgress>& channels, Instant now);
  /// Forgets the reports of ingests that have stopped sending them.
  void expire_reports(Instant now);

  bool has_delayed_channel() const { return !channels_.empty(); }
  /// Returns none unless `channel` is delayed.
  NodeId find_ingest(ChannelId channel) const;
  Progress measure_progress(std::span<const ChannelEntry* const> channels) const;

 private:
  struct Sample {
    Instant time;
    Duration lag{};
  };
  struct DelayedChannel {
    NodeId ingest = NodeId::none;
    std::optional<SourceTime> acknowledged_time;
    std::deque<Sample> samples;
    /// It has caught up, or is moving to another ingest.
    bool is_omitted = false;
  };

  std::map<ChannelId, DelayedChannel> channels_;
};

}  // namespace tracksplit
