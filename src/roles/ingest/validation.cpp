#include "roles/ingest/validation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/checksum.h"
#include "base/core/reservation.h"

namespace tracksplit {
namespace {

/// Low enough that the following sequence numbers cannot overflow.
constexpr uint64_t max_first_sequence = uint64_t{1} << 62;
/// Less than the merger's threshold for a jump, so that the merger decides the borderline cases.
constexpr Duration min_outlier_distance = 5s;

bool is_within(Duration value, Duration magnitude) { return -magnitude <= value && value <= magnitude; }

template <class... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {.code = code, .message = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

template <class... Arguments>
Error make_unit_error(const Unit& unit, ErrorCode code, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
  return make_error(code, "rejected {} unit sequence={}: {}",
                    unit.source == Source::video ? "video" : "audio", unit.sequence,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::optional<Error> validate_settled_input(const PublishRequest& request) {
  constexpr ErrorCode code = ErrorCode::invalid_request;
  const SettledInput& settled = *request.settled;
  if (!is_within(settled.timestamp_offset.value_or(0us), 2 * max_timestamp_magnitude)) {
    return make_error(code, "settled.timestamp_offset={} us exceeds the magnitude of {} us",
                      settled.timestamp_offset->count(), 2 * max_timestamp_magnitude.count());
  }
  for (const Source source : all_sources) {
    if (settled.end_sequence[source] > 2 * max_first_sequence) {
      return make_error(code, "settled.end_sequence={} exceeds {}", settled.end_sequence[source],
                        2 * max_first_sequence);
    }
    const Duration timestamp =
        request.acknowledged_timestamps[source].value_or(SourceTime()).time_since_epoch();
    if (!is_within(timestamp, max_timestamp_magnitude)) {
      return make_error(code, "acknowledged_timestamps has {} us, which exceeds the magnitude of {} us",
                        timestamp.count(), max_timestamp_magnitude.count());
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Error> validate_request(const PublishRequest& request) {
  constexpr ErrorCode code = ErrorCode::invalid_request;
  const PublisherSession& session = request.session;
  if (request.channel.name.empty()) return make_error(code, "channel.name is empty");
  if (const auto cause = describe_invalid_rates(request.channel.rates)) return make_error(code, "{}", *cause);
  if (session.id == 0) return make_error(code, "session.id is 0: expected a random nonzero value");
  if (!is_within(session.timestamp_offset, 2 * max_timestamp_magnitude)) {
    return make_error(code, "session.timestamp_offset={} us exceeds the magnitude of {} us",
                      session.timestamp_offset.count(), 2 * max_timestamp_magnitude.count());
  }
  const uint64_t first_sequence = std::max(session.first_sequence.video, session.first_sequence.audio);
  if (first_sequence > max_first_sequence) {
    return make_error(code, "session.first_sequence={} exceeds {}", first_sequence, max_first_sequence);
  }
  return request.settled ? validate_settled_input(request) : std::nullopt;
}

std::optional<Error> validate_takeover(const PublishRequest& request, const ChannelRequest& live_request) {
  constexpr ErrorCode code = ErrorCode::invalid_request;
  const bool is_new_session = request.session.resumed_incarnation == ChannelId::none;
  for (const Source source : all_sources) {
    if (is_new_session && request.channel.rates[source].is_present() &&
        !live_request.rates[source].is_present()) {
      return make_error(code, "the request declares {}, which the live channel lacks; end its stream first",
                        source == Source::video ? "video" : "audio");
    }
  }
  if (request.channel.format != live_request.format) {
    return make_error(code, "format={} cannot take over the live channel, which has format={}",
                      to_integer(request.channel.format), to_integer(live_request.format));
  }
  return std::nullopt;
}

void UnitValidator::advance_to(const PerSource<uint64_t>& next_sequence) {
  for (const Source source : all_sources) {
    next_sequence_[source] = std::max(next_sequence_[source], next_sequence[source]);
  }
}

std::optional<Error> UnitValidator::validate_fields(const Unit& unit) const {
  constexpr ErrorCode malformed = ErrorCode::malformed_message;
  if (unit.source != Source::video && unit.source != Source::audio) {
    return make_error(malformed, "rejected unit: source={}, expected 0 (video) or 1 (audio)",
                      to_integer(unit.source));
  }
  if (!rates_[unit.source].is_present()) {
    return make_unit_error(unit, ErrorCode::invalid_request, "the request did not declare this source");
  }
  if ((unit.flags & ~unit_flags::published) != 0) {
    return make_unit_error(unit, malformed,
                           "flags={:#04x}, but a publisher may only set keyframe (0x01) and repeated (0x20)",
                           unit.flags);
  }
  if (!is_within(unit.timestamp.time_since_epoch(), max_timestamp_magnitude)) {
    return make_unit_error(unit, malformed, "timestamp={} us exceeds the magnitude of {} us",
                           unit.timestamp.time_since_epoch().count(), max_timestamp_magnitude.count());
  }
  if (unit.duration_us == 0 || unit.get_duration() > max_unit_duration) {
    return make_unit_error(unit, malformed, "duration_us={} is outside [1, {}]", unit.duration_us,
                           max_unit_duration.count());
  }
  const Duration max_offset = unit.source == Source::video ? max_unit_duration : 0us;
  if (!is_within(Duration(unit.presentation_offset_us), max_offset)) {
    return make_unit_error(unit, malformed, "presentation_offset_us={} exceeds the magnitude of {}",
                           unit.presentation_offset_us, max_offset.count());
  }
  if (unit.payload.size() > max_payload_size) {
    return make_unit_error(unit, ErrorCode::message_too_large, "payload size={} exceeds {} bytes",
                           unit.payload.size(), max_payload_size);
  }
  if (const uint32_t checksum = compute_checksum(unit.payload); checksum != unit.checksum) {
    return make_unit_error(unit, ErrorCode::bad_checksum,
                           "checksum={:#010x}, but the payload has CRC-32C {:#010x}", unit.checksum,
                           checksum);
  }
  return std::nullopt;
}

bool UnitValidator::is_initial_skip(const Unit& unit) const {
  return !last_timestamp_[unit.source] && unit.sequence > next_sequence_[unit.source] &&
         unit.sequence <= 2 * max_first_sequence;
}

std::optional<Error> UnitValidator::append(const Unit& unit) {
  if (unit.sequence != next_sequence_[unit.source]) {
    return make_unit_error(unit, ErrorCode::sequence_gap, "expected sequence={}",
                           next_sequence_[unit.source]);
  }
  std::optional<SourceTime>& last_timestamp = last_timestamp_[unit.source];
  // The merger rejects a single timestamp far in the future, and the stream continues from before it.
  const bool follows_outlier = last_timestamp && *last_timestamp - unit.timestamp >= min_outlier_distance &&
                               unit.timestamp > second_last_timestamp_[unit.source];
  if (last_timestamp && unit.timestamp <= *last_timestamp && !follows_outlier) {
    return make_unit_error(
        unit, ErrorCode::timestamp_regression, "timestamp={} us is not after the previous timestamp={} us",
        unit.timestamp.time_since_epoch().count(), last_timestamp->time_since_epoch().count());
  }
  second_last_timestamp_[unit.source] = std::exchange(last_timestamp, unit.timestamp);
  ++next_sequence_[unit.source];
  return std::nullopt;
}

}  // namespace tracksplit
