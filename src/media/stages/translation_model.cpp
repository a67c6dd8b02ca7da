#include "media/stages/translation_model.h"

namespace tracksplit {

TranslationModel::TranslationModel(StageParameters& parameters, SentenceQueue::Converter translate)
    : queue_(std::move(translate), parameters) {
  const int suppression_db =
      parameters.take_integer("suppression_db", 0, 0, NoiseSuppressor::max_suppression_db);
  if (suppression_db != 0) suppressor_.emplace(suppression_db);
  queue_.add_sentence({{}, false}, no_replay);
}

void TranslationModel::process_block(AudioBlock& block, SourceTime timestamp,
                                     std::vector<Sentence>& sentences) {
  if (suppressor_) suppressor_->suppress_noise(block);
  for (Sentence& sentence : std::exchange(sentences, {})) {
    if (sentence.text.empty() || (std::exchange(has_had_text_, true) && !sentence.is_final)) continue;
    sentence.words.clear();
    queue_.add_sentence(std::move(sentence), timestamp);
  }
  std::optional<Sentence> translation = queue_.take_result(block.get_duration());
  if (translation && !translation->text.empty()) sentences.push_back(std::move(*translation));
}

}  // namespace tracksplit
