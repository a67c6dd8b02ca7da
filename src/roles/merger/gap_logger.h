#pragma once

#include "roles/merger/durable_timeline.h"

namespace tracksplit {

/// Logs gaps for a source that is silent or lags, so that the other one's units are output.
class GapLogger {
 public:
  GapLogger(const InputLog& log, const DurableTimeline& timeline);

  /// A new session has been logged.
  void start_session(bool is_backup);
  void start_stream(bool is_backup) { is_backup_ = is_backup; }
  /// A unit is about to be logged or rejected. Returns the time since the source's previous one.
  Duration record_arrival(Source source);
  /// The other source's units have waited `duration` for one of `source`.
  void add_silence(Source source, Duration duration) { activity_[source].silence += duration; }
  /// A unit of `source` has been logged. `elapsed` is the result of its record_arrival.
  void log_gap_of_other_source(Source source, SourceTime timestamp, Duration elapsed);
  /// Does nothing if the log already rules out the units before `until`.
  void log_gap(Source source, SourceTime until);
  /// After a replay: a source whose units end well before `released_time` was silent in the lost log.
  void continue_silences(SourceTime released_time);
  /// Lets the last unit of each source form a bundle without a later unit of the other.
  void log_gaps_after_last_units();

 private:
  struct SourceActivity {
    /// How long the other source has been running without this one.
    Duration silence{};
    std::optional<Instant> last_arrival_time;
  };

  /// How long the other source may run alone before `source` counts as silent.
  Duration get_silence_timeout(Source source) const;
  bool is_logged_as_silent(Source source) const;
  void append_gap(Source source, SourceTime until);

  const InputLog& log_;
  const DurableTimeline& timeline_;
  PerSource<SourceActivity> activity_;
  bool is_backup_ = false;
};

}  // namespace tracksplit
