#pragma once

#include <deque>

#include "media/gateway/cadence.h"
#include "media/gateway/media_frame.h"
#include "media/gateway/source_distance.h"

namespace tracksplit {

/// Removes outliers and jumps from the timestamps of one connection (journal/media-timeline.md).
///
/// A step is a lasting deviation from a source's cadence. It is a gap, and stays, if frames are missing. It
/// is a jump, and changes the source's offset, if the encoder's clock has moved. An irregular frame waits,
/// with all that follow it, until they show what happened; a regular one never waits.
class Timeline {
 public:
  /// The longest wait of a frame.
  static constexpr Duration lookahead_timeout = 400ms;

  /// `on_frame` receives every frame, in order. A time may lie before the previous one of its source.
  explicit Timeline(MediaFrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  void add_frame(MediaFrame frame, Instant now);
  /// Emits the frames whose time is known by `now`.
  void emit_frames(Instant now);
  void flush();
  /// How far the recent frames of `source` were behind the other source when they arrived, at most.
  Duration get_lag(Source source) const { return clocks_[source].get_lag(); }

 private:
  struct Arrival {
    MediaFrame frame;
    Instant time;
    /// Audio with coarse timestamps repeats the previous one, which says nothing about the clock.
    bool repeats_timestamp = false;
  };
  struct Clock {
    Cadence cadence;
    Duration offset{};
    std::optional<Duration> last_time;
    uint64_t frame_count = 0;
    /// The maxima of the current and the previous window of frames.
    std::array<Duration, 2> lags{};
    /// The waiting frames that remain of a run of outliers.
    int64_t outlier_count = 0;
    /// A frame's time less its arrival time. A live source never gets far beyond its maximum.
    Duration last_lead{};
    Duration max_lead = Duration::min();
    /// The recent jumps of the other source, which this one may still make in a frame up to that time.
    Duration pending_jump{};
    Duration pending_jump_end_time{};

    Duration get_lag() const { return std::max(lags[0], lags[1]); }
  };
  /// What the waiting frames show about the step at the first of them. Distances are positive if that
  /// frame's source is ahead.
  struct Step {
    Duration size{};
    /// A further step of the source is waiting. The distances end there.
    bool has_ended = false;
    /// How much earlier than any before them these frames arrived, at most. A stall can delay the first.
    Duration earliness = Duration::min();
    std::vector<Duration> distances;
    Duration recent_distance{};
    Duration initial_distance{};

    /// Most distances differ from the recent one by about `size`. Also true without any.
    bool has_moved_distance() const;
    Duration get_mean_distance() const;
  };

  // These concern the first waiting frame. An empty result means that later frames must decide.
  std::optional<Duration> resolve_time(Instant now);
  std::optional<Duration> resolve_first_time(bool is_final);
  /// Returns the part of the step that is a jump.
  std::optional<Duration> resolve_jump(const std::vector<Duration>& times, bool is_final) const;

  /// Returns the index of a later frame that returns to the cadence that the first has left, or zero.
  int64_t count_outliers(const std::vector<Duration>& times) const;
  Duration interpolate_outlier();
  bool makes_large_pending_jump(Duration time) const;
  bool is_step_back(Duration time, Duration size) const;
  /// Frames that are sent twice, or surplus samples, are the reverse of a loss: their source steps back
  /// alone, and the distance stays. Requires distances.
  bool has_surplus_frames(const Step& step) const;
  /// The other source makes a similar step, or has just made it.
  bool is_common_step(Duration size) const;
  Step measure_step(const std::vector<Duration>& times) const;
  Duration choose_jump_size(const Step& step) const;
  /// Returns a step of about this size among the waiting frames of `source`.
  std::optional<Duration> find_similar_step(Source source, Duration size) const;
  /// The times of the waiting frames of `source`, with its current offset.
  std::vector<Duration> list_times(Source source) const;
  void remove_jump(Duration jump);
  void record_time(Source source, Duration time, Instant arrival_time);

  MediaFrameHandler on_frame_;
  PerSource<Clock> clocks_{.video = {.cadence = Cadence(33ms)}, .audio = {.cadence = Cadence(21ms)}};
  std::optional<Duration> last_audio_timestamp_;
  uint64_t packets_since_repetition_ = 0;
  DistanceMeter distance_meter_;
  DistanceHistory distances_;
  std::deque<Arrival> arrivals_;
  size_t waiting_size_ = 0;
};

}  // namespace tracksplit
