#include "media/stages/hum_filter.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace tracksplit {
namespace {

constexpr double quality_factor = 50;
/// In digital silence the state would otherwise decay to subnormal numbers, which are slow.
constexpr double min_energy = 1e-20;
/// 1.4 s at 48 kHz.
constexpr size_t max_block_count = 64;
/// Covers the energy's dependence on the phase at which a block starts.
constexpr double steady_margin = 1.5;

}  // namespace

HumFilter::HumFilter(int sample_rate, float gain) : gain_(gain) {
  for (const int frequency_hz : {50, 60, 100, 120, 150, 180}) {
    const double angle = 2 * std::numbers::pi * frequency_hz / sample_rate;
    const double alpha = std::sin(angle) / (2 * quality_factor);
    resonators_.push_back(
        {.input_weight = alpha / (1 + alpha),
         .feedback_weights = {2 * std::cos(angle) / (1 + alpha), (alpha - 1) / (1 + alpha)}});
  }
}

void HumFilter::filter_samples(ChannelSamples& samples) {
  for (float& sample : samples) {
    double hum = 0;
    for (Resonator& resonator : resonators_) hum += resonator.hum_fraction * resonator.filter_sample(sample);
    sample -= (1 - gain_) * static_cast<float>(hum);
  }
  for (Resonator& resonator : resonators_) resonator.finish_block();
}

double HumFilter::Resonator::filter_sample(double sample) {
  const double output = input_weight * sample + state[0];
  state = {state[1] + feedback_weights[0] * output, feedback_weights[1] * output - input_weight * sample};
  energy += output * output;
  return output;
}

void HumFilter::Resonator::finish_block() {
  if (energies.size() == max_block_count) energies.pop_front();
  energies.push_back(std::exchange(energy, 0));
  const double steady_energy = std::ranges::min(energies);
  hum_fraction = std::min(std::sqrt(steady_margin * steady_energy / (energies.back() + min_energy)), 1.0);
  if (energies.back() < min_energy) state = {};
}

}  // namespace tracksplit
