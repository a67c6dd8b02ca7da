// tracksplit-stage-denoise: suppresses stationary noise with SpeexDSP.

#include <speex/speex_preprocess.h>

#include <algorithm>

#include "media_stage/audio_filter_stage.h"

namespace tracksplit {
namespace {

class DenoiseStage final : public AudioFilterStage {
 public:
  DenoiseStage(StageStart& start, ResultWriter write_result)
      : AudioFilterStage(start, std::move(write_result), overlap_block_count),
        attenuation_db_(-start.parameters.take_integer("suppression_db", 15, 1, 60)) {}

 private:
  using Preprocessor = std::unique_ptr<SpeexPreprocessState, decltype(&speex_preprocess_state_destroy)>;

  /// SpeexDSP's overlap-add delays the signal by one frame.
  static constexpr size_t overlap_block_count = 1;
  static constexpr float full_scale = 32767;

  void filter_block(AudioBlock& block) override {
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

  void create_preprocessors(const AudioBlock& block) {
    sample_rate_ = block.sample_rate;
    preprocessors_.clear();
    while (preprocessors_.size() < block.channels.size()) {
      preprocessors_.emplace_back(speex_preprocess_state_init(samples_per_packet, sample_rate_),
                                  speex_preprocess_state_destroy);
      speex_preprocess_ctl(preprocessors_.back().get(), SPEEX_PREPROCESS_SET_NOISE_SUPPRESS,
                           &attenuation_db_);
    }
  }

  int attenuation_db_;
  int sample_rate_ = 0;
  /// One per channel.
  std::vector<Preprocessor> preprocessors_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<DenoiseStage>);
}
