#pragma once

#include "roles/ingest/arrival_clock.h"
#include "roles/ingest/ingest_context.h"
#include "roles/ingest/leader_stream.h"
#include "roles/ingest/suspension.h"

namespace tracksplit {

/// Applies the ingest's OverloadControl to one stream: it measures how late the stream is, and paces or
/// suspends it while a node on its path is overloaded.
class StreamPacer {
 public:
  /// `on_suspension` tells the publisher.
  StreamPacer(IngestContext& context, LeaderStream& stream,
              std::function<void(const ChannelSuspension&)> on_suspension)
      : context_(context), stream_(stream), on_suspension_(std::move(on_suspension)) {}

  /// Call it before the stream opens at `leader`.
  void prepare_leader(NodeId leader);
  /// Call it before the stream applies the leader's progress.
  void record_progress();
  /// Continues the suspension of an earlier connection.
  void inherit_suspension(const InputSuspension& suspension);
  /// Returns false if the channel is suspended, so that `unit` must be discarded.
  bool admit_unit(const Unit& unit);
  /// Tells the leader of units that wait here, so that no backup takes over.
  void report_deferred_units();

  // These two are for an accepted stream.
  /// Gives each overloaded node on the stream's path one LatenessSample.
  void report_lateness(Duration iteration_time);
  /// Returns false if the directory lacks the channel, so that nothing has changed.
  bool apply_overload_control();

  /// This ingest cannot afford more of the publisher's input for now.
  bool should_pause_reading() const;
  /// The channel is late or suspended because of this ingest, so another one would serve it better.
  bool is_limited_by_ingest() const;
  /// How long input has waited for the leader, as a reason to move the channel to other mergers.
  Duration get_backlog() const;
  /// Returns the channel's rank if it has been suspended for too long, and the overload lasts.
  std::optional<ChannelRank> find_expired_rank() const;
  Error make_expiry_error() const;

 private:
  const ChannelEntry* find_entry() const {
    return context_.directory.find_channel(stream_.get_key().channel);
  }
  bool is_suspended_by_ingest() const { return suspension_.get_node() == context_.directory.get_self_id(); }
  /// Returns false if the channel is suspended and cannot resume at `unit`.
  bool resume_at(const Unit& unit);
  void announce_suspension(const std::string& reason);
  void select_queue(NodeId leader);

  IngestContext& context_;
  LeaderStream& stream_;
  std::function<void(const ChannelSuspension&)> on_suspension_;
  Suspension suspension_;
  std::vector<NodeId> limiting_mergers_;
  ArrivalClock arrivals_;
  /// How long the latest unit waited in the socket.
  Duration read_delay_{};
  /// The source time that has been read since report_lateness, while the ingest was overloaded.
  PerSource<Duration> read_durations_;
  LatenessMeter read_meter_;
  LatenessMeter commit_meter_;
  /// Until then, the connection may deliver what arrived while it was not read.
  Instant unread_backlog_end_time_;
  /// Since then, the leader has seen nothing of the units that wait in this ingest.
  Instant deferral_report_time_ = context_.runtime.now();
};

}  // namespace tracksplit
