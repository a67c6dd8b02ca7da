#pragma once

#include "adapters/links/link_pool.h"
#include "channel/merge/merge_state.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// See PublishRetention. The result changes in steps, so that it is rarely sent to the publisher.
Duration compute_replay_duration(const MergeState& state);

/// Acknowledges the input of one stream once it is committed.
class ProgressReporter {
 public:
  ProgressReporter(Term term, std::vector<uint64_t> replaced_session_ids)
      : term_(term), replaced_session_ids_(std::move(replaced_session_ids)) {}

  /// The progress of `state` is reported when its last entry is committed.
  void queue_progress(const MergeState& state);
  /// `common` has the fields that do not depend on the progress. Its `end_cause` is sent only with the end.
  /// InputProgress::released_time rests while the optional `is_delivery_lagging` returns true.
  void send_committed(Link& link, const InputProgress& common, LogIndex commit_index,
                      const std::function<bool()>& is_delivery_lagging);
  bool has_uncommitted() const { return !uncommitted_.empty(); }
  bool is_next_committed(LogIndex commit_index) const {
    return has_uncommitted() && uncommitted_.front().index <= commit_index;
  }
  void prefetch_back() const { uncommitted_.prefetch_back(); }

 private:
  struct QueuedProgress {
    LogIndex index{};
    PublishProgress progress;
    std::optional<SourceTime> released_time;
  };

  SlidingWindow<QueuedProgress> uncommitted_;
  /// The end of the last queued progress.
  PerSource<uint64_t> reported_sequence_;
  SourceTime reported_release_time_ = SourceTime::min();
  /// Both are cleared when they have been sent.
  Term term_;
  std::vector<uint64_t> replaced_session_ids_;
};

}  // namespace tracksplit
