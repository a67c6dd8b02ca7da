#pragma once

#include <map>

#include "protocol/peer/stream_messages.h"
#include "roles/merger/takeover_policy.h"

namespace tracksplit {

/// The backups that wait for a channel, and when one of them may take it over. Times are observed times.
class BackupTracker {
 public:
  BackupTracker(Instant now, const Timing& links) : links_(links), policy_(now, links) {}

  /// The current session has opened its stream, or cannot be expected to send.
  void restart_policy(Instant now) { policy_ = TakeoverPolicy(now, links_); }
  TakeoverPolicy& get_policy() { return policy_; }

  /// Returns the answer to a backup that has to wait. `has_backlog` is about the current session.
  std::optional<InputOccupied> handle_request(NodeId ingest, const OpenInput& request, bool has_backlog,
                                              Instant now) {
    if (policy_.allows_takeover(now)) return std::nullopt;
    expect_request(ingest, now);
    if (request.has_new_input) policy_.record_backup_input(now);
    return InputOccupied{request.stream, policy_.is_takeover_near(now),
                         has_backlog || policy_.is_session_silent(now)};
  }
  /// A backup is about to ask through `ingest`.
  void expect_request(NodeId ingest, Instant now) { last_request_time_ = request_times_[ingest] = now; }

  bool has_waiting_backup(Instant now) const {
    return last_request_time_ && now - *last_request_time_ < policy_.get_timeout();
  }
  /// See ChannelEntry::backup_ingests.
  std::vector<NodeId> list_ingests(Instant now) const {
    std::vector<NodeId> ingests;
    for (const auto& [ingest, time] : request_times_) {
      if (now - time < request_timeout) ingests.push_back(ingest);
    }
    return ingests;
  }

 private:
  /// A waiting backup repeats its request far more often.
  static constexpr Duration request_timeout = default_timing.close_timeout;

  Timing links_;
  TakeoverPolicy policy_;
  std::optional<Instant> last_request_time_;
  std::map<NodeId, Instant> request_times_;
};

}  // namespace tracksplit
