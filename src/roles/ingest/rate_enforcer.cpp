#include "roles/ingest/rate_enforcer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// Encoders miss their target rate, and large keyframes and scene cuts come on top of that.
constexpr int64_t tolerance_percent = 115;
constexpr Duration max_byte_burst = 4s;
/// The leader paces excess units, so they delay the channel until its reservation is raised.
constexpr Duration max_unit_burst = 1s;
/// A publisher that was away for longer cannot resume.
constexpr Duration max_backlog = publisher_timeout;
/// Payloads below this rate cost less than the headers of their units, which every channel reserves.
constexpr uint32_t min_kbps = 32;
/// Until its reservation is raised, a publisher is slowed to this multiple of it.
constexpr int64_t throttle_factor = 2;

Duration compute_transfer_time(size_t size, uint64_t kbps) { return Duration(size * 8000 / kbps); }

uint32_t get_enforced_kbps(const SourceRate& rate) { return std::max(rate.kbps, min_kbps); }

}  // namespace

void RateEnforcer::Meter::add_cost(Duration cost, Duration source_step) {
  cost_sum += cost;
  source_time += source_step;
  if (cost_sum <= source_time * tolerance_percent / 100) *this = {};
}

std::optional<double> RateEnforcer::Meter::find_excess_factor(Duration max_burst, bool is_confirmed) const {
  const Duration excess = cost_sum - source_time * tolerance_percent / 100;
  // The rate is measured over at least this time, so that one large keyframe does not count as a high rate.
  // Before that, only an excess above max_backlog counts.
  const Duration min_measurement_time = max_burst / 2;
  if (excess <= (source_time < min_measurement_time && !is_confirmed ? max_backlog : max_burst))
    return std::nullopt;
  return std::chrono::duration<double>(cost_sum) / std::max(source_time, min_measurement_time);
}

void RateEnforcer::MeterPair::start_session(Duration max_burst) {
  const bool is_in_excess = channel.find_excess_factor(max_burst, /*is_confirmed=*/true).has_value();
  if (!std::exchange(has_started_in_excess, is_in_excess) || !is_in_excess) session = {};
}

void RateEnforcer::MeterPair::add_cost(Duration cost, Duration source_step) {
  session.add_cost(cost, source_step);
  channel.add_cost(cost, source_step);
}

std::optional<double> RateEnforcer::MeterPair::find_excess_factor(Duration max_burst) const {
  return session.find_excess_factor(max_burst, channel.find_excess_factor(max_burst).has_value());
}

void RateEnforcer::set_reserved_rates(const PerSource<SourceRate>& reserved) {
  for (const Source source : all_sources) {
    if (reserved[source].unit_interval != reserved_[source].unit_interval) meters_[source].units = {};
    if (reserved[source].kbps == reserved_[source].kbps) continue;
    meters_[source].bytes = {};
    throttle_end_time_ = Instant::min();
  }
  reserved_ = reserved;
}

void RateEnforcer::continue_from(const RateEnforcer& earlier) {
  *this = earlier;
  // The source time in between may have gone through another ingest, so it earns no credit.
  for (const Source source : all_sources) meters_[source].last_timestamp.reset();
}

void RateEnforcer::set_session(uint64_t session_id) {
  if (std::exchange(session_id_, session_id) == session_id) return;
  for (const Source source : all_sources) {
    meters_[source].units.start_session(max_unit_burst);
    meters_[source].bytes.start_session(max_byte_burst);
  }
}

void RateEnforcer::add_unit(const Unit& unit, Instant now) {
  SourceMeters& meters = meters_[unit.source];
  const SourceRate& rate = reserved_[unit.source];
  const SourceTime previous =
      std::exchange(meters.last_timestamp, unit.timestamp).value_or(unit.timestamp - rate.unit_interval);
  const Duration step = std::clamp(unit.timestamp - previous, 0us, max_backlog);
  meters.units.add_cost(rate.unit_interval, step);
  meters.bytes.add_cost(compute_transfer_time(unit.payload.size(), get_enforced_kbps(rate)), step);
  throttle_end_time_ =
      std::max(throttle_end_time_, now - max_backlog) + compute_throttle_time(unit.payload.size());
}

bool RateEnforcer::is_throttled(Instant now) const {
  // Each source may send one unit of any size.
  return throttle_end_time_ > now && throttle_end_time_ > now + compute_throttle_time(2 * max_payload_size);
}

bool RateEnforcer::is_unthrottled(const PerSource<SourceRate>& rates) const {
  return std::ranges::all_of(all_sources, [&](Source source) {
    return rates[source].unit_interval >= reserved_[source].unit_interval &&
           rates[source].kbps <= throttle_factor * get_enforced_kbps(reserved_[source]);
  });
}

Duration RateEnforcer::compute_throttle_time(size_t size) const {
  const uint64_t total_kbps =
      uint64_t{get_enforced_kbps(reserved_.video)} + get_enforced_kbps(reserved_.audio);
  return compute_transfer_time(size, throttle_factor * total_kbps);
}

std::optional<PerSource<SourceRate>> RateEnforcer::find_needed_rates(
    const PerSource<uint32_t>& max_kbps) const {
  PerSource<SourceRate> rates = reserved_;
  for (const Source source : all_sources) {
    SourceRate& rate = rates[source];
    if (!rate.is_present()) continue;
    if (const auto factor = meters_[source].units.find_excess_factor(max_unit_burst))
      rate.unit_interval = std::max(std::chrono::round<Duration>(rate.unit_interval / *factor), 1us);
    if (const auto factor = meters_[source].bytes.find_excess_factor(max_byte_burst)) {
      const double kbps = std::ceil(get_enforced_kbps(rate) * *factor);
      const bool is_tolerated = kbps * 100 / tolerance_percent <= max_kbps[source];
      rate.kbps = static_cast<uint32_t>(std::min<double>(kbps, is_tolerated ? max_kbps[source] : UINT32_MAX));
    }
  }
  return rates == reserved_ ? std::nullopt : std::optional(rates);
}

Error make_excess_rate_error(const PerSource<SourceRate>& rates, std::string_view cause) {
  const auto get_unit_rate = [](const SourceRate& rate) {
    return rate.is_present() ? 1.0s / rate.unit_interval : 0;
  };
  return {.code = ErrorCode::capacity_exhausted,
          .message = fmt::format("the publisher sends more than it reserved, and there is no capacity for "
                                 "frame_rate={:.0f} video_kbps={} packet_rate={:.0f} audio_kbps={}: {}",
                                 get_unit_rate(rates.video), rates.video.kbps, get_unit_rate(rates.audio),
                                 rates.audio.kbps, cause)};
}

}  // namespace tracksplit
