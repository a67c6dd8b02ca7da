#pragma once

#include <deque>

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"

namespace tracksplit {

/// Speaks sentences one after another over audio, which keeps its timing and is attenuated meanwhile.
class VoiceOver {
 public:
  /// Takes the `sentences` that have speech, and adds each again, with the times of its speech, in the call
  /// in which that starts. It skips a sentence while too much speech is waiting, and starts none without
  /// `may_start`.
  void mix_speech(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences, bool may_start);
  /// How many of the latest blocks have had no speech.
  size_t get_idle_block_count() const { return idle_block_count_; }
  /// Of the first sentence that has not started.
  SourceTime get_replay_time() const {
    return waiting_sentences_.empty() ? no_replay : waiting_sentences_.front().replay_time;
  }

 private:
  void queue_sentences(std::vector<Sentence>& sentences);
  Sentence start_sentence(SourceTime timestamp);

  std::deque<Sentence> waiting_sentences_;
  /// What remains of the current sentence.
  std::deque<float> samples_;
  int sample_rate_ = 0;
  size_t idle_block_count_ = 0;
  float gain_ = 1;
};

}  // namespace tracksplit
