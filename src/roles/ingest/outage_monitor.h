#pragma once

#include "base/core/lifetime.h"
#include "roles/ingest/ingest_context.h"
#include "roles/ingest/leader_stream.h"
#include "roles/ingest/outage_policy.h"

namespace tracksplit {

/// Measures how long a stream's leader has made no progress, and asks the coordinator for a successor of the
/// incarnation when the OutagePolicy says so.
class OutageMonitor {
 public:
  /// What the caller must do with the publisher.
  enum class Verdict : uint8_t { wait, advise_switch, redirect_publisher, end_channel };

  /// `request` must outlive the monitor. `on_answer` runs when a request for a successor is answered.
  OutageMonitor(IngestContext& context, const ChannelRequest& request, std::function<void()> on_answer)
      : context_(context),
        request_(request),
        on_answer_(std::move(on_answer)),
        policy_(context.options.links, context.options.quorum_loss_timeout) {}

  void record_progress(Instant observed_time) {
    last_progress_time_ = observed_time;
    has_failed_majority_ = false;
  }
  /// As of the last check_progress.
  bool has_failed_majority() const { return has_failed_majority_; }
  /// Call it periodically. `backlog` is how long input has waited to be sent to the leader.
  Verdict check_progress(const LeaderStream& stream, Duration backlog);
  Duration get_time_without_progress() const {
    return context_.runtime.get_observed_time() - last_progress_time_;
  }

 private:
  void request_successor(const LostIncarnation& lost_incarnation);

  IngestContext& context_;
  const ChannelRequest& request_;
  std::function<void()> on_answer_;
  OutagePolicy policy_;
  /// The last observed time at which the leader made progress or had nothing to acknowledge.
  Instant last_progress_time_;
  bool is_switch_advised_ = false;
  bool has_failed_majority_ = false;
  Lifetime lifetime_;
};

}  // namespace tracksplit
