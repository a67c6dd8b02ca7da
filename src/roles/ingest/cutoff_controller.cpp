#include "roles/ingest/cutoff_controller.h"

#include <algorithm>

#include "base/core/timing.h"

// journal/overload.md has the measurements behind these values.

namespace tracksplit {
namespace {

/// The units in flight delay the channels that stay for one more commit after a decrease.
constexpr Duration max_lateness = max_output_delay * 4 / 5;
/// An overload that has suspended channels, or has kept them late for max_output_delay, is not a brief one,
/// so waiting would not pay.
constexpr Duration max_lasting_lateness = max_lateness * 3 / 4;
/// Batches make the lateness vary while the channels catch up, so weaker evidence needs this much.
constexpr Duration max_catch_up_lateness = max_lateness * 7 / 8;
/// An event loop has larger batches in flight than a disk.
constexpr Duration min_loop_lead_time = 280ms;
constexpr Duration min_disk_lead_time = 100ms;
/// However deep a shortage looks, it suspends nothing at a lateness below 1 s.
constexpr Duration max_lead_time = 600ms;
/// An event loop logs the suspensions before it gains from them, which costs as much as this much of its
/// load.
constexpr Duration suspension_cost = 60ms;
/// A node that serves nothing for longer has paused or failed, and fewer channels would not help.
constexpr Duration max_progress_interval = default_timing.get_reply_timeout();
/// The channels that stay need the rest of the capacity to catch up.
constexpr double kept_capacity_share = 0.85;
constexpr double min_raise_share = (1 - kept_capacity_share) / 2;
constexpr Duration raise_interval = max_output_delay / 2;
/// A node is less efficient the further it is behind, so a lower measurement says little.
constexpr double min_speed = 0.1;
/// A constant lateness is a latency, which fewer channels would not shorten.
constexpr double max_speed = 0.98;

size_t count_served(const std::vector<ChannelRank>& ranks, const ChannelRank& cutoff) {
  return std::ranges::lower_bound(ranks, cutoff) - ranks.begin();
}

/// `capacity` is in channels. The result rounds in favor of a small count, but stays below `capacity`, at
/// which the node would never catch up. Few channels are also spread unevenly over the mergers.
size_t count_kept(double capacity) {
  return static_cast<size_t>(std::min(capacity * kept_capacity_share + 0.75, capacity * 0.9));
}

/// Returns by how much more than usual the lateness grows between a decrease and its effect.
Duration estimate_lead_time(const LatenessSample& sample) {
  const double suspended_per_kept = 1 / std::clamp(sample.speed, min_speed, 1.0) - 1;
  const Duration lead_time =
      sample.waits_for_disk
          ? std::max(sample.in_flight_time - max_commit_queue_time, min_disk_lead_time)
          : min_loop_lead_time + std::chrono::round<Duration>(suspension_cost * suspended_per_kept);
  return std::min(lead_time, max_lead_time);
}

/// Returns the longest times and the mean speeds of the late channels. Those of the latest tenth that are far
/// behind the rest have a cause of their own, such as a publisher's burst, and do not count. That tenth is
/// one channel of three to twelve.
LatenessSample summarize_samples(std::vector<LatenessSample> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples, std::greater(), &LatenessSample::lateness);
  const Duration common_lateness = samples[(samples.size() + 7) / 10].lateness;
  std::erase_if(samples, [&](const LatenessSample& sample) {
    return sample.lateness < common_lateness / 2 || sample.lateness > common_lateness + max_commit_queue_time;
  });
  LatenessSample summary{.lateness = samples.front().lateness,
                         .pause_allowance = samples.front().pause_allowance};
  std::erase_if(samples, std::mem_fn(&LatenessSample::is_blocked));
  for (const LatenessSample& sample : samples) {
    summary.in_flight_time = std::max(summary.in_flight_time, sample.in_flight_time);
    summary.waits_for_disk |= sample.waits_for_disk;
    summary.speed += (sample.speed - 1) / static_cast<double>(samples.size());
    summary.recent_speed += (sample.recent_speed - 1) / static_cast<double>(samples.size());
  }
  return summary;
}

}  // namespace

void CutoffController::record_progress(Instant now) {
  has_stalled_ |= now - std::exchange(progress_time_, now) > max_progress_interval;
}

void CutoffController::set_announced_cutoff(const ChannelRank& cutoff, Instant now) {
  // Adopting it lets this ingest prevent a raise while its own channels are late.
  limit_cutoff(cutoff, now);
  announced_cutoff_ = cutoff;
}

void CutoffController::limit_cutoff(const ChannelRank& cutoff, Instant now) {
  if (cutoff < get_cutoff()) lower_proposal(cutoff, now);
}

void CutoffController::update_proposal(Instant now, const Conditions& conditions,
                                       const ListRanks& list_ranks) {
  const double active_share =
      static_cast<double>(samples_.size()) /
      static_cast<double>(std::max<size_t>(samples_.size() + std::exchange(waiting_count_, 0), 1));
  if ((std::exchange(has_stalled_, false) || now - progress_time_ > max_progress_interval) &&
      !conditions.is_running)
    stall_end_time_ = now;
  const bool follows_stall = now - stall_end_time_ < LatenessMeter::window;
  for (LatenessSample& item : samples_) {
    if (follows_stall && item.lacks_speed) item.speed = item.recent_speed;
  }
  LatenessSample sample = summarize_samples(std::exchange(samples_, {}));
  // A speed that covers a stall is only a lower bound of the capacity.
  if (follows_stall) sample.speed = std::max(sample.speed, sample.recent_speed);
  if (conditions.is_overloaded) overload_time_ = now;
  // An ingest's own iteration may outlast the drain, and its first sample still shows the earlier load.
  if (std::exchange(update_time_, now) <= decrease_time_ && get_cutoff() != no_cutoff)
    drain_end_time_ = std::max(drain_end_time_, now);
  min_lateness_ = now <= std::max(drain_end_time_, stall_end_time_)
                      ? sample.lateness
                      : std::min(min_lateness_, sample.lateness);
  // The speed at which the channels catch up shows the spare capacity, which the ingests share.
  if (raise_time_ < decrease_time_) raise_share_ = std::clamp((sample.speed - 1) / 2, raise_share_, 1.0);
  if (sample.lateness <= max_commit_queue_time) {
    late_start_time_.reset();
    // A lateness that already grows shows that the previous step was too large.
    if (sample.speed >= 1 - min_raise_share) raise_proposal(conditions.is_overloaded, now, list_ranks);
    return;
  }
  late_time_ = now;
  late_start_time_ = late_start_time_.value_or(now);
  lead_time_ = estimate_lead_time(sample);
  if (sample.in_flight_time > max_progress_interval && now - decrease_time_ < max_output_delay)
    drain_end_time_ = std::max(drain_end_time_, now);
  if (now - stall_end_time_ < LatenessMeter::window / 3) return;

  const bool is_urgent = is_deadline_near(sample, conditions.can_move_channels, now);
  if (!is_urgent && !has_raise_failed(sample, now)) return;
  const std::vector<ChannelRank> ranks = list_ranks();
  const size_t count = count_served(ranks, get_cutoff());
  // Suspending the only channel would help no other.
  if (count <= 1) return;
  // A recent speed is too inexact for a deep cut.
  const double speed =
      is_speed_current(now) ? std::max(sample.speed, min_speed) : std::max(sample.recent_speed, 0.6);
  const ChannelRank& cutoff =
      ranks[std::clamp<size_t>(count_kept(static_cast<double>(count) * active_share * speed), 1, count - 1)];
  lower_proposal(is_urgent ? cutoff : std::max(cutoff, carried_cutoffs_[0]), now);
}

bool CutoffController::is_deadline_near(const LatenessSample& sample, bool can_move_channels,
                                        Instant now) const {
  const Duration lost_time = sample.lateness - min_lateness_;
  if (sample.recent_speed >= max_speed || lost_time <= max_commit_queue_time / 2) return false;
  const Duration lateness = sample.lateness - sample.pause_allowance;
  if (!is_speed_current(now)) return lateness >= max_catch_up_lateness;
  if (sample.speed >= max_speed) return false;
  if (get_cutoff() != no_cutoff)
    return lateness >= (lost_time > max_commit_queue_time ? max_lasting_lateness : max_catch_up_lateness);
  if (can_move_channels) return lateness >= max_lateness;
  const bool is_lasting = now - late_start_time_.value_or(now) >= max_output_delay;
  return lateness + lead_time_ >= max_lateness || (is_lasting && lateness >= max_lasting_lateness);
}

bool CutoffController::has_raise_failed(const LatenessSample& sample, Instant now) const {
  return carried_cutoffs_[0] < get_cutoff() && is_speed_current(now) &&
         sample.lateness - min_lateness_ > 2 * max_commit_queue_time &&
         std::max(sample.speed, sample.recent_speed) < max_speed;
}

void CutoffController::lower_proposal(const ChannelRank& cutoff, Instant now) {
  proposal_ = cutoff;
  for (ChannelRank& carried : carried_cutoffs_) carried = std::min(carried, cutoff);
  decrease_time_ = late_time_ = now;
  drain_end_time_ = now + std::max(lead_time_, max_commit_queue_time);
  raise_share_ = 0;
}

void CutoffController::raise_proposal(bool is_overloaded, Instant now, const ListRanks& list_ranks) {
  if (proposal_ == no_cutoff && now - raise_time_ > 2 * max_output_delay) carried_cutoffs_.fill(no_cutoff);
  // A node that has carried two small steps without any overload has its capacity back.
  const bool has_recovered =
      !is_overloaded && now - std::max(overload_time_, late_time_) > 3 * raise_interval;
  if (proposal_ == no_cutoff || proposal_ > announced_cutoff_ || now - late_time_ < raise_interval / 2 ||
      now - raise_time_ < (has_recovered ? raise_interval / 2 : raise_interval))
    return;
  if (!has_recovered) carried_cutoffs_ = {carried_cutoffs_[1], proposal_};
  const std::vector<ChannelRank> ranks = list_ranks();
  const size_t count = count_served(ranks, proposal_);
  const double share = has_recovered ? 1 : std::max(raise_share_, (is_overloaded ? 2 : 3) * min_raise_share);
  const size_t raised_count =
      count + static_cast<size_t>(std::max(static_cast<double>(count) * share + 0.25, 1.0));
  proposal_ = raised_count < ranks.size() ? ranks[raised_count] : no_cutoff;
  raise_time_ = now;
  raise_share_ = 0;
}

}  // namespace tracksplit
