#pragma once

#include <optional>

#include "protocol/peer/frame_time_messages.h"
#include "roles/coordinator/monitoring/delay_history.h"

namespace tracksplit {

/// Joins the nodes' samples of each frame into the durations of its segments. It keeps them only in memory.
class DelayMonitor {
 public:
  explicit DelayMonitor(const DirectoryView& view) : view_(view) {}

  void add_report(NodeId node, const ReportFrameTimes& report, Instant now);
  /// Also lists the `late_channels`.
  nlohmann::json describe_cluster(Instant now) const;
  nlohmann::json describe_channel(ChannelId channel, Instant now) const;

 private:
  /// A sample, by this node's clock.
  struct Passage {
    FramePoint point = FramePoint::published;
    SourceTime timestamp;
    Instant time;
    NodeId node = NodeId::none;
  };
  struct Channel {
    DelayHistory history{8};
    /// The latest ones. Nodes report at their own times, so a segment's start can arrive after its end.
    std::vector<Passage> passages;
    /// The lowest difference between a frame's arrival and its timestamp, and when that was last updated.
    std::optional<std::pair<Duration, Instant>> uplink_baseline;
  };

  Duration estimate_clock_offset(NodeId node, Instant send_time, Instant now);
  void add_passage(ChannelId id, Channel& channel, const Passage& passage, Instant now);
  void add_segment(ChannelId id, Channel& channel, Segment segment, Duration duration, NodeId node,
                   Instant now);
  void remove_departed(Instant now);

  const DirectoryView& view_;
  DelayHistory cluster_{64};
  std::map<ChannelId, Channel> channels_;
  /// For each node's latest reports, the time of receipt minus that of sending.
  std::map<NodeId, std::vector<Duration>> clock_differences_;
  Instant next_removal_time_;
};

}  // namespace tracksplit
