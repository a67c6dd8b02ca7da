#pragma once

#include <map>
#include <memory>

#include "adapters/directory/leader_tracker.h"
#include "roles/ingest/session_history.h"

namespace tracksplit {

/// The SessionHistory of each session at this ingest. A history outlives its connection, because the
/// publisher may fail together with the mergers, or continue at another ingest.
class SessionHistories {
 public:
  explicit SessionHistories(LeaderTracker& leaders) : leaders_(leaders) {}

  /// The connection holds the result while it is attached to the channel.
  std::shared_ptr<SessionHistory> get_history(ChannelId channel, uint64_t session_id);
  /// Offers the histories that no connection holds.
  void handle_leader(ChannelId channel, Link& link) const;
  /// Answers from the ring.
  void handle_message(Link& link, const ReplayRequest& request) const;
  /// Call it periodically.
  void drop_expired_histories(Instant observed_time);
  size_t count_payload_bytes() const;

 private:
  struct Session {
    std::shared_ptr<SessionHistory> history = std::make_shared<SessionHistory>();
    /// Since when no connection holds `history`, and when its log last lacked a majority. In observed time.
    std::optional<Instant> close_time;
    Instant outage_time;

    bool is_connected() const { return history.use_count() > 1; }
  };

  bool is_expired(ChannelId channel, Session& session, Instant observed_time) const;

  LeaderTracker& leaders_;
  /// Each tracks its channel.
  std::map<std::pair<ChannelId, uint64_t>, Session> sessions_;
};

}  // namespace tracksplit
