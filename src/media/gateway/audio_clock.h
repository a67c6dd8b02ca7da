#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/core/time.h"

namespace tracksplit {

/// Times audio packets by their sample count, so that jitter and coarse steps in an encoder's timestamps cost
/// no packet. It follows the timestamps only where they stay away from that count: after a loss, or by drift.
class AudioClock {
 public:
  /// How much audio waits, at most, to show whether a deviation lasts.
  static constexpr Duration lookahead = 200ms;

  /// Runs once for each packet, in order; without a time for a packet whose samples earlier ones cover.
  using TimeHandler = std::function<void(std::optional<Duration> time)>;

  explicit AudioClock(TimeHandler on_time) : on_time_(std::move(on_time)) {}

  void add_packet(Duration encoder_time, int sample_count, int sample_rate);
  /// Times the waiting packets now.
  void flush() { emit_packets(true); }

  /// The time that the next packet gets unless the clock moves.
  Duration get_next_time() const;
  /// By how much the recent timestamps exceed the clock.
  Duration get_mean_deviation() const { return round<Duration>(mean_deviation_); }
  /// The timestamps move steadily away from the sample count, so the clock will soon have to follow them.
  bool is_drifting() const;

 private:
  /// Exact enough to be summed for years.
  using FractionalDuration = std::chrono::duration<long double, std::micro>;
  struct Packet {
    /// Empty if it only repeats the previous one.
    std::optional<Duration> encoder_time;
    FractionalDuration duration;
  };

  void emit_packets(bool is_final);
  void record_deviation(FractionalDuration deviation);
  /// Returns how far to move the clock before the first waiting packet, or nothing if that is uncertain.
  std::optional<FractionalDuration> choose_correction(bool is_final) const;

  TimeHandler on_time_;
  std::deque<Packet> packets_;
  std::optional<Duration> last_encoder_time_;
  FractionalDuration next_time_{};
  /// Running means of a timestamp's deviation from the clock, and of its change from one packet to the next.
  FractionalDuration mean_deviation_{};
  FractionalDuration jitter_{};
  FractionalDuration last_deviation_{};
  /// The part of `last_deviation_` that has accumulated without a step.
  FractionalDuration gradual_deviation_{};
  /// Of the last packet that got a time.
  std::optional<Duration> last_time_;
};

}  // namespace tracksplit
