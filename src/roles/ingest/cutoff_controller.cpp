#include "roles/ingest/cutoff_controller.h"

#include <algorithm>
#include <cmath>

#include "base/core/timing.h"

namespace tracksplit {
namespace {

/// The result of a unit needs one more commit before viewers get it.
constexpr Duration max_lateness = max_output_delay - max_commit_queue_time / 2;
/// The source time of each channel that is in flight, and must pass the node before a decrease has an effect.
constexpr Duration in_flight_time = max_output_delay / 20;
constexpr Duration max_progress_interval = default_timing.get_reply_timeout();
constexpr Duration min_measurement_time = max_progress_interval + 2 * in_flight_time;
constexpr Duration max_measurement_time = max_output_delay / 2;
constexpr Duration raise_interval = max_output_delay / 2;
/// The channels that stay need the rest of the capacity to catch up.
constexpr double kept_capacity_share = 0.85;
/// A node is less efficient the further it is behind, so a lower measurement says little.
constexpr double min_speed = 0.1;
/// A constant lateness is a latency, which fewer channels would not shorten.
constexpr double max_speed = 0.98;

size_t count_served(const std::vector<ChannelRank>& ranks, const ChannelRank& cutoff) {
  return std::ranges::lower_bound(ranks, cutoff) - ranks.begin();
}

size_t scale_count(size_t count, double factor) {
  return static_cast<size_t>(std::lround(static_cast<double>(count) * factor));
}

}  // namespace

void CutoffController::set_announced_cutoff(const ChannelRank& cutoff, Instant now) {
  // Adopting it lets this ingest prevent a raise while its own channels are late.
  if (cutoff < get_cutoff()) lower_proposal(cutoff, now);
  announced_cutoff_ = cutoff;
}

void CutoffController::update_proposal(Instant now, const ListRanks& list_ranks) {
  if (!samples_.empty()) {
    const Duration lateness = std::ranges::max(samples_, {}, &LatenessSample::lateness).lateness;
    if (lateness > max_commit_queue_time) next_raise_time_ = now + raise_interval / 2;
    const std::optional<double> speed = measure_speed(lateness, now);
    samples_.clear();
    // Waiting pays only while the overload may be a brief one.
    const Duration limit = get_cutoff() == no_cutoff ? max_lateness : max_lateness * 2 / 3;
    if (speed && *speed < max_speed && lateness + in_flight_time / *speed >= limit) {
      const std::vector<ChannelRank> ranks = list_ranks();
      // Suspending the only channel would help no other.
      if (const size_t count = count_served(ranks, get_cutoff()); count > 1)
        lower_proposal(
            ranks[std::clamp<size_t>(scale_count(count, *speed * kept_capacity_share), 1, count - 1)], now);
    }
  }
  if (proposal_ == no_cutoff || proposal_ > announced_cutoff_ || now < next_raise_time_) return;
  const std::vector<ChannelRank> ranks = list_ranks();
  const size_t count = count_served(ranks, proposal_);
  const size_t raised_count = count + std::max<size_t>(scale_count(count, raise_share_), 1);
  proposal_ = raised_count < ranks.size() ? ranks[raised_count] : no_cutoff;
  raise_share_ = std::min(2 * raise_share_, 2.0);
  next_raise_time_ = now + raise_interval;
}

void CutoffController::record_progress(Instant now) {
  // A node that serves nothing has paused or failed, and fewer channels would not help.
  if (now - std::exchange(progress_time_, now) > max_progress_interval) measurements_.clear();
}

std::optional<double> CutoffController::measure_speed(Duration lateness, Instant now) {
  if (lateness < in_flight_time || now < drain_end_time_ || now - progress_time_ > max_progress_interval) {
    measurements_.clear();
    return std::nullopt;
  }
  Duration lost_time = measurements_.empty() ? 0us : measurements_.back().lost_time;
  for (const LatenessSample& sample : samples_) lost_time += sample.growth / std::ssize(samples_);
  const bool has_progress = measurements_.empty() || progress_time_ > measurements_.back().time;
  measurements_.push_back({now, lost_time});
  while (measurements_.size() > 2 && now - measurements_[1].time >= max_measurement_time)
    measurements_.pop_front();
  const Measurement& first = measurements_.front();
  if (!has_progress || now - first.time < min_measurement_time) return std::nullopt;
  return std::max(1 - (lost_time - first.lost_time) / std::chrono::duration<double>(now - first.time),
                  min_speed);
}

void CutoffController::lower_proposal(const ChannelRank& cutoff, Instant now) {
  proposal_ = cutoff;
  measurements_.clear();
  drain_end_time_ = now + max_commit_queue_time;
  next_raise_time_ = now + raise_interval;
  raise_share_ = 1 - kept_capacity_share;
}

}  // namespace tracksplit
