#include "roles/merger/channel_leader.h"

#include "base/core/frame_samples.h"
#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

/// Call it before `state` has `record`.
void sample_record(ChannelId channel, const MergeState& state, const Record& record) {
  if (const auto* logged = std::get_if<UnitRecord>(&record);
      logged != nullptr && logged->unit.source == Source::video)
    sample_frame(FramePoint::leader_received, channel, logged->unit.timestamp);
  if (const auto* decision = std::get_if<DecisionRecord>(&record);
      decision != nullptr && decision->track == video_track)
    sample_frame(FramePoint::leader_decided, channel, get_track_times(state, video_track).first);
}

}  // namespace

ChannelLeader::ChannelLeader(LeaseContext& context, ReplicaDriver& driver, NodeClocks& clocks,
                             MergeState state, std::function<void()> request_flush)
    : runtime_(context.runtime),
      replica_(driver.get_replica()),
      state_(std::move(state)),
      inherited_index_(driver.get_log().get_last_index()),
      delayed_output_count_(count_delayed_outputs(state_.get_config())),
      output_meter_(state_.get_config().request, context.histograms),
      attribution_(replica_.get_log().get_channel(), state_, context.late_frames),
      outputs_(
          runtime_, driver.get_log(), driver.get_work_budget(), clocks,
          {.input = state_.get_input(), .outputs = state_.get_outputs(), .takeovers = state_.get_takeovers()},
          state_.get_takeovers().deferred_frames, std::move(request_flush)),
      leases_(context, driver.get_work_budget(), driver.get_log().get_channel(), replica_.get_term(), state_,
              [this](Record record) { append(std::move(record)); }),
      input_(
          runtime_, driver.get_log().get_channel(), replica_.get_term(), state_,
          [this](Record record) { append(std::move(record)); }, context.timing.links) {
  if (state_.get_outputs().is_finished) finish_index_ = inherited_index_;
  skip_deferred_frames();
  leases_.handle_tick(replica_.get_commit_index());
}

void ChannelLeader::follow_entry(const ChannelEntry& entry) {
  input_.follow_entry(entry);
  leases_.follow_entry(entry);
}

void ChannelLeader::prefetch(const ChannelAccess& access, size_t depth) const {
  using Kind = ChannelAccess::Kind;
  const LeaseTable& leases = leases_.get_table();
  if (depth == 0) {
    outputs_.prefetch_members();
    if (access.kind != Kind::result) input_.prefetch_members();
    if (access.kind != Kind::replication) state_.prefetch_members();
  }
  if (access.kind == Kind::unit) leases.prefetch_tracks(leases.get_source_readers(access.source), depth);
  if (access.kind == Kind::tick) leases.prefetch_tracks(leases.get_all_tracks(), depth);
  if (access.kind == Kind::result) {
    leases.prefetch_tracks(leases.get_dependent_tracks(access.track), depth);
    // Video is usually the slowest track, so its result releases a bundle.
    if (access.track == video_track && depth == 1) state_.prefetch_next_bundle();
  }
}

void ChannelLeader::append(Record record) {
  // A unit's commit delays only its acknowledgement, so it may be batched. A decision needs a commit only if
  // it releases a bundle.
  if (const auto* logged = std::get_if<UnitRecord>(&record)) {
    output_meter_.observe_unit(logged->unit, runtime_.now());
    if (has_undelayed_output()) attribution_.observe_unit(logged->unit, input_.get_ingest(), runtime_.now());
  } else if (!std::holds_alternative<DecisionRecord>(record)) {
    if (std::holds_alternative<TimestampOffsetRecord>(record)) {
      attribution_.restart_baselines();
      record_frame_sample(FramePoint::session_started, replica_.get_log().get_channel(), {});
    }
    replica_.request_commit();
  }
  apply_replica_entries();
  sample_record(replica_.get_log().get_channel(), state_, record);
  const LogEntry entry{replica_.get_term(), std::move(record)};
  replica_.append(entry);
  apply_record(entry.record);
}

void ChannelLeader::apply_replica_entries() {
  const ReplicaLog& log = replica_.get_log();
  if (state_.get_next_index() > log.get_last_index()) return;
  const LogSuffix suffix = log.get_cached_suffix(state_.get_next_index(), std::numeric_limits<size_t>::max());
  for (const LogEntry& entry : decode_entries(suffix.entries)) apply_record(entry.record);
}

void ChannelLeader::apply_record(const Record& record) {
  const LogIndex index = state_.get_next_index();
  const SourceTime slowest_time = state_.get_outputs().slowest_time;
  std::optional<SourceTime> fastest_time;
  state_.apply_record(record, releases_);
  for (Release& release : releases_) {
    if (std::holds_alternative<EndRelease>(release)) finish_index_ = index;
    if (const auto* video = std::get_if<VideoRelease>(&release)) {
      output_meter_.observe_frame(*video);
      sample_frame(FramePoint::leader_released, replica_.get_log().get_channel(), video->timestamp);
      fastest_time = video->timestamp;
    }
    outputs_.enqueue_releases(index, std::move(release));
    replica_.request_commit();
  }
  releases_.clear();
  // A delayed output is released in bursts, which viewers do not notice.
  if (delayed_output_count_ > 0 ? !fastest_time : state_.get_outputs().slowest_time == slowest_time) return;
  const SourceTime output_time =
      delayed_output_count_ > 0 ? *fastest_time : state_.get_outputs().slowest_time;
  output_meter_.observe_release(index, output_time);
  if (has_undelayed_output()) attribution_.observe_release(index, output_time, runtime_.now());
}

// No stage may get them, not even as its history. The keyframe after them is skipped too, so that edges can
// join there at once.
void ChannelLeader::skip_deferred_frames() {
  const SourceTime end = state_.get_takeovers().deferred_frames.end_timestamp;
  if (end != SourceTime::min())
    leases_.skip_units_before(
        {.video = end + get_video_history_duration(state_.get_config().request.format) + 1us});
}

bool ChannelLeader::process_input(bool can_admit) {
  apply_replica_entries();
  // Until the next tick, the standby would fetch a head that it does not need.
  if (input_.has_full_ring() && !std::get<bool>(ring_state_)) check_ring();
  if (can_admit) input_.admit_units();
  const std::optional<ReplayedOutput> replayed = input_.take_replayed_output();
  if (replayed) {
    skip_deferred_frames();
    leases_.skip_obsolete_units(replayed->released_time, replayed->last_timestamp);
    replay_end_ = {state_.get_next_index() - 1, state_.get_outputs().last_join_bundle};
  }
  const bool is_complete = leases_.scatter_units();
  if (state_.is_checkpoint_due() || (state_.get_input().is_ended && !replica_.get_log().has_stream_end()))
    append(state_.create_checkpoint(replica_.get_commit_index()));
  return is_complete;
}

// A ring is the third copy of the units that a former holder could not serve after a crash. It starts empty
// when the publisher changes its session or its ingest, and only the ingest knows when that last was.
void ChannelLeader::check_ring() {
  const std::tuple ring(state_.get_input().session_id, input_.get_ingest(), input_.has_full_ring());
  const auto previous = std::exchange(ring_state_, ring);
  const bool is_first_session = std::get<uint64_t>(previous) == 0 && replica_.get_term() == Term{1};
  if (ring != previous && !is_first_session)
    replica_.require_third_head(input_.has_full_ring() ? 0us : min_replay_duration);
}

void ChannelLeader::publish_committed() {
  const LogIndex commit_index = replica_.get_commit_index();
  if (commit_index < inherited_index_) return;
  output_meter_.observe_commit(commit_index, runtime_.now());
  attribution_.observe_pauses(runtime_.get_paused_time(), runtime_.now());
  attribution_.observe_commit(commit_index, runtime_.now());
  input_.acknowledge_units(commit_index, [this] { return outputs_.has_lagging_subscriber(); });
  // Live viewers have most of a replay already, and its bundles would delay the next ones on every link.
  const bool awaits_first_units = !state_.get_input().find_last_timestamp() && input_.is_replay_pending();
  outputs_.defer_joins(awaits_first_units || commit_index < replay_end_.index, replay_end_.join_bundle);
  outputs_.publish(commit_index);
  replica_.set_replaying_reader(outputs_.has_replaying_subscriber());
  if (const LogIndex synced_index = replica_.get_log().get_synced_index();
      synced_index > commit_index && outputs_.has_early_subscriber(runtime_.now())) {
    outputs_.publish_early({.term = replica_.get_term(),
                            .index = synced_index,
                            .followers = replica_.get_leadership().list_commit_partners()});
  }
  outputs_.announce_suspension(state_.get_input().suspension_reason);
}

void ChannelLeader::report_activity(ReportActivity& report) {
  if (is_finished()) return;
  OutputActivity& activity = report.outputs.emplace_back(output_meter_.measure_activity(runtime_.now()));
  activity.channel = replica_.get_log().get_channel();
  activity.term = replica_.get_term();
  activity.suspension_reason = state_.get_input().suspension_reason;
  activity.has_publisher = input_.has_publisher();
  activity.viewer_count = outputs_.count_viewers();
  lease_meter_.measure_tracks(get_lease_table(), state_, runtime_.get_observed_time(), activity,
                              report.moves);
}

}  // namespace tracksplit
