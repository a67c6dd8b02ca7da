#include "roles/edge/timestamp_guard.h"

#include "base/core/held_picture.h"

namespace tracksplit {
namespace {

/// Bounds the decoding when all feeds of an edge subscribe again at once.
constexpr BundleIndex max_search_distance = 8;

void update_limit(std::optional<SourceTime>& limit, const std::vector<OutputUnit>& units) {
  if (!units.empty()) limit = units.back().unit.timestamp;
}

bool check_limit(std::optional<SourceTime>& limit, std::span<const OutputUnit> units) {
  return units.empty() || units.front().unit.timestamp > std::exchange(limit, std::nullopt);
}

}  // namespace

TimestampGuard::TimestampGuard(const BundleCache& cache, size_t output_count) : outputs_(output_count) {
  const auto get_first_index = [&](BundleIndex end) {
    return end - std::min(end - cache.get_first_index(), max_search_distance);
  };
  for (BundleIndex index = get_first_index(cache.get_video_end()); index < cache.get_video_end(); ++index)
    update_limit(frames_, decode<BundleVideo>(cache.get_entry(index).video).frames);
  for (size_t output_index = 0; output_index < output_count; ++output_index) {
    const BundleIndex end = cache.get_received_end(output_index);
    for (BundleIndex index = get_first_index(end); index < end; ++index) {
      const auto audio = decode<BundleAudio>(cache.get_entry(index).get_audio(output_index));
      update_limit(outputs_[output_index].packets, audio.packets);
      update_limit(outputs_[output_index].captions, audio.captions);
    }
  }
}

bool TimestampGuard::check_part(const EncodedVideoPart& part) {
  if (!frames_) return true;
  const auto video = decode<BundleVideo>(part.body.bytes);
  // The frames before the last are decode-only, and repeat earlier ones.
  return video.frames.empty() || is_held_picture(video) ||
         check_limit(frames_, std::span(video.frames).last(1));
}

bool TimestampGuard::check_part(const EncodedAudioPart& part) {
  if (part.output_index >= outputs_.size()) return true;
  OutputLimits& limits = outputs_[part.output_index];
  if (!limits.packets && !limits.captions) return true;
  const auto audio = decode<BundleAudio>(part.body.bytes);
  return check_limit(limits.packets, audio.packets) && check_limit(limits.captions, audio.captions);
}

}  // namespace tracksplit
