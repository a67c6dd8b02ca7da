// tracksplit-stage-denoise: suppresses stationary noise.

#include "media/stages/audio_model.h"
#include "media/stages/noise_suppressor.h"

namespace tracksplit {
namespace {

class DenoiseModel final : public AudioModel {
 public:
  explicit DenoiseModel(StageStart& start)
      : suppressor_(
            start.parameters.take_integer("suppression_db", 15, 1, NoiseSuppressor::max_suppression_db)) {}

  Traits get_traits() const override { return {.delay_block_count = NoiseSuppressor::delay_block_count}; }

  void process_block(AudioBlock& block, SourceTime, std::vector<Sentence>&) override {
    suppressor_.suppress_noise(block);
  }

 private:
  NoiseSuppressor suppressor_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_audio_model(make_audio_model<DenoiseModel>);
}
