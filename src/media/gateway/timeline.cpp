#include "media/gateway/timeline.h"

#include <algorithm>
#include <numeric>

namespace tracksplit {
namespace {

/// How long a frame after a gap waits for the next of its source, which would expose it as an outlier.
constexpr Duration confirmation_timeout = Timeline::lookahead_timeout / 4;
/// A frame may arrive this much earlier than its predecessors suggest, because their delay has ended.
constexpr Duration max_delay_change = 500ms;
/// A smaller step stays.
constexpr Duration min_jump = max_skew / 2;
/// Below max_skew by more than the errors of rounding and of the cadence.
constexpr Duration min_outlier = max_skew * 7 / 8;
/// Fewer suffice if few frames have arrived, but not if a muxer packs the audio into bursts.
constexpr size_t min_distance_count = 6;
/// Muxers separate equal timestamps by a millisecond.
constexpr Duration max_repeated_step = 1ms;
/// In packets. Timestamps that repeat more rarely are not coarse, but have jitter.
constexpr uint64_t max_repetition_distance = 3;
/// Sources that start further apart have unrelated clocks. Below the step that a merger rejects as a jump.
constexpr Duration max_initial_distance = 8s;
/// These end the wait for a sender that is faster than real time.
constexpr size_t max_waiting_frame_count = 128;
constexpr size_t max_waiting_size = 4 * max_payload_size;
constexpr uint64_t lag_window_frame_count = 32;

Source get_other_source(Source source) { return source == Source::video ? Source::audio : Source::video; }

bool is_similar(Duration size, Duration expected_size) {
  return abs(size - expected_size) < std::min(max_delay_change, abs(expected_size) / 2);
}

}  // namespace

bool Timeline::Step::has_moved_distance() const {
  const auto moved_count = std::ranges::count_if(distances, [this](Duration distance) {
    return abs(distance - recent_distance - size) < abs(size) / 2;
  });
  return 3 * moved_count >= 2 * std::ssize(distances);
}

Duration Timeline::Step::get_mean_distance() const {
  return std::accumulate(
      distances.begin(), distances.end(), Duration{},
      [this](Duration sum, Duration distance) { return sum + distance / std::ssize(distances); });
}

void Timeline::add_frame(MediaFrame frame, Instant now) {
  waiting_size_ += frame.payload.size();
  bool repeats_timestamp = false;
  if (frame.source == Source::audio) {
    const auto previous_timestamp = std::exchange(last_audio_timestamp_, frame.decode_time);
    ++packets_since_repetition_;
    if (previous_timestamp && abs(frame.decode_time - *previous_timestamp) <= max_repeated_step)
      repeats_timestamp = std::exchange(packets_since_repetition_, 0) <= max_repetition_distance;
  }
  arrivals_.push_back({std::move(frame), now, repeats_timestamp});
  emit_frames(now);
}

void Timeline::emit_frames(Instant now) {
  while (!arrivals_.empty()) {
    const std::optional<Duration> time = resolve_time(now);
    if (!time) return;
    Arrival arrival = std::move(arrivals_.front());
    arrivals_.pop_front();
    waiting_size_ -= arrival.frame.payload.size();
    if (!arrival.repeats_timestamp) record_time(arrival.frame.source, *time, arrival.time);
    // AudioClock removes the jitter of audio. That of reordered video may be in the decode times alone.
    const bool is_smoothed = arrival.frame.source == Source::video && arrival.frame.composition_offset == 0us;
    arrival.frame.decode_time = is_smoothed ? clocks_.video.cadence.get_smoothed_time() : *time;
    on_frame_(std::move(arrival.frame));
  }
}

void Timeline::flush() {
  if (!arrivals_.empty()) emit_frames(arrivals_.back().time + lookahead_timeout);
}

std::optional<Duration> Timeline::resolve_time(Instant now) {
  const MediaFrame& frame = arrivals_.front().frame;
  const Clock& clock = clocks_[frame.source];
  const Duration wait_time = now - arrivals_.front().time;
  const bool is_final = wait_time >= lookahead_timeout || arrivals_.size() > max_waiting_frame_count ||
                        waiting_size_ > max_waiting_size;
  if (!clock.last_time) return resolve_first_time(is_final);
  if (arrivals_.front().repeats_timestamp) return clock.last_time;
  if (clock.outlier_count != 0) return interpolate_outlier();

  // The jump can hide in a pause of this source, so that the frame seems regular.
  if (makes_large_pending_jump(frame.decode_time + clock.offset)) {
    remove_jump(clock.pending_jump);
    return frame.decode_time + clock.offset;
  }
  const Duration time = frame.decode_time + clock.offset;
  const bool is_regular = abs(time - clock.cadence.get_next_time()) <= clock.cadence.get_tolerance() &&
                          (frame.source == Source::audio || time > clock.last_time);
  if (is_regular) return time;

  const std::vector<Duration> times = list_times(frame.source);
  if (times.size() == 1 && !is_final && wait_time < confirmation_timeout) return std::nullopt;
  if (const int64_t outlier_count = count_outliers(times); outlier_count != 0) {
    clocks_[frame.source].outlier_count = outlier_count;
    return interpolate_outlier();
  }
  const std::optional<Duration> jump = resolve_jump(times, is_final);
  if (!jump) return std::nullopt;
  if (*jump != 0us) remove_jump(*jump);
  return time - *jump;
}

std::optional<Duration> Timeline::resolve_first_time(bool is_final) {
  const Source source = arrivals_.front().frame.source;
  Clock& clock = clocks_[source];
  const Clock& other = clocks_[get_other_source(source)];
  clock.offset = other.offset;
  clock.pending_jump = 0us;
  const std::vector<Duration> times = list_times(source);
  if (times.size() < 3 && !is_final) return std::nullopt;
  const bool is_outlier = times.size() >= 3 &&
                          times[0] > std::max(times[1], times[2]) +
                                         (source == Source::video ? min_jump : clock.cadence.get_tolerance());
  const Duration time = is_outlier ? times[1] - clock.cadence.get_interval() : times[0];
  if (!other.last_time) {
    // No encoder sends a negative timestamp: it was unwrapped from a wrong one. HLS cannot carry it.
    if (time >= -max_delay_change) return time;
    clock.offset += max_initial_distance - time;
    return max_initial_distance;
  }

  // The other source's clock has run on while it paused, as a still picture does. If the connection has
  // stalled instead, that source's next frames arrive together with these.
  const Duration running_time = other.last_lead + arrivals_.front().time.time_since_epoch();
  const std::vector<Duration> other_times = list_times(get_other_source(source));
  Duration other_time = *other.last_time;
  if (running_time - other_time > max_delay_change) {
    if (other_times.empty() && !is_final && abs(time - running_time) > max_initial_distance)
      return std::nullopt;
    other_time = other_times.empty() ? running_time : other_times.front();
  }
  if (abs(time - other_time) <= max_initial_distance) return time;
  clock.offset += other_time - time;
  return other_time;
}

std::optional<Duration> Timeline::resolve_jump(const std::vector<Duration>& times, bool is_final) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& clock = clocks_[source];
  const Clock& other = clocks_[get_other_source(source)];
  const Step step = measure_step(times);
  if (abs(step.size) <= clock.cadence.get_tolerance()) return 0us;

  const bool is_resolvable = clock.cadence.is_established() && distances_.can_resolve(step.size);
  const bool is_measured =
      is_resolvable &&
      step.distances.size() >= std::clamp(arrivals_.size() / 4, size_t{2}, min_distance_count);
  const bool has_moved = step.has_moved_distance();
  // A step towards the initial distance is the encoder's own correction, of a drift or of a growing delay.
  const Duration excess =
      step.distances.empty() ? step.size : step.get_mean_distance() - step.initial_distance;
  const bool parts_sources = has_moved && abs(excess - step.size) < abs(excess);
  const bool is_correction = is_measured && has_moved && !parts_sources;

  const Duration max_distance = other.get_lag() + other.cadence.get_interval() + max_skew;
  // A lone source without a cadence may be slides, of which the first few arrive at once.
  const bool is_ahead_of_other = other.last_time
                                     ? *other.last_time < times[0] - max_distance
                                     : clock.cadence.is_established() || step.size > max_initial_distance;
  const bool is_too_early = step.earliness > max_delay_change && is_ahead_of_other;
  const bool goes_back = is_step_back(times[0], step.size);
  const bool is_surplus = goes_back && is_measured && has_surplus_frames(step);
  const bool is_jump =
      is_too_early || (goes_back && !is_correction && !is_surplus) || (parts_sources && is_measured);
  if (is_final) return is_jump ? choose_jump_size(step) : 0us;

  // With one source only the arrival time shows a gap. An early frame may start a run of outliers.
  const bool is_alone = other.last_time < *clock.last_time - max_distance - max_delay_change;
  const bool may_part_sources = parts_sources && !step.has_ended && is_resolvable;
  const bool may_be_too_early = step.earliness > max_skew && (is_alone || step.size > max_delay_change);
  const bool is_gap = !is_jump && !goes_back && !may_be_too_early && (is_alone || !may_part_sources);
  return is_gap ? std::optional(0us) : std::nullopt;
}

Duration Timeline::interpolate_outlier() {
  const Source source = arrivals_.front().frame.source;
  Clock& clock = clocks_[source];
  const int64_t count = clock.outlier_count--;
  return *clock.last_time + (list_times(source)[count] - *clock.last_time) / (count + 1);
}

int64_t Timeline::count_outliers(const std::vector<Duration>& times) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& clock = clocks_[source];
  const Cadence& cadence = clock.cadence;
  const Duration last_time = *clock.last_time;
  const Duration deviation = abs(times[0] - cadence.get_next_time());
  const bool is_jitter = deviation <= std::max(cadence.get_tolerance(), min_outlier);
  // AudioClock removes the jitter of audio. Video only needs ascending times.
  if (is_jitter && (source == Source::audio || times[0] > last_time)) return 0;
  const bool has_constant_rate = cadence.is_established() && cadence.get_interval() <= confirmation_timeout &&
                                 cadence.get_jitter() <= min_jump / 2;
  const int64_t run_length = cadence.measure_run(times).frame_count;
  for (int64_t index = is_jitter ? 1 : run_length; index < std::ssize(times); ++index) {
    const Duration time = times[index];
    // Frames in ascending order may be those of a variable frame rate.
    const bool is_out_of_order = times[0] <= last_time || time <= times[index - 1];
    // Jitter and a wrong slope can bring a later frame halfway back, but not in one step.
    const bool returns_by_step =
        2 * abs(time - times[index - 1] - cadence.get_interval()) >
        abs(times[index - 1] - cadence.get_next_time() - (index - 1) * cadence.get_interval());
    if (returns_by_step && (is_out_of_order || (has_constant_rate && index == run_length)) &&
        time > last_time - cadence.get_tolerance() &&
        2 * abs(time - cadence.get_next_time() - index * cadence.get_interval()) < deviation) {
      return index;
    }
  }
  return 0;
}

bool Timeline::makes_large_pending_jump(Duration time) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& clock = clocks_[source];
  if (abs(clock.pending_jump) <= max_delay_change) return false;
  const Clock& other = clocks_[get_other_source(source)];
  const Duration deviation = time - clock.cadence.get_next_time();
  // A regular frame that arrives late has met a stall, unless the other source went on meanwhile.
  const Duration other_time = abs(deviation) <= max_skew + clock.cadence.get_tolerance()
                                  ? *other.last_time
                                  : arrivals_.front().time.time_since_epoch() + other.last_lead;
  const int sign = source == Source::video ? 1 : -1;
  return is_similar(deviation, clock.pending_jump) ||
         is_similar(time - other_time - sign * distances_.get_recent_distance(), clock.pending_jump);
}

bool Timeline::is_step_back(Duration time, Duration size) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& clock = clocks_[source];
  if (!clock.cadence.is_established()) return time < *clock.last_time - clock.cadence.get_tolerance();
  // One early frame may be a variable frame rate, unless the other source is as early.
  const bool exceeds_jitter =
      -size > std::max(max_skew / 2 + 2 * clock.cadence.get_jitter(), DistanceHistory::min_resolution);
  return size < 0us && ((time <= clock.last_time && exceeds_jitter) || is_common_step(size));
}

bool Timeline::has_surplus_frames(const Step& step) const {
  const Source other_source = get_other_source(arrivals_.front().frame.source);
  const Cadence& cadence = clocks_[other_source].cadence;
  const std::vector<Duration> times = list_times(other_source);
  const Duration other_step =
      times.back() - cadence.get_next_time() - (std::ssize(times) - 1) * cadence.get_interval();
  return !is_common_step(step.size) && other_step > step.size / 2 &&
         abs(step.get_mean_distance() - step.recent_distance) < -step.size / 3;
}

bool Timeline::is_common_step(Duration size) const {
  const Source source = arrivals_.front().frame.source;
  return is_similar(size, clocks_[source].pending_jump) || find_similar_step(get_other_source(source), size);
}

Timeline::Step Timeline::measure_step(const std::vector<Duration>& times) const {
  const Source source = arrivals_.front().frame.source;
  const int sign = source == Source::video ? 1 : -1;
  Cadence::Run run = clocks_[source].cadence.measure_run(times);
  Step step{.size = run.deviation,
            .has_ended = run.frame_count < std::ssize(times),
            .recent_distance = sign * distances_.get_recent_distance(),
            .initial_distance = sign * distances_.get_initial_distance()};
  DistanceMeter meter;
  for (const auto& [frame, arrival_time, repeats_timestamp] : arrivals_) {
    if (repeats_timestamp) continue;
    if (frame.source == source && run.frame_count-- == 0) break;
    const Duration time = frame.decode_time + clocks_[frame.source].offset;
    if (frame.source == source)
      step.earliness =
          std::max(step.earliness, time - arrival_time.time_since_epoch() - clocks_[source].max_lead);
    if (const auto distance = meter.add_frame(frame.source, time, arrival_time))
      step.distances.push_back(sign * *distance);
  }
  return step;
}

Duration Timeline::choose_jump_size(const Step& step) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& clock = clocks_[source];
  const Clock& other = clocks_[get_other_source(source)];
  const Duration jitter = clock.cadence.get_jitter();
  if (const auto other_size = find_similar_step(get_other_source(source), step.size)) {
    // Both clocks jump, and the steadier one measures it. If the steps really differ, the smaller one is
    // used, so that neither source goes back in time.
    if (abs(step.size - *other_size) >= max_skew) return std::min(step.size, *other_size);
    return jitter < other.cadence.get_jitter() ? step.size : *other_size;
  }

  Duration size = step.size;
  if (!step.distances.empty()) {
    const Duration distance = step.get_mean_distance();
    const bool includes_gap =
        !clock.cadence.is_established() ||
        step.size - (distance - step.recent_distance) > min_jump + jitter + distances_.get_noise();
    // Under jitter the cadence leaves a range of sizes. The initial distance keeps their errors from adding
    // up.
    size = includes_gap ? distance - step.recent_distance
                        : std::clamp(distance - step.initial_distance, size - jitter, size + jitter);
  }
  if (is_similar(size, clock.pending_jump)) return clock.pending_jump;
  // The clock returns to the other.
  const Duration offset_difference = clock.offset - other.offset;
  return abs(size - offset_difference) < min_jump / 2 ? offset_difference : size;
}

std::optional<Duration> Timeline::find_similar_step(Source source, Duration size) const {
  const Clock& clock = clocks_[source];
  if (!clock.last_time) return std::nullopt;
  Duration previous_time = *clock.last_time;
  for (const Duration time : list_times(source)) {
    const Duration step = time - std::exchange(previous_time, time) - clock.cadence.get_interval();
    if (abs(step) > 2 * clock.cadence.get_tolerance() && is_similar(step, size)) return step;
  }
  return std::nullopt;
}

std::vector<Duration> Timeline::list_times(Source source) const {
  std::vector<Duration> times;
  for (const Arrival& arrival : arrivals_) {
    if (arrival.frame.source == source && !arrival.repeats_timestamp)
      times.push_back(arrival.frame.decode_time + clocks_[source].offset);
  }
  return times;
}

void Timeline::remove_jump(Duration jump) {
  const MediaFrame& frame = arrivals_.front().frame;
  Clock& clock = clocks_[frame.source];
  Clock& other = clocks_[get_other_source(frame.source)];
  clock.offset -= jump;
  if (std::exchange(clock.pending_jump, 0us) == jump) return;
  other.pending_jump += jump;
  other.pending_jump_end_time =
      std::max(frame.decode_time + clock.offset, other.last_time.value_or(Duration::min())) +
      max_delay_change;
}

void Timeline::record_time(Source source, Duration time, Instant arrival_time) {
  Clock& clock = clocks_[source];
  clock.cadence.add_time(time);
  if (++clock.frame_count % lag_window_frame_count == 0) clock.lags = {0us, clock.lags[0]};
  clock.lags[0] = std::max(clock.lags[0], clocks_[get_other_source(source)].last_time.value_or(time) - time);
  clock.last_time = time;
  clock.last_lead = time - arrival_time.time_since_epoch();
  clock.max_lead = std::max(clock.max_lead, clock.last_lead);
  if (time > clock.pending_jump_end_time) clock.pending_jump = 0us;
  if (const auto distance = distance_meter_.add_frame(source, time, arrival_time))
    distances_.add_distance(*distance);
}

}  // namespace tracksplit
