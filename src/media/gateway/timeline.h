#pragma once

#include <deque>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Removes outliers, jumps and resets from the timestamps of one connection (journal/media-timeline.md).
///
/// Both sources share one offset, so their distance is the encoder's. The offsets differ only while the order
/// of arrival shows that the encoder's two clocks do, and every frame checks whether they still must. An
/// irregular frame waits, with all that follow it, until they show what happened; a regular one never waits.
class Timeline {
 public:
  /// The longest wait of a frame.
  static constexpr Duration lookahead_timeout = 400ms;
  /// A smaller step is taken as it is.
  static constexpr Duration min_jump = 500ms;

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
  };
  struct Clock {
    /// The mean step between frames, and a step's mean distance from that.
    Duration interval{};
    Duration jitter{};
    Duration offset{};
    std::optional<Duration> last_time;
    uint64_t frame_count = 0;
    /// The maxima of the current and the previous window of frames.
    std::array<Duration, 2> lags{};
    /// The maximum of a frame's time less its arrival time. A live source never gets further ahead.
    Duration lead = Duration::min();

    Duration get_lag() const { return std::max(lags[0], lags[1]); }
    Duration get_next_time() const { return *last_time + interval; }
  };

  // These concern the first waiting frame, and return nothing while its time is uncertain.
  std::optional<Duration> resolve_time(Instant now);
  std::optional<Duration> resolve_first_time(bool is_final);
  /// Interpolates if a later frame returns to the clock that this one has left.
  std::optional<Duration> replace_outlier(const std::vector<Duration>& times) const;
  /// True if both sources, and the time that has passed, agree with a step forwards.
  bool is_real_gap(const std::vector<Duration>& times) const;
  /// Takes the other source's offset if that fits better.
  bool adopt_other_offset();
  /// Changes the offset if the source's clock has jumped.
  void remove_jump();

  /// Returns a jump of about this size among the waiting frames of `source`.
  std::optional<Duration> find_similar_jump(Source source, Duration jump) const;
  /// The times of the waiting frames of `source`, with its current offset.
  std::vector<Duration> list_times(Source source) const;
  /// The earliest time that is plausible for the next frame of `source`.
  Duration get_expected_time(Source source) const;
  bool has_time_elapsed(Duration time) const;
  void record_time(Source source, Duration time, Instant arrival_time);

  MediaFrameHandler on_frame_;
  PerSource<Clock> clocks_{.video = {.interval = 33ms}, .audio = {.interval = 21ms}};
  std::deque<Arrival> arrivals_;
  size_t waiting_size_ = 0;
};

}  // namespace tracksplit
