#include "media/gateway/audio_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tracksplit {
namespace {

/// Timestamps that are exact, apart from their rounding, move the clock beyond this deviation.
constexpr Duration max_steady_deviation = 10ms;
constexpr Duration max_steady_spread = 3ms;
constexpr size_t min_steady_packet_count = 4;
/// Others may be a packet off, because an encoder stamps a packet with the capture block in which it starts.
constexpr Duration max_unsteady_deviation = 24ms;
/// Muxers separate equal timestamps by a millisecond.
constexpr Duration max_repeated_step = 1ms;
/// Timeline has confirmed a larger step already.
constexpr Duration min_confirmed_step = 500ms;
constexpr Duration max_jitter = 150ms;
constexpr Duration max_mean_deviation = 20ms;
constexpr int averaged_packet_count = 64;
constexpr Duration min_packet_step = 1ms;

}  // namespace

void AudioClock::add_packet(Duration encoder_time, int sample_count, int sample_rate) {
  const std::optional<Duration> previous_time = std::exchange(last_encoder_time_, encoder_time);
  if (!previous_time) next_time_ = encoder_time;
  const bool is_repeated = previous_time && abs(encoder_time - *previous_time) <= max_repeated_step;
  packets_.push_back({is_repeated ? std::nullopt : std::optional(encoder_time),
                      FractionalDuration(1s) * sample_count / sample_rate});
  emit_packets(false);
}

Duration AudioClock::get_next_time() const {
  FractionalDuration time = next_time_;
  for (const Packet& packet : packets_) time += packet.duration;
  return floor<Duration>(time);
}

bool AudioClock::is_drifting() const {
  if (jitter_ > max_steady_spread / 3)
    return abs(mean_deviation_) >
           std::min<FractionalDuration>(max_steady_deviation / 2 + jitter_, max_mean_deviation * 2 / 3);
  return std::min(abs(gradual_deviation_), abs(last_deviation_)) > max_steady_deviation / 2;
}

void AudioClock::emit_packets(bool is_final) {
  while (!packets_.empty()) {
    const std::optional<FractionalDuration> correction = choose_correction(is_final);
    if (!correction) return;
    next_time_ += *correction;
    if (*correction != 0us) mean_deviation_ = gradual_deviation_ = {};
    if (packets_.front().encoder_time) record_deviation(*packets_.front().encoder_time - next_time_);
    const auto exact_time = floor<Duration>(next_time_);
    next_time_ += packets_.front().duration;
    packets_.pop_front();
    const Duration time = last_time_ ? std::max(exact_time, *last_time_ + min_packet_step) : exact_time;
    const bool is_covered = time - exact_time > max_unsteady_deviation;
    if (!is_covered) last_time_ = time;
    on_time_(is_covered ? std::nullopt : last_time_);
  }
}

std::optional<AudioClock::FractionalDuration> AudioClock::choose_correction(bool is_final) const {
  if (!packets_.front().encoder_time) return 0us;
  std::vector<FractionalDuration> deviations;
  FractionalDuration time = next_time_;
  for (const Packet& packet : packets_) {
    if (packet.encoder_time) deviations.push_back(*packet.encoder_time - time);
    time += packet.duration;
  }
  std::ranges::sort(deviations);
  const FractionalDuration spread = deviations.back() - deviations.front();
  // The part of the deviation that all waiting packets share. The rest is jitter, or a later loss.
  const FractionalDuration lasting = std::clamp(FractionalDuration{}, deviations.front(), deviations.back());
  const FractionalDuration drift =
      abs(mean_deviation_) > max_mean_deviation ? mean_deviation_ : FractionalDuration{};
  if (last_time_ && abs(lasting) <= max_steady_deviation) return drift;
  if (!is_final && time - next_time_ < lookahead && abs(lasting) <= min_confirmed_step) return std::nullopt;
  if (!last_time_) return spread <= max_jitter / 2 ? deviations.front() + spread / 2 : FractionalDuration{};
  const bool is_steady = deviations.size() >= min_steady_packet_count && spread <= max_steady_spread;
  const FractionalDuration tolerance = std::max<FractionalDuration>(max_unsteady_deviation, 3 * jitter_);
  return is_steady || abs(lasting) > tolerance ? lasting : drift;
}

void AudioClock::record_deviation(FractionalDuration deviation) {
  deviation = std::clamp<FractionalDuration>(deviation, -max_jitter, max_jitter);
  mean_deviation_ += (deviation - mean_deviation_) / averaged_packet_count;
  const FractionalDuration change = deviation - std::exchange(last_deviation_, deviation);
  jitter_ += (abs(change) - jitter_) / averaged_packet_count;
  if (abs(change) <= max_steady_spread) gradual_deviation_ += change;
}

}  // namespace tracksplit
