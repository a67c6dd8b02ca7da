#pragma once

#include "adapters/links/link_pool.h"
#include "roles/merger/replay_logger.h"

namespace tracksplit {

/// How far the lost log had come with the units of a replay.
struct ReplayedOutput {
  /// See InputProgress.
  std::optional<SourceTime> released_time;
  SourceTime last_timestamp;
};

/// Collects the settled units that a takeover has cut from the log, and logs them. It asks the ingests that
/// offer them, and then the publisher for what those lack. It needs no state of its own in the log: if this
/// leader fails, the same offers start the replay at the next.
class InputReplay {
 public:
  InputReplay(const InputLog& log, DurableTimeline& timeline, GapLogger& gaps, const Timing& links)
      : log_(log),
        timeline_(timeline),
        gaps_(gaps),
        reply_timeout_(links.get_reply_timeout()),
        offer_deadline_(log.runtime.now() + links.get_retry_delay()) {}

  void handle_message(Link& link, const ReplayOffer& offer);
  void handle_message(Link& link, ReplayUnit message);
  void handle_message(Link& link, const ReplayEnd& message);
  /// Without `stream`, it closes all streams of `link`.
  void close(const Link& link, std::optional<StreamKey> stream);

  /// Logs the sessions of which nothing more can be expected. `is_awaited` returns true if the given session
  /// delays another one, or the end of the stream.
  void log_ready_sessions(const std::function<bool(uint64_t session_id)>& is_awaited);
  /// Returns a value once after each replay.
  std::optional<ReplayedOutput> take_replayed_output() {
    return std::exchange(replayed_output_, std::nullopt);
  }
  /// An ingest has told this leader how far the log's session had come.
  bool has_confirmed_session() const {
    return offered_session_id_ != 0 && offered_session_id_ == log_.input.session_id;
  }
  /// No other input may be logged meanwhile.
  bool is_active() const { return !sessions_.empty(); }
  /// An ingest may still offer the end of a session whose connection has closed.
  bool awaits_offers() const {
    return log_.input.is_timeline_unconfirmed && log_.runtime.now() < offer_deadline_;
  }

 private:
  /// An ingest that has offered the session.
  struct Holder {
    enum class State : uint8_t { ring_requested, publisher_available, publisher_requested, exhausted };

    Link* link = nullptr;
    StreamKey stream;
    bool has_publisher_ring = false;
    /// The session has a connection there.
    bool is_connected = false;
    State state = State::ring_requested;
  };
  struct Session {
    SessionReplay replay;
    std::vector<Holder> holders;
    /// In observed time.
    Instant last_message_time;
    /// See LogBehind. Such a session is never logged.
    bool is_log_behind = false;
  };

  Session* find_session(uint64_t session_id);
  void add_holder(Link& link, const ReplayOffer& offer);
  bool lacks_input(const ReplayOffer& offer) const;
  /// True if the cut has removed the session, and no later one has begun.
  bool is_cut_session(const ReplayOffer& offer) const;
  PerSource<uint64_t> get_next_sequence(const ReplayOffer& offer) const;
  /// See ReplayRequest::deferral.
  std::optional<PayloadDeferralRecord> allow_deferral(const Link& link, const ReplayOffer& offer);
  std::vector<Session>::iterator find_earliest_session();
  /// Returns false while more of `session` may arrive, and asks its publisher when that is due.
  bool complete_session(Session& session, bool is_awaited);

  const InputLog& log_;
  DurableTimeline& timeline_;
  GapLogger& gaps_;
  Duration reply_timeout_;
  /// By then, the ingests that run have heard of this leader.
  Instant offer_deadline_;
  std::vector<Session> sessions_;
  /// Of the log's session, which showed no cut unit by themselves.
  std::vector<std::pair<Link*, ReplayOffer>> unused_offers_;
  /// The one ingest that may defer payloads, and its session.
  std::optional<std::pair<LinkId, uint64_t>> deferring_holder_;
  uint64_t offered_session_id_ = 0;
  std::optional<ReplayedOutput> replayed_output_;
};

}  // namespace tracksplit
