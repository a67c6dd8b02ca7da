#include "media/recording/reference_merger.h"

#include <algorithm>

#include "base/core/held_picture.h"
#include "media/cmaf/media_time.h"

namespace tracksplit {
namespace {

/// The bundled video stages send a keyframe at least this often.
constexpr Duration max_held_duration = 2500ms;
constexpr size_t max_held_count = 512;

/// Unprocessed references must not replace processed frames, and B-frames may refer to later ones.
bool is_replaceable(const OutputUnit& frame) {
  return !frame.unit.has_flag(unit_flags::fallback) && frame.unit.presentation_offset_us == 0;
}

}  // namespace

std::vector<PositionedBundle> ReferenceMerger::add_bundle(PositionedBundle next) {
  merge_references(next.bundle.video);
  const std::optional<MediaSpan> span = get_media_span(next.bundle);
  const auto is_recent = [&](const PositionedBundle& held) {
    const std::optional<MediaSpan> held_span = get_media_span(held.bundle);
    return !span || (held_span && span->start - held_span->start <= max_held_duration);
  };
  const bool releases_all = is_random_access_point(next.bundle) || held_.size() >= max_held_count;
  std::vector<PositionedBundle> released = take_first_bundles(
      releases_all ? held_.size() : std::ranges::find_if(held_, is_recent) - held_.begin());
  held_.push_back(std::move(next));
  return released;
}

void ReferenceMerger::merge_references(BundleVideo& video) {
  std::vector<OutputUnit>& frames = video.frames;
  if (frames.size() < 2 || is_held_picture(video) || !std::ranges::all_of(frames, is_replaceable)) return;
  std::vector<BundleVideo*> targets;
  for (PositionedBundle& held : held_) {
    if (!held.bundle.video.frames.empty()) targets.push_back(&held.bundle.video);
  }
  const auto reference_count = std::ssize(frames) - 1;
  const auto has_same_time = [](const BundleVideo* target, const OutputUnit& reference) {
    const Unit& shown = target->frames.back().unit;
    return !is_held_picture(*target) && shown.timestamp == reference.unit.timestamp &&
           shown.presentation_offset_us == 0;
  };
  if (std::ssize(targets) < reference_count) return;
  targets.erase(targets.begin(), targets.end() - reference_count);
  if (!std::equal(targets.begin(), targets.end(), frames.begin(), has_same_time)) return;
  for (size_t index = 0; index < targets.size(); ++index) {
    frames[index].unit.flags &= ~unit_flags::decode_only;
    targets[index]->frames = {std::move(frames[index])};
  }
  frames.erase(frames.begin(), frames.end() - 1);
}

std::vector<PositionedBundle> ReferenceMerger::take_first_bundles(size_t count) {
  const auto end = held_.begin() + static_cast<ptrdiff_t>(count);
  std::vector bundles(std::make_move_iterator(held_.begin()), std::make_move_iterator(end));
  held_.erase(held_.begin(), end);
  return bundles;
}

}  // namespace tracksplit
