#pragma once

#include "roles/ingest/ingest_context.h"
#include "roles/ingest/leader_stream.h"

namespace tracksplit {

/// Measures how long a stream's leader has made no progress. It asks for a takeover meanwhile, and notices if
/// the fault may be this ingest's.
class OutageMonitor {
 public:
  /// What the caller must do with the publisher.
  enum class Verdict : uint8_t { wait, advise_switch, redirect_publisher, end_channel };

  OutageMonitor(IngestContext& context, LeaderStream& stream);

  /// Decides whether another ingest may serve the publisher better.
  static Verdict judge_connectivity(const ChannelOutage& outage, const Timing& timing);

  void record_progress();
  /// See LogBehind.
  void record_log_behind() { takeovers_.set_log_behind(true); }
  /// Seals the stream if the directory has a new generation. Call it at each change of the entry.
  void follow_entry();
  /// The publisher has sent a PublishSeal with `term`.
  void record_seal(Term term);
  /// A takeover cannot cut the log before the publisher has confirmed a PublishSeal.
  bool awaits_publisher_seal() const;
  Duration get_generation_age() const { return takeovers_.get_generation_age(); }
  /// Call it periodically. `backlog` is how long input has waited to be sent to the leader.
  Verdict check_progress(Duration backlog);
  Duration get_time_without_progress() const {
    return context_.runtime.get_observed_time() - last_progress_time_;
  }

 private:
  void confirm_seal();
  Verdict judge_outage(const ChannelOutage& outage);

  IngestContext& context_;
  LeaderStream& stream_;
  TakeoverRequester takeovers_;
  /// The last observed time at which the leader made progress or had nothing to acknowledge.
  Instant last_progress_time_;
  bool is_switch_advised_ = false;
};

}  // namespace tracksplit
