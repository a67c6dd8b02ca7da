#include "roles/coordinator/monitoring/delay_history.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "adapters/directory/directory_view.h"

namespace tracksplit {
namespace {

using nlohmann::json;

/// A channel has a sample every 4 s on average, so few of its gaps are longer.
constexpr Duration max_series_gap = 20s;
constexpr Duration min_lasting_duration = 5s;
constexpr uint32_t min_lasting_count = 3;
/// A hedge around a paused processor takes a little longer than this.
constexpr Duration min_listed_lateness = 60ms;
constexpr Duration min_severe_lateness = 200ms;
constexpr int64_t point_count = DelayHistory::retention / DelayHistory::interval;
constexpr size_t max_shown_hop_count = 12;

std::string describe_location(std::string_view hop, const std::string& node) {
  static const std::map<std::string_view, std::string_view> prefixes{
      {"uplink", "on the publisher's uplink to"},
      {"input", "before the leader, at the publisher or"},
      {"to_leader", "between the ingest and the leader"},
      {"leader", "in a pause of the leader"},
      {"processing", "in processing on"},
      {"commit", "in the commits of the leader"},
      {"to_edge", "at or before the edge"}};
  return fmt::format("{} {}", prefixes.at(hop), node);
}

}  // namespace

bool DelayHistory::LateHop::is_severe() const { return max_lateness >= min_severe_lateness; }

bool DelayHistory::LateHop::is_lasting(Instant now) const {
  return is_severe() && report_count >= min_lasting_count && end_time - start_time >= min_lasting_duration &&
         now - end_time < max_series_gap;
}

void DelayHistory::add_duration(Segment segment, Duration duration, Instant now) {
  const int64_t index = now.time_since_epoch() / interval;
  if (points_.empty() || points_.back().index != index) points_.push_back({index});
  while (points_.front().index <= index - point_count) points_.pop_front();
  points_.back().sums_ms.at(to_integer(segment)) +=
      std::chrono::duration<float, std::milli>(duration).count();
  ++points_.back().counts.at(to_integer(segment));
}

void DelayHistory::add_lateness(Location location, ChannelId channel, Duration lateness, Instant now) {
  if (lateness < min_listed_lateness) return;
  if (late_hops_.size() == max_late_hop_count_ && !late_hops_.contains(location)) {
    late_hops_.erase(std::ranges::min_element(late_hops_, {}, [now](const auto& item) {
      return std::pair(item.second.is_severe() && now - item.second.end_time < retention,
                       item.second.end_time);
    }));
  }
  const auto [item, is_new] = late_hops_.try_emplace(location);
  LateHop& hop = item->second;
  // Slight delays are common, and must neither prolong a severe one nor replace its record.
  const bool is_severe = lateness >= min_severe_lateness;
  if (hop.is_severe() && !is_severe && now - hop.end_time < retention) return;
  if (is_new || now - hop.end_time >= max_series_gap || is_severe != hop.is_severe())
    hop = {.start_time = now};
  hop.end_time = now;
  ++hop.report_count;
  if (lateness <= hop.max_lateness) return;
  hop.max_lateness = lateness;
  hop.channel = channel;
}

bool DelayHistory::is_late(Instant now) const {
  return std::ranges::any_of(late_hops_, [&](const auto& item) { return item.second.is_lasting(now); });
}

json DelayHistory::describe(const DirectoryView& view, Instant now) const {
  json points = json::array();
  for (const Point& point : points_) {
    const int64_t age = now.time_since_epoch() / interval - point.index;
    if (age >= point_count) continue;
    json& description = points.emplace_back(json{{"age_ms", age * interval / 1ms}});
    for (size_t index = 0; index < segment_names.size(); ++index) {
      if (const uint32_t count = point.counts.at(index); count != 0)
        description[segment_names.at(index)] = std::round(10.0 * point.sums_ms.at(index) / count) / 10;
    }
  }

  std::vector<std::pair<Location, LateHop>> hops(late_hops_.begin(), late_hops_.end());
  std::erase_if(hops, [&](const auto& item) { return now - item.second.end_time > retention; });
  // Among the severe hops and then the others, current ones come first, and the worst of those.
  std::ranges::sort(hops, std::greater(), [&](const auto& item) {
    return std::tuple(item.second.is_severe(), std::min(item.second.end_time, now - max_series_gap),
                      item.second.max_lateness);
  });
  hops.resize(std::min(hops.size(), max_shown_hop_count));
  json late_hops = json::array();
  for (const auto& [location, hop] : hops) {
    const NodeEntry* node = view.find_node(location.second);
    const ChannelEntry* channel = view.find_channel(hop.channel);
    late_hops.push_back(
        {{"hop", location.first},
         {"node", node != nullptr ? json(node->name) : json()},
         {"location", describe_location(location.first, node != nullptr ? node->name : "(unknown)")},
         {"channel", channel != nullptr ? json(channel->name) : json()},
         {"max_lateness_ms", hop.max_lateness / 1ms},
         {"age_ms", (now - hop.end_time) / 1ms},
         {"duration_ms", (hop.end_time - hop.start_time) / 1ms},
         {"is_lasting", hop.is_lasting(now)}});
  }
  return {
      {"interval_ms", interval / 1ms}, {"points", std::move(points)}, {"late_hops", std::move(late_hops)}};
}

}  // namespace tracksplit
