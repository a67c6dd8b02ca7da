#include "channel/merge/output_merger.h"

#include <algorithm>

#include "base/core/held_picture.h"
#include "channel/merge/bundle_size.h"

namespace tracksplit {
namespace {

/// A packager cannot replay more.
constexpr size_t max_held_frame_count = 300;
constexpr size_t max_held_picture_size = 2 * max_payload_size;

void remove_payload(Unit& unit) {
  unit.payload = {};
  unit.checksum = 0;
}

/// True if a privacy stage between the source and `track` passed the unit through.
bool is_private(const ChannelConfig& config, const TrackBuffers& buffers, TrackIndex track,
                Position position) {
  const TrackConfig& track_config = config.tracks[track];
  if (track_config.stage.privacy &&
      buffers.get_decision(track, position).fallback_reason != FallbackReason::none) {
    return true;
  }
  return track_config.input && is_private(config, buffers, *track_config.input, position);
}

/// A frame that lacks only its analysis is not raw: the renderer has concealed it.
bool is_private_frame(const ChannelConfig& config, const OutputUnit& frame) {
  return frame.epochs.back() == Epoch{} && config.tracks[video_track].stage.privacy;
}

OutputUnit get_public_output(const ChannelConfig& config, const TrackBuffers& buffers, TrackIndex track,
                             Position position) {
  OutputUnit output = buffers.get_output(track, position);
  if (output.unit.has_flag(unit_flags::fallback) && is_private(config, buffers, track, position)) {
    output.unit.flags |= unit_flags::withheld;
    remove_payload(output.unit);
  }
  return output;
}

}  // namespace

OutputMerger::OutputMerger(const ChannelConfig& config, OutputProgress progress)
    : config_(config), progress_(std::move(progress)) {
  progress_.outputs.resize(config.outputs.size());
  const auto [slowest, fastest] = std::ranges::minmax(progress_.outputs, {}, &OutputCursor::next_bundle);
  bundle_ends_ = SlidingWindow<PerSource<Position>>(slowest.next_bundle);
  fastest_bundle_ = fastest.next_bundle;
}

Position OutputMerger::get_first_needed_position(Source source) const {
  Position position = progress_.slowest_positions[source];
  if (source == Source::audio) {
    for (const OutputCursor& output : progress_.outputs) position = std::min(position, output.next_caption);
  }
  return position;
}

PerSource<Position> OutputMerger::get_bundle_start(BundleIndex bundle) const {
  return bundle == bundle_ends_.get_first() ? progress_.slowest_positions : bundle_ends_[bundle - 1];
}

void OutputMerger::prefetch_next_bundle(const TrackBuffers& buffers) const {
  if (bundle_ends_.empty()) return;
  prefetch_elements(config_.outputs);
  for (const Source source : all_sources) {
    buffers.prefetch_positions(source, progress_.slowest_positions[source], bundle_ends_.front()[source]);
  }
}

void OutputMerger::plan_bundles(const TrackBuffers& buffers, const InputState& input) {
  keeps_references_ = input.keeps_references;
  if (final_bundle_ || progress_.is_finished) return;
  // Until the first frame, the buffers hold only its references.
  if (!input.sources.video.last_timestamp)
    progress_.slowest_positions.video = buffers.get_units().video.get_end();
  const PerSource<SourceTime> gap_until{input.sources.video.gap_until, input.sources.audio.gap_until};
  while (const auto end =
             find_bundle_end(buffers.get_units(), get_bundle_start(bundle_ends_.get_end()), gap_until)) {
    bundle_ends_.push_back(*end);
  }
  if (input.is_ended) {
    final_bundle_ = bundle_ends_.get_end();
    bundle_ends_.push_back(get_bundle_start(*final_bundle_));
  }
}

bool OutputMerger::is_releasable(const TrackBuffers& buffers, size_t output_index) const {
  const BundleIndex bundle = progress_.outputs[output_index].next_bundle;
  if (!bundle_ends_.contains(bundle)) return false;
  const OutputConfig& output = config_.outputs[output_index];
  const PerSource<Position> end = bundle_ends_[bundle];
  if (buffers.get_watermark(video_track) < end.video ||
      buffers.get_watermark(output.audio_track) < end.audio) {
    return false;
  }
  const bool waits_for_captions = std::ranges::count(progress_.caption_waiting_outputs, output_index) != 0;
  return (bundle != final_bundle_ && !waits_for_captions) || !output.caption_track ||
         buffers.get_watermark(*output.caption_track) >= end.audio;
}

void OutputMerger::release_bundles(const TrackBuffers& buffers, std::vector<Release>& releases) {
  // Usually every output waits for the same frame.
  if (bundle_ends_.empty() || buffers.get_watermark(video_track) < bundle_ends_.front().video) return;

  for (size_t output_index = 0; output_index < progress_.outputs.size(); ++output_index) {
    while (is_releasable(buffers, output_index)) {
      if (progress_.outputs[output_index].next_bundle == fastest_bundle_) {
        VideoRelease video = build_video(buffers, fastest_bundle_++);
        if (video.video.frames.empty()) video.held_picture = build_held_picture(buffers, video.bundle);
        if (video.bundle == referencing_bundle_ && !video.is_join_point)
          video.references = list_decoded_frames(buffers, get_bundle_start(video.bundle).video);
        describe_arrival(buffers, video);
        if (video.is_join_point) repeat_caption_losses(buffers, video);
        take_due_losses(video);
        if (video.is_join_point) progress_.last_join_bundle = video.bundle;
        releases.emplace_back(std::move(video));
      }
      AudioRelease audio = build_audio(buffers, output_index);
      if (may_exceed_bundle_size(audio.audio))
        limit_bundle_size(audio.audio, build_video(buffers, audio.bundle).video);
      releases.emplace_back(std::move(audio));
    }
  }

  const BundleIndex slowest = std::ranges::min(progress_.outputs, {}, &OutputCursor::next_bundle).next_bundle;
  if (slowest == get_slowest_bundle()) return;
  progress_.slowest_time = get_bundle_time(buffers, slowest - 1);
  progress_.slowest_positions = bundle_ends_[slowest - 1];
  bundle_ends_.drop_before(slowest);
  if (final_bundle_ && slowest > *final_bundle_) {
    progress_.is_finished = true;
    releases.emplace_back(EndRelease{});
  }
}

SourceTime OutputMerger::get_bundle_time(const TrackBuffers& buffers, BundleIndex bundle) const {
  const PerSource<Position> start = get_bundle_start(bundle);
  for (const Source source : all_sources) {
    if (start[source] < bundle_ends_[bundle][source])
      return buffers.get_units()[source][start[source]].unit.timestamp;
  }
  return progress_.slowest_time;
}

VideoRelease OutputMerger::build_video(const TrackBuffers& buffers, BundleIndex bundle) const {
  VideoRelease release{.bundle = bundle, .timestamp = get_bundle_time(buffers, bundle)};
  const Position position = get_bundle_start(bundle).video;
  const bool is_restart = position == progress_.restart_position;
  if (position == bundle_ends_[bundle].video) {
    // Once the buffers hold no earlier frame, the next one is a keyframe.
    release.is_join_point = is_restart || position == buffers.get_first_frame();
    return release;
  }

  OutputUnit frame = buffers.get_output(video_track, position);
  release.is_private = is_private_frame(config_, frame);
  release.video.frames = buffers.list_reference_frames(position, is_restart);
  release.video.frames.push_back(std::move(frame));
  release.is_join_point = release.video.frames.front().unit.has_flag(unit_flags::keyframe);
  return release;
}

// Captions lag their audio, so those of a viewer that joins after a lost range can start before it.
void OutputMerger::repeat_caption_losses(const TrackBuffers& buffers, VideoRelease& release) {
  if (progress_.caption_losses.empty()) return;
  const auto& packets = buffers.get_units().audio;
  SourceTime next_caption_time = SourceTime::max();
  for (size_t index = 0; index < progress_.outputs.size(); ++index) {
    const Position position = progress_.outputs[index].next_caption;
    if (config_.outputs[index].caption_track && position < packets.get_end())
      next_caption_time = std::min(next_caption_time, packets[position].unit.timestamp);
  }
  std::erase_if(progress_.caption_losses,
                [&](const LostRange& range) { return range.first_timestamp <= next_caption_time; });
  release.losses = progress_.caption_losses;
}

void OutputMerger::take_due_losses(VideoRelease& release) {
  std::erase_if(progress_.pending_losses, [&](const LostRange& range) {
    // A bundle's audio can be up to max_skew ahead of its timestamp.
    const bool is_due =
        range.first_timestamp <= release.timestamp + max_skew || release.bundle == final_bundle_;
    if (is_due) release.losses.push_back(range);
    if (is_due && range.source == Source::audio) progress_.caption_losses.push_back(range);
    return is_due;
  });
}

void OutputMerger::describe_arrival(const TrackBuffers& buffers, VideoRelease& release) const {
  const PerSource<Position> start = get_bundle_start(release.bundle);
  const PerSource<Position> end = bundle_ends_[release.bundle];
  const auto& [frames, packets] = buffers.get_units();
  if (start.video < end.video) release.arrivals.video = frames[start.video].arrival;
  // A bundle without audio may carry the captions of earlier packets.
  if (end.audio > packets.get_first()) {
    release.arrivals.audio = packets[end.audio - 1].arrival;
    release.last_packet_timestamp = packets[end.audio - 1].unit.timestamp;
  }
  // A slide lasts until the next one only if no audio shows the time in between.
  const Source source = start.audio < end.audio ? Source::audio : Source::video;
  for (Position position = start[source]; position < end[source]; ++position) {
    release.duration += std::max(buffers.get_units()[source][position].unit.get_duration(),
                                 config_.request.rates[source].unit_interval);
  }
}

BundleVideo OutputMerger::build_held_picture(const TrackBuffers& buffers, BundleIndex bundle) const {
  const PerSource<Position> start = get_bundle_start(bundle);
  if (config_.request.format != MediaFormat::h264_aac || !keeps_references_ ||
      start.video <= buffers.get_first_frame() || start.audio == bundle_ends_[bundle].audio)
    return {};
  const Unit& packet = buffers.get_units().audio[start.audio].unit;
  const auto packet_count =
      std::max<int64_t>(held_picture_interval / std::max<Duration>(packet.get_duration(), 1ms), 1);
  if (to_integer(start.audio) % packet_count != 0 ||
      packet.timestamp - buffers.get_units().video[start.video - 1].unit.timestamp < held_picture_interval)
    return {};

  BundleVideo picture = list_decoded_frames(buffers, start.video);
  size_t size = 0;
  for (const OutputUnit& frame : picture.frames) size += frame.unit.payload.size();
  const bool is_too_large = picture.frames.size() > max_held_frame_count || size > max_held_picture_size;
  return is_too_large ? BundleVideo{} : std::move(picture);
}

BundleVideo OutputMerger::list_decoded_frames(const TrackBuffers& buffers, Position end) const {
  BundleVideo video;
  std::vector<OutputUnit>& frames = video.frames;
  for (Position position = end; frames.empty() || !frames.back().unit.has_flag(unit_flags::keyframe);) {
    if (position <= buffers.get_first_frame()) return {};
    // The references before a log's first frame have no output of their own.
    if (buffers.get_units().video[--position].unit.has_flag(unit_flags::decode_only)) return {};
    if (is_private_frame(config_, frames.emplace_back(buffers.get_output(video_track, position)))) return {};
    const std::vector<OutputUnit> references = buffers.list_reference_frames(position, false);
    frames.insert(frames.end(), references.rbegin(), references.rend());
  }
  std::ranges::reverse(frames);
  for (OutputUnit& frame : frames) frame.unit.flags |= unit_flags::decode_only;
  return video;
}

AudioRelease OutputMerger::build_audio(const TrackBuffers& buffers, size_t output_index) {
  const OutputConfig& output = config_.outputs[output_index];
  OutputCursor& cursor = progress_.outputs[output_index];
  AudioRelease release{.bundle = cursor.next_bundle++, .output_index = static_cast<uint8_t>(output_index)};
  const Position start = get_bundle_start(release.bundle).audio;
  const Position end = bundle_ends_[release.bundle].audio;
  release.audio.packets.reserve(end - start);
  for (Position position = start; position < end; ++position) {
    release.audio.packets.push_back(get_public_output(config_, buffers, output.audio_track, position));
  }

  if (!output.caption_track) {
    cursor.next_caption = end;
    return release;
  }
  const Position caption_end = std::min(end, buffers.get_watermark(*output.caption_track));
  for (; cursor.next_caption < caption_end; ++cursor.next_caption) {
    const DecisionRecord& decision = buffers.get_decision(*output.caption_track, cursor.next_caption);
    const bool is_fallback = decision.fallback_reason != FallbackReason::none;
    if (!is_fallback && decision.payload.empty()) continue;
    release.audio.captions.reserve(caption_end - cursor.next_caption);
    OutputUnit& caption = release.audio.captions.emplace_back(
        get_public_output(config_, buffers, *output.caption_track, cursor.next_caption));
    // The stage's input is audio, which is no substitute for text.
    if (is_fallback) remove_payload(caption.unit);
  }
  return release;
}

}  // namespace tracksplit
