// tracksplit-stage-denoise: suppresses stationary noise.

#include "media/stages/audio_filter_stage.h"
#include "media/stages/noise_suppressor.h"

namespace tracksplit {
namespace {

class DenoiseStage final : public AudioFilterStage {
 public:
  DenoiseStage(StageStart& start, ResultWriter write_result)
      : AudioFilterStage(start, std::move(write_result), NoiseSuppressor::delay_block_count),
        suppressor_(
            start.parameters.take_integer("suppression_db", 15, 1, NoiseSuppressor::max_suppression_db)) {}

 private:
  void filter_block(AudioBlock& block) override { suppressor_.suppress_noise(block); }

  NoiseSuppressor suppressor_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<DenoiseStage>);
}
