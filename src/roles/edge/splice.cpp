#include "roles/edge/splice.h"

#include <algorithm>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// A caption can follow its audio in a bundle that is this much later.
constexpr Duration max_caption_lag = max_output_delay;

/// Returns the timestamp that increases from each bundle to the next, unless it has only captions.
std::optional<SourceTime> find_bundle_time(const Bundle& bundle) {
  if (!bundle.video.frames.empty()) return bundle.video.frames.back().unit.timestamp;
  if (!bundle.audio.packets.empty()) return bundle.audio.packets.front().unit.timestamp;
  return std::nullopt;
}

bool has_shown_unit_until(const std::vector<OutputUnit>& units, std::optional<SourceTime> limit) {
  return std::ranges::any_of(units, [&](const OutputUnit& output) {
    return !output.unit.has_flag(unit_flags::decode_only) && output.unit.timestamp <= limit;
  });
}

/// Removes the units up to `limit`, and clears it if a later one remains. Returns true if it removed any.
bool trim_units(std::vector<OutputUnit>& units, std::optional<SourceTime>& limit) {
  const size_t removed_count =
      std::erase_if(units, [&](const OutputUnit& output) { return output.unit.timestamp <= limit; });
  if (!units.empty()) limit.reset();
  return removed_count != 0;
}

}  // namespace

bool repeats_media(const Bundle& bundle, const TrackTimestamps& last_timestamps) {
  return has_shown_unit_until(bundle.video.frames, last_timestamps.frame) ||
         has_shown_unit_until(bundle.audio.packets, last_timestamps.packet);
}

Splice::Splice(const TrackTimestamps& last_timestamps, Precision precision)
    : limits_(last_timestamps), precision_(precision) {}

Splice::Action Splice::add_bundle(Bundle& bundle, bool is_join_point) {
  if (state_ == State::finished) return Action::send_shared;
  if (precision_ == Precision::join_point) {
    if (!is_safe_join_point(bundle) || !is_join_point) return Action::skip;
    state_ = State::finished;
    return Action::send_shared;
  }

  const std::optional<SourceTime> time = find_bundle_time(bundle);
  // After a join point without video, the next frame needs no earlier one.
  if (is_join_point && bundle.video.frames.empty()) video_state_ = VideoState::decodable;
  bool is_changed = trim_video(bundle.video);
  is_changed |= trim_units(bundle.audio.packets, limits_.packet);
  is_changed |= trim_units(bundle.audio.captions, limits_.caption);
  if (time) clear_passed_timestamps(*time);

  const bool is_empty = !find_bundle_time(bundle) && bundle.audio.captions.empty();
  if (is_empty && state_ == State::seeking) return Action::skip;
  const bool is_joined = video_state_ == VideoState::decodable && limits_ == TrackTimestamps{};
  state_ = is_joined ? State::finished : State::trimming;
  return is_changed ? Action::send_changed : Action::send_shared;
}

bool Splice::is_safe_join_point(const Bundle& bundle) {
  const std::vector<OutputUnit>& captions = bundle.audio.captions;
  const bool repeats_caption = has_shown_unit_until(captions, limits_.caption);
  if (!captions.empty() && captions.back().unit.timestamp > limits_.caption) limits_.caption.reset();
  const std::optional<SourceTime> time = find_bundle_time(bundle);
  return !repeats_caption && time && *time - max_skew > std::max(limits_.frame, limits_.packet) &&
         *time - max_caption_lag > limits_.caption;
}

bool Splice::trim_video(BundleVideo& video) {
  if (video.frames.empty()) return false;
  const bool is_new = video.frames.back().unit.timestamp > limits_.frame;
  if (is_new && video_state_ == VideoState::decodable) {
    limits_.frame.reset();
    return false;
  }
  if (video.is_independent()) {
    references_.clear();
    video_state_ = VideoState::collecting_references;
  }
  if (video_state_ != VideoState::collecting_references) {
    video.frames.clear();
    return true;
  }
  if (!is_new) {
    video.frames.back().unit.flags |= unit_flags::decode_only;
    std::ranges::move(std::exchange(video.frames, {}), std::back_inserter(references_));
    return true;
  }
  video_state_ = VideoState::decodable;
  limits_.frame.reset();
  video.frames.insert(video.frames.begin(), references_.begin(), references_.end());
  return !std::exchange(references_, {}).empty();
}

void Splice::clear_passed_timestamps(SourceTime time) {
  if (time - max_skew > limits_.frame) limits_.frame.reset();
  if (time - max_skew > limits_.packet) limits_.packet.reset();
  if (time - max_caption_lag > limits_.caption) limits_.caption.reset();
}

}  // namespace tracksplit
