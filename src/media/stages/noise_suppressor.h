#pragma once

#include "media/stages/hum_filter.h"
#include "media/stages/noise_estimator.h"

namespace tracksplit {

/// Suppresses mains hum, and stationary broadband noise with a Wiener filter. Sustained notes keep their
/// level; journal/media-stages.md compares it with libraries that take them for noise.
class NoiseSuppressor {
 public:
  /// Overlap-add delays the signal by half a window.
  static constexpr size_t delay_block_count = 1;
  static constexpr int max_suppression_db = 60;

  explicit NoiseSuppressor(int suppression_db);

  void suppress_noise(AudioBlock& block);

 private:
  static constexpr size_t window_size = 2 * samples_per_packet;
  using Transform = FourierTransform<window_size>;

  struct Channel {
    HumFilter hum_filter;
    NoiseEstimator estimator;
    ChannelSamples previous_input{};
    /// The second half of the previous window's output.
    ChannelSamples overlap{};
    NoiseEstimator::Spectrum previous_signal{};
  };

  void filter_channel(Channel& channel, ChannelSamples& samples) const;
  void filter_spectrum(Channel& channel, Transform::Points& spectrum) const;

  float min_gain_;
  Transform forward_transform_;
  Transform inverse_transform_{Transform::Direction::inverse};
  int sample_rate_ = 0;
  std::deque<Channel> channels_;
};

}  // namespace tracksplit
