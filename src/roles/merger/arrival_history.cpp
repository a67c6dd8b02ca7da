#include "roles/merger/arrival_history.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr Duration drift_window = 2s;
/// Late units that gain less than min_catch_up_progress in this time follow a pause.
constexpr Duration catch_up_timeout = 2s;
constexpr Duration min_catch_up_progress = 20ms;
/// After longer gaps, a catch-up is unlikely to complete.
constexpr Duration max_catch_up_gap = 500ms;
/// An earlier unit starts no range of its own below this difference.
constexpr Duration offset_resolution = 1ms;

}  // namespace

std::optional<ArrivalHistory::Progress> ArrivalHistory::add_unit(const Unit& unit, Duration unit_interval,
                                                                 Instant now,
                                                                 std::optional<Duration> max_age) {
  const SourceTime timestamp = unit.timestamp;
  const Duration offset = now.time_since_epoch() - timestamp.time_since_epoch();
  if (std::exchange(has_new_session_, false) || ranges_.empty()) {
    // A new leader may have removed the previous session's last units from the log.
    while (!ranges_.empty() && ranges_.back().start >= timestamp) ranges_.pop_back();
    if (!ranges_.empty()) ranges_.back().last = std::min(ranges_.back().last, timestamp - 1us);
    catch_up_.reset();
    last_duration_ = unit.get_duration();
    start_range(timestamp, offset, now);
    return std::nullopt;
  }
  // A unit that is sent again keeps its first arrival.
  if (timestamp <= ranges_.back().last) return std::nullopt;

  const Duration gap = timestamp - ranges_.back().last -
                       std::max(std::exchange(last_duration_, unit.get_duration()), unit_interval);
  if (!is_catching_up(now)) catch_up_.reset();
  std::optional<Progress> progress;
  if (catch_up_) {
    catch_up_->gap_sum = std::max(catch_up_->gap_sum + gap, 0us);
    const Duration gapless_offset = offset + catch_up_->gap_sum;
    progress = {catch_up_->max_offset - gapless_offset, gapless_offset - catch_up_->min_offset};
    lower_provisional_ranges(gapless_offset, now);
  }

  const Duration lateness = offset - ranges_.back().offset;
  window_offset_ = std::min(window_offset_, offset);
  if (lateness > jitter_tolerance) record_late_unit(timestamp, offset, now);
  if (lateness > jitter_tolerance || lateness < -offset_resolution) {
    start_range(timestamp, offset, now);
  } else if (now - window_start_ >= drift_window) {
    start_range(timestamp, window_offset_, now);
    window_offset_ = Duration::max();
  } else {
    ranges_.back().last = timestamp;
  }
  if (Range& range = ranges_.back(); max_age)
    range.min_offset = std::clamp(offset - *max_age, range.min_offset, range.offset);
  return progress;
}

void ArrivalHistory::add_old_unit(SourceTime timestamp, Instant now) {
  if (!ranges_.empty() && timestamp <= ranges_.back().last) return;
  const Duration max_offset = now.time_since_epoch() - timestamp.time_since_epoch();
  if (ranges_.empty() || has_new_session_ || ranges_.back().offset > max_offset)
    return start_range(timestamp, max_offset, now);
  ranges_.back().last = timestamp;
}

void ArrivalHistory::follow_progress(const Progress& progress, Instant now) {
  if (!is_catching_up(now) || progress.gain <= jitter_tolerance) return;
  lower_provisional_ranges(
      std::max(catch_up_->max_offset - progress.gain, catch_up_->min_offset + progress.remaining_lateness),
      now);
}

void ArrivalHistory::record_late_unit(SourceTime timestamp, Duration offset, Instant now) {
  if (!catch_up_) catch_up_ = {timestamp, ranges_.back().offset, offset, now + catch_up_timeout, offset};
  if (offset <= catch_up_->max_offset) return;
  catch_up_->max_offset = offset;
  // On a congested link, the lateness grows before the units catch up.
  if (max_advance_ && offset - catch_up_->min_offset <= *max_advance_) {
    catch_up_->progress_offset = offset;
    catch_up_->deadline = now + catch_up_timeout;
  }
}

void ArrivalHistory::start_range(SourceTime timestamp, Duration offset, Instant now) {
  ranges_.push_back({timestamp, timestamp, offset, max_advance_ ? offset - *max_advance_ : Duration::min()});
  window_offset_ = offset;
  window_start_ = now;
}

void ArrivalHistory::lower_provisional_ranges(Duration offset, Instant now) {
  const bool has_caught_up = offset <= catch_up_->min_offset + jitter_tolerance;
  if (has_caught_up) offset = catch_up_->min_offset;
  for (auto range = ranges_.rbegin(); range != ranges_.rend() && range->start >= catch_up_->start; ++range)
    range->offset = std::clamp(offset, range->min_offset, range->offset);
  if (has_caught_up) {
    catch_up_.reset();
  } else if (offset <= catch_up_->progress_offset - min_catch_up_progress) {
    catch_up_->progress_offset = offset;
    catch_up_->deadline = now + catch_up_timeout;
  }
}

SourceTime ArrivalHistory::remove_ranges_before(Instant time) {
  SourceTime end = SourceTime::min();
  for (; ranges_.size() > 1; ranges_.pop_front()) {
    const Range& range = ranges_.front();
    if (Instant(range.last.time_since_epoch() + range.offset) >= time) break;
    end = range.last;
  }
  return end;
}

std::optional<Instant> ArrivalHistory::find_arrival_time(SourceTime timestamp, Instant now,
                                                         bool assumes_catch_up) const {
  std::optional<Instant> result;
  for (auto range = std::ranges::lower_bound(ranges_, timestamp - max_skew, {}, &Range::last);
       range != ranges_.end() && range->start <= timestamp + max_skew; ++range) {
    const bool is_lowered = assumes_catch_up && is_catching_up(now) &&
                            catch_up_->gap_sum <= max_catch_up_gap && range->start >= catch_up_->start;
    const Instant time(timestamp.time_since_epoch() + (is_lowered ? catch_up_->min_offset : range->offset));
    result = std::max(result.value_or(time), time);
  }
  return result;
}

bool ArrivalHistory::is_provisional(SourceTime timestamp, Instant now) const {
  return is_catching_up(now) && timestamp + max_skew >= catch_up_->start;
}

}  // namespace tracksplit
