#include "roles/merger/output_meter.h"

namespace tracksplit {
namespace {

/// A whole number of the usual groups of pictures, so that keyframes do not make the rate fluctuate.
constexpr Duration bit_rate_window = 4s;
constexpr Duration min_delay_window = 30s;

}  // namespace

void OutputMeter::observe_unit(const Unit& unit, Instant now) {
  if (unit.source == Source::video && request_.format == MediaFormat::h264_aac) observe_picture(unit);
  if (unit.has_flag(unit_flags::decode_only)) return;
  if (unit.source == Source::audio) last_audio_time_ = unit.timestamp;
  arrivals_[unit.source].push_back({unit.timestamp, now});
  byte_counts_[unit.source] += unit.payload.size();
  last_input_time_ = now;
}

void OutputMeter::observe_picture(const Unit& frame) {
  if (!frame.has_flag(unit_flags::keyframe)) return blank_detector_.add_delta_frame(frame.payload);
  const auto parameters = h264::parse_sequence_parameters(frame.payload);
  if (!parameters) return;
  first_keyframe_time_ = first_keyframe_time_.value_or(frame.timestamp);
  picture_size_ = parameters->picture_size;
  blank_detector_.add_keyframe(frame.payload, *parameters);
}

void OutputMeter::observe_frame(const VideoRelease& release) {
  if (release.video.frames.empty()) return;
  last_frame_time_ = release.timestamp;
  const bool is_repeated = release.video.frames.back().unit.has_flag(unit_flags::repeated);
  picture_fault_ = release.is_private           ? PictureFault::withheld
                   : is_repeated                ? PictureFault::repeated
                   : blank_detector_.is_blank() ? PictureFault::blank
                                                : PictureFault::none;
  if (picture_fault_ != PictureFault::none) return;
  last_picture_time_ = release.timestamp;
  // Only a keyframe shows whether the picture is blank.
  has_seen_picture_ = request_.format != MediaFormat::h264_aac ||
                      (first_keyframe_time_ && release.timestamp >= first_keyframe_time_);
}

void OutputMeter::observe_commit(LogIndex commit_index, Instant now) {
  for (; !uncommitted_.empty() && uncommitted_.front().first <= commit_index; uncommitted_.pop_front()) {
    const SourceTime output_time = uncommitted_.front().second;
    if (last_output_time_) {
      histograms_.gap.add_sample(now - *last_output_time_);
    } else {
      first_output_time_ = output_time;
    }
    last_output_time_ = now;
    output_time_ = output_time;
    if (const auto arrival_time = take_arrival_time(output_time)) add_delay(now - *arrival_time, now);
  }
}

std::optional<Instant> OutputMeter::take_arrival_time(SourceTime output_time) {
  std::optional<Instant> time;
  for (const Source source : all_sources) {
    SlidingWindow<Arrival>& arrivals = arrivals_[source];
    for (; !arrivals.empty() && arrivals.front().timestamp <= output_time; arrivals.pop_front()) {
      if (arrivals.front().timestamp == output_time && !time) time = arrivals.front().time;
    }
  }
  return time;
}

void OutputMeter::add_delay(Duration delay, Instant now) {
  if (now >= delay_window_end_) {
    min_delays_ = {delay, min_delays_[0]};
    delay_window_end_ = now + min_delay_window;
  }
  min_delays_[0] = std::min(min_delays_[0], delay);
  histograms_.delay.add_sample(delay);
  histograms_.added_delay.add_sample(delay - std::min(min_delays_[0], min_delays_[1]));
  delay_sum_ += delay;
  ++delay_count_;
}

bool OutputMeter::is_overdue(Source source, std::optional<SourceTime> last_time) const {
  const SourceRate& rate = request_.rates[source];
  return rate.is_present() && last_output_time_ &&
         output_time_ - last_time.value_or(first_output_time_) > max_normal_interruption + rate.unit_interval;
}

OutputActivity OutputMeter::measure_activity(Instant now) {
  if (delay_count_ != 0) mean_delay_ = std::exchange(delay_sum_, 0us) / std::exchange(delay_count_, 0);
  OutputActivity activity{.output_time = output_time_,
                          .delay = mean_delay_,
                          .picture_size = picture_size_,
                          .is_audio_missing = is_overdue(Source::audio, last_audio_time_),
                          .has_seen_picture = has_seen_picture_,
                          .has_seen_audio = last_audio_time_.has_value()};
  if (last_input_time_) activity.input_age = now - *last_input_time_;
  if (last_output_time_) activity.output_age = now - *last_output_time_;
  if (is_overdue(Source::video, last_picture_time_))
    activity.picture_fault =
        is_overdue(Source::video, last_frame_time_) ? PictureFault::missing : picture_fault_;

  size_samples_.push_back({now, byte_counts_});
  if (size_samples_.size() > bit_rate_window / activity_report_interval + 1) size_samples_.pop_front();
  const SizeSample& oldest = size_samples_.front();
  for (const Source source : all_sources) {
    activity.kbps[source] = (byte_counts_[source] - oldest.byte_counts[source]) * 8 /
                            std::max<int64_t>((now - oldest.time) / 1ms, 1);
  }
  return activity;
}

}  // namespace tracksplit
