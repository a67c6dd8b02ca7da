#pragma once

#include "adapters/links/link_pool.h"
#include "base/core/lifetime.h"
#include "protocol/peer/cue_messages.h"

namespace tracksplit {

/// Sends one cue to the ingest that has its channel's publisher. It repeats that through a failover, which
/// the cue's id makes safe. Destroying it cancels the submission.
class CueSubmission {
 public:
  using ReplyHandler = std::function<void(const AdminReply&)>;
  /// Answers as AdminAction::locate_publisher does.
  using Locator = std::function<void(const ReplyHandler&)>;

  static constexpr Duration timeout = 10s;

  /// `on_reply` runs once, never inside this call, and may destroy the submission. See SubmitCue.
  CueSubmission(Runtime& runtime, SubmitCue request, Locator locate_publisher, ReplyHandler on_reply);
  CueSubmission(const CueSubmission&) = delete;
  CueSubmission& operator=(const CueSubmission&) = delete;

 private:
  void handle_timer();
  void send_request(const std::string& address);
  void end_attempt(AdminReply reply);

  Runtime& runtime_;
  const SubmitCue request_;
  Locator locate_publisher_;
  ReplyHandler on_reply_;
  const Instant deadline_;
  /// Of the latest attempt.
  AdminReply reply_{AdminOutcome::unavailable, "the coordinator did not answer"};
  uint32_t attempt_count_ = 0;
  /// On the link of the latest attempt.
  bool is_sent_ = false;
  std::unique_ptr<LinkPool> links_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
