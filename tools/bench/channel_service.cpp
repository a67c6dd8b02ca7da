#include "bench/channel_service.h"

#include <algorithm>

namespace tracksplit::bench {

void ChannelService::record_suspension(bool is_now_suspended, Duration now) {
  if (is_now_suspended == is_suspended()) return;
  if (is_now_suspended) {
    suspensions.push_back({now});
  } else {
    suspensions.back().end = now;
  }
}

void ChannelService::record_outcome(Duration send_time, Duration now) {
  const auto suspension = std::ranges::upper_bound(suspensions, send_time, {}, &TimeInterval::end);
  const TimeInterval late{send_time + min_late_delay,
                          suspension == suspensions.end() ? now : suspension->start};
  if (late.start > late.end) return;
  if (late_intervals.empty() || late_intervals.back().end < late.start) late_intervals.push_back(late);
  late_intervals.back().end = std::max(late_intervals.back().end, late.end);
}

void ChannelService::record_nodes(Role role, const NodeNames& nodes) {
  used_nodes.insert(nodes.begin(), nodes.end());
  std::erase_if(permanent_nodes.try_emplace(role, nodes).first->second,
                [&](const std::string& node) { return !nodes.contains(node); });
}

Duration ChannelService::get_suspended_time(Duration start) const {
  Duration time{};
  for (const TimeInterval& suspension : suspensions)
    time += std::max(std::min(suspension.end, get_end_time()) - std::max(suspension.start, start), 0us);
  return time;
}

std::vector<TimeInterval> ChannelService::list_served_intervals() const {
  std::vector<TimeInterval> intervals{{admission_time, get_end_time()}};
  for (const auto& [start, end] : suspensions) {
    intervals.back().end = std::min(start, get_end_time());
    if (end >= get_end_time()) break;
    intervals.push_back({end, get_end_time()});
  }
  return intervals;
}

}  // namespace tracksplit::bench
