#pragma once

#include <deque>
#include <map>

#include "base/core/frame_samples.h"
#include "channel/merge/merge_state.h"

namespace tracksplit {

struct DelayCause {
  Hop hop = Hop::input;
  /// The ingest or the processor. The other hops belong to the leader.
  NodeId node = NodeId::none;

  auto operator<=>(const DelayCause&) const = default;
};

/// Consecutive late frames with one cause.
struct LateSpan {
  DelayCause cause;
  uint32_t frame_count = 0;
  Duration max_lateness{};
  Instant end_time;
};

/// The late frames of all channels that one merger leads.
class LateFrameTotals {
 public:
  void count_frame(DelayCause cause);
  uint64_t get_hop_count(Hop hop) const { return hop_counts_.at(to_integer(hop)); }
  const std::map<DelayCause, uint64_t>& get_cause_counts() const { return cause_counts_; }

 private:
  std::array<uint64_t, hop_names.size()> hop_counts_{};
  std::map<DelayCause, uint64_t> cause_counts_;
};

/// Finds the frames that leave a channel's leader over late_frame_threshold later than usual, and attributes
/// each to the hop with the largest share of that. It uses one clock only, and performs no I/O.
class DelayAttribution {
 public:
  DelayAttribution(ChannelId channel, const MergeState& state, LateFrameTotals& totals)
      : channel_(channel), state_(state), totals_(totals) {}

  /// `paused_time` is Runtime::get_paused_time(). Call it before observe_commit.
  void observe_pauses(Duration paused_time, Instant now);
  void observe_unit(const Unit& unit, NodeId ingest, Instant now);
  /// A new session's timestamps have another offset from this clock.
  void restart_baselines() {
    input_baselines_ = {};
    output_baseline_ = {};
  }
  /// With the entry at `index`, the slowest output has reached `output_time`.
  void observe_release(LogIndex index, SourceTime output_time, Instant now);
  void observe_commit(LogIndex commit_index, Instant now);

  /// The latest last.
  const std::deque<LateSpan>& get_recent_spans() const { return recent_spans_; }

 private:
  /// The recent minimum of a delay. It rises slowly, so that it follows clock drift and lasting changes.
  class Baseline {
   public:
    /// Returns by how much `delay` exceeds the baseline.
    Duration add_sample(Duration delay, SourceTime timestamp);
    Duration compute_excess(Duration delay) const { return delay - minimum_.value_or(delay); }

   private:
    std::optional<Duration> minimum_;
    SourceTime last_timestamp_;
  };
  struct LateInput {
    SourceTime timestamp;
    Duration lateness{};
    NodeId ingest = NodeId::none;
  };
  struct PendingRelease {
    LogIndex index{};
    SourceTime output_time;
    Instant time;
    NodeId processor = NodeId::none;
  };
  /// The part of the output's lateness that has arisen while it waited for one track.
  struct TrackWait {
    Duration time{};
    /// As of the start of the wait. A failover may have replaced it since, and its successor inherits the
    /// lag.
    NodeId processor = NodeId::none;
  };

  /// Returns the first track on the way to the slowest output that has undecided input.
  TrackIndex find_blocking_track() const;
  /// Makes the waits add up to `lateness`, by adding to the blocking track's or taking from the longest.
  void update_waits(Duration lateness);
  /// Returns the latest input that the bundle at `output_time` has waited for, and forgets earlier input.
  LateInput take_late_input(SourceTime output_time);
  void record_late_frame(DelayCause cause, Duration lateness, Instant now);

  ChannelId channel_;
  const MergeState& state_;
  LateFrameTotals& totals_;
  PerSource<Baseline> input_baselines_;
  Baseline commit_baseline_;
  Baseline output_baseline_;
  std::deque<LateInput> late_inputs_;
  /// Late units that another ingest resends count against this one.
  NodeId last_timely_ingest_ = NodeId::none;
  SlidingWindow<PendingRelease> uncommitted_;
  SourceTime output_time_;
  std::map<TrackIndex, TrackWait> waits_;
  Duration total_wait_time_{};
  std::optional<Duration> paused_time_;
  Duration last_pause_{};
  Instant last_pause_end_time_;
  std::deque<LateSpan> recent_spans_;
};

}  // namespace tracksplit
