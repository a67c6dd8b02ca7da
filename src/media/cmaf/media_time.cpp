#include "media/cmaf/media_time.h"

#include "base/core/held_picture.h"

namespace tracksplit {

std::optional<MediaSpan> get_media_span(const Bundle& bundle) {
  const bool has_video = !bundle.video.frames.empty() && !is_held_picture(bundle.video);
  if (!has_video && bundle.audio.packets.empty()) return std::nullopt;
  const Unit& first = has_video ? bundle.video.frames.back().unit : bundle.audio.packets.front().unit;
  const Unit& last = has_video ? first : bundle.audio.packets.back().unit;
  return MediaSpan{to_media_time(first.timestamp), to_media_time(last.timestamp) + last.get_duration()};
}

bool is_random_access_point(const Bundle& bundle) {
  return bundle.video.is_independent() && !is_held_picture(bundle.video);
}

}  // namespace tracksplit
