#include "media/stages/noise_estimator.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// 2.7 s at 48 kHz, in which speech has pauses.
constexpr size_t max_window_count = 32;
/// 94 Hz to each side at 48 kHz, in bins of the long window.
constexpr size_t max_neighbour_count = 16;
constexpr size_t max_band_bin_count = 8;
constexpr size_t frequency_quantile_divisor = 4;
constexpr size_t time_quantile_divisor = 16;
/// Compensates for most of what the two quantiles are below the mean of Gaussian noise. More would cost music
/// its level.
constexpr float bias_factor = 6;

float find_quantile(std::vector<float>& values, size_t divisor) {
  const auto quantile = values.begin() + static_cast<ptrdiff_t>(values.size() / divisor);
  std::ranges::nth_element(values, quantile);
  return *quantile;
}

}  // namespace

void NoiseEstimator::add_samples(const ChannelSamples& samples) {
  std::ranges::copy(samples, std::shift_left(window_.begin(), window_.end(), samples_per_packet));
  sample_count_ += samples.size();
  if (sample_count_ >= window_size && sample_count_ % (window_size / 2) == 0) update_spectrum();
}

std::vector<float> NoiseEstimator::measure_powers() const {
  const auto& weights = Transform::get_sine_window();
  Transform::Points points;
  // A Hann window, whose mean square is 3/8.
  for (size_t index = 0; index < window_size; ++index)
    points[index] = window_[index] * weights[index] * weights[index];
  transform_.transform_points(points);
  std::vector<float> powers(window_size / 2 + max_neighbour_count + 1);
  for (size_t bin = 0; bin < powers.size(); ++bin) powers[bin] = std::norm(points[bin]) * 8 / 3 / window_size;
  return powers;
}

void NoiseEstimator::update_spectrum() {
  const std::vector<float> powers = measure_powers();
  if (floors_.size() == max_window_count) floors_.pop_front();
  std::vector<float>& floors = floors_.emplace_back();
  std::vector<float> values;
  for (size_t bin = 0; bin < bin_count;) {
    // Rumble falls steeply with frequency, so the lowest bands are narrow.
    const size_t end_bin = std::min(bin + std::clamp<size_t>(bin / 8, 1, max_band_bin_count), bin_count);
    const size_t center = (bin + end_bin - 1) * window_size / 4 / samples_per_packet;
    const size_t neighbour_count = std::min(center, max_neighbour_count);
    values.assign(&powers[center - neighbour_count], &powers[center + neighbour_count] + 1);
    floors.push_back(find_quantile(values, frequency_quantile_divisor));

    values.clear();
    for (const std::vector<float>& earlier : floors_) values.push_back(earlier[floors.size() - 1]);
    const float power = bias_factor * find_quantile(values, time_quantile_divisor);
    while (bin < end_bin) spectrum_[bin++] = power;
  }
}

}  // namespace tracksplit
