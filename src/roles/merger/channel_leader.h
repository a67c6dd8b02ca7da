#pragma once

#include "roles/merger/frame_retention.h"
#include "roles/merger/input_stream.h"
#include "roles/merger/lease_driver.h"
#include "roles/merger/lease_meter.h"
#include "roles/merger/output_streams.h"
#include "roles/merger/replica_driver.h"

namespace tracksplit {

/// What the merger is about to do with a channel, which decides the state to prefetch.
struct ChannelAccess {
  enum class Kind : uint8_t { replication, unit, result, tick };

  Kind kind = Kind::replication;
  Source source = Source::video;
  TrackIndex track = 0;
};

/// A channel's work during one term at its leader. The state runs ahead of the commit index, so that
/// processing overlaps replication; acknowledgements and output wait for the commit.
class ChannelLeader {
 public:
  /// `state` has applied the whole log of `driver`.
  ChannelLeader(LeaseContext& context, ReplicaDriver& driver, NodeClocks& clocks, MergeState state,
                std::function<void()> request_flush);

  const MergeState& get_state() const { return state_; }
  LeaseDriver& get_leases() { return leases_; }
  const LeaseTable& get_lease_table() const { return leases_.get_table(); }
  InputStream& get_input() { return input_; }
  const InputStream& get_input() const { return input_; }
  OutputStreams& get_outputs() { return outputs_; }
  const OutputStreams& get_outputs() const { return outputs_; }
  const std::deque<LateSpan>& get_late_spans() const { return attribution_.get_recent_spans(); }
  /// The last bundle of every output is committed.
  bool is_finished() const { return finish_index_ && *finish_index_ <= replica_.get_commit_index(); }

  /// Starts loading what `access` reads. Each depth, from 0 to 2, follows the pointers of the one before.
  void prefetch(const ChannelAccess& access, size_t depth) const;

  void follow_entry(const ChannelEntry& entry);
  /// Logs and scatters what has arrived. Returns false if a replay is waiting for its link.
  bool process_input(bool can_admit);
  /// Call it periodically.
  void retain_frames() {
    for (RetainedFrameRecord& record : frame_retention_.take_due_records(state_)) append(std::move(record));
  }
  /// Call it periodically. Keeps a third copy of the head while no ring is known to hold the last seconds.
  void check_ring();
  /// Sends the acknowledgements and bundles that the commit index allows.
  void publish_committed();
  /// Adds what has happened since the previous call.
  void report_activity(ReportActivity& report);

 private:
  /// The last entry and the last join point of the replayed units that have fallen back at once.
  struct SkippedOutput {
    LogIndex index{};
    BundleIndex join_bundle = 0;
  };

  void append(Record record);
  void skip_deferred_frames();
  /// Applies the membership changes that the replica has appended by itself.
  void apply_replica_entries();
  bool has_undelayed_output() const { return delayed_output_count_ < state_.get_config().outputs.size(); }
  void apply_record(const Record& record);

  Runtime& runtime_;
  Replica& replica_;
  MergeState state_;
  /// The last entry that was applied before this object existed.
  LogIndex inherited_index_;
  std::optional<LogIndex> finish_index_;
  SkippedOutput replay_end_;
  std::vector<Release> releases_;
  const size_t delayed_output_count_;
  OutputMeter output_meter_;
  DelayAttribution attribution_;
  LeaseMeter lease_meter_;
  FrameRetention frame_retention_;
  OutputStreams outputs_;
  LeaseDriver leases_;
  InputStream input_;
  /// At the last check: the session, the ingest whose ring receives its units, and
  /// InputStream::has_full_ring.
  std::tuple<uint64_t, NodeId, bool> ring_state_;
};

}  // namespace tracksplit
