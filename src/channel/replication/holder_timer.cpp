#include "channel/replication/holder_timer.h"

namespace tracksplit {

void HolderTimer::record_write(LogIndex last_index, Instant now, Duration network_delay) {
  if (last_index == last_write_.last_index) return;
  last_write_ = {last_index, now, network_delay};
  if (!timed_write_) time_last_write();
}

void HolderTimer::time_last_write() {
  timed_write_ = last_write_;
  // The mean follows a holder that slows down gradually, so the timeout needs a limit.
  const Duration timeout = std::min(
      mean_commit_time_ + std::max(4 * commit_time_deviation_, ReplicationTiming::min_holder_lateness),
      default_timing.silence_timeout);
  // A substitute's entries would wait in the same send queue, and lengthen it.
  timed_deadline_ = last_write_.time + timeout + 2 * last_write_.network_delay;
}

void HolderTimer::update(LogIndex held_index, LogIndex commit_index, Instant now) {
  if (!timed_write_) return;
  if (commit_index >= timed_write_->last_index && !std::exchange(timed_write_->is_committed, true)) {
    const Duration error = now - timed_write_->time - mean_commit_time_;
    mean_commit_time_ += error / 8;
    commit_time_deviation_ += (std::chrono::abs(error) - commit_time_deviation_) / 4;
  }
  if (held_index < timed_write_->last_index) {
    is_late_ |= now >= timed_deadline_;
    return;
  }
  is_late_ &= now >= timed_deadline_;
  timed_write_.reset();
  if (held_index < last_write_.last_index) time_last_write();
}

}  // namespace tracksplit
