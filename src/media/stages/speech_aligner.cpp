#include "media/stages/speech_aligner.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// A recognizer reports the first version of a sentence within this time after its start.
constexpr Duration recognition_delay = 2s;

}  // namespace

void SpeechAligner::observe_inputs(const std::vector<Sentence>& inputs, SourceTime timestamp) {
  for (const Sentence& sentence : inputs) {
    growing_sentence_start_ = sentence.is_final ? SourceTime::max() : sentence.start;
    if (sentence.is_final && is_enabled()) pending_sentences_.push_back({sentence.start, timestamp});
  }
}

void SpeechAligner::add_block(HeldBlock block, SourceTime model_replay_time) {
  while (!pending_sentences_.empty() && pending_sentences_.front().arrival_time < model_replay_time)
    pending_sentences_.pop_front();
  hold_start_ = std::min({block.timestamp - recognition_delay, growing_sentence_start_, model_replay_time,
                          pending_sentences_.empty() ? SourceTime::max() : pending_sentences_.front().start});
  blocks_.push_back(std::move(block));
}

void SpeechAligner::discard_inputs() {
  pending_sentences_.clear();
  growing_sentence_start_ = SourceTime::max();
}

bool SpeechAligner::is_block_due() const {
  return !blocks_.front().has_result || blocks_.front().timestamp < hold_start_ ||
         get_remaining_hold() <= 0us;
}

SpeechAligner::HeldBlock SpeechAligner::take_block() {
  HeldBlock block = std::move(blocks_.front());
  blocks_.pop_front();
  return block;
}

Duration SpeechAligner::get_remaining_hold() const {
  if (blocks_.empty()) return max_hold_;
  // A backlog is older than its arrival shows, and a stalled input older than its timestamps show.
  return max_hold_ -
         std::max(blocks_.back().timestamp - blocks_.front().timestamp,
                  std::chrono::duration_cast<Duration>(Clock::now() - blocks_.front().arrival_time));
}

}  // namespace tracksplit
