#pragma once

#include <speex/speex_preprocess.h>

#include "media/stages/audio_block.h"

namespace tracksplit {

/// Suppresses stationary noise with SpeexDSP.
class NoiseSuppressor {
 public:
  /// SpeexDSP's overlap-add delays the signal by one frame.
  static constexpr size_t delay_block_count = 1;
  static constexpr int max_suppression_db = 60;

  explicit NoiseSuppressor(int suppression_db) : attenuation_db_(-suppression_db) {}

  void suppress_noise(AudioBlock& block);

 private:
  void create_preprocessors(const AudioBlock& block);

  int attenuation_db_;
  int sample_rate_ = 0;
  /// One per channel.
  std::vector<std::unique_ptr<SpeexPreprocessState, decltype(&speex_preprocess_state_destroy)>>
      preprocessors_;
};

}  // namespace tracksplit
