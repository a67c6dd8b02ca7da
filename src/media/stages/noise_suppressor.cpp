#include "media/stages/noise_suppressor.h"

#include <algorithm>

namespace tracksplit {

void NoiseSuppressor::suppress_noise(AudioBlock& block) {
  constexpr float full_scale = 32767;
  if (block.sample_rate != sample_rate_ || block.channels.size() != preprocessors_.size())
    create_preprocessors(block);
  for (size_t index = 0; index < block.channels.size(); ++index) {
    auto& channel = block.channels[index];
    std::array<int16_t, samples_per_packet> samples;
    std::ranges::transform(channel, samples.begin(),
                           [](float sample) { return static_cast<int16_t>(sample * full_scale); });
    speex_preprocess_run(preprocessors_[index].get(), samples.data());
    std::ranges::transform(samples, channel.begin(), [](int16_t sample) { return sample / full_scale; });
  }
}

void NoiseSuppressor::create_preprocessors(const AudioBlock& block) {
  sample_rate_ = block.sample_rate;
  preprocessors_.clear();
  while (preprocessors_.size() < block.channels.size()) {
    preprocessors_.emplace_back(speex_preprocess_state_init(samples_per_packet, sample_rate_),
                                speex_preprocess_state_destroy);
    speex_preprocess_ctl(preprocessors_.back().get(), SPEEX_PREPROCESS_SET_NOISE_SUPPRESS, &attenuation_db_);
  }
}

}  // namespace tracksplit
