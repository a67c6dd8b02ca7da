#pragma once

#include <chrono>
#include <deque>

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"

namespace tracksplit {

/// Holds audio back behind the model, so that a voice-over can start where its source sentence starts.
class SpeechAligner {
 public:
  using Clock = std::chrono::steady_clock;

  struct HeldBlock {
    AudioBlock block;
    SourceTime timestamp;
    /// False for decode-only input and padding, which are never held.
    bool has_result = false;
    Clock::time_point arrival_time;
  };

  /// With a `max_hold` of zero, every block is due at once.
  explicit SpeechAligner(Duration max_hold) : max_hold_(max_hold) {}

  bool is_enabled() const { return max_hold_ > 0us; }
  /// `inputs` are the sentences that the model gets with the block at `timestamp`.
  void observe_inputs(const std::vector<Sentence>& inputs, SourceTime timestamp);
  /// Follows the model's call, after which it has finished the input before `model_replay_time`.
  void add_block(HeldBlock block, SourceTime model_replay_time);
  void discard_inputs();

  bool has_block() const { return !blocks_.empty(); }
  /// No sentence that is still to come can start in the oldest block, or that has been held for `max_hold`.
  bool is_block_due() const;
  HeldBlock take_block();
  /// How much longer the oldest block may be held.
  Duration get_remaining_hold() const;

 private:
  struct PendingSentence {
    SourceTime start;
    SourceTime arrival_time;
  };

  const Duration max_hold_;
  std::deque<HeldBlock> blocks_;
  /// The final input sentences that the model has not finished.
  std::deque<PendingSentence> pending_sentences_;
  SourceTime growing_sentence_start_ = SourceTime::max();
  /// The earliest time at which a sentence that is still to come can start.
  SourceTime hold_start_;
};

}  // namespace tracksplit
