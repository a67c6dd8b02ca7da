#include "channel/merge/merge_state.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// About one second, which bounds the entries that a new leader must apply in full.
constexpr BundleIndex checkpoint_bundle_interval = 32;
constexpr uint64_t max_checkpoint_entry_interval = 4096;
constexpr size_t max_cut_count = 64;
constexpr size_t max_loss_count = 16;

ChannelSnapshot create_initial_snapshot(const ChannelConfig& config) {
  ChannelSnapshot snapshot{.leases = std::vector<TrackLease>(config.tracks.size())};
  for (const Source source : all_sources) {
    if (!config.request.rates[source].is_present())
      snapshot.input.sources[source].gap_until = SourceTime::max();
  }
  return snapshot;
}

}  // namespace

void DeferredFrames::apply_record(LogIndex index, const FramePayloadsRecord& record) {
  if (first_index == LogIndex{}) first_index = index;
  last_index = index;
  restored_end = record.end_timestamp;
  is_pending = !record.is_last;
}

void TakeoverHistory::apply_record(const GenerationRecord& record) {
  is_last_lossless = record.is_lossless;
  if (record.is_lossless) return;
  cuts.push_back(record.cut);
  if (cuts.size() <= max_cut_count) return;
  // The cursors of generation zero must still respect the forgotten cut.
  cuts[1].shared_bundle_ends.resize(
      std::min(cuts[0].shared_bundle_ends.size(), cuts[1].shared_bundle_ends.size()));
  for (size_t output = 0; BundleIndex & end : cuts[1].shared_bundle_ends)
    end = std::min(end, cuts[0].shared_bundle_ends[output++]);
  cuts.erase(cuts.begin());
}

void TakeoverHistory::apply_record(const LossRecord& record) {
  losses.insert(losses.end(), record.ranges.begin(), record.ranges.end());
  if (losses.size() > max_loss_count) losses.erase(losses.begin(), losses.end() - max_loss_count);
}

MergeState::MergeState(const ChannelConfig& config)
    : MergeState(config, LogIndex{1}, LogIndex{}, create_initial_snapshot(config)) {}

MergeState::MergeState(const ChannelConfig& config, LogIndex checkpoint_index,
                       const CheckpointRecord& checkpoint)
    : MergeState(config, checkpoint.replay_from, checkpoint_index,
                 decode<ChannelSnapshot>(checkpoint.snapshot)) {}

MergeState::MergeState(const ChannelConfig& config, LogIndex first_index, LogIndex checkpoint_index,
                       ChannelSnapshot snapshot)
    : config_(config),
      input_(std::move(snapshot.input)),
      buffers_(config, snapshot.first_positions, snapshot.history_frame_count),
      outputs_(config, std::move(snapshot.outputs)),
      leases_(std::move(snapshot.leases)),
      takeovers_(std::move(snapshot.takeovers)),
      cues_(std::move(snapshot.cues)),
      next_index_(first_index),
      checkpoint_index_(checkpoint_index),
      checkpoint_bundle_(outputs_.get_slowest_bundle()) {
  const bool is_real_media = config.request.format == MediaFormat::h264_aac;
  if (snapshot.has_retained_frames) {
    frame_loader_.emplace();
    retained_end_ = get_outputs().slowest_positions.video;
  }
  for (size_t track = 0; track < config.tracks.size(); ++track) {
    if (config.tracks[track].source == Source::audio &&
        (is_real_media || config.tracks[track].stage.has_sentences()))
      replaying_tracks_.push_back(track);
  }
}

void MergeState::apply_record(const Record& record, std::vector<Release>& releases) {
  const LogIndex index = next_index_++;
  if (frame_loader_) {
    if (const auto* retained = std::get_if<RetainedFrameRecord>(&record);
        retained != nullptr && !retained->reference_frames.empty()) {
      buffers_.add_grant({.track = video_track,
                          .first_position = retained->frame.position,
                          .reference_frames = retained->reference_frames});
    }
    if (frame_loader_->add_record(config_, index, record)) return;
    if (index == checkpoint_index_) std::exchange(frame_loader_, std::nullopt)->fill_buffers(buffers_);
  }
  const auto* decision = std::get_if<DecisionRecord>(&record);
  if (decision != nullptr) buffers_.add_decision(*decision);
  if (const auto* unit = std::get_if<UnitRecord>(&record)) buffers_.add_unit(index, *unit);
  if (const auto* grant = std::get_if<GrantRecord>(&record)) buffers_.add_grant(*grant);
  // The snapshot already reflects every other effect of the entries before its checkpoint.
  if (index < checkpoint_index_) return;

  if (decision != nullptr) {
    apply_decision(*decision);
  } else {
    std::visit(
        [&]<class Type>(const Type& value) {
          if constexpr (requires { takeovers_.apply_record(value); }) takeovers_.apply_record(value);
          if constexpr (std::is_same_v<Type, FramePayloadsRecord>)
            takeovers_.deferred_frames.apply_record(index, value);
          if constexpr (std::is_same_v<Type, LossRecord>) outputs_.add_losses(value.ranges);
          if constexpr (std::is_same_v<Type, CueRecord>) cues_.add_cue(value.cue);
          if constexpr (std::is_same_v<Type, UnitRecord>) cues_.add_unit(value, input_);
          if constexpr (requires { input_.apply_record(value); }) {
            input_.apply_record(value);
          } else if constexpr (std::is_same_v<Type, GrantRecord>) {
            leases_[value.track] = {value.epoch, value.processor};
          } else if constexpr (std::is_same_v<Type, CandidateRecord>) {
            leases_[value.track].candidate = value;
          } else if constexpr (std::is_same_v<Type, RetainedFrameRecord>) {
            buffers_.set_frame_index(value.frame.position, index);
            retained_end_ = std::max(retained_end_, value.frame.position + 1);
          } else if constexpr (std::is_same_v<Type, VideoRestartRecord>) {
            leases_[video_track].epoch = {};
            outputs_.restart_video();
          } else if constexpr (std::is_same_v<Type, TermStartRecord>) {
            for (TrackLease& lease : leases_) lease.inherited_candidate = std::exchange(lease.candidate, {});
            outputs_.enable_caption_waits(value.caption_waiting_outputs);
          } else if constexpr (std::is_same_v<Type, CheckpointRecord>) {
            checkpoint_index_ = index;
            checkpoint_bundle_ = outputs_.get_slowest_bundle();
          }
        },
        record);
    if (const auto* unit = std::get_if<UnitRecord>(&record);
        unit != nullptr && unit->unit.has_flag(unit_flags::decode_only) && input_.gop_frame_count != 0) {
      // The references may include earlier groups of pictures, as history.
      input_.gop_frame_count = unit->position + 1 - buffers_.find_decode_start(Source::video, unit->position);
    }
    outputs_.plan_bundles(buffers_, input_);
  }

  const BundleIndex slowest_bundle = outputs_.get_slowest_bundle();
  const size_t previous_count = releases.size();
  outputs_.release_bundles(buffers_, releases);
  for (Release& release : std::span(releases).subspan(previous_count)) {
    if (auto* video = std::get_if<VideoRelease>(&release)) cues_.complete_release(*video, input_);
  }
  if (outputs_.get_slowest_bundle() != slowest_bundle) drop_released_units();
}

void MergeState::apply_decision(const DecisionRecord& record) {
  Epoch& current_epoch = leases_[record.track].epoch;
  if (record.fallback_reason != FallbackReason::none) {
    current_epoch = {};
  } else {
    TRACKSPLIT_CHECK(record.epoch == current_epoch);
  }
}

void MergeState::drop_released_units() {
  for (const Source source : all_sources) {
    const Position needed =
        std::min(outputs_.get_first_needed_position(source), buffers_.get_min_watermark(source));
    const bool is_history_needed =
        needed < buffers_.get_units()[source].get_end() || !input_.is_history_obsolete(source);
    Position first = is_history_needed ? buffers_.find_decode_start(source, needed) : needed;
    if (source == Source::video) {
      buffers_.drop_frames_before(first, is_history_needed ? buffers_.find_history_start(needed) : first);
      continue;
    }
    if (is_history_needed) {
      for (const TrackIndex track : replaying_tracks_)
        first = std::min(first, buffers_.find_replay_start(track, buffers_.get_watermark(track)));
    }
    buffers_.drop_before(source, first);
  }
}

std::vector<RetainedFrameRecord> MergeState::list_retained_frames() const {
  std::vector<RetainedFrameRecord> records;
  const auto& frames = buffers_.get_units().video;
  const Position end =
      std::min(get_outputs().slowest_positions.video, buffers_.get_min_watermark(Source::video));
  for (Position position = frames.get_first(); position < end; ++position) {
    RetainedFrameRecord& record = records.emplace_back(
        RetainedFrameRecord{{position, frames[position].unit, frames[position].arrival}});
    if (record.frame.unit.has_flag(unit_flags::decode_only)) continue;
    const bool can_be_held =
        config_.request.format == MediaFormat::h264_aac && position >= buffers_.get_first_frame();
    if (can_be_held) record.reference_frames = buffers_.get_reference_results(position);
    for (size_t track = 0; track < config_.tracks.size(); ++track) {
      const TrackConfig& config = config_.tracks[track];
      if (config.source != Source::video || !config.get_lane().contains(position)) continue;
      record.decisions.push_back(buffers_.get_decision(track, position));
      if (track == video_track && !can_be_held) record.decisions.back().payload = {};
    }
  }
  return records;
}

bool MergeState::is_video_restart_due() const {
  if (!input_.is_paused(Source::video) || input_.is_history_obsolete(Source::video)) return false;
  const Position end = buffers_.get_units().video.get_end();
  return get_outputs().slowest_positions.video == end && get_outputs().restart_position != end;
}

bool MergeState::is_checkpoint_due() const {
  return outputs_.get_slowest_bundle() >= checkpoint_bundle_ + checkpoint_bundle_interval ||
         next_index_ >= checkpoint_index_ + max_checkpoint_entry_interval;
}

CheckpointRecord MergeState::create_checkpoint(LogIndex commit_index) const {
  CheckpointRecord checkpoint{.replay_from = next_index_,
                              .next_bundle = outputs_.get_fastest_bundle(),
                              .output_time = input_.to_retention_time(get_outputs().slowest_time),
                              .commit_index = commit_index,
                              .has_stream_end = input_.is_ended};
  ChannelSnapshot snapshot{.input = input_,
                           .outputs = get_outputs(),
                           .leases = leases_,
                           .takeovers = takeovers_,
                           .cues = cues_.get_progress()};
  for (const Source source : all_sources) {
    const auto& units = buffers_.get_units()[source];
    const Position first = units.get_first();
    snapshot.first_positions[source] = first;
    if (units.contains(first)) checkpoint.replay_from = std::min(checkpoint.replay_from, units[first].index);
  }
  const auto& frames = buffers_.get_units().video;
  snapshot.has_retained_frames = frames.get_first() < retained_end_;
  for (Position position = frames.get_first(); snapshot.has_retained_frames && position < frames.get_end();
       ++position)
    checkpoint.replay_from = std::min(checkpoint.replay_from, frames[position].index);
  snapshot.history_frame_count = buffers_.get_first_frame() - snapshot.first_positions.video;
  snapshot.first_positions.video = buffers_.get_first_frame();
  checkpoint.snapshot = encode_to_bytes(snapshot);
  return checkpoint;
}

}  // namespace tracksplit
