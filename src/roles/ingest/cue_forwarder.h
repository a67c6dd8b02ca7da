#pragma once

#include <list>

#include "base/core/retry_policy.h"
#include "protocol/client/cue_messages.h"
#include "protocol/peer/cue_messages.h"
#include "roles/ingest/leader_stream.h"
#include "roles/ingest/publisher_writer.h"

namespace tracksplit {

/// Throws ProtocolError.
void validate_cue(const Cue& cue);

/// Takes the cues of the admin API and of one publisher connection into the channel's log. It fixes a cue's
/// timestamp before any leader sees it, and resends it before the units, so every generation of the log
/// pairs it with the same frame.
class CueForwarder {
 public:
  using ReplyHandler = std::function<void(const AdminReply&)>;

  /// The references must outlive this object. See PublishRequest::keeps_cues.
  CueForwarder(const Runtime& runtime, const LeaderStream& stream, SessionHistory& history,
               PublisherWriter& writer, bool publisher_keeps_cues);
  /// Answers the open requests with `unavailable`.
  ~CueForwarder();
  CueForwarder(const CueForwarder&) = delete;
  CueForwarder& operator=(const CueForwarder&) = delete;

  /// `on_reply` runs once, when the cue is as durable as an acknowledged unit or is refused.
  void submit_cue(const SubmitCue& request, ReplyHandler on_reply);
  // These throw ProtocolError for an invalid cue.
  void handle_message(const PublishCue& message);
  void handle_message(const PublishKeptCue& message);
  void handle_message(const InputCueOutcome& message);

  void record_unit(const Unit& unit) { input_times_[unit.source] = unit.timestamp; }
  /// The leader has acknowledged a unit of this connection.
  void record_acknowledgement();
  /// Call it before the stream opens on `link` as `key`.
  void resend_cues(Link& link, const StreamKey& key) const;

 private:
  struct Request {
    enum class State : uint8_t { awaiting_offset, awaiting_leader, awaiting_publisher };

    InputCue input;
    State state = State::awaiting_offset;
    /// Null for the publisher's own cue.
    ReplyHandler on_reply;
  };

  std::optional<SourceTime> get_input_time() const {
    return std::max(input_times_.video, input_times_.audio);
  }
  /// Returns a timestamp just after all input, on the channel's timeline.
  SourceTime get_next_timestamp() const;
  /// Returns why the cluster cannot take `cue`, whose timestamp is `lead` after the input.
  std::optional<AdminReply> check_limits(const Cue& cue, Duration lead, RetryBudget& budget) const;
  /// Those that wait for the offset of the session, once that is known.
  void send_publisher_cues();
  void send_to_leader(const Request& request) const;

  const Runtime& runtime_;
  const LeaderStream& stream_;
  SessionHistory& history_;
  PublisherWriter& writer_;
  const bool publisher_keeps_cues_;
  /// Until then, the offset may be unknown, and another ingest may have forwarded later units.
  bool has_acknowledged_unit_ = false;
  /// Of the last units, on the session's timeline.
  PerSource<std::optional<SourceTime>> input_times_;
  std::list<Request> requests_;
  /// Separate, so that an encoder cannot block the admin API.
  RetryBudget admin_budget_;
  RetryBudget publisher_budget_;
  /// Bounds PublishKeptCue: a full CueRing, the outcomes of a hedged connection, and those of this one.
  size_t returnable_cue_count_ = 2 * max_recent_cue_count;
};

}  // namespace tracksplit
