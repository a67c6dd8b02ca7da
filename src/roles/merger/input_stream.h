#pragma once

#include <deque>
#include <map>

#include "adapters/links/link_pool.h"
#include "base/core/reference_frames.h"
#include "channel/merge/merge_state.h"
#include "protocol/peer/handover_messages.h"
#include "protocol/stored/directory_entries.h"
#include "roles/merger/backlog_pacer.h"
#include "roles/merger/pause_timer.h"
#include "roles/merger/takeover_policy.h"

namespace tracksplit {

/// The publisher's stream at a channel's leader: fences publishers, drops duplicates, logs units and gaps,
/// and acknowledges what is committed.
class InputStream {
 public:
  /// `append` logs a record and applies it to `state` before it returns.
  InputStream(Runtime& runtime, ChannelId channel, const MergeState& state,
              std::function<void(Record)> append, const Timing& links = default_timing);
  /// Tells the ingest to find the next leader.
  ~InputStream();

  void handle_message(Link& link, const OpenInput& message);
  void handle_message(Link& link, InputUnit message);
  void handle_message(Link& link, const ReferenceFrame& message);
  void handle_message(Link& /*link*/, const InterruptedSession& message) {
    if (message.predecessor == timeline_.unconfirmed_predecessor) interrupted_session_ = message;
  }
  void handle_message(Link& link, const SuspendInput& message);
  void handle_message(Link& link, const InputDeferred& message);
  void handle_message(Link& link, const EndInput& message);
  void close(const Link& link, const StreamKey& stream);
  void close_all(const Link& link);
  void disconnect_ingest(ErrorCode code, std::string message);

  /// Logs the waiting units that the pacers allow.
  void admit_units();
  /// Every replica has synced `replicated_index`.
  void acknowledge_units(LogIndex commit_index, LogIndex replicated_index = {});
  /// Ends the stream if its publisher has been away or idle for too long, and outputs the last units of a
  /// silent one.
  void handle_tick();
  /// Ends the stream now. Units that are still waiting are not acknowledged.
  void end_stream();
  /// Call it before the first message, and at each change of the entry.
  void follow_entry(const ChannelEntry& entry);
  /// Fills in the fields about the timeline and its end.
  void describe_timeline(ChannelReport& report) const;
  bool has_publisher() const { return publisher_.has_value(); }
  NodeId get_ingest() const { return publisher_ ? publisher_->link->get_peer() : NodeId::none; }
  void prefetch_members() const {
    if (!publisher_) return;
    publisher_->waiting_units.prefetch_front();
    publisher_->uncommitted.prefetch_back();
  }

 private:
  struct Publisher {
    Link* link = nullptr;
    StreamKey stream;
    bool is_backup = false;
    /// Applies only to a timeline without a floor.
    Duration requested_offset{};
    /// Until then the session's first unit waits for its references and for is_session_confirmed().
    Instant reference_deadline;
    PerSource<uint64_t> next_sequence;
    std::optional<Instant> first_frame_deadline;
    SlidingWindow<Unit> waiting_units;
    SlidingWindow<ArrivalStamp> arrivals;
    /// Each precedes the waiting unit with its index.
    SlidingWindow<std::pair<uint64_t, SuspensionRecord>> waiting_suspensions;
    bool is_ending = false;
    /// Progress to report once its log index is committed, and how far that reaches.
    SlidingWindow<std::pair<LogIndex, PublishProgress>> uncommitted;
    PerSource<uint64_t> reported_sequence;
    /// See InputProgress. It becomes `unreplicated_end` once every replica has `unreplicated_index`.
    PerSource<uint64_t> replicated_end;
    PerSource<uint64_t> unreplicated_end;
    LogIndex unreplicated_index{};
    /// The sum of the last `replicated_end` that was sent.
    uint64_t announced_unit_count = 0;
    /// Precedes the first InputProgress.
    std::optional<SessionChange> session_change;
  };
  /// From the ChannelEntry.
  struct Timeline {
    bool is_continuation = false;
    bool is_interrupted = false;
    bool is_ended_by_operator = false;
    /// The broadcast is under way, or an operator has announced it.
    bool expects_publisher = false;
    std::optional<SourceTime> floor;
    std::optional<SourceTime> limit;
    uint64_t session_id = 0;
    Duration timestamp_offset{};
    ChannelId unconfirmed_predecessor = ChannelId::none;
    bool has_backup = false;
    TimelineEnd previous_end;
  };
  /// An earlier connection of the current session.
  struct PreviousStream {
    Link* link = nullptr;
    StreamKey stream;
    Instant deadline;
  };
  /// A request that would replace a publisher which is sending.
  struct PendingTakeover {
    Link* link = nullptr;
    OpenInput request;
    Instant deadline;
  };
  struct SourceActivity {
    BacklogPacer pacer;
    /// How long the other source has been running without this one.
    Duration silence{};
    Instant last_arrival_time;
    /// The timestamp of the previous unit, if that was part of a jump that no logged unit has made yet.
    std::optional<SourceTime> jump_timestamp;
  };

  bool is_current(const Link& link, const StreamKey& stream) const {
    return publisher_ && publisher_->link == &link && publisher_->stream == stream;
  }
  void open_input(Link& link, const OpenInput& message);
  /// Call it before the session of `message` is logged. Returns nothing for the first session of a log.
  std::optional<SessionChange> describe_session_change(const OpenInput& message) const;
  /// Returns true if `stream` may add input. Input on the current stream closes the previous one.
  bool accept_input(const Link& link, const StreamKey& stream);
  void log_due_suspensions();
  /// Among backups, the end of one session does not end the stream while another waits to continue it.
  bool is_successor_waiting() const;
  bool has_backlog() const;
  void close_previous_stream();
  bool is_replaced_in_predecessor(uint64_t session_id) const {
    return !has_unit() && timeline_.previous_end.has_replaced_session(session_id);
  }
  /// No later session than Timeline::session_id has gone unreported.
  bool is_session_confirmed() const;
  bool awaits_session_confirmation() const;
  /// Returns false while a takeover that starts with audio waits for its first frame, which may be earlier.
  bool log_takeover_offset();
  /// Returns false if the first waiting unit must wait for the next one, which may confirm it as a jump.
  bool check_inherited_jump();
  Duration get_tolerated_step() const;
  /// Logs the references of an incarnation's first frame. Returns false if `unit` must wait for them.
  bool log_references(const Unit& unit);
  bool has_references_of(uint64_t sequence) const {
    return timeline_.session_id == input_.session_id && references_.is_complete_before(sequence);
  }
  void append_references(uint64_t sequence);
  void log_timestamp_offset(const Unit& first_unit);
  /// Disconnects the publisher and returns false if `unit` is not after the previous one of its session.
  bool check_timestamp_order(const Unit& unit);
  /// Returns false if the unit ends the connection.
  bool admit_unit(Unit unit);
  /// Does nothing if the log already rules out the units before `until`.
  void log_gap(Source source, SourceTime until);
  void append_gap(Source source, SourceTime until);
  /// How long the other source may run alone before `source` counts as silent.
  Duration get_silence_timeout(Source source) const;
  void log_gap_of_other_source(Source source, SourceTime timestamp, Duration elapsed);
  /// Lets the last unit of each source form a bundle without a later unit of the other.
  void log_gaps_after_last_units();
  std::optional<SourceTime> get_last_timestamp() const {
    return std::max(input_.sources.video.last_timestamp, input_.sources.audio.last_timestamp);
  }
  bool has_unit() const { return get_last_timestamp().has_value(); }
  /// No unit may reach it.
  SourceTime get_timestamp_limit() const;
  /// A video gap counts as the start too: it releases bundles without video, and no frame may precede those.
  bool has_video_started() const { return input_.sources.video.get_end_time() != SourceTime::min(); }
  void queue_progress();
  /// Returns the value for the next InputProgress.
  PerSource<uint64_t> take_replicated_end();
  std::optional<InputSuspension> describe_suspension() const;
  /// Of a stream that has ended. It is empty unless the cause was a lack of capacity.
  const std::string& get_end_reason() const {
    return end_reason_.empty() ? input_.suspension_reason : end_reason_;
  }

  Runtime& runtime_;
  ChannelId channel_;
  const MergeState& state_;
  const InputState& input_;
  std::function<void(Record)> append_;
  std::optional<Publisher> publisher_;
  /// The session's previous stream. Its units are admitted until `publisher_` sends one, so that a change of
  /// ingest causes no pause.
  std::optional<PreviousStream> previous_;
  std::deque<PendingTakeover> pending_takeovers_;
  uint32_t highest_attempt_ = 0;
  Timeline timeline_;
  std::optional<InterruptedSession> interrupted_session_;
  /// Of the latest unit that was rejected only because it reached get_timestamp_limit().
  std::optional<SourceTime> unreserved_timestamp_;
  /// The first index at which this leader saw a unit in the log.
  std::optional<LogIndex> unit_index_;
  bool has_committed_unit_ = false;
  /// Set if the cluster ends the stream for a cause that the publisher must learn.
  std::optional<Error> end_cause_;
  /// See EndInput::reason.
  std::string end_reason_;
  ReferenceFrames references_;
  PerSource<SourceActivity> activity_;
  Instant last_unit_time_;
  /// Until then, it is unknown for how long the stream has paused without a leader.
  bool has_logged_unit_ = false;
  std::optional<Instant> jump_confirmation_deadline_;
  // The rest in observed time.
  PauseTimer pause_timer_;
  Timing link_timing_;
  TakeoverPolicy takeover_;
  std::optional<Instant> last_backup_request_time_;
  /// The same by ingest; see ChannelEntry::backup_ingests.
  std::map<NodeId, Instant> backup_request_times_;
  bool has_entry_ = false;
};

}  // namespace tracksplit
