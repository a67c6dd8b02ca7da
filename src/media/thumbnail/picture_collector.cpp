#include "media/thumbnail/picture_collector.h"

#include "media/h264/renditions.h"
#include "media/h264/sequence_parameters.h"
#include "media/thumbnail/jpeg_renderer.h"

namespace tracksplit {
namespace {

/// Of the picture, behind the viewers. The bundled stages make a keyframe at least this often, so decoding
/// that one is usually enough.
constexpr Duration max_picture_age = 2s;

size_t choose_rendition(const VideoRenditions& renditions) {
  for (size_t index = renditions.size(); index-- > 1;) {
    const auto parameters = h264::parse_sequence_parameters(renditions[index].frames.front().unit.payload);
    if (parameters &&
        std::cmp_greater_equal(std::min(parameters->picture_size.width, parameters->picture_size.height),
                               thumbnail_short_side))
      return index;
  }
  return 0;
}

}  // namespace

bool PictureCollector::add_bundle(const Bundle& bundle, BundleIndex live_index) {
  const std::vector<OutputUnit>& frames = bundle.video.frames;
  if (frames.empty()) return !frames_.empty() && bundle.index >= live_index;
  const bool is_processed = std::ranges::all_of(frames, [](const OutputUnit& frame) {
    return !frame.unit.payload.empty() && !frame.epochs.empty() && frame.epochs.back() != Epoch{};
  });
  if (!is_processed || bundle.video.is_independent() || frames_.size() >= max_gop_frame_count)
    frames_.clear();
  if (!is_processed || (frames_.empty() && !bundle.video.is_independent())) return false;

  VideoRenditions renditions = split_renditions(bundle.video, h264::split_frame);
  if (renditions.empty()) renditions.push_back(bundle.video);
  if (frames_.empty()) rendition_index_ = choose_rendition(renditions);
  for (const OutputUnit& frame : renditions[std::min(rendition_index_, renditions.size() - 1)].frames)
    frames_.push_back(frame.unit.payload);
  const auto later_count = static_cast<int64_t>(live_index - std::min(live_index, bundle.index));
  return later_count * frames.back().unit.get_duration() <= max_picture_age;
}

}  // namespace tracksplit
