#pragma once

#include <memory>
#include <vector>

#include "base/core/timing.h"

namespace tracksplit {

/// How the live units of a node are served at the moment.
enum class LiveLoad : uint8_t {
  light,
  /// They do not wait, but little CPU time is left.
  heavy,
  /// They wait for the CPU or the disk.
  delayed,
};

/// One node's budget for copying old entries, shared by all of its channels. Copies get the capacity that
/// live units leave: a chunk starts only while none of those waits, so it delays them by at most its own
/// duration. A reserved share keeps repairs going on a node that never has spare capacity.
class RepairBudget {
 public:
  void update_load(Instant now, LiveLoad load);
  bool is_live_work_delayed() const { return load_ == LiveLoad::delayed; }

  /// Returns whether this node may send a chunk of history now.
  bool try_send_chunk();
  /// Returns whether this node may acknowledge a chunk of the head of a log, upon which its leader sends the
  /// next.
  bool try_acknowledge_head();
  /// Returns null if this node may not fetch a chunk now. Hold the pointer until the chunk is synced. History
  /// that `is_needed` for a second copy goes first.
  std::shared_ptr<void> try_fetch_chunk(bool is_needed);
  /// A fetch was refused lately, so a channel that has had its turn should skip the next one.
  bool is_contended() const { return now_ < contention_end_time_; }

 private:
  bool is_chunk_due(Instant last_chunk_time) const;

  Instant now_;
  LiveLoad load_ = LiveLoad::light;
  /// The start time of each fetch in progress.
  std::vector<std::weak_ptr<Instant>> fetches_;
  /// How many may be in progress. It grows by one with each round of fetches that delays nothing.
  float window_ = 1;
  Instant last_send_time_;
  Instant last_fetch_time_;
  Instant last_head_time_;
  Instant contention_end_time_;
  Instant needed_contention_end_time_;
};

}  // namespace tracksplit
