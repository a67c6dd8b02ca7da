#pragma once

#include <deque>

#include "media/stages/audio_block.h"

namespace tracksplit {

/// Attenuates the first three harmonics of 50 and 60 Hz in one channel. The notches are narrower than the
/// distance to any equal-tempered note.
class HumFilter {
 public:
  HumFilter(int sample_rate, float gain);

  void filter_samples(ChannelSamples& samples);

 private:
  /// A second-order band-pass filter with a peak gain of one, in transposed direct form II.
  struct Resonator {
    double input_weight = 0;
    std::array<double, 2> feedback_weights{};
    std::array<double, 2> state{};
    /// The energy of the output in the current block, and in the recent ones.
    double energy = 0;
    std::deque<double> energies;
    /// The share of the output that is steady, and therefore hum instead of a voice.
    double hum_fraction = 0;

    double filter_sample(double sample);
    void finish_block();
  };

  float gain_;
  std::vector<Resonator> resonators_;
};

}  // namespace tracksplit
