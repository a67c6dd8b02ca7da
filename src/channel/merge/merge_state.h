#pragma once

#include "channel/merge/cue_schedule.h"
#include "channel/merge/frame_loader.h"
#include "channel/merge/output_merger.h"

namespace tracksplit {

/// The latest grant of a track.
struct TrackLease {
  static constexpr size_t base_field_count = 2;
  /// Zero once a fallback has ended the lease.
  Epoch epoch;
  NodeId processor = NodeId::none;
  /// The latest one of the current term, and of the term before it.
  CandidateRecord candidate;
  CandidateRecord inherited_candidate;
};

/// See PayloadDeferralRecord.
struct DeferredFrames {
  Term term{};
  SourceTime end_timestamp = SourceTime::min();
  /// The log has the payloads before this time.
  SourceTime restored_end = SourceTime::min();
  /// Of the first and the last FramePayloadsRecord, or zero.
  LogIndex first_index{};
  LogIndex last_index{};
  bool is_pending = false;

  void apply_record(LogIndex index, const FramePayloadsRecord& record);
};

/// What the log says about its takeovers.
struct TakeoverHistory {
  static constexpr size_t base_field_count = 3;
  /// Of the latest lossy ones, the oldest first.
  std::vector<OutputCut> cuts;
  /// Of the latest LossRecords, the oldest first.
  std::vector<LostRange> losses;
  bool is_last_lossless = false;
  DeferredFrames deferred_frames;

  void apply_record(const PayloadDeferralRecord& record) {
    deferred_frames = {.term = record.term, .end_timestamp = record.end_timestamp, .is_pending = true};
  }
  void apply_record(const GenerationRecord& record);
  void apply_record(const LossRecord& record);
};

/// The state in a CheckpointRecord. Units and decisions are not part of it: a replay reloads them from the
/// entries before the checkpoint. Its layout is part of the stored format.
struct ChannelSnapshot {
  static constexpr size_t base_field_count = 4;
  PerSource<Position> first_positions;
  InputState input;
  OutputProgress outputs;
  std::vector<TrackLease> leases;
  /// The buffered frames before `first_positions.video`, which only new leases get.
  uint64_t history_frame_count = 0;
  /// A RetainedFrameRecord has repeated one of the buffered frames.
  bool has_retained_frames = false;
  TakeoverHistory takeovers;
  CueProgress cues;
};

/// The deterministic state machine of a channel log: entries in, bundles out. Every replica that applies the
/// same entries, from the start or from any checkpoint, releases the same bundles at the same entries.
class MergeState {
 public:
  /// Starts at the first entry of the log.
  explicit MergeState(const ChannelConfig& config);
  /// Starts at checkpoint.replay_from.
  MergeState(const ChannelConfig& config, LogIndex checkpoint_index, const CheckpointRecord& checkpoint);

  /// Applies the entry at get_next_index() and appends what it releases to `releases`.
  void apply_record(const Record& record, std::vector<Release>& releases);

  /// See OutputMerger::request_references.
  void request_references(BundleIndex bundle) { outputs_.request_references(bundle); }

  LogIndex get_next_index() const { return next_index_; }
  const ChannelConfig& get_config() const { return config_; }
  const InputState& get_input() const { return input_; }
  const TrackBuffers& get_buffers() const { return buffers_; }
  const OutputProgress& get_outputs() const { return outputs_.get_progress(); }
  const TakeoverHistory& get_takeovers() const { return takeovers_; }
  const CueSchedule& get_cues() const { return cues_; }
  const TrackLease& get_lease(TrackIndex track) const { return leases_[track]; }

  void prefetch_members() const {
    buffers_.prefetch_members();
    outputs_.prefetch_members();
    prefetch_elements(leases_);
  }
  void prefetch_next_bundle() const { outputs_.prefetch_next_bundle(buffers_); }

  /// Returns the records that repeat the frames which are buffered only as references.
  std::vector<RetainedFrameRecord> list_retained_frames() const;
  /// True if the video has paused and keeps its references, and no VideoRestartRecord lets viewers join yet.
  bool is_video_restart_due() const;
  bool is_checkpoint_due() const;
  /// Returns the record to append as the next entry.
  CheckpointRecord create_checkpoint(LogIndex commit_index = {}) const;

 private:
  MergeState(const ChannelConfig& config, LogIndex first_index, LogIndex checkpoint_index,
             ChannelSnapshot snapshot);

  void apply_decision(const DecisionRecord& record);
  void drop_released_units();

  const ChannelConfig& config_;
  InputState input_;
  TrackBuffers buffers_;
  OutputMerger outputs_;
  std::vector<TrackLease> leases_;
  TakeoverHistory takeovers_;
  CueSchedule cues_;
  LogIndex next_index_;
  LogIndex checkpoint_index_;
  BundleIndex checkpoint_bundle_;
  /// The audio tracks whose decisions may have a replay_count.
  std::vector<TrackIndex> replaying_tracks_;
  /// The position after the last frame that the log has repeated, or a later buffered one.
  Position retained_end_{};
  /// Set until the checkpoint, if its frames are not in log order.
  std::optional<FrameLoader> frame_loader_;
};

}  // namespace tracksplit
