#include "media/recording/recording_packager.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/checksum.h"
#include "media/hls/date_ranges.h"
#include "media/hls/output_renditions.h"

namespace tracksplit {
namespace {

constexpr Duration shortened_pause = 1s;
/// Together with max_pause, it stays below the longest gap that a Rendition fills.
constexpr Duration max_output_lead = 15s;
constexpr Duration checkpoint_interval = 1s;
/// A segment that ends at most this long after the recording has been recorded.
constexpr Duration time_tolerance = 1ms;
constexpr Duration min_gap_duration = 100ms;
/// A longer range includes the jump of the timestamps at which a restarted encoder continues after a cut, and
/// its actual duration is unknown.
constexpr Duration max_loss_duration = 24h;
/// Only for a publisher whose timestamps keep jumping.
constexpr size_t max_shift_count = 256;

void shift_bundle(Bundle& bundle, Duration offset) {
  for (auto* units : {&bundle.video.frames, &bundle.audio.packets, &bundle.audio.captions}) {
    for (OutputUnit& unit : *units) unit.unit.timestamp += offset;
  }
  for (Cue& cue : bundle.cues) cue.timestamp += offset;
  if (!bundle.timeline) return;
  for (Cue& cue : bundle.timeline->current_cues) cue.timestamp += offset;
  if (bundle.timeline->unix_offset) *bundle.timeline->unix_offset -= offset;
}

/// Starts black video and silence.
Bundle make_filler_bundle(Duration time, std::optional<Duration> unix_offset) {
  const Unit frame{
      .flags = unit_flags::withheld, .timestamp = SourceTime(time - to_media_time({})), .duration_us = 1000};
  Bundle bundle{.video = {.frames = {{.unit = frame}}}};
  bundle.timeline = TimelineState{.unix_offset = unix_offset};
  return bundle;
}

}  // namespace

RecordingPackager::RecordingPackager(IndexEntry& entry, FeedDescription description)
    : entry_(entry), description_(std::move(description)), outputs_(description_.languages.size()) {
  // The renditions number their bundles from zero.
  FeedDescription origin = description_;
  origin.first_bundle = 0;
  for (const std::string_view name : video_names) {
    if (videos_.empty() || entry_.find_track(name) != nullptr)
      add_video_rendition(Rendition(make_video_packager(load_cmaf_muxer()), 0));
  }
  for (size_t index = 0; index < outputs_.size(); ++index) {
    for (NamedRendition& named : make_output_renditions(origin, index, 0)) {
      outputs_[index].renditions.push_back(renditions_.size());
      renditions_.push_back(std::move(named));
    }
  }
  for (NamedRendition& named : renditions_) {
    if (const RecordedTrack* track = entry_.find_track(named.name))
      named.rendition.set_split_time(track->end);
  }
}

void RecordingPackager::add_bundle(size_t output_index, PositionedBundle next) {
  Output& output = outputs_[output_index];
  for (const Source source : all_sources) {
    const auto& units = source == Source::video ? next.bundle.video.frames : next.bundle.audio.packets;
    if (units.empty()) continue;
    const Unit& last = units.back().unit;
    Duration& end = output.received_ends[source];
    end = std::max(end, to_media_time(last.timestamp) + last.get_duration());
  }
  package_bundles(output_index, output.references.add_bundle(std::move(next)));
}

void RecordingPackager::package_bundles(size_t output_index, std::vector<PositionedBundle> bundles) {
  for (PositionedBundle& next : bundles) package_bundle(output_index, next.position, std::move(next.bundle));
}

void RecordingPackager::package_bundle(size_t output_index, const ReadPosition& position, Bundle bundle) {
  Output& output = outputs_[output_index];
  const std::optional<MediaSpan> span = get_media_span(bundle);
  if (bundle.timeline) output.timeline = *bundle.timeline;
  if (!output.end) {
    // A splice can start with bundles that have only a loss notice and metadata.
    std::ranges::move(std::exchange(bundle.cues, {}), std::back_inserter(output.early_cues));
    if (!span) return;
    bundle.cues = std::move(output.early_cues);
  }
  const Duration offset = span ? choose_offset(span->start) : output.offset;
  // The time of day is sent only when it changes, and a shift changes it too.
  if (std::exchange(output.offset, offset) != offset || !output.end) bundle.timeline = output.timeline;
  for (const Cue& cue : bundle.cues) output.timeline.add_cue(cue);
  shift_bundle(bundle, offset);
  if (span) {
    const Duration time = span->start + offset;
    if (!output.end) start_output(output_index, position, time, offset);
    output.end = span->end + offset;
    if (!bundle.video.frames.empty()) output.last_frame_time = time;
    const bool is_independent =
        bundle.video.is_independent() || output.last_frame_time + max_picture_hold + 1s < time;
    if (is_independent &&
        (output.checkpoints.empty() || time - output.checkpoints.back().time >= checkpoint_interval))
      output.checkpoints.push_back({position, time});
  }
  if (output_index == 0) {
    if (output.end > get_recorded_end(0)) {
      std::erase_if(bundle.cues, [this](const Cue& cue) {
        return std::ranges::count(entry_.recent_cues, RecordedCue{cue.id, cue.timestamp}) != 0;
      });
    }
    std::vector<Bundle> videos = split_video(bundle, videos_.size());
    while (videos_.size() < videos.size()) add_video_rendition(renditions_[videos_.back()].rendition);
    for (size_t index = 0; index < videos.size(); ++index)
      add_to_rendition(videos_[index], std::move(videos[index]));
  }
  for (const size_t index : output.renditions) add_to_rendition(index, bundle);
  collect_segments(output_index);
}

void RecordingPackager::add_loss(const UnitsLost& loss) {
  // A range can include received units, and is unbounded below after a takeover without a surviving log.
  const Duration offset = entry_.shifts.empty() ? 0us : entry_.shifts.back().offset;
  const Duration recorded_end = std::max(get_recorded_end(0) - offset, to_media_time({}));
  MediaSpan missing{Duration::max(), Duration::min()};
  for (const LostRange& range : loss.ranges) {
    const Duration start = std::max(
        {to_media_time(range.first_timestamp), outputs_.front().received_ends[range.source], recorded_end});
    const Duration end = to_media_time(range.end_timestamp);
    if (end - start > Rendition::max_absorbed_gap)
      missing = {std::min(missing.start, start), std::max(missing.end, end)};
  }
  // The ranges of video and audio may come in separate messages.
  if (missing.start >= missing.end || missing.start < entry_.last_gap_time) return;
  const Duration duration = missing.end - missing.start;
  add_gap(missing.end, duration > max_loss_duration ? shortened_pause : duration, "lost");
}

void RecordingPackager::finish_output(size_t output_index) {
  package_bundles(output_index, outputs_[output_index].references.take_bundles());
  outputs_[output_index].is_finished = true;
  for (const size_t index : list_renditions(output_index)) renditions_[index].rendition.finish();
  collect_segments(output_index);
}

bool RecordingPackager::needs_bundle(size_t output_index) const {
  const Output& output = outputs_[output_index];
  return !output.is_finished && std::ranges::none_of(outputs_, [&](const Output& other) {
    return !other.is_finished && output.end && other.end && *output.end - *other.end > max_output_lead;
  });
}

bool RecordingPackager::has_segment_of_each_output() const {
  return std::ranges::all_of(outputs_, &Output::has_new_segment);
}

void RecordingPackager::start_entry() {
  for (Output& output : outputs_) output.has_new_segment = false;
}

std::vector<size_t> RecordingPackager::list_renditions(size_t output_index) const {
  std::vector<size_t> indices = outputs_[output_index].renditions;
  if (output_index == 0) indices.insert(indices.end(), videos_.begin(), videos_.end());
  return indices;
}

Duration RecordingPackager::get_recorded_end(size_t rendition_index) const {
  const RecordedTrack* track = entry_.find_track(renditions_[rendition_index].name);
  return track != nullptr ? track->end : 0us;
}

// The first output that reaches a jump chooses the shift, so all outputs stay in sync.
Duration RecordingPackager::choose_offset(Duration time) {
  std::vector<TimeShift>& shifts = entry_.shifts;
  const auto next = std::ranges::upper_bound(shifts, time, {}, &TimeShift::first_time);
  const Duration offset = next == shifts.begin() ? 0us : (next - 1)->offset;
  if (next != shifts.end()) return offset;
  Duration end{};
  for (const RecordedTrack& track : entry_.tracks) end = std::max(end, track.end);
  for (const Output& output : outputs_) end = std::max(end, output.end.value_or(0us));
  const bool is_jump = end > 0us && time + offset - end > max_pause;
  if (!is_jump && (end > 0us || time + offset >= shortened_pause)) return offset;
  if (shifts.size() == max_shift_count) shifts.erase(shifts.begin());
  return shifts.emplace_back(TimeShift{time - shortened_pause / 2, end + shortened_pause - time}).offset;
}

void RecordingPackager::add_gap(Duration time, Duration duration, std::string_view cause) {
  if (time <= entry_.last_gap_time) return;
  entry_.last_gap_time = time;
  ++entry_.summary.gap_count;
  entry_.summary.gap_duration += duration;
  unmarked_gaps_.emplace_back(cause, duration);
}

void RecordingPackager::start_output(size_t output_index, const ReadPosition& position, Duration time,
                                     Duration offset) {
  std::optional<Duration> unix_offset = outputs_[output_index].timeline.unix_offset;
  if (unix_offset) *unix_offset -= offset;
  for (const size_t index : list_renditions(output_index)) {
    const Duration end = get_recorded_end(index);
    if (end > 0us && time > end + time_tolerance)
      add_to_rendition(index, make_filler_bundle(end, unix_offset));
  }
  if (output_index != 0) return;
  const Duration end = get_recorded_end(0);
  const bool has_skipped = position.cursor.next_bundle != 0 && position.last_timestamps == TrackTimestamps{};
  if (!has_skipped || time < end + min_gap_duration) return;
  // The shift that shortens this gap does not apply to the recording's end.
  const auto shift = std::find_if(entry_.shifts.rbegin(), entry_.shifts.rend(), [&](const TimeShift& other) {
    return other.first_time + other.offset < end;
  });
  const Duration broadcast_end = end - (shift == entry_.shifts.rend() ? 0us : shift->offset);
  add_gap(time - offset, end > 0us ? time - offset - broadcast_end : 0us, "expired");
}

void RecordingPackager::add_video_rendition(Rendition rendition) {
  const std::string name(video_names[videos_.size()]);
  videos_.push_back(renditions_.size());
  renditions_.push_back({NamedRendition::Kind::video, name, "", std::move(rendition)});
}

void RecordingPackager::add_to_rendition(size_t index, Bundle bundle) {
  Rendition& rendition = renditions_[index].rendition;
  bundle.index = rendition.get_next_index();
  rendition.extend_gap_budget(max_pause + max_output_lead);
  rendition.add_bundle(std::move(bundle));
}

void RecordingPackager::collect_segments(size_t output_index) {
  bool has_complete_segment = false;
  for (const size_t index : list_renditions(output_index)) {
    Rendition& rendition = renditions_[index].rendition;
    for (const Rendition::Segment& segment : rendition.get_segments()) {
      // The segment before a split can end up to half a frame after the recorded end.
      const Duration recorded_end = get_recorded_end(index);
      const bool is_recorded = segment.parts.back().span.end <= recorded_end + time_tolerance ||
                               segment.parts.front().span.start < recorded_end - Rendition::max_absorbed_gap;
      if (!segment.is_complete || is_recorded) continue;
      add_segment(index, segment);
      has_complete_segment = true;
    }
    rendition.remove_segments_before(UINT64_MAX);
  }
  if (!has_complete_segment) return;
  outputs_[output_index].has_new_segment = true;
  update_checkpoint(output_index);
  update_multivariant_playlist();
}

void RecordingPackager::add_segment(size_t rendition_index, const Rendition::Segment& segment) {
  const std::string& name = renditions_[rendition_index].name;
  const Duration start = segment.parts.front().span.start;
  RecordedSegment recorded{.start = start,
                           .duration = segment.get_duration(),
                           .header_id = segment.header_id,
                           .is_independent = segment.parts.front().content.is_independent,
                           .date = format_date(segment, start)};
  ByteQueue content;
  if (is_caption_track(name)) content.append(caption_header.data(), caption_header.size());
  for (const Rendition::Part& part : segment.parts) {
    content.append(part.content.data);
    recorded.mark_ranges += write_mark_ranges(name, segment, part);
  }
  if (rendition_index == 0) {
    recorded.cue_ranges = write_cue_ranges(segment);
    for (const Cue& cue : segment.cues) {
      if (entry_.recent_cues.size() == max_recent_cue_count)
        entry_.recent_cues.erase(entry_.recent_cues.begin());
      entry_.recent_cues.push_back({cue.id, cue.timestamp});
    }
    for (const auto& [cause, duration] : std::exchange(unmarked_gaps_, {})) {
      recorded.mark_ranges += fmt::format(
          "#EXT-X-DATERANGE:ID=\"gap-{}-{}\",CLASS=\"tracksplit.gap\",START-DATE=\"{}\",X-CAUSE=\"{}\","
          "X-MISSING-SECONDS={:.3f}\n",
          start.count(), recorded.mark_ranges.size(), recorded.date, cause, to_seconds(duration));
    }
    entry_.summary.duration += recorded.duration;
  }
  const Bytes bytes = content.take_all();
  recorded.checksum = compute_checksum(bytes);
  entry_.summary.size += bytes.size();
  if (!is_caption_track(name) && std::exchange(header_ids_[name], segment.header_id) != segment.header_id)
    files_.push_back(
        {name + '/' + format_header_name(segment.header_id), segment.parts.front().content.header});
  files_.push_back({name + '/' + format_segment_name(name, recorded), bytes});

  auto track = std::ranges::find(entry_.tracks, name, &RecordedTrack::name);
  if (track == entry_.tracks.end()) track = entry_.tracks.insert(track, {name});
  track->end = recorded.get_end();
  track->segments.push_back(std::move(recorded));
}

void RecordingPackager::update_checkpoint(size_t output_index) {
  Duration end = Duration::max();
  for (const size_t index : list_renditions(output_index)) end = std::min(end, get_recorded_end(index));
  std::deque<Checkpoint>& checkpoints = outputs_[output_index].checkpoints;
  for (; !checkpoints.empty() && checkpoints.front().time + Packager::max_memory <= end;
       checkpoints.pop_front())
    entry_.checkpoints[output_index] = checkpoints.front().position;
}

void RecordingPackager::update_multivariant_playlist() {
  const auto is_recorded = [this](const NamedRendition& named) {
    return entry_.find_track(named.name) != nullptr && !named.rendition.get_segments().empty();
  };
  const bool is_current = std::ranges::all_of(renditions_, [this](const NamedRendition& named) {
    return named.kind != NamedRendition::Kind::video ||
           entry_.multivariant_playlist.find(named.name + '/') != std::string::npos;
  });
  if (!is_current && std::ranges::all_of(renditions_, is_recorded))
    entry_.multivariant_playlist = write_multivariant_playlist("", description_.source_language, renditions_);
}

}  // namespace tracksplit
