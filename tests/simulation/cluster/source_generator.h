#pragma once

#include "base/core/channel_config.h"
#include "base/net/runtime.h"
#include "simulation/random.h"

namespace tracksplit {

struct SourceOptions {
  Duration keyframe_interval = 1s;
  SourceTime first_timestamp;
  /// How much later than its timestamp each source is sent.
  PerSource<Duration> send_lag;
  /// The chance per unit that its source skips up to `max_dropout` of media.
  double dropout_probability = 0;
  Duration max_dropout = 1500ms;
  /// Sizes the payloads for the declared bitrates. Otherwise they are tiny, which makes a run much cheaper.
  bool has_full_payloads = false;
  /// Otherwise the channel declares video, but never gets a frame.
  bool sends_video = true;
};

/// Emits the units of both sources in real time, with random payloads. After a pause of its runtime it
/// emits the backlog at once.
class SourceGenerator {
 public:
  SourceGenerator(Runtime& runtime, const PerSource<SourceRate>& rates, SourceOptions options,
                  std::function<void(Unit)> on_unit);

  /// Captures nothing for `duration`, and then continues with the next timestamps.
  void pause_capture(Duration duration) { start_time_ += duration; }
  /// Emits no frame for `duration`, while the audio continues. The next frame is a keyframe only if one is
  /// due.
  void pause_video(Duration duration) { next_offsets_.video += duration; }
  void step_timestamps(Duration step) { timestamp_step_ += step; }
  /// During `on_unit`: how long ago the unit was captured.
  Duration get_unit_age() const { return unit_age_; }

 private:
  Instant get_due_time(Source source) const {
    return start_time_ + next_offsets_[source] + options_.send_lag[source];
  }
  void emit_due_units();

  Runtime& runtime_;
  const PerSource<SourceRate> rates_;
  const SourceOptions options_;
  const std::function<void(Unit)> on_unit_;
  Instant start_time_;
  Duration timestamp_step_{};
  Duration unit_age_{};
  Random random_;
  PerSource<uint64_t> next_sequences_;
  /// From the first timestamp.
  PerSource<Duration> next_offsets_;
  Duration next_keyframe_offset_{};
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
