#pragma once

#include <map>
#include <memory>

#include "roles/ingest/session_history.h"
#include "roles/ingest/takeover_requester.h"

namespace tracksplit {

/// The SessionHistory of each session at this ingest. A history outlives its connection, because the
/// publisher may fail together with the mergers, or continue at another ingest.
class SessionHistories {
 public:
  explicit SessionHistories(const TakeoverRequester::Environment& environment) : environment_(environment) {}

  /// The connection holds the result while it is attached to the channel.
  std::shared_ptr<SessionHistory> get_history(ChannelId channel, uint64_t session_id);
  /// Offers the histories that no connection holds.
  void handle_leader(ChannelId channel, Link& link) const;
  /// Answers from the ring.
  void handle_message(Link& link, const ReplayRequest& request) const;
  void handle_message(Link& link, const PayloadRequest& request) const;
  /// Concerns the histories that no connection holds.
  void handle_log_behind(ChannelId channel);
  /// False while a publisher could still move to the mergers that the latest generation replaces, and get
  /// acknowledgements there that a cut would void. `history` is that of the session which would confirm.
  bool may_confirm_seal(ChannelId channel, const SessionHistory& history,
                        const TakeoverRequester& takeovers) const;
  void handle_tick();
  size_t count_payload_bytes() const;

 private:
  /// The time after a session's last connection. Times are observed times.
  struct Closure {
    Instant start_time;
    /// When the log last had a majority, and when it last lacked one.
    Instant majority_time;
    Instant outage_time;
    TakeoverRequester takeovers;
  };
  struct Session {
    std::shared_ptr<SessionHistory> history = std::make_shared<SessionHistory>();
    std::optional<Closure> closure;
    NameWatch name_watch;

    bool is_connected() const { return history.use_count() > 1; }
  };

  /// Returns false if `session` has expired.
  bool update_closed_session(ChannelId channel, Session& session);

  TakeoverRequester::Environment environment_;
  /// Each tracks its channel.
  std::map<std::pair<ChannelId, uint64_t>, Session> sessions_;
};

}  // namespace tracksplit
