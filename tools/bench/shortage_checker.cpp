#include "bench/shortage_checker.h"

#include <algorithm>

namespace tracksplit::bench {
namespace {

constexpr Duration suspension_before_end = 10s;
/// Brief resumptions need not restart the count toward an end.
constexpr Duration suspension_count_window = 3 * suspension_before_end;
/// After a starvation, the backlog drains and the cutoff rises in steps.
constexpr Duration max_recovery_time = 3 * max_resume_time;
constexpr Duration max_notice_skew = max_resume_time / 4;
constexpr double min_survivor_share = 0.7;

/// Written independently of the product's ChannelRank.
bool is_lower(const ChannelService& channel, const ChannelService& other) {
  return channel.priority != other.priority ? channel.priority < other.priority
                                            : channel.first_incarnation > other.first_incarnation;
}

bool has_always_used(const ChannelService& channel, const NodeNames& nodes) {
  return std::ranges::all_of(nodes, [&](const std::string& node) {
    return std::ranges::any_of(channel.permanent_nodes,
                               [&](const auto& item) { return item.second.contains(node); });
  });
}

/// Returns the total time in which `channel` was interrupted and `lower` was served. It leaves out what
/// follows from one change of the cutoff for both: the notices of a suspension arrive at different times, and
/// each channel resumes at its own keyframe.
Duration sum_inversions(const ChannelService& channel, const ChannelService& lower) {
  const std::vector<TimeInterval> served = channel.list_served_intervals();
  Duration sum{};
  for (TimeInterval interval : lower.list_served_intervals()) {
    if (interval.start > lower.admission_time) interval.start += channel.keyframe_interval;
    if (interval.end < lower.stop_time) interval.end -= max_notice_skew;
    for (size_t index = 0; index < served.size(); ++index) {
      const Duration resume_time = index + 1 < served.size() ? served[index + 1].start : channel.stop_time;
      sum += std::max(std::min(resume_time, interval.end) - std::max(served[index].end, interval.start), 0us);
    }
  }
  return sum;
}

void check_order(const ChannelService& channel, std::span<const ChannelService> channels,
                 const NodeNames& nodes, ViolationLog& violations) {
  for (const ChannelService& other : channels) {
    if (!is_lower(other, channel) || other.admission_time > channel.get_end_time() ||
        !has_always_used(other, nodes))
      continue;
    const Duration inversion = sum_inversions(channel, other);
    if (inversion <= max_resume_time) continue;
    return violations.add(Violation::wrong_survivor, channel.name,
                          "was interrupted for {} ms in which the lower {} was served by the same nodes",
                          inversion / 1ms, other.name);
  }
}

/// Returns how long before `time` the latest starvation ended. Without any, the shortage has no known end.
Duration get_time_since_starvation(std::span<const Starvation> starvations, Duration time) {
  if (starvations.empty()) return 0us;
  Duration end{};
  for (const auto& [node, interval, role] : starvations) {
    if (interval.start <= time) end = std::max(end, std::min(interval.end, time));
  }
  return time - end;
}

void check_durations(const ChannelService& channel, std::span<const Starvation> starvations,
                     ViolationLog& violations) {
  for (const TimeInterval& suspension : channel.suspensions) {
    const Duration end = std::min(suspension.end, channel.get_end_time());
    const Duration length = end - suspension.start;
    const Duration recovery_time = get_time_since_starvation(starvations, end);
    if (length > suspension_before_end + max_resume_time + channel.keyframe_interval) {
      violations.add(Violation::late_resume, channel.name, "was suspended for {} ms from {} ms", length / 1ms,
                     suspension.start / 1ms);
    } else if (recovery_time > max_recovery_time + channel.keyframe_interval) {
      violations.add(Violation::late_resume, channel.name, "was still suspended {} ms after the starvation",
                     recovery_time / 1ms);
    }
  }
}

/// A starvation that leaves no channel late may cost only delay. While channels are suspended, the cutoff may
/// move on weaker evidence.
void check_suspension_causes(std::span<const ChannelService> channels, ViolationLog& violations) {
  std::multimap<Duration, std::pair<Duration, const ChannelService*>> suspensions;
  for (const ChannelService& channel : channels) {
    for (const auto& [start, end] : channel.suspensions)
      suspensions.insert({start, {std::min(end, channel.get_end_time()), &channel}});
  }
  Duration previous_end = Duration::min();
  for (const auto& [start, suspension] : suspensions) {
    const auto is_near = [time = start](const TimeInterval& late) {
      return late.start <= time + max_resume_time && late.end >= time - max_resume_time;
    };
    const bool follows_resumption = start - max_recovery_time <= previous_end;
    const auto is_late = [&](const ChannelService& channel) {
      return std::ranges::any_of(follows_resumption ? channel.late_intervals : channel.overdue_intervals,
                                 is_near);
    };
    if (start - max_resume_time > previous_end && std::ranges::none_of(channels, is_late)) {
      violations.add(
          Violation::needless_suspension, suspension.second->name,
          "was suspended at {} ms although no unit of any channel was {} ms late", start / 1ms,
          (follows_resumption ? ChannelService::min_late_delay : ChannelService::min_overdue_delay) / 1ms);
    }
    previous_end = std::max(previous_end, suspension.first);
  }
}

std::optional<double> count_survivors(std::span<const ChannelService> channels,
                                      std::span<const Starvation> starvations) {
  struct Counts {
    int starved = 0;
    int publishing = 0;
    int served = 0;
  };
  std::map<Duration, Counts> changes;
  const auto add_interval = [&](int Counts::*count, const TimeInterval& interval) {
    ++(changes[interval.start].*count);
    --(changes[interval.end].*count);
  };
  for (const Starvation& starvation : starvations) add_interval(&Counts::starved, starvation.interval);
  for (const ChannelService& channel : channels) {
    add_interval(&Counts::publishing, {channel.admission_time, channel.stop_time});
    for (const TimeInterval& served : channel.list_served_intervals()) add_interval(&Counts::served, served);
  }
  Counts counts;
  Duration previous_time{};
  Duration shortage_time{};
  Duration served_time{};
  for (const auto& [time, change] : changes) {
    const Duration length = time - std::exchange(previous_time, time);
    if (counts.starved > 0 && counts.served < counts.publishing) {
      shortage_time += length;
      served_time += length * counts.served;
    }
    counts = {counts.starved + change.starved, counts.publishing + change.publishing,
              counts.served + change.served};
  }
  if (shortage_time == 0us) return std::nullopt;
  return static_cast<double>(served_time.count()) / static_cast<double>(shortage_time.count());
}

}  // namespace

void check_forced_end(ChannelService channel, std::span<const Starvation> starvations,
                      ViolationLog& violations) {
  const Duration end_time = channel.forced_end_time.value();
  // A publisher that has stopped stays suspended until its end has been read.
  channel.stop_time = end_time;
  const Duration suspended_time =
      channel.is_suspended() ? channel.get_suspended_time(end_time - suspension_count_window) : 0us;
  const Duration recovery_time = get_time_since_starvation(starvations, end_time);
  // The notices come from the ingest.
  const bool is_ingest_starved = std::ranges::count(starvations, Role::ingest, &Starvation::role) != 0;
  if (suspended_time + (is_ingest_starved ? max_resume_time : max_notice_skew) < suspension_before_end) {
    violations.add(Violation::premature_end, channel.name, "was ended after {} ms of suspension",
                   suspended_time / 1ms);
  } else if (recovery_time > max_resume_time) {
    violations.add(Violation::premature_end, channel.name, "was ended {} ms after the starvation",
                   recovery_time / 1ms);
  }
}

void check_suspensions(std::span<const ChannelService> channels, std::span<const Starvation> starvations,
                       ViolationLog& violations, bool has_disk_limit) {
  check_suspension_causes(channels, violations);
  for (const ChannelService& channel : channels) {
    // A channel that exceeds its reservation is last in the order, and if the excess is large it is ended
    // without a shortage.
    if (channel.exceeds_reservation || !channel.is_interrupted()) continue;
    NodeNames nodes;
    for (const Starvation& starvation : starvations) {
      if (channel.used_nodes.contains(starvation.node)) nodes.insert(starvation.node);
    }
    // Any of its nodes may be short if it has taken over the work of a failed one.
    check_order(channel, channels, nodes.empty() ? channel.used_nodes : nodes, violations);
    check_durations(channel, starvations, violations);
    if (channel.forced_end_time && !(has_disk_limit && channel.was_ended_by_full_disk))
      check_forced_end(channel, starvations, violations);
  }
}

void make_starvation_permanent(FaultSpec& fault) {
  if (fault.action == FaultAction::starve) fault.duration = fault.repeat_interval = std::nullopt;
}

void check_survivor_count(std::span<const ChannelService> channels, std::span<const Starvation> starvations,
                          const ControlRun& run_control, ViolationLog& violations) {
  const std::optional<double> survivor_count = count_survivors(channels, starvations);
  if (!survivor_count) return;
  // The fewest channels of which the survivors are less than 70%.
  const uint32_t count = static_cast<uint32_t>(*survivor_count / min_survivor_share) + 1;
  if (count >= channels.size()) return;
  const std::vector<ChannelService> control = run_control(count);
  if (control.size() < count) {
    return violations.add(Violation::unexpected_refusal, "control run", "admitted {} of {} channels",
                          control.size(), count);
  }
  if (std::ranges::any_of(control, &ChannelService::is_interrupted)) return;
  violations.add(Violation::needless_suspension, "cluster",
                 "survivor_count={:.1f} is less than 70% of the {} channels that a control run carried",
                 *survivor_count, count);
}

}  // namespace tracksplit::bench
