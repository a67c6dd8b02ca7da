#include "roles/coordinator/monitoring/delay_monitor.h"

#include <nlohmann/json.hpp>

#include "adapters/directory/directory_view.h"

namespace tracksplit {
namespace {

struct SegmentBounds {
  Segment segment;
  FramePoint start;
  FramePoint end;
};
constexpr SegmentBounds segment_bounds[] = {
    {Segment::to_leader, FramePoint::ingest_received, FramePoint::leader_received},
    {Segment::video, FramePoint::leader_received, FramePoint::leader_decided},
    {Segment::audio, FramePoint::leader_decided, FramePoint::leader_released},
    {Segment::commit, FramePoint::leader_released, FramePoint::leader_committed},
    {Segment::to_edge, FramePoint::leader_committed, FramePoint::edge_received}};

/// The samples of the last few frames, at a popular channel's edges too.
constexpr size_t max_passage_count = 512;
constexpr Duration passage_lifetime = 15s;
constexpr size_t clock_difference_count = 4;
/// The baseline rises by one part in this many, which exceeds the drift of an encoder's clock.
constexpr int64_t inverse_baseline_rate = 2000;
constexpr Duration removal_interval = 10s;
constexpr size_t max_late_channel_count = 1000;

}  // namespace

void DelayMonitor::add_report(NodeId node, const ReportFrameTimes& report, Instant now) {
  remove_departed(now);
  const Instant send_time =
      Instant(report.send_time) + estimate_clock_offset(node, Instant(report.send_time), now);
  for (const ReportedSample& sample : report.samples) {
    if (view_.find_channel(sample.channel) == nullptr) continue;
    add_passage(sample.channel, channels_[sample.channel],
                {sample.point, sample.timestamp, send_time - sample.age, node}, now);
  }
  for (const LateFrames& frames : report.late_frames) {
    if (view_.find_channel(frames.channel) == nullptr || to_integer(frames.hop) >= hop_names.size()) continue;
    const bool is_own_hop = frames.hop == Hop::leader || frames.hop == Hop::commit;
    const DelayHistory::Location location(hop_names.at(to_integer(frames.hop)),
                                          is_own_hop ? node : frames.node);
    for (DelayHistory* history : {&cluster_, &channels_[frames.channel].history})
      history->add_lateness(location, frames.channel, frames.max_lateness, now);
  }
}

/// The offset includes the fastest recent trip of a report. The window is short on purpose: if a node's own
/// traffic is delayed, its samples then seem late too, which is what its viewers get.
Duration DelayMonitor::estimate_clock_offset(NodeId node, Instant send_time, Instant now) {
  std::vector<Duration>& differences = clock_differences_[node];
  if (differences.size() == clock_difference_count) differences.erase(differences.begin());
  differences.push_back(now - send_time);
  return std::ranges::min(differences);
}

void DelayMonitor::add_passage(ChannelId id, Channel& channel, const Passage& passage, Instant now) {
  if (passage.point == FramePoint::session_started) return channel.uplink_baseline.reset();
  std::erase_if(channel.passages, [&](const Passage& other) { return now - other.time > passage_lifetime; });
  // A resent unit, or a new leader, passes a point again. Only edges each count.
  const bool is_repeated = std::ranges::any_of(channel.passages, [&](const Passage& other) {
    return other.timestamp == passage.timestamp && other.point == passage.point &&
           (other.node == passage.node || passage.point != FramePoint::edge_received);
  });
  if (is_repeated) return;

  if (passage.point == FramePoint::ingest_received) {
    const Duration difference = passage.time.time_since_epoch() - passage.timestamp.time_since_epoch();
    const auto [last_baseline, last_time] = channel.uplink_baseline.value_or(std::pair(difference, now));
    const Duration baseline = std::min(difference, last_baseline + (now - last_time) / inverse_baseline_rate);
    channel.uplink_baseline = {baseline, now};
    add_segment(id, channel, Segment::uplink, difference - baseline, passage.node, now);
  }
  for (const Passage& other : channel.passages) {
    if (other.timestamp != passage.timestamp) continue;
    const auto& [start, end] =
        other.point < passage.point ? std::tie(other, passage) : std::tie(passage, other);
    for (const SegmentBounds& bounds : segment_bounds) {
      if (bounds.start == start.point && bounds.end == end.point)
        add_segment(id, channel, bounds.segment, std::max(end.time - start.time, 0us), end.node, now);
    }
  }
  if (channel.passages.size() == max_passage_count) channel.passages.erase(channel.passages.begin());
  channel.passages.push_back(passage);
}

void DelayMonitor::add_segment(ChannelId id, Channel& channel, Segment segment, Duration duration,
                               NodeId node, Instant now) {
  // The leader judges the other segments by every frame, and knows how long its stages usually take.
  const bool is_transport =
      segment == Segment::uplink || segment == Segment::to_leader || segment == Segment::to_edge;
  for (DelayHistory* history : {&cluster_, &channel.history}) {
    history->add_duration(segment, duration, now);
    if (is_transport) history->add_lateness({segment_names.at(to_integer(segment)), node}, id, duration, now);
  }
}

void DelayMonitor::remove_departed(Instant now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = now + removal_interval;
  std::erase_if(channels_, [&](const auto& item) { return view_.find_channel(item.first) == nullptr; });
  std::erase_if(clock_differences_, [&](const auto& item) { return view_.find_node(item.first) == nullptr; });
}

nlohmann::json DelayMonitor::describe_cluster(Instant now) const {
  nlohmann::json description = cluster_.describe(view_, now);
  nlohmann::json& names = description["late_channels"] = nlohmann::json::array();
  for (const auto& [id, channel] : channels_) {
    if (!channel.history.is_late(now) || names.size() == max_late_channel_count) continue;
    if (const ChannelEntry* entry = view_.find_channel(id);
        entry != nullptr && entry->state == ChannelState::live)
      names.push_back(entry->name);
  }
  return description;
}

nlohmann::json DelayMonitor::describe_channel(ChannelId channel, Instant now) const {
  const auto item = channels_.find(channel);
  return item != channels_.end() ? item->second.history.describe(view_, now)
                                 : Channel().history.describe(view_, now);
}

}  // namespace tracksplit
