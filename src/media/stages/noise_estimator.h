#pragma once

#include <deque>

#include "media/stages/audio_block.h"
#include "media/stages/fourier_transform.h"

namespace tracksplit {

/// Estimates the spectrum of the stationary broadband noise in one channel. A low quantile over neighbouring
/// frequencies leaves out sustained notes, and a low quantile over time leaves out speech.
class NoiseEstimator {
 public:
  /// From zero to half the sample rate.
  static constexpr size_t bin_count = samples_per_packet + 1;
  /// White noise has its variance in every bin.
  using Spectrum = std::array<float, bin_count>;

  void add_samples(const ChannelSamples& samples);
  /// Zero until the first window is full.
  const Spectrum& get_spectrum() const { return spectrum_; }

 private:
  /// Resolves the partials of a chord.
  static constexpr size_t window_size = 8 * samples_per_packet;
  using Transform = FourierTransform<window_size>;

  std::vector<float> measure_powers() const;
  void update_spectrum();

  Transform transform_;
  std::array<float, window_size> window_{};
  size_t sample_count_ = 0;
  /// For each recent window, the power between the peaks of each band.
  std::deque<std::vector<float>> floors_;
  Spectrum spectrum_{};
};

}  // namespace tracksplit
