#pragma once

#include "base/core/reference_frames.h"
#include "protocol/peer/control_messages.h"
#include "protocol/peer/handover_messages.h"
#include "roles/merger/input_log.h"

namespace tracksplit {

/// What ties the input of a log to the other incarnations of its broadcast: the timestamps, the session and
/// the reference frames that it inherits, and those that it reserves for a successor.
class InheritedTimeline {
 public:
  /// How a source that has no unit in the current session has fared in the predecessor.
  enum class SourceHistory : uint8_t { unknown, running, silent };

  explicit InheritedTimeline(const InputLog& log) : log_(log) {}

  /// Returns why the current stream must close.
  std::optional<Error> follow_entry(const ChannelEntry& entry);
  void handle_message(const ReferenceFrame& message);
  void handle_message(const InterruptedSession& message) {
    if (message.predecessor == entry_.unconfirmed_predecessor) interrupted_session_ = message;
  }

  /// Precedes decide_opening.
  std::optional<Error> find_refusal(const OpenInput& request) const;
  /// For a session that would start in this log.
  std::optional<Error> find_continuation_refusal(const OpenInput& request, bool has_publisher) const;
  /// The predecessor failed before it reported a unit, so the session needs a new timeline.
  bool needs_new_timeline(const OpenInput& request) const {
    return entry_.is_continuation && !entry_.floor && !request.has_timestamp_offset && !log_.has_unit();
  }
  void start_stream(const OpenInput& request);

  bool is_interrupted() const { return entry_.is_interrupted; }
  /// An earlier incarnation has had units.
  bool has_floor() const { return entry_.floor.has_value(); }
  /// The session's first unit may still wait for its references and its confirmation.
  bool is_awaiting_handover() const { return log_.runtime.now() < reference_deadline_; }
  bool awaits_session_confirmation() const {
    return !is_session_confirmed() && !log_.input.has_session_offset && is_awaiting_handover();
  }
  /// Returns the offset of the log's first session.
  Duration choose_first_offset(const Unit& first_unit) const;
  std::optional<SourceTime> get_previous_timestamp(Source source) const {
    return entry_.previous_end.last_timestamps[source];
  }
  SourceHistory get_source_history(Source source) const;

  /// Logs the references of an incarnation's first frame, after calling `log_offset`. Returns false if `unit`
  /// must wait for them.
  bool log_references(const Unit& unit, const std::function<void()>& log_offset);
  /// References cannot follow the first bundle without video, so a video that has paused gets them now.
  void log_references_before_gap();
  /// Returns false if `timestamp` reaches the range that is reserved for a successor.
  bool reserve_timestamp(SourceTime timestamp);
  void record_commit(LogIndex commit_index);
  /// Returns false if the session has no committed unit, so that nothing is reported about it.
  bool describe_timeline(ChannelReport& report) const;

 private:
  /// From the ChannelEntry.
  struct Entry {
    bool is_continuation = false;
    bool is_interrupted = false;
    std::optional<SourceTime> floor;
    std::optional<SourceTime> limit;
    uint64_t session_id = 0;
    Duration timestamp_offset{};
    ChannelId unconfirmed_predecessor = ChannelId::none;
    bool has_backup = false;
    TimelineEnd previous_end;
  };

  bool is_replaced_in_predecessor(uint64_t session_id) const {
    return !log_.has_unit() && entry_.previous_end.has_replaced_session(session_id);
  }
  /// No later session than Entry::session_id has gone unreported.
  bool is_session_confirmed() const;
  /// A video gap counts as the start too: it releases bundles without video, and no frame may precede those.
  bool has_video_started() const { return log_.input.sources.video.get_end_time() != SourceTime::min(); }
  bool has_references_of(uint64_t sequence) const {
    return entry_.session_id == log_.input.session_id && references_.is_complete_before(sequence);
  }
  void append_references(uint64_t sequence);

  const InputLog& log_;
  Entry entry_;
  std::optional<InterruptedSession> interrupted_session_;
  ReferenceFrames references_;
  /// Of the current stream. The offset applies only to a timeline without a floor.
  Instant reference_deadline_;
  Duration requested_offset_{};
  /// Of the latest unit for which reserve_timestamp has failed.
  std::optional<SourceTime> unreserved_timestamp_;
  /// The first index at which this leader saw a unit in the log.
  std::optional<LogIndex> unit_index_;
  bool has_committed_unit_ = false;
};

}  // namespace tracksplit
