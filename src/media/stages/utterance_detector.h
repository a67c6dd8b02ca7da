#pragma once

#include <deque>

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"

namespace tracksplit {

/// Cuts audio into utterances at its pauses, by its level above the noise.
class UtteranceDetector {
 public:
  /// Returns the utterance that `block` ends, as a sentence with times and speech.
  std::optional<Sentence> add_block(const AudioBlock& block, SourceTime timestamp);
  /// Empty between utterances.
  std::optional<SourceTime> get_utterance_start() const { return start_; }
  /// The time of the oldest audio that a later utterance may contain.
  SourceTime get_replay_time() const { return chunks_.empty() ? no_replay : chunks_.front().timestamp; }

 private:
  struct Chunk {
    SourceTime timestamp;
    std::vector<int16_t> samples;
  };

  bool detect_speech(const std::vector<int16_t>& samples, Duration duration);

  Resampler resampler_;
  std::deque<Chunk> chunks_;
  /// Relative to the full scale.
  double noise_level_db_ = -100;
  std::optional<SourceTime> start_;
  SourceTime speech_end_;
};

}  // namespace tracksplit
