#include "media/gateway/timeline.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// How far a regular frame may be from the expected time. AudioClock removes the jitter of audio.
constexpr PerSource<Duration> max_deviation{.video = max_skew / 2, .audio = 150ms};
/// How long a frame after a gap waits for the next of its source, which would expose it as an outlier.
constexpr Duration confirmation_timeout = Timeline::lookahead_timeout / 4;
/// Sources that start further apart have unrelated clocks. Below the step that a merger rejects as a jump.
constexpr Duration max_initial_distance = 8s;
/// These end the wait for a sender that is faster than real time.
constexpr size_t max_waiting_frame_count = 128;
constexpr size_t max_waiting_size = 4 * max_payload_size;
constexpr uint64_t lag_window_frame_count = 32;
constexpr uint64_t interval_window_frame_count = 16;

Source get_other_source(Source source) { return source == Source::video ? Source::audio : Source::video; }

}  // namespace

void Timeline::add_frame(MediaFrame frame, Instant now) {
  waiting_size_ += frame.payload.size();
  arrivals_.push_back({std::move(frame), now});
  emit_frames(now);
}

void Timeline::emit_frames(Instant now) {
  while (!arrivals_.empty()) {
    const std::optional<Duration> time = resolve_time(now);
    if (!time) return;
    Arrival arrival = std::move(arrivals_.front());
    arrivals_.pop_front();
    waiting_size_ -= arrival.frame.payload.size();
    record_time(arrival.frame.source, *time, arrival.time);
    arrival.frame.decode_time = *time;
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

  const Duration time = frame.decode_time + clock.offset;
  const Duration deviation = time - clock.get_next_time();
  const bool is_regular = abs(deviation) <= max_deviation[frame.source] &&
                          (frame.source == Source::audio || time > clock.last_time);
  if (is_regular) {
    // A jump of both clocks can hide in a pause of this source, which then seems to have fallen behind.
    if (time < get_expected_time(frame.source) - max_deviation[frame.source]) adopt_other_offset();
    return frame.decode_time + clock.offset;
  }

  const std::vector<Duration> times = list_times(frame.source);
  if (times.size() == 1 && !is_final && wait_time < confirmation_timeout) return std::nullopt;
  if (const std::optional<Duration> replacement = replace_outlier(times)) return replacement;
  const bool is_plausible = time > clock.last_time && (deviation < 0us || is_real_gap(times));
  if (!is_plausible && !is_final) return std::nullopt;
  if (!adopt_other_offset() && !is_plausible) remove_jump();
  return frame.decode_time + clock.offset;
}

std::optional<Duration> Timeline::resolve_first_time(bool is_final) {
  const Source source = arrivals_.front().frame.source;
  Clock& clock = clocks_[source];
  const Clock& other = clocks_[get_other_source(source)];
  clock.offset = other.offset;
  const std::vector<Duration> times = list_times(source);
  if (times.size() < 3 && !is_final) return std::nullopt;
  const bool is_outlier =
      times.size() >= 3 && times[0] > std::max(times[1], times[2]) + max_deviation[source];
  const Duration time = is_outlier ? times[1] - clock.interval : times[0];
  if (!other.last_time || abs(time - *other.last_time) <= max_initial_distance) return time;
  clock.offset += *other.last_time - time;
  return other.last_time;
}

std::optional<Duration> Timeline::replace_outlier(const std::vector<Duration>& times) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& clock = clocks_[source];
  const Duration last_time = *clock.last_time;
  const Duration deviation = abs(times[0] - clock.get_next_time());
  for (int64_t index = 1; index < std::ssize(times); ++index) {
    const Duration time = times[index];
    // Frames in ascending order are those of a variable frame rate.
    const bool is_out_of_order = times[0] <= last_time || time <= times[index - 1];
    if (is_out_of_order && time > last_time - max_deviation[source] &&
        2 * abs(time - clock.get_next_time() - index * clock.interval) < deviation) {
      return last_time + (time - last_time) / (index + 1);
    }
  }
  return std::nullopt;
}

bool Timeline::is_real_gap(const std::vector<Duration>& times) const {
  const Source source = arrivals_.front().frame.source;
  const Clock& other = clocks_[get_other_source(source)];
  const std::vector<Duration> other_times = list_times(get_other_source(source));
  const Duration max_distance = other.get_lag() + other.interval + max_skew;
  if (other.last_time && times[0] <= *other.last_time + max_distance) return true;
  if (!has_time_elapsed(times[0])) return false;
  if (!other_times.empty()) return times.back() <= other_times.back() + max_distance;
  const bool is_other_silent = other.last_time < *clocks_[source].last_time - max_distance - min_jump;
  // A frame that arrives much earlier than its time may start a run of outliers.
  return is_other_silent && has_time_elapsed(times[0] + min_jump - max_skew);
}

bool Timeline::adopt_other_offset() {
  const MediaFrame& frame = arrivals_.front().frame;
  Clock& clock = clocks_[frame.source];
  const Clock& other = clocks_[get_other_source(frame.source)];
  if (!other.last_time) return false;
  const Duration expected_time = get_expected_time(frame.source);
  const Duration jump = frame.decode_time + clock.offset - expected_time;
  const Duration time = frame.decode_time + other.offset;
  const Duration latest_time = std::max(expected_time, *other.last_time + other.get_lag());
  if (abs(time - expected_time) >= abs(jump) || time < expected_time - min_jump ||
      time > latest_time + min_jump || find_similar_jump(get_other_source(frame.source), jump)) {
    return false;
  }
  clock.offset = other.offset;
  return true;
}

void Timeline::remove_jump() {
  const MediaFrame& frame = arrivals_.front().frame;
  const Source other_source = get_other_source(frame.source);
  Clock& clock = clocks_[frame.source];
  const Clock& other = clocks_[other_source];
  const Duration time = frame.decode_time + clock.offset;
  Duration jump = time - get_expected_time(frame.source);
  if (abs(jump) <= min_jump || (jump > 0us && has_time_elapsed(time))) return;

  const std::vector<Duration> other_times = list_times(other_source);
  if (const std::optional<Duration> other_jump = find_similar_jump(other_source, jump)) {
    // The steadier clock measures the jump. If the two really differ, the offset leaves room for both
    // sources.
    const Duration exact_jump = clock.jitter < other.jitter ? jump : *other_jump;
    jump = abs(jump - *other_jump) < max_skew ? exact_jump : std::min(jump, *other_jump);
  } else if (jump < 0us && clock.offset == other.offset && other.last_time && !other_times.empty() &&
             time >= *other.last_time - clock.get_lag() - max_deviation.audio) {
    // This source has been ahead, and returns to the other.
    return;
  }
  clock.offset -= jump;
}

std::optional<Duration> Timeline::find_similar_jump(Source source, Duration jump) const {
  const Clock& clock = clocks_[source];
  if (!clock.last_time) return std::nullopt;
  Duration previous_time = *clock.last_time;
  for (const Duration time : list_times(source)) {
    const Duration step = time - std::exchange(previous_time, time) - clock.interval;
    if (abs(step - jump) < std::min(min_jump, abs(step))) return step;
  }
  return std::nullopt;
}

std::vector<Duration> Timeline::list_times(Source source) const {
  std::vector<Duration> times;
  for (const Arrival& arrival : arrivals_) {
    if (arrival.frame.source == source) times.push_back(arrival.frame.decode_time + clocks_[source].offset);
  }
  return times;
}

Duration Timeline::get_expected_time(Source source) const {
  const Clock& clock = clocks_[source];
  const std::optional<Duration> other_time = clocks_[get_other_source(source)].last_time;
  return other_time ? std::max(clock.get_next_time(), *other_time - clock.get_lag()) : clock.get_next_time();
}

bool Timeline::has_time_elapsed(Duration time) const {
  const Arrival& arrival = arrivals_.front();
  return time - arrival.time.time_since_epoch() <= clocks_[arrival.frame.source].lead + min_jump;
}

void Timeline::record_time(Source source, Duration time, Instant arrival_time) {
  Clock& clock = clocks_[source];
  if (clock.last_time) {
    // The limit keeps a pause from distorting the mean.
    const Duration max_step = clock.frame_count == 1 ? min_jump : 2 * clock.interval + max_deviation[source];
    const Duration step = std::clamp(time - *clock.last_time, Duration{}, max_step);
    clock.jitter += (std::min(abs(step - clock.interval), max_skew) - clock.jitter) /
                    static_cast<int64_t>(interval_window_frame_count);
    clock.interval += (step - clock.interval) /
                      static_cast<int64_t>(std::min(clock.frame_count, interval_window_frame_count));
  }
  if (++clock.frame_count % lag_window_frame_count == 0) clock.lags = {0us, clock.lags[0]};
  clock.lags[0] = std::max(clock.lags[0], clocks_[get_other_source(source)].last_time.value_or(time) - time);
  clock.lead = std::max(clock.lead, time - arrival_time.time_since_epoch());
  clock.last_time = time;
}

}  // namespace tracksplit
