#include "roles/coordinator/nodes/load_history.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "adapters/directory/control_link.h"

namespace tracksplit {
namespace {

/// A node may get this many channels before it reports their load. They need about a tenth of a core.
constexpr int64_t initial_start_count = 24;
/// A node that has had a shortage may not have a tenth of a core.
constexpr int64_t initial_start_count_after_shortage = 8;
/// Leaves headroom for the bursts of a failover.
constexpr Duration max_admission_delay = max_queueing_delay * 2 / 5;
/// Work threads that are this busy have a queue that does not empty.
constexpr float max_processor_pressure = 0.95F;
/// A unit and its result are synced one after the other, so viewers notice a slower disk.
constexpr Duration max_sync_delay = max_output_delay / 10;
/// A few syncs of this length add up to a stall, so one report is enough.
constexpr Duration stalled_sync_delay = max_output_delay / 4;
/// A starved node reports less often. One pause must still not count as a sustained condition.
constexpr int64_t max_samples_per_report = 3;

}  // namespace

void SustainedCondition::add_sample(bool is_met) {
  samples_ <<= 1;
  samples_[0] = is_met;
  is_sustained_ =
      is_sustained_ ? samples_.count() * 3 > samples_.size() : samples_.count() * 6 >= samples_.size() * 5;
}

bool SustainedCondition::has_lasted(Duration duration) const {
  return std::countr_one(samples_.to_ulong()) * load_report_interval >= duration;
}

void LoadHistory::add_report(Role role, const NodeLoad& load, int64_t channel_count, Instant now) {
  // With few channels, a delay is more likely the noise of a shared machine.
  const Duration limit = channel_count < get_initial_start_count() ? max_queueing_delay : max_admission_delay;
  // A disk that writes in bursts has no steady rate.
  const bool has_write_backlog =
      load.disk.is_congested && !load.disk.is_full && load.disk.sync_delay >= max_queueing_delay;
  const bool has_shortage = load.is_starved || load.disk.lacks_bandwidth || has_write_backlog;
  // A starved loop whose events hardly wait can carry more channels in larger batches.
  is_full_ = channel_count >= get_initial_start_count() &&
             (load.disk.lacks_bandwidth || (load.is_starved && load.queueing_delay >= limit / 2));
  is_full_ = is_full_ || load.has_cutoff;
  // A disk that copies history is allowed a higher sync delay. Otherwise a replica would leave each disk that
  // it moves to, and start another copy.
  const Duration sync_delay =
      load.disk.sync_delay - (load.disk.is_copying_history ? stalled_sync_delay / 2 : 0us);
  const Duration interval = now - std::exchange(last_report_time_, now).value_or(now);
  const auto sample_count = std::clamp<int64_t>(interval / load_report_interval, 1, max_samples_per_report);
  for (int64_t index = 0; index < sample_count; ++index) {
    overload_.add_sample(load.queueing_delay >= limit || is_full_ ||
                         (is_processor(role) && load.pressure >= max_processor_pressure));
    slow_disk_.add_sample(sync_delay >= max_sync_delay);
    congestion_.add_sample(load.disk.is_congested);
  }
  // A shortage that two consecutive reports show has also lasted through the reports that it prevented.
  shortage_report_count_ =
      has_shortage ? shortage_report_count_ + (shortage_report_count_ == 0 ? 1 : sample_count) : 0;
  recent_shortages_ <<= 1;
  recent_shortages_[0] = shortage_report_count_ > 1;
  is_disk_stalled_ = load.disk.is_congested || sync_delay >= stalled_sync_delay;
  const double headroom =
      std::clamp(1 - std::chrono::duration<double>(load.queueing_delay) / limit, 0.0, 1.0);
  // It falls at once and rises gradually. Otherwise one low sample of a full node would admit another
  // channel.
  headroom_ = std::min(headroom, headroom_ + (headroom - headroom_) / 2);
  std::shift_right(start_counts_.begin(), start_counts_.end(), 1);
  start_counts_.front() = 0;
}

int64_t LoadHistory::get_initial_start_count() const {
  return has_recent_shortage() ? initial_start_count_after_shortage : initial_start_count;
}

int64_t LoadHistory::count_allowed_starts(int64_t channel_count) const {
  if (overload_.is_sustained() || is_full_) return 0;
  const int64_t unmeasured_count = std::accumulate(start_counts_.begin(), start_counts_.end(), int64_t{0});
  const int64_t measured_count = std::max<int64_t>(channel_count - unmeasured_count, 0);
  const auto window =
      static_cast<double>(std::max(get_initial_start_count() - measured_count, measured_count));
  return std::max<int64_t>(static_cast<int64_t>(std::ceil(window * headroom_ * headroom_)) - unmeasured_count,
                           0);
}

}  // namespace tracksplit
