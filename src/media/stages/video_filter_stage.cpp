#include "media/stages/video_filter_stage.h"

#include <utility>

namespace tracksplit {
namespace {

/// An HLS segment must start with a keyframe. Above 2 s, so that 60 frames at 29.97 frames/s need no second
/// one.
constexpr Duration max_keyframe_interval = 2010ms;
constexpr double max_frame_rate = 120;

/// Prefers the rate that the stream declares: frame durations vary with the rounding of timestamps, and every
/// lease of a channel should write the same parameter sets.
int get_nominal_frame_rate(const H264Decoder& decoder, Duration frame_duration) {
  double rate = decoder.get_declared_frame_rate();
  if (rate < 1 || rate > max_frame_rate) rate = 1.0s / std::max(frame_duration, 1us);
  return static_cast<int>(std::lround(std::clamp(rate, 1.0, max_frame_rate)));
}

}  // namespace

VideoFilterStage::VideoFilterStage(StageStart& start, ResultWriter write_result, Duration history_duration)
    : write_result_(std::move(write_result)),
      history_(history_duration, start.may_lack_history),
      shedder_(start.max_latency, FrameShedder::Clock::now()),
      encoder_(start.parameters) {
  if (start.is_analyser)
    throw std::invalid_argument("this stage returns no annotations, so it cannot be the input of another");
}

void VideoFilterStage::process_unit(const Unit& unit) {
  // No picture is reordered across a keyframe.
  if (unit.has_flag(unit_flags::keyframe)) answer_pending_units();
  queue_.add_unit(unit, decoder_.decode_picture(unit));
  answer_ready_units();
}

Duration VideoFilterStage::handle_empty_input() {
  shedder_.mark_caught_up();
  return MediaStage::handle_empty_input();
}

void VideoFilterStage::finish_stream() {
  answer_pending_units();
  wait_for_encoder();
}

void VideoFilterStage::answer_pending_units() {
  queue_.expire_pending_units();
  answer_ready_units();
}

void VideoFilterStage::answer_ready_units() {
  while (const auto presentation = queue_.take_presentation(decoder_.get_reorder_depth())) {
    if (presentation->unit.has_flag(unit_flags::decode_only)) {
      history_.add_picture(*presentation);
    } else {
      write_picture(*presentation);
    }
  }
}

FfmpegPointer<AVFrame> VideoFilterStage::render_picture(const Presentation& presentation, bool is_accepted) {
  if (!is_accepted && last_result_ != nullptr) return share_frame(*last_result_);
  last_result_ = converter_.convert_picture(presentation.picture != nullptr ? *presentation.picture
                                                                            : *decoder_.make_black_picture());
  if (is_accepted) {
    filter_picture(*last_result_, presentation.unit.timestamp);
  } else {
    draw_slate(*last_result_);
  }
  return share_frame(*last_result_);
}

void VideoFilterStage::write_picture(const Presentation& presentation) {
  const Unit& unit = presentation.unit;
  const bool lacks_history = history_.is_incomplete(unit.timestamp);
  if (lacks_history) {
    history_.add_picture(presentation);
  } else {
    for (const PictureHistory::Sample& sample : history_.take_samples())
      filter_picture(*converter_.convert_picture(*sample.picture), sample.timestamp);
  }
  const bool is_shed =
      shedder_.should_shed(unit.timestamp, FrameShedder::Clock::now()) && last_keyframe_time_;
  const bool is_accepted = accept_picture(presentation) && !lacks_history && !is_shed;
  const bool is_keyframe = unit.has_flag(unit_flags::keyframe) || !last_keyframe_time_ ||
                           unit.timestamp - *last_keyframe_time_ > max_keyframe_interval;
  if (is_shed && !is_keyframe && presentation.captions.empty()) {
    wait_for_encoder();
    return write_result_(Bytes::copy_from(encoder_.build_repeat_frame()), unit_flags::repeated);
  }
  auto picture = render_picture(presentation, is_accepted);
  set_side_data(*picture, AV_FRAME_DATA_A53_CC, presentation.captions);

  wait_for_encoder();
  if (is_keyframe) last_keyframe_time_ = unit.timestamp;
  picture->pts = unit.timestamp.time_since_epoch().count();
  picture->pict_type = is_keyframe ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  const int frame_rate = get_nominal_frame_rate(decoder_, unit.get_duration());
  const uint8_t flags = presentation.is_repeated || !is_accepted ? unit_flags::repeated : 0;
  encoding_ = std::async(std::launch::async, [this, picture = std::move(picture), frame_rate, flags] {
    const RenditionEncoder::Result result = encoder_.encode_picture(*picture, frame_rate);
    write_result_({reinterpret_cast<const uint8_t*>(result.payload.data()), result.payload.size()},
                  flags | (result.is_keyframe ? unit_flags::keyframe : 0));
  });
}

void VideoFilterStage::wait_for_encoder() {
  if (encoding_.valid()) encoding_.get();
}

}  // namespace tracksplit
