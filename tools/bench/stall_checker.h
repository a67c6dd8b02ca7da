#pragma once

#include "bench/recorder.h"

namespace tracksplit::bench {

/// Reports one viewer's gaps and added delays of over max_resume_time that the scenario does not explain.
class StallChecker {
 public:
  /// `subject` must outlive the checker.
  StallChecker(Recorder& recorder, const ChannelModel& channel, size_t language_index,
               const std::string& subject)
      : recorder_(recorder), channel_(channel), language_index_(language_index), subject_(subject) {}

  /// The viewer got no unit of `source` during `gap`.
  void check_gap(Source source, TimeInterval gap);
  /// The viewer waited for its first frame during `wait`.
  void check_join(TimeInterval wait);
  /// Call it for each frame, after check_gap.
  void record_frame(uint64_t sequence) { last_frame_sequence_ = sequence; }
  /// A run of late frames is one violation.
  void check_added_delay(Duration added_delay, Duration ideal_release, Duration now);

 private:
  /// Returns the most sending time within `gap` that no shortage interrupts.
  Duration find_longest_disallowed_time(TimeInterval gap) const;
  /// Returns the part of a frame's delay that is due to the backlog of outages that the promises allow.
  Duration compute_backlog_delay(Duration ideal_release, Duration now) const;

  Recorder& recorder_;
  const ChannelModel& channel_;
  size_t language_index_;
  const std::string& subject_;
  uint64_t last_frame_sequence_ = 0;
  bool is_behind_ = false;
};

}  // namespace tracksplit::bench
