#include "media/whip/track_aligner.h"

#include <algorithm>

#include "media/whip/sdp.h"

namespace tracksplit::whip {
namespace {

using FractionalSeconds = std::chrono::duration<long double>;

/// Video runs faster or slower by at most this fraction while it follows the audio.
constexpr double max_slew_rate = 0.1;
constexpr Duration max_slewed_error = 100ms;
/// Reports that differ more from the arrival times do not refer to one clock.
constexpr Duration max_credible_error = 60s;
/// A timestamp that goes back further, or gets further ahead of the arrival times, has jumped.
constexpr Duration max_timestamp_deviation = 2s;

FractionalSeconds measure_step(Source source, uint32_t from_timestamp, uint32_t to_timestamp) {
  return FractionalSeconds(static_cast<int32_t>(to_timestamp - from_timestamp)) / get_clock_rate(source);
}

}  // namespace

void TrackAligner::add_report(Source source, const SenderReport& report) { clocks_[source].report = report; }

Duration TrackAligner::align_frame(Source source, uint32_t rtp_timestamp, Instant arrival_time) {
  if (!start_time_) start_time_ = arrival_time;
  Clock& clock = clocks_[source];
  const std::optional<Frame> previous =
      std::exchange(clock.last_frame, Frame{rtp_timestamp, arrival_time - *start_time_, arrival_time});
  auto& time = clock.last_frame->time;
  if (!previous) return round<Duration>(time += measure_error(source));

  const Duration arrival_step = arrival_time - previous->arrival_time;
  FractionalSeconds step = measure_step(source, previous->rtp_timestamp, rtp_timestamp);
  if (step < -max_timestamp_deviation || step > arrival_step + max_timestamp_deviation) {
    step = arrival_step;
    clock.report.reset();
  }
  time = previous->time + step;
  const Duration error = measure_error(source);
  if (error > max_slewed_error) {
    time += error;
  } else if (source == Source::video) {
    const Duration limit = round<Duration>(abs(step) * max_slew_rate);
    time += std::clamp(error, -limit, limit);
  }
  return round<Duration>(time);
}

Duration TrackAligner::measure_error(Source source) const {
  const Source other_source = source == Source::audio ? Source::video : Source::audio;
  const Clock& own = clocks_[source];
  const Clock& other = clocks_[other_source];
  if (!own.report || !other.report || !other.last_frame) return 0us;
  const auto compute_report_time = [this](Source reported) {
    const Clock& clock = clocks_[reported];
    return clock.last_frame->time +
           measure_step(reported, clock.last_frame->rtp_timestamp, clock.report->rtp_timestamp);
  };
  const FractionalSeconds report_distance =
      FractionalSeconds(static_cast<int64_t>(own.report->ntp_time - other.report->ntp_time)) /
      (int64_t{1} << 32);
  const auto error =
      round<Duration>(report_distance - (compute_report_time(source) - compute_report_time(other_source)));
  return abs(error) <= max_credible_error ? error : 0us;
}

}  // namespace tracksplit::whip
