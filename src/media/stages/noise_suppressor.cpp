#include "media/stages/noise_suppressor.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// The weight of the previous window in Ephraim and Malah's decision-directed estimate of the signal. Less
/// leaves fluctuating tones of noise; more blunts the onsets of speech.
constexpr float signal_smoothing = 0.94F;
constexpr float min_noise_power = 1e-15F;

}  // namespace

NoiseSuppressor::NoiseSuppressor(int suppression_db)
    : min_gain_(std::pow(10.0F, static_cast<float>(-suppression_db) / 20)) {}

void NoiseSuppressor::suppress_noise(AudioBlock& block) {
  if (block.sample_rate != sample_rate_ || block.channels.size() != channels_.size()) channels_.clear();
  sample_rate_ = block.sample_rate;
  while (channels_.size() < block.channels.size()) channels_.push_back({HumFilter(sample_rate_, min_gain_)});
  for (size_t index = 0; index < channels_.size(); ++index)
    filter_channel(channels_[index], block.channels[index]);
}

void NoiseSuppressor::filter_channel(Channel& channel, ChannelSamples& samples) const {
  channel.estimator.add_samples(samples);
  channel.hum_filter.filter_samples(samples);
  const auto& weights = Transform::get_sine_window();
  Transform::Points points;
  std::ranges::copy(samples, std::ranges::copy(channel.previous_input, points.begin()).out);
  channel.previous_input = samples;
  for (size_t index = 0; index < window_size; ++index) points[index] *= weights[index];
  forward_transform_.transform_points(points);
  filter_spectrum(channel, points);
  inverse_transform_.transform_points(points);
  const auto get_output = [&](size_t index) { return points[index].real() * weights[index] / window_size; };
  for (size_t index = 0; index < samples.size(); ++index) {
    samples[index] = std::clamp(channel.overlap[index] + get_output(index), -1.0F, 1.0F);
    channel.overlap[index] = get_output(samples.size() + index);
  }
}

void NoiseSuppressor::filter_spectrum(Channel& channel, Transform::Points& spectrum) const {
  for (size_t bin = 0; bin < NoiseEstimator::bin_count; ++bin) {
    // The mean square of the window is 1/2.
    const float power = std::norm(spectrum[bin]) * 2 / window_size;
    const float noise = std::max(channel.estimator.get_spectrum()[bin], min_noise_power);
    const float signal =
        std::lerp(std::max(power - noise, 0.0F), channel.previous_signal[bin], signal_smoothing);
    const float gain = std::max(signal / (signal + noise), min_gain_);
    channel.previous_signal[bin] = gain * gain * power;
    spectrum[bin] *= gain;
    spectrum[(window_size - bin) % window_size] = std::conj(spectrum[bin]);
  }
}

}  // namespace tracksplit
