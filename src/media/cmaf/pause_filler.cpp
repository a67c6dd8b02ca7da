#include "media/cmaf/pause_filler.h"

#include "media/cmaf/frame_fragments.h"

namespace tracksplit {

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
    filler.is_black = picture_ == Picture::black;
    filler.fragment = write_video_fragment(
        {.data = filler.is_black ? get_black_frame(bundle.index) : history_.get_repeat_frame(),
         .decode_time = start - reorder_delay,
         .presentation_time = start,
         .duration = span->start - start,
         .is_keyframe = filler.is_black});
  }
  if (frames.empty()) return filler;

  is_filling_ = false;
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
