#include "adapters/links/node_clocks.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr double min_drift_rate = 0.001;
/// A faster rise of an offset comes from a growing queue.
constexpr double max_drift_rate = 0.125;

}  // namespace

Duration NodeClocks::Clock::compute_offset(const Sample& sample, Instant now) const {
  const double rate = std::clamp(drift_rate, min_drift_rate, max_drift_rate);
  return sample.offset + std::chrono::round<Duration>(std::chrono::abs(now - sample.time) * rate);
}

Duration NodeClocks::Clock::compute_offset(Instant now) const {
  return std::min(compute_offset(current, now), compute_offset(previous, now));
}

void NodeClocks::Clock::start_window(const Sample& sample) {
  if (!lowest || current.offset <= lowest->offset) {
    lowest = current;
    drift_rate = 0;
  } else if (current.time > lowest->time) {
    drift_rate = to_seconds(current.offset - lowest->offset) / to_seconds(current.time - lowest->time);
  }
  previous = std::exchange(current, sample);
  window_start_time = sample.time;
}

ClockReading NodeClocks::read_own_clock() {
  const ClockSample sample = runtime_.read_clocks();
  const Duration offset = sample.unix_time - sample.monotonic_time.time_since_epoch();
  if (own_clock_ == ClockId::none || std::chrono::abs(offset - own_offset_) > max_ignored_step) {
    own_clock_ = ClockId{runtime_.generate_random() | 1U};
    own_offset_ = offset;
  }
  return {own_clock_, convert_to_unix_time(sample.monotonic_time)};
}

NodeClocks::Clock& NodeClocks::add_sample(const ClockReading& reading, Instant time) {
  if (clocks_.size() == max_clock_count && !clocks_.contains(reading.clock)) {
    clocks_.erase(
        std::ranges::min_element(clocks_, {}, [](const auto& item) { return item.second.current.time; }));
  }
  const Sample sample{time.time_since_epoch() - reading.unix_time, time};
  Clock& clock = clocks_.try_emplace(reading.clock, Clock{sample, sample, time}).first->second;
  if (sample.offset < clock.compute_offset(clock.current, time)) clock.current = sample;
  return clock;
}

void NodeClocks::add_measurement(const ClockReading& reading) {
  const Instant now = runtime_.read_clocks().monotonic_time;
  if (const auto known = clocks_.find(reading.clock); known != clocks_.end()) {
    const Clock& clock = known->second;
    // A clock that has not completed a window has shown no drift, so its samples do not outlast a gap.
    const bool has_gap = !clock.lowest && now - clock.window_start_time >= 2 * measurement_window;
    // A bound may have been relayed from one restarted node to the next, and lack the drift of all that time.
    if (has_gap || !clock.is_measured) clocks_.erase(known);
  }
  Clock& clock = add_sample(reading, now);
  clock.is_measured = true;
  if (now - clock.window_start_time >= measurement_window)
    clock.start_window({now.time_since_epoch() - reading.unix_time, now});
}

void NodeClocks::add_bound(const ClockReading& reading, Instant time) {
  if (reading.clock == ClockId::none) return;
  if (const auto known = clocks_.find(reading.clock); known != clocks_.end() && known->second.is_measured) {
    const Clock& clock = known->second;
    if (time - clock.window_start_time < 2 * measurement_window) return;
    // A bound below the last measurement may come from an older one, whose node has not seen the drift.
    if (time.time_since_epoch() - reading.unix_time < std::min(clock.current.offset, clock.previous.offset))
      return;
  }
  add_sample(reading, time);
}

Instant NodeClocks::convert_to_local_time(const ClockReading& reading, Instant receipt_time) {
  if (reading.clock == ClockId::none) return receipt_time;
  const Duration offset = add_sample(reading, receipt_time).compute_offset(runtime_.now());
  return std::min(Instant(reading.unix_time + offset), receipt_time);
}

std::vector<ClockReading> NodeClocks::list_readings(Duration max_age) const {
  const Instant now = runtime_.now();
  std::vector<ClockReading> readings;
  for (const auto& [id, clock] : clocks_) {
    if (now - clock.current.time <= max_age)
      readings.push_back({id, now.time_since_epoch() - clock.compute_offset(now)});
  }
  return readings;
}

}  // namespace tracksplit
