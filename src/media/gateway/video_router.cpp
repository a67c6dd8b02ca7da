#include "media/gateway/video_router.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// Above x264's default of 250 frames. A processor replays a group after a failure, so it must be short.
constexpr size_t max_group_frame_count = 320;
constexpr size_t max_group_size = 15 * 1024 * 1024;
/// A group may exceed these limits by this factor while a converter warms up, and mergers still accept it.
constexpr size_t group_limit_factor = 3;
constexpr size_t measured_frame_count = 30;
/// Leaves time for a raise of the limit, so that no frame is dropped if that succeeds.
constexpr size_t max_fast_frame_count = 10;
/// Repetitions stay this far behind the stream, so that the timestamp of a frame that arrives late is still
/// unused.
constexpr Duration repeat_margin = min_video_pause / 2;
/// Video that has never had a pause is more likely late, and repetitions would displace its frames. With the
/// converter's start, this must stay below the 1 s after which a merger takes video for silent and rejects
/// them.
constexpr Duration first_pause_timeout = 750ms;
/// All frames wait for a converter's first result. It decodes this many pixels in about 300 ms.
constexpr int64_t max_blocking_replay_pixel_count = 60'000'000;
/// After a longer pause, a merger may have logged a gap, and rejects repetitions for the time that has
/// passed.
constexpr Duration max_refilled_pause = 900ms;
/// Below the interval of 60 frames/s, so that regular frames before a pause are no burst.
constexpr Duration max_burst_step = 15ms;

/// Ignores a burst at the start of `times`: a muxer may clamp negative decode times, and an encoder may stamp
/// the frames that queued while it started.
Duration measure_frame_interval(const std::deque<Duration>& times) {
  const auto compute_mean = [&](int64_t first_index) {
    return (times.back() - times[first_index]) / (std::ssize(times) - 1 - first_index);
  };
  int64_t index = 0;
  while (index + 2 < std::ssize(times) &&
         times[index + 1] - times[index] < std::min(compute_mean(index + 1) / 2, max_burst_step))
    ++index;
  return compute_mean(index);
}

}  // namespace

void VideoRouter::add_frame(MediaFrame frame) {
  // The decoder of another codec runs anyway, and conceals a loss.
  lacks_references_ = frame.codec == Codec::h264 && (lacks_references_ || frame.follows_loss);
  // The damaged frames count as a pause, so that the last intact picture is repeated and audio never waits.
  if (lacks_references_ && !frame.is_recovery_point) return;
  const bool has_stale_references = std::exchange(lacks_references_, false) && !frame.is_keyframe;
  if (std::exchange(codec_, frame.codec) != frame.codec || has_stale_references) reset_decoder();
  measure_frame(frame);
  if (frame.is_keyframe) start_group();
  ++group_.frame_count;
  group_.size += frame.payload.size();
  choose_state(frame);
  // This frame's own irregularity has counted against the group that it ends.
  if (frame.is_keyframe) group_.is_irregular = false;

  if (state_ >= State::warming_up) send_request({.frame = frame});
  if (state_ == State::passing) group_.history.push_back(frame);
  if (state_ != State::passing && state_ != State::warming_up) return;
  passed_time_ = std::max(passed_time_, std::optional(frame.get_presentation_time()));
  handlers_.pass_frame(std::move(frame));
}

void VideoRouter::measure_frame(const MediaFrame& frame) {
  if (frame.picture_size) picture_size_ = frame.picture_size;
  if (!decode_times_.empty()) {
    const Duration step = frame.decode_time - decode_times_.back();
    // With B-frames, a pause shows in the presentation times first.
    const bool is_passing = state_ == State::passing || state_ == State::warming_up;
    const bool is_pause =
        (is_passing ? frame.get_presentation_time() - *passed_time_ : step) > min_video_pause;
    has_paused_ |= is_pause;
    group_.is_irregular |= is_pause || step < -max_skew / 2;
  }
  // The converter adds up to half as many repetitions while late video catches up with them.
  if (frame.decode_time <= repeat_end_time_) {
    const Duration time = *repeat_end_time_ + (*repeat_end_time_ - frame.decode_time) / 2 + repeat_interval;
    catch_up_time_ = std::max(catch_up_time_, time);
  }
  decode_times_.push_back(frame.decode_time);
  if (decode_times_.size() > measured_frame_count) decode_times_.pop_front();
  fast_frame_count_ = is_too_fast() ? fast_frame_count_ + 1 : 0;
}

void VideoRouter::start_group() {
  // Late video can pass again only from a keyframe after the repetitions.
  const bool needs_conversion =
      group_.is_irregular || decode_times_.back() <= catch_up_time_ || is_too_large() || is_too_fast();
  const bool can_skip_replay = is_in_long_replay() && group_.is_irregular;
  if (state_ < State::warming_up || can_skip_replay || !(needs_conversion || is_group_too_long())) {
    // The last picture before a pause is in the group that ends here.
    if (state_ == State::passing && group_.is_irregular && !is_replay_long()) start_converter();
    if (state_ != State::warming_up || !group_.is_irregular || is_in_long_replay()) {
      reset_decoder();
      state_ = State::passing;
      needs_keyframe_ = false;
    }
  }
  group_.frame_count = 0;
  group_.size = 0;
}

void VideoRouter::choose_state(const MediaFrame& frame) {
  if (state_ == State::converting) return;
  const bool is_start = state_ == State::awaiting_recovery_point;
  if (is_start && !frame.is_recovery_point) return;
  // A conversion that starts at a B-frame loses it, because a later picture has passed already.
  const bool is_reordered = frame.get_presentation_time() < passed_time_;
  const bool is_overdue = !is_reordered && (group_.frame_count > group_limit_factor * max_group_frame_count ||
                                            group_.size > group_limit_factor * max_group_size);
  const bool can_pass = !is_start && !is_too_large() && !is_overdue;
  const bool is_required = !can_pass || needs_keyframe_;
  if (state_ != State::warming_up &&
      (is_required || group_.is_irregular || must_drop_frames() || is_group_too_long()))
    start_converter();
  if (state_ == State::warming_up) {
    const bool is_urgent = is_required || (group_.is_irregular && !has_long_replay_);
    if (is_urgent || (!is_reordered && handlers_.has_converter_caught_up())) state_ = State::converting;
  } else if (codec_ != Codec::h264) {
    throw MediaError("this ingest has no capacity to convert the video codec: send H.264");
  } else if (!can_pass) {
    reset_decoder();
  }
}

void VideoRouter::advance_time(Duration time) {
  if (state_ == State::awaiting_recovery_point) return;
  const Duration timeout = is_sparse() ? min_video_pause : first_pause_timeout;
  if (time - decode_times_.back() <= timeout || time - repeat_margin - repeat_interval < repeat_end_time_)
    return;
  if (state_ == State::passing && !start_converter()) return;
  group_.is_irregular = true;
  if (is_in_long_replay()) return;
  const bool skips_pause =
      state_ == State::warming_up && has_long_replay_ && time - decode_times_.back() > max_refilled_pause;
  if (skips_pause) passed_time_ = std::max(passed_time_, std::optional(time - repeat_interval));
  state_ = State::converting;
  repeat_end_time_ = skips_pause ? time : time - repeat_margin;
  send_request({.video = {.repeat_end_time = repeat_end_time_}});
}

void VideoRouter::set_limit(const VideoFormat& limit) {
  if (std::exchange(limit_, limit) || state_ != State::passing || !is_too_large()) return;
  const std::optional<Duration> passed_time = std::exchange(passed_time_, std::nullopt);
  if (!start_converter(State::converting)) passed_time_ = passed_time;
}

void VideoRouter::prepare_keyframe() {
  if (state_ == State::passing) start_converter();
}

void VideoRouter::reset_decoder() {
  if (state_ >= State::warming_up) send_request({.is_last = true});
  state_ = State::awaiting_recovery_point;
  group_ = {};
}

bool VideoRouter::start_converter(State state) {
  lacks_capacity_ = !handlers_.start_converter();
  if (lacks_capacity_) return false;
  state_ = state;
  has_long_replay_ = is_replay_long();
  for (MediaFrame& frame : std::exchange(group_.history, {})) send_request({.frame = std::move(frame)});
  return true;
}

void VideoRouter::send_request(ConversionRequest request) {
  VideoConversion& video = request.video;
  if (state_ == State::converting) {
    video.start_time = passed_time_.value_or(-max_timestamp_magnitude);
    video.needs_keyframe = std::exchange(needs_keyframe_, false);
  }
  video.max_pixel_count = limit_ ? limit_->picture_size.get_pixel_count() : 0;
  video.limits_frame_rate = must_drop_frames();
  video.frame_interval =
      video.limits_frame_rate ? limit_->frame_interval : get_source_format().frame_interval;
  handlers_.convert(std::move(request));
}

// Rounds to a usual rate, so that jitter does not change the reservation.
VideoFormat VideoRouter::get_source_format() const {
  int rate = 30;
  if (decode_times_.size() >= 2 && decode_times_.back() > decode_times_.front()) {
    const Duration mean = measure_frame_interval(decode_times_);
    rate = std::ranges::min({15, 20, 24, 25, 30, 50, 60, 120, 240}, {},
                            [&](int candidate) { return abs(Duration(1s) / candidate - mean); });
  }
  return {picture_size_.value_or(default_picture_size), Duration(1s) / rate};
}

VideoFormat VideoRouter::get_required_limit() const {
  return {is_too_large() ? *picture_size_ : limit_->picture_size,
          is_too_fast() ? get_source_format().frame_interval : limit_->frame_interval};
}

const char* VideoRouter::explain_missing_picture() const {
  if (lacks_capacity_) return "the video needs conversion, for which this ingest has no capacity";
  if (state_ == State::awaiting_recovery_point)
    return "the video has had no keyframe or recovery point with its parameter sets";
  return "the video cannot be decoded";
}

bool VideoRouter::is_replay_long() const {
  return std::ssize(group_.history) * get_source_format().picture_size.get_pixel_count() >
         max_blocking_replay_pixel_count;
}

bool VideoRouter::is_in_long_replay() const {
  return state_ == State::warming_up && has_long_replay_ && !handlers_.has_converter_caught_up();
}

bool VideoRouter::is_too_large() const {
  return limit_ && picture_size_ && picture_size_->get_pixel_count() > limit_->picture_size.get_pixel_count();
}

bool VideoRouter::is_too_fast() const {
  return limit_ && decode_times_.size() == measured_frame_count &&
         get_source_format().frame_interval * 11 / 10 < limit_->frame_interval;
}

bool VideoRouter::must_drop_frames() const { return fast_frame_count_ > max_fast_frame_count; }

bool VideoRouter::is_group_too_long() const {
  return group_.frame_count > max_group_frame_count || group_.size > max_group_size;
}

}  // namespace tracksplit
