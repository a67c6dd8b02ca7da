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
  const Duration end = suspension == suspensions.end() ? now : suspension->start;
  const auto add_interval = [end](std::vector<TimeInterval>& intervals, Duration start) {
    if (start > end) return;
    if (intervals.empty() || intervals.back().end < start) intervals.push_back({start, end});
    intervals.back().end = std::max(intervals.back().end, end);
  };
  add_interval(late_intervals, send_time + min_late_delay);
  add_interval(overdue_intervals, send_time + min_overdue_delay);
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
