#pragma once

#include <deque>

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"

namespace tracksplit {

/// Speaks sentences one after another over audio, which keeps its timing and is attenuated meanwhile.
class VoiceOver {
 public:
  /// If `is_aligned`, the audio is behind the model. A final sentence then waits for its own start, and its
  /// speech is made faster to end with it.
  explicit VoiceOver(bool is_aligned) : is_aligned_(is_aligned) {}

  /// Takes the `sentences` that have speech, and adds each again, with the times of its speech, in the call
  /// in which that starts. While too much speech is waiting, a further sentence keeps only its text and its
  /// turn. It starts none without `may_start`.
  void mix_speech(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences, bool may_start);
  /// Ends the current sentence, and drops the waiting ones.
  void discard_speech();
  /// How many of the latest blocks have been outside every sentence.
  size_t get_idle_block_count() const { return idle_block_count_; }
  /// The next block continues a sentence, or starts one.
  bool is_busy() const { return is_in_sentence() || is_sentence_due(); }
  bool is_idle() const { return samples_.empty() && waiting_sentences_.empty(); }
  /// Of the first sentence that has not started, or with `is_audible` of the one that started last.
  SourceTime get_replay_time(bool is_audible) const;
  /// True after each sentence that was added without its speech: once, or if aligned, until it ends.
  bool take_skip_mark() {
    return std::exchange(has_skipped_speech_, has_skipped_speech_ && is_in_sentence());
  }
  /// The input up to `timestamp` is a predecessor's.
  void extend_replay(SourceTime timestamp) { replay_end_ = timestamp; }
  SourceTime get_replay_end() const { return replay_end_; }

 private:
  bool is_in_sentence() const { return !samples_.empty() || timestamp_ < source_end_; }
  bool is_sentence_due() const {
    return !waiting_sentences_.empty() && (!is_aligned_ || waiting_sentences_.front().start <= timestamp_);
  }
  void queue_sentences(std::vector<Sentence>& sentences);
  Sentence start_sentence(SourceTime timestamp);

  const bool is_aligned_;
  /// Of the latest block.
  SourceTime timestamp_;
  /// An aligned sentence lasts until its source has passed, also if its speech is shorter. It is decided as a
  /// whole, so a successor that starts after it does not get that source again.
  SourceTime source_end_ = SourceTime::min();
  std::deque<Sentence> waiting_sentences_;
  /// What remains of the current sentence.
  std::deque<float> samples_;
  int sample_rate_ = 0;
  size_t idle_block_count_ = 0;
  float gain_ = 1;
  SourceTime current_replay_time_ = no_replay;
  SourceTime replay_end_ = SourceTime::min();
  /// It has taken sentences over from a predecessor, and has had no pause since.
  bool is_catching_up_ = false;
  bool has_skipped_speech_ = false;
};

}  // namespace tracksplit
