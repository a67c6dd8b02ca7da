#pragma once

#include "adapters/links/link_pool.h"
#include "channel/merge/merge_state.h"
#include "roles/merger/carried_progress.h"

namespace tracksplit {

/// See PublishRetention. The result changes in steps, so that it is rarely sent to the publisher.
Duration compute_replay_duration(const MergeState& state);

/// Acknowledges the input of one stream once it is committed.
class ProgressReporter {
 public:
  explicit ProgressReporter(CarriedProgress carried) : carried_(std::move(carried)) {}

  /// The progress of `state` is reported when its last entry is committed.
  void queue_progress(const MergeState& state);
  /// `common` has the fields that do not depend on the progress. Its `end_cause` is sent only with the end.
  void send_committed(Link& link, const InputProgress& common, LogIndex commit_index,
                      LogIndex replicated_index);
  bool has_uncommitted() const { return !uncommitted_.empty(); }
  void prefetch_back() const { uncommitted_.prefetch_back(); }

 private:
  SlidingWindow<std::pair<LogIndex, PublishProgress>> uncommitted_;
  /// The end of the last queued progress.
  PerSource<uint64_t> reported_sequence_;
  CarriedProgress carried_;
};

}  // namespace tracksplit
