#include "bench/shortage_checker.h"

#include <algorithm>

#include "bench/cluster_state.h"

namespace tracksplit::bench {
namespace {

constexpr Duration min_suspension_before_end = 10s;
constexpr double min_survivor_share = 0.7;

/// Returns the times at which `channel` was admitted, and neither suspended nor ended.
std::vector<TimeInterval> list_served_intervals(const ChannelService& channel) {
  std::vector<TimeInterval> intervals{{channel.admission_time, channel.get_end_time()}};
  for (const auto& [start, end] : channel.suspensions) {
    intervals.back().end = std::min(start, channel.get_end_time());
    if (end >= channel.get_end_time()) break;
    intervals.push_back({end, channel.get_end_time()});
  }
  return intervals;
}

bool has_always_used(const ChannelService& channel, const NodeNames& nodes) {
  return std::ranges::all_of(nodes, [&](const std::string& node) {
    return std::ranges::any_of(channel.permanent_nodes,
                               [&](const auto& item) { return item.second.contains(node); });
  });
}

/// Returns the longest time without a break in which `channel` was suspended and `other` was served.
Duration find_longest_inversion(const ChannelService& channel, const ChannelService& other) {
  Duration longest{};
  for (const TimeInterval& served : list_served_intervals(other)) {
    for (const auto& [start, end] : channel.suspensions) {
      longest = std::max(longest,
                         std::min({end, served.end, channel.get_end_time()}) - std::max(start, served.start));
    }
  }
  return longest;
}

void check_order(const ChannelService& channel, std::span<const ChannelService> channels,
                 const NodeNames& nodes, ViolationLog& violations) {
  for (const ChannelService& other : channels) {
    if (other.first_incarnation <= channel.first_incarnation || !has_always_used(other, nodes)) continue;
    // Notices take time, and a channel resumes only at a keyframe.
    const Duration inversion = find_longest_inversion(channel, other);
    if (inversion <= max_resume_time + channel.keyframe_interval) continue;
    return violations.add(Violation::wrong_survivor, channel.name,
                          "was suspended for {} ms in which the newer {} was served by the same nodes",
                          inversion / 1ms, other.name);
  }
}

}  // namespace

void ChannelService::record_suspension(bool is_now_suspended, Duration now) {
  if (is_now_suspended == is_suspended()) return;
  if (is_now_suspended) {
    suspensions.push_back({now});
  } else {
    suspensions.back().end = now;
  }
}

void ChannelService::record_nodes(Role role, const NodeNames& nodes) {
  used_nodes.insert(nodes.begin(), nodes.end());
  std::erase_if(permanent_nodes.try_emplace(role, nodes).first->second,
                [&](const std::string& node) { return !nodes.contains(node); });
}

Duration ChannelService::get_suspended_time() const {
  Duration time{};
  for (const auto& [start, end] : suspensions) time += std::max(std::min(end, get_end_time()) - start, 0us);
  return time;
}

void check_suspensions(std::span<const ChannelService> channels, const NodeNames& constrained_nodes,
                       ViolationLog& violations) {
  for (const ChannelService& channel : channels) {
    // Such a channel is last in the order, and far above its reservation it is ended without a shortage.
    if (channel.exceeds_reservation || (channel.suspensions.empty() && !channel.forced_end_time)) continue;
    NodeNames nodes;
    std::ranges::set_intersection(channel.used_nodes, constrained_nodes, std::inserter(nodes, nodes.end()));
    // Any of its nodes may be short if it has taken over the work of a failed one.
    check_order(channel, channels, nodes.empty() ? channel.used_nodes : nodes, violations);
    if (!channel.forced_end_time || nodes.empty()) continue;
    const Duration time =
        channel.is_suspended() ? *channel.forced_end_time - channel.suspensions.back().start : 0us;
    if (time + max_resume_time < min_suspension_before_end)
      violations.add(Violation::premature_end, channel.name, "was ended after {} ms of suspension",
                     time / 1ms);
  }
}

std::optional<double> count_survivors(std::span<const ChannelService> channels) {
  struct Counts {
    int publishing = 0;
    int served = 0;
  };
  std::map<Duration, Counts> changes;
  for (const ChannelService& channel : channels) {
    ++changes[channel.admission_time].publishing;
    --changes[channel.stop_time].publishing;
    for (const TimeInterval& interval : list_served_intervals(channel)) {
      ++changes[interval.start].served;
      --changes[interval.end].served;
    }
  }
  Counts counts;
  Duration previous_time{};
  Duration shortage_time{};
  Duration served_time{};
  for (const auto& [time, change] : changes) {
    const Duration length = time - std::exchange(previous_time, time);
    if (counts.served < counts.publishing) {
      shortage_time += length;
      served_time += length * counts.served;
    }
    counts = {counts.publishing + change.publishing, counts.served + change.served};
  }
  if (shortage_time == 0us) return std::nullopt;
  return static_cast<double>(served_time.count()) / static_cast<double>(shortage_time.count());
}

std::optional<uint32_t> compute_control_channel_count(std::span<const ChannelService> channels) {
  const std::optional<double> survivor_count = count_survivors(channels);
  if (!survivor_count) return std::nullopt;
  const uint32_t count = static_cast<uint32_t>(*survivor_count / min_survivor_share) + 1;
  return count < channels.size() ? std::optional(count) : std::nullopt;
}

}  // namespace tracksplit::bench
