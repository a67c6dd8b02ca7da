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
  /// A slower channel stands still.
  static constexpr double min_speed = 0.02;

  /// A speed is source time per time over speed_window: below 1 a channel falls behind.
  struct Progress {
    /// The mean of all channels.
    double mean_speed = 1;
    /// The rest are means of the tenth of the channels whose acknowledgements are furthest behind.
    Duration lag{};
    double speed = 1;
    /// Over the newer half of the window.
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
