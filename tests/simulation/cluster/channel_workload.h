#pragma once

#include "bench/shortage_checker.h"
#include "client/viewer.h"
#include "simulation/cluster/channel_checker.h"
#include "simulation/cluster/cue_workload.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/source_generator.h"
#include "simulation/cluster/unit_holders.h"

namespace tracksplit {

struct WorkloadOptions {
  ChannelRequest request;
  SourceOptions source;
  Duration start_delay{};
  /// An operator grants it after the admission.
  int16_t priority = 0;
  /// The publisher does not retry after a refusal.
  bool may_be_refused = false;
  /// A shortage may suspend and end the channel.
  bool may_be_ended = false;
  /// A viewer joins the live stream as soon as the channel is admitted.
  bool has_live_viewer = false;
  /// The publisher connects as the RTMP and SRT gateway does.
  bool is_backup = false;
  /// Zero sends no cues.
  Duration cue_interval{};
};

/// The publisher and viewers of one channel. Every incarnation gets one viewer per output that reads it from
/// its first bundle to its end, through all takeovers; further viewers join the live stream.
class ChannelWorkload {
 public:
  struct ViewerRecord {
    ViewerHistory history;
    bool is_pinned = false;
    bool is_finished = false;
    /// Retention removed bundles before the viewer read them.
    bool has_expired = false;
    bool is_last_bundle_raw = false;
    /// No bundle at or after the viewer's cursor was logged before this time.
    Duration cursor_time{};
    std::optional<Duration> last_bundle_time;
    /// When the viewer was last told that a suspension starts or ends.
    Duration notice_time{};
    bool is_suspended = false;
    /// Outside suspensions.
    Duration longest_gap{};
    Duration longest_gap_start{};
    /// From the publication of a frame to its arrival, for the frames that were published after `start_time`.
    Duration longest_delay{};
    Duration start_time{};
    uint64_t bundle_count = 0;
    uint64_t raw_bundle_count = 0;
    std::unique_ptr<Viewer> viewer;
  };

  ChannelWorkload(Simulation& simulation, SimulatedCluster& cluster, WorkloadOptions options, LogChecker& log,
                  Violations& violations);

  SimulatedRuntime& get_publisher_host() { return publisher_host_; }
  SimulatedRuntime& get_viewer_host() { return viewer_host_; }

  const ChannelConfig& get_config() const { return checker_.get_config(); }
  ChannelId get_current_incarnation() const { return current_incarnation_; }
  size_t get_incarnation_count() const { return incarnations_.size(); }
  /// Over all incarnations.
  size_t count_takeovers() const;
  size_t count_lossy_takeovers() const;
  /// The acknowledged units that a LossRecord names.
  size_t count_lost_units() const { return checker_.list_lost_units().size(); }
  size_t count_confirmed_cues() { return cues_.value().get_checker().get_confirmed_count(); }
  uint32_t get_session_count() const { return session_count_; }
  const std::deque<ViewerRecord>& get_viewers() const { return viewers_; }
  uint64_t get_outcome_count(UnitOutcome outcome) const { return outcome_counts_[to_integer(outcome)]; }

  bool is_acknowledged(const Unit& unit) const { return checker_.is_acknowledged(unit); }

  bench::ChannelService& get_service() { return service_; }
  const bench::ChannelService& get_service() const { return service_; }

  /// Only while the publisher sends.
  SourceGenerator& get_generator() { return generator_.value(); }

  void add_live_viewer();
  /// It reads the broadcast from its first bundle.
  void add_late_reader();
  /// A further pinned viewer, which reads the first output of the current incarnation from its first bundle.
  void add_recording_viewer() { add_viewer(0, Cursor{current_incarnation_, 0}); }
  /// Like an encoder that restarts: a new session begins at its first timestamp and at sequence zero.
  void restart_publisher();
  /// True if every output of the latest incarnation delivers processed bundles now.
  bool is_healthy() const;
  /// Does nothing while no publisher is accepted.
  void end_stream();
  bool is_stream_ended() const { return stream_end_time_.has_value(); }
  /// The cluster has refused or ended the channel for lack of capacity.
  bool lacks_capacity() const { return lacks_capacity_; }
  /// Admission has refused the channel, which WorkloadOptions::may_be_refused allows.
  bool is_refused() const { return lacks_capacity_ && incarnations_.empty(); }
  bool is_publisher_finished() const { return is_publisher_finished_; }
  bool is_finished() const;
  /// The same, apart from a late reader.
  bool are_live_clients_finished() const;
  /// Reports the clients that have not finished, and the units that a viewer lacks.
  void check_end_state();

 private:
  void start_publisher();
  void handle_accepted(ChannelId incarnation);
  void handle_publisher_end(const std::optional<Error>& error);
  void add_viewer(size_t output_index, std::optional<Cursor> cursor);
  void handle_outcome(const Unit& unit, UnitOutcome outcome);
  void handle_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry);
  void record_gap(ViewerRecord& record) const;
  void handle_bundle(ViewerRecord& record, const Bundle& bundle);
  /// A unit that a takeover has left out stays on a disk until its retention ends.
  void check_lost_units_are_kept();
  void check_playout_delay(const Unit& unit);
  void handle_viewer_end(ViewerRecord& record, const std::optional<Error>& error);
  /// No reachable replica could replay the bundle at a lossy takeover, or its disks were wiped.
  bool is_bundle_lost(const Cursor& cursor) const;
  /// True if the retention time has passed since `start_time` on the fastest clock of the cluster.
  bool may_have_expired(Duration start_time) const;
  bool may_channel_be_removed() const { return stream_end_time_ && may_have_expired(*stream_end_time_); }

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  const WorkloadOptions options_;
  LogChecker& log_;
  Violations& violations_;
  ChannelChecker checker_;
  SimulatedRuntime& publisher_host_;
  SimulatedRuntime& viewer_host_;
  UnitHolders holders_;
  std::optional<CueWorkload> cues_;

  std::unique_ptr<Publisher> publisher_;
  std::unique_ptr<Timer> admission_retry_timer_;
  std::optional<SourceGenerator> generator_;
  bench::ChannelService service_;
  std::set<ChannelId> incarnations_;
  std::array<uint64_t, 3> outcome_counts_{};
  ChannelId current_incarnation_ = ChannelId::none;
  uint32_t session_count_ = 0;
  Duration incarnation_start_time_{};
  std::map<UnitKey, Duration> publish_times_;
  /// Earlier than the publication if the publisher's host was paused.
  std::map<UnitKey, Duration> capture_times_;
  std::optional<Duration> stream_end_time_;
  bool is_publisher_finished_ = false;
  bool lacks_capacity_ = false;
  std::deque<ViewerRecord> viewers_;
  const ViewerRecord* late_reader_ = nullptr;
  /// The GenerationRecords and LossRecords that some disk has synced.
  std::set<std::pair<ChannelId, EntryId>> handled_entries_;
};

}  // namespace tracksplit
