// tracksplit-stage-translate: translates and speaks the final sentences of its input stage.

#include "media/stages/audio_model.h"
#include "media/stages/noise_suppressor.h"
#include "media/stages/translation_queue.h"

namespace tracksplit {
namespace {

TranslatorConfig take_translator_config(StageStart& start) {
  const nlohmann::json translators =
      start.parameters.take_object("translators", {{"es", {{"mode", "eng-spa"}, {"voice", "es"}}}});
  if (!translators.contains(start.language)) {
    throw std::invalid_argument("parameter translators has no entry for language=" + start.language);
  }
  StageParameters entry(StageParameters(translators).take_object(start.language, {}));
  TranslatorConfig config{.mode = entry.take_text("mode", ""),
                          .voice = entry.take_text("voice", start.language)};
  entry.reject_unused_keys();
  return config;
}

class TranslateModel final : public AudioModel {
 public:
  explicit TranslateModel(StageStart& start) : queue_(take_translator_config(start), start.parameters) {
    const int suppression_db =
        start.parameters.take_integer("suppression_db", 0, 0, NoiseSuppressor::max_suppression_db);
    if (suppression_db != 0) suppressor_.emplace(suppression_db);
  }

  Traits get_traits() const override {
    return {.delay_block_count = suppressor_ ? NoiseSuppressor::delay_block_count : 0};
  }

  void process_block(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences) override {
    if (suppressor_) suppressor_->suppress_noise(block);
    for (Sentence& sentence : std::exchange(sentences, {})) {
      if (sentence.is_final) queue_.add_text(std::move(sentence.text), timestamp);
    }
    if (auto translation = queue_.take_translation(Duration(1s) * samples_per_packet / block.sample_rate))
      sentences.push_back(std::move(*translation));
  }

  SourceTime get_replay_time() const override { return queue_.get_replay_time(); }
  void handle_restart(SourceTime /*timestamp*/) override { queue_.discard_texts(); }
  void finish_stream() override { queue_.finish_translation(); }

 private:
  TranslationQueue queue_;
  std::optional<NoiseSuppressor> suppressor_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_audio_model(make_audio_model<TranslateModel>);
}
