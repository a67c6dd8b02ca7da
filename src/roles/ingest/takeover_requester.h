#pragma once

#include "adapters/directory/leader_tracker.h"

namespace tracksplit {

/// An ingest's part in the takeovers of one tracked channel: it asks the coordinator for a generation, and
/// confirms its seal to the recovery leader. Times are observed times.
class TakeoverRequester {
 public:
  struct Environment {
    Runtime& runtime;
    Directory& directory;
    LeaderTracker& leaders;
    const Timing& timing;
  };

  TakeoverRequester(const Environment& environment, ChannelId channel)
      : environment_(environment),
        channel_(channel),
        generation_time_(environment.runtime.get_observed_time()) {}

  /// Returns true if the directory has a new generation. Earlier ones must get no further unit.
  bool follow_entry();
  /// Call it periodically until a leader of get_generation_term() has answered. See IngestSealed.
  void confirm_seal(std::optional<SourceTime> released_bound) const;
  /// Call it periodically. It sends RequestTakeover if that is due.
  void report_stall(Duration stall_time, Term highest_term, bool is_publishing);
  /// See LogBehind. A new generation clears it.
  void set_log_behind(bool is_log_behind) { is_log_behind_ = is_log_behind; }

  /// A takeover is in progress, and only this ingest's seal permits a cut.
  bool is_seal_requested() const;
  /// A publisher that runs would have confirmed that seal by now.
  bool is_seal_overdue() const {
    return is_seal_requested() && get_generation_age() >= environment_.timing.silence_timeout;
  }
  /// A takeover is in progress at a recovery leader that this ingest reaches.
  bool reaches_recovery_leader() const;
  Term get_generation_term() const { return generation_term_; }
  /// For how long this object has known that generation.
  Duration get_generation_age() const { return environment_.runtime.get_observed_time() - generation_time_; }

 private:
  /// Returns null unless the latest generation is not established yet.
  const GenerationEntry* find_pending_generation() const;
  Link* find_link(NodeId merger) const;

  Environment environment_;
  ChannelId channel_;
  Term generation_term_{};
  Instant generation_time_;
  Instant next_request_time_;
  bool is_log_behind_ = false;
};

}  // namespace tracksplit
