#pragma once

#include <deque>

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"

namespace tracksplit {

/// Speaks sentences one after another over audio, which keeps its timing and is attenuated meanwhile.
class VoiceOver {
 public:
  /// Takes the `sentences` that have speech, and adds each again, with the times of its speech, in the call
  /// in which that starts. It skips a sentence while too much speech is waiting.
  void mix_speech(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences);

 private:
  void queue_sentences(std::vector<Sentence>& sentences);
  Sentence start_sentence(SourceTime timestamp);

  std::deque<Sentence> waiting_sentences_;
  /// What remains of the current sentence.
  std::deque<float> samples_;
  int sample_rate_ = 0;
  float gain_ = 1;
};

}  // namespace tracksplit
