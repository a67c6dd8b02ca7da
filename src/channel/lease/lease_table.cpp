#include "channel/lease/lease_table.h"

#include <bit>

namespace tracksplit {
namespace {

/// Returns the source time from the unit at `position` to the latest one.
Duration get_pending_span(const SlidingWindow<LoggedUnit, Position>& units, Position position) {
  if (!units.contains(position)) return 0us;
  return units[units.get_end() - 1].unit.timestamp - units[position].unit.timestamp;
}

/// Returns how far the audio has advanced since the only undecided frame, which no later frame dates. A short
/// distance is the usual skew of the sources, and counts as zero.
Duration estimate_slide_age(const MergeState& state) {
  const auto& frames = state.get_buffers().get_units().video;
  const Position position = state.get_buffers().get_min_watermark(Source::video);
  const std::optional<SourceTime> audio_time = state.get_input().sources.audio.last_timestamp;
  // The first frame may have the shorter deadline of Track::mark_continuation.
  if (position == Position{} || position + 1 != frames.get_end() || !audio_time) return 0us;
  const Duration age = *audio_time - frames[position].unit.timestamp;
  return age > LeaseTiming::max_replay_time ? age : 0us;
}

}  // namespace

LeaseTable::LeaseTable(const LeaseEnvironment& environment, ChannelId channel, Term term,
                       const MergeState& state, Instant now)
    : paced_watermark_(state.get_buffers().get_watermark(video_track)),
      inherited_index_(state.get_next_index() - 1),
      context_{environment, channel, state, {.term = term}, {}, tracks_} {
  const TrackBuffers& buffers = state.get_buffers();
  const ChannelConfig& config = state.get_config();
  context_.last_admission_time = now;
  tracks_.reserve(config.tracks.size());
  for (size_t index = 0; index < config.tracks.size(); ++index) {
    const TrackConfig& track = config.tracks[index];
    tracks_.emplace_back(context_, index,
                         get_pending_span(buffers.get_units()[track.source], buffers.get_watermark(index)),
                         now);
    const TrackSet reader = TrackSet{1} << index;
    if (track.analyser) {
      for (size_t lane = 0; lane < config.tracks[*track.analyser].get_lane().count; ++lane)
        downstream_tracks_[*track.analyser + lane] |= reader;
    } else {
      (track.input ? downstream_tracks_[*track.input] : source_readers_[track.source]) |= reader;
    }
  }
  pending_tracks_ = get_all_tracks();
  if (context_.follows_cut()) std::ranges::for_each(tracks_, &Track::mark_continuation);
  update_path_latencies();

  // The log does not say when the previous leader admitted a unit, so its age is estimated from its distance
  // to the latest unit in source time. If its deadline started now instead, a processor failure during the
  // election would stall the output for the stage's whole latency. The age is limited so that each track that
  // waits for the unit keeps a full failover budget.
  for (const Source source : all_sources) {
    const auto& units = buffers.get_units()[source];
    auto& times = context_.admission_times[source] =
        SlidingWindow<Instant, Position>(buffers.get_min_watermark(source));
    while (times.get_end() < units.get_end()) {
      Duration age = get_pending_span(units, times.get_end());
      if (source == Source::video) age = std::max(age, estimate_slide_age(state));
      for (size_t index = 0; index < tracks_.size(); ++index) {
        if (config.tracks[index].source != source || buffers.get_watermark(index) > times.get_end()) continue;
        age = std::min(age, tracks_[index].get_declared_delay());
      }
      times.push_back(now - age);
    }
  }
  for (Track& track : tracks_) track.limit_inherited_delay(now);
}

void LeaseTable::prefetch_tracks(TrackSet tracks, size_t depth) const {
  for (; tracks != 0; tracks &= tracks - 1) {
    const auto index = static_cast<TrackIndex>(std::countr_zero(tracks));
    const Track& track = tracks_[index];
    if (depth == 0) {
      prefetch_object(track);
    } else if (track.get_holder() != nullptr && depth == 1) {
      prefetch_object(*track.get_holder());
      context_.state.get_buffers().prefetch_track(index);
    } else if (track.get_holder() != nullptr) {
      track.get_holder()->prefetch_members();
    }
  }
}

std::optional<Source> LeaseTable::find_exhausted_pool() const {
  for (size_t index = 0; index < tracks_.size(); ++index) {
    if (tracks_[index].is_new() && tracks_[index].get_fallback_reason() == FallbackReason::no_processor) {
      return context_.state.get_config().tracks[index].source;
    }
  }
  return std::nullopt;
}

std::optional<ParameterResult> LeaseTable::find_parameter_result() const {
  const ParameterChange& change = context_.state.get_config().parameter_change;
  bool is_applied = change.is_pending();
  for (const TrackIndex index : change.tracks) {
    std::optional<ParameterResult> result = tracks_.at(index).find_parameter_result();
    if (result && result->error) return result;
    is_applied = is_applied && result;
  }
  return is_applied ? std::optional(ParameterResult{change.version}) : std::nullopt;
}

void LeaseTable::handle_disconnect(NodeId processor, Instant now) {
  for (Track& track : tracks_) track.handle_disconnect(processor, now);
  pending_tracks_ = get_all_tracks();
}

void LeaseTable::update_video_pace(Instant now) {
  const TrackBuffers& buffers = context_.state.get_buffers();
  const Position watermark = buffers.get_watermark(video_track);
  if (std::exchange(paced_watermark_, watermark) == watermark) return;
  const auto& frames = buffers.get_units().video;
  if (frames.contains(watermark - 1)) video_pace_.add_decision(frames[watermark - 1].unit.timestamp, now);
}

void LeaseTable::update_path_latencies() {
  const std::vector<TrackConfig>& configs = context_.state.get_config().tracks;
  path_latencies_.assign(tracks_.size(), 0us);
  // A track's readers have higher indexes, so their paths are complete before its own.
  for (size_t index = tracks_.size(); index-- > 0;) {
    path_latencies_[index] += tracks_[index].get_peak_latency();
    if (const std::optional<TrackIndex> input = configs[index].input)
      path_latencies_[*input] = std::max(path_latencies_[*input], path_latencies_[index]);
  }
}

bool LeaseTable::can_batch_input(TrackIndex index) const {
  const ChannelConfig& config = context_.state.get_config();
  const Track& track = tracks_[index];
  if (config.tracks[index].source != Source::audio || track.get_state() != TrackState::serving ||
      !track.get_holder()->is_ready()) {
    return false;
  }
  const TrackBuffers& buffers = context_.state.get_buffers();
  const auto& packets = buffers.get_units().audio;
  const Position position = track.get_holder()->get_next_position();
  if (position >= buffers.get_input_end(index) || !packets.contains(position)) return false;
  // The frame that owns a packet starts at most half of its duration earlier.
  const std::optional<Instant> release_time = video_pace_.predict_decision_time(
      packets[position].unit.timestamp - config.request.rates.video.unit_interval / 2);
  return release_time && batch_time_ + path_latencies_[index] + LeaseTiming::min_audio_lead <= *release_time;
}

bool LeaseTable::scatter_units(Instant now, Instant next_batch_time) {
  update_video_pace(now);
  if (batched_tracks_ == 0) batch_time_ = next_batch_time;
  if (now >= batch_time_) pending_tracks_ |= batched_tracks_;
  for (const Source source : all_sources) {
    auto& times = context_.admission_times[source];
    while (times.get_end() < context_.state.get_buffers().get_units()[source].get_end()) {
      times.push_back(now);
      context_.last_admission_time = now;
      pending_tracks_ |= source_readers_[source];
    }
  }
  for (TrackSet tracks = pending_tracks_; tracks != 0; tracks &= tracks - 1) {
    const int index = std::countr_zero(tracks);
    const TrackSet track = TrackSet{1} << index;
    const bool is_batched = now < batch_time_ && can_batch_input(index);
    batched_tracks_ = is_batched ? batched_tracks_ | track : batched_tracks_ & ~track;
    if (is_batched || tracks_[index].send_input(now)) pending_tracks_ &= ~track;
    if (index == video_track) hedge_time_ = tracks_[index].get_hedge_time();
  }
  return pending_tracks_ == 0;
}

void LeaseTable::handle_tick(LogIndex commit_index, Instant now) {
  context_.is_term_committed = commit_index >= inherited_index_;
  if (commit_index >= awaited_commit_index_) {
    for (Track& track : tracks_) track.advance_committed_end();
    awaited_commit_index_ = context_.state.get_next_index() - 1;
  }
  const std::vector<TrackConfig>& configs = context_.state.get_config().tracks;
  for (size_t index = configs.size() - 1; const std::optional<Lane> lane = configs[index].lane; --index)
    tracks_[index].adopt_first_delay(tracks_[index - lane->index + (lane->index + 1) % lane->count]);
  for (Track& track : tracks_) track.handle_tick(now);
  update_path_latencies();
  pending_tracks_ = get_all_tracks();
  for (const Source source : all_sources) {
    context_.admission_times[source].drop_before(context_.state.get_buffers().get_min_watermark(source));
  }
}

PerSource<std::optional<SourceTime>> LeaseTable::find_obsolete_end(std::optional<SourceTime> released_time,
                                                                   SourceTime last_timestamp) const {
  const ChannelConfig& config = context_.state.get_config();
  const TrackBuffers& buffers = context_.state.get_buffers();
  Duration output_delay = tracks_[video_track].get_declared_delay();
  Duration caption_delay{};
  for (const OutputConfig& output : config.outputs) {
    output_delay = std::max(output_delay, tracks_[output.audio_track].get_declared_delay());
    if (output.caption_track)
      caption_delay = std::max(caption_delay, tracks_[*output.caption_track].get_declared_delay());
  }
  // The last bundles may not have reached the edges. A playout delay leaves time to process more.
  const SourceTime video_end = released_time.value_or(last_timestamp - output_delay) -
                               context_.timing.links.get_retry_delay() - config.request.playout_delay / 2;
  // Captions may follow their bundle.
  PerSource<std::optional<SourceTime>> ends{video_end,
                                            video_end - std::max(caption_delay - output_delay, 0us)};
  for (const Source source : all_sources) {
    const Position watermark = buffers.get_min_watermark(source);
    const auto& units = buffers.get_units()[source];
    if (!units.contains(watermark) ||
        units[watermark].unit.timestamp + LeaseTiming::max_replay_time >= ends[source])
      ends[source].reset();
  }
  // The lost log may have processed its frames under stricter parameters, so they are withheld instead.
  const auto has_changed_parameters = [](const TrackConfig& track) {
    return track.source == Source::video && track.stage.parameters_version != 0;
  };
  if (config.tracks[video_track].stage.privacy && std::ranges::any_of(config.tracks, has_changed_parameters))
    ends.video = std::max(released_time.value_or(SourceTime::min()),
                          last_timestamp - tracks_[video_track].get_declared_delay());
  return ends;
}

void LeaseTable::detach_leases() {
  for (Track& track : tracks_) track.detach_leases();
}

}  // namespace tracksplit
