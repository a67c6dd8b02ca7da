#pragma once

#include "media/stages/audio_model.h"
#include "media/stages/noise_suppressor.h"
#include "media/stages/sentence_queue.h"

namespace tracksplit {

/// Passes each final sentence of the input stage to an engine, which replaces its text and adds its speech.
class TranslationModel final : public AudioModel {
 public:
  /// `translate` first gets a sentence without text, to check its configuration. Later it gets one growing
  /// sentence, to load in time. Neither is final, and their results are unused.
  TranslationModel(StageParameters& parameters, SentenceQueue::Converter translate);

  Traits get_traits() const override {
    return {.delay_block_count = suppressor_ ? NoiseSuppressor::delay_block_count : 0};
  }
  void process_block(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences) override;
  SourceTime get_replay_time() const override { return queue_.get_replay_time(); }
  void handle_restart(SourceTime /*timestamp*/) override { queue_.discard_sentences(); }
  void finish_stream() override { queue_.finish_conversion(); }

 private:
  SentenceQueue queue_;
  std::optional<NoiseSuppressor> suppressor_;
  bool has_had_text_ = false;
};

}  // namespace tracksplit
