#include "roles/edge/splice.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// Bounds the search for the first unit of a track that the output may lack.
constexpr BundleIndex max_search_distance = 64;
constexpr Duration max_caption_lag_step = 1s;

/// Returns the timestamp that increases from each bundle to the next, unless it has only captions.
std::optional<SourceTime> find_bundle_time(const BundleCache::Entry& entry, const BundleAudio& audio) {
  if (entry.frame_timestamp) return entry.frame_timestamp;
  if (!audio.packets.empty()) return audio.packets.front().unit.timestamp;
  return std::nullopt;
}

/// Counts the units up to `limit`, and clears it if they reach it.
size_t count_repeated_units(const std::vector<OutputUnit>& units, std::optional<SourceTime>& limit) {
  const auto first_new =
      std::ranges::find_if(units, [&](const OutputUnit& output) { return output.unit.timestamp > limit; });
  if (!units.empty() && units.back().unit.timestamp >= limit) limit.reset();
  return first_new - units.begin();
}

}  // namespace

Splice::Splice(const TrackTimestamps& last_timestamps, Decoder decoder)
    : limits_(last_timestamps), lag_end_(last_timestamps.caption), decoder_(decoder) {}

BundleEdit Splice::add_bundle(const BundleCache& cache, size_t output_index, BundleIndex index) {
  const BundleCache::Entry& entry = cache.get_entry(index);
  const auto audio = decode<BundleAudio>(entry.get_audio(output_index));
  // A cue travels with the first bundle that reaches its timestamp.
  const std::optional<SourceTime> cue_limit =
      entry.frame_timestamp ? limits_.frame : std::max(limits_.frame, limits_.packet);
  const BundleEdit edit{
      .video = edit_video(cache, index),
      .removed_packet_count = count_repeated_units(audio.packets, limits_.packet),
      .removed_caption_count = count_repeated_units(audio.captions, limits_.caption),
      .removed_cue_count = static_cast<size_t>(std::ranges::count_if(
          entry.metadata.cues, [&](const Cue& cue) { return cue.timestamp <= cue_limit; }))};
  // A track without further units is passed once no later bundle can have one up to its limit.
  if (const std::optional<SourceTime> time = find_bundle_time(entry, audio)) {
    if (*time - max_skew > limits_.frame) limits_.frame.reset();
    if (*time - max_skew > limits_.packet) limits_.packet.reset();
    advance_caption_lag(*time);
  }
  return edit;
}

// Captions also lag across a suspension or a jump of the timestamps, in which no time passes for their stage.
void Splice::advance_caption_lag(SourceTime bundle_time) {
  if (!limits_.caption || bundle_time <= lag_end_) return;
  caption_lag_ += std::min(bundle_time - *std::exchange(lag_end_, bundle_time), max_caption_lag_step);
  if (caption_lag_ > max_caption_lag) limits_.caption.reset();
}

bool Splice::skip_bundle(const BundleCache& cache, size_t output_index, BundleIndex index) {
  const BundleCache::Entry& entry = cache.get_entry(index);
  const auto is_missed = [this](const LostRange& range) {
    // Captions lag their audio, and a viewer without any may still await its first.
    return range.end_timestamp >
           (range.source == Source::video ? limits_.frame : std::min(limits_.packet, limits_.caption));
  };
  Splice next = *this;
  const BundleEdit edit = next.add_bundle(cache, output_index, index);
  const auto audio = decode<BundleAudio>(entry.get_audio(output_index));
  if ((entry.frame_timestamp && edit.video != BundleEdit::Video::removed) ||
      edit.removed_packet_count < audio.packets.size() ||
      edit.removed_caption_count < audio.captions.size() ||
      edit.removed_cue_count < entry.metadata.cues.size() || std::ranges::any_of(entry.losses, is_missed))
    return false;
  *this = next;
  return true;
}

bool Splice::starts_within(const BundleCache& cache, size_t output_index) const {
  TrackTimestamps first;
  const BundleIndex end =
      std::min(cache.get_received_end(output_index), cache.get_first_index() + max_search_distance);
  for (BundleIndex index = cache.get_first_index(); index < end; ++index) {
    const BundleCache::Entry& entry = cache.get_entry(index);
    const auto audio = decode<BundleAudio>(entry.get_audio(output_index));
    if (!first.frame) first.frame = entry.frame_timestamp;
    if (!first.packet && !audio.packets.empty()) first.packet = audio.packets.front().unit.timestamp;
    if (!first.caption && !audio.captions.empty()) first.caption = audio.captions.front().unit.timestamp;
    if (first.frame && first.packet && first.caption) break;
  }
  // The first bundles of a feed may lack a track. No earlier bundle has a unit after this time.
  const auto first_time =
      first.frame && first.packet ? std::min(first.frame, first.packet) : std::max(first.frame, first.packet);
  const auto is_received = [&](std::optional<SourceTime> unit, std::optional<SourceTime> limit) {
    return unit ? unit <= limit : !limit || (first_time && *first_time + max_skew <= limit);
  };
  return is_received(first.frame, limits_.frame) && is_received(first.packet, limits_.packet) &&
         is_received(first.caption, limits_.caption);
}

BundleEdit::Video Splice::edit_video(const BundleCache& cache, BundleIndex index) {
  const BundleCache::Entry& entry = cache.get_entry(index);
  if (!entry.frame_timestamp) {
    // After a join point without video, the next frame needs no earlier one.
    if (entry.is_join_point) decoder_ = Decoder::has_references;
    return BundleEdit::Video::unchanged;
  }
  if (entry.frame_timestamp <= limits_.frame) {
    decoder_ = Decoder::needs_references;
    return BundleEdit::Video::removed;
  }
  const bool is_decodable = !needs_references() || entry.keyframes.all();
  if (!is_decodable && !cache.has_keyframe(index)) return BundleEdit::Video::lost;
  decoder_ = Decoder::has_references;
  limits_.frame.reset();
  return is_decodable ? BundleEdit::Video::unchanged : BundleEdit::Video::with_references;
}

}  // namespace tracksplit
