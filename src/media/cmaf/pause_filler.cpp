#include "media/cmaf/pause_filler.h"

#include "media/cmaf/frame_fragments.h"

namespace tracksplit {

void PauseFiller::add_held_picture(const BundleVideo& picture) {
  if (picture.frames.size() != 1) return;
  PictureHistory history;
  history.add_frame(picture.frames.front().unit);
  if (!history.can_replay()) return;
  history_ = std::move(history);
  picture_ = Picture::decodable;
  next_keyframe_time_ = Duration::min();
}

PauseFiller::Filler PauseFiller::add_bundle(const Bundle& bundle, bool is_join_point) {
  const std::optional<MediaSpan> span = get_media_span(bundle);
  if (!span) return {};
  const std::vector<OutputUnit>& frames = bundle.video.frames;
  if (picture_ == Picture::unknown && frames.empty() && (is_join_point || bundle.index == 0))
    picture_ = Picture::black;
  if (!sample_end_) sample_end_ = span->start;

  Filler filler;
  const Duration tolerance = is_filling_ && !frames.empty() ? min_filler_duration : tolerance_;
  if (picture_ != Picture::unknown && span->start - *sample_end_ > tolerance) {
    is_filling_ = true;
    const Duration start = *std::exchange(sample_end_, span->start);
    MediaSample sample{
        .decode_time = start - reorder_delay, .presentation_time = start, .duration = span->start - start};
    if (picture_ == Picture::black) {
      sample.data = get_black_frame(bundle.index);
      filler.header = get_black_video_header();
    } else if (start >= next_keyframe_time_) {
      next_keyframe_time_ = start + held_keyframe_interval;
      sample.data = history_.get_frames().front().payload;
      filler.header = make_video_header(sample.data);
    } else {
      sample.data = history_.get_repeat_frame();
    }
    sample.is_keyframe = filler.header.has_value();
    filler.fragment = write_video_fragment(sample);
  }
  if (frames.empty()) return filler;

  is_filling_ = false;
  next_keyframe_time_ = Duration::max();
  sample_end_ = span->end;
  tolerance_ = std::min((span->end - span->start) / 2, max_tolerance);
  if (frames.back().unit.has_flag(unit_flags::withheld)) {
    picture_ = Picture::black;
  } else if (is_random_access_point(bundle)) {
    picture_ = Picture::decodable;
  }
  for (const OutputUnit& frame : frames) {
    if (!frame.unit.payload.empty()) history_.add_frame(frame.unit);
  }
  return filler;
}

}  // namespace tracksplit
