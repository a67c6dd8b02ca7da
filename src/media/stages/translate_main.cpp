// tracksplit-stage-translate: a voice-over translation of the utterances in the transcribe stage's results.

#include "media/stages/audio_filter_stage.h"
#include "media/stages/noise_suppressor.h"
#include "media/stages/transcript.h"
#include "media/stages/voice_over.h"

namespace tracksplit {
namespace {

class TranslateStage final : public AudioFilterStage {
 public:
  TranslateStage(StageStart& start, ResultWriter write_result, TranslatorConfig config, int suppression_db)
      : AudioFilterStage(start, std::move(write_result),
                         suppression_db == 0 ? 0 : NoiseSuppressor::delay_block_count),
        voice_over_(std::move(config), start.parameters) {
    if (suppression_db != 0) suppressor_.emplace(suppression_db);
  }

  void process_unit(const Unit& unit) override {
    std::optional<Transcript> transcript = extract_transcript(unit.payload);
    if (transcript && transcript->is_final) voice_over_.add_utterance(std::move(transcript->text));
    AudioFilterStage::process_unit(unit);
  }

  void finish_stream() override {
    AudioFilterStage::finish_stream();
    voice_over_.finish_translation();
  }

 private:
  void filter_block(AudioBlock& block) override {
    if (suppressor_) suppressor_->suppress_noise(block);
    voice_over_.mix_speech(block);
  }

  std::optional<NoiseSuppressor> suppressor_;
  VoiceOver voice_over_;
};

std::unique_ptr<MediaStage> create_translate_stage(StageStart& start, ResultWriter write_result) {
  const nlohmann::json translators =
      start.parameters.take_object("translators", {{"es", {{"mode", "eng-spa"}, {"voice", "es"}}}});
  if (!translators.contains(start.language)) {
    throw std::invalid_argument("parameter translators has no entry for language=" + start.language);
  }
  StageParameters entry(StageParameters(translators).take_object(start.language, {}));
  TranslatorConfig config{.mode = entry.take_text("mode", ""),
                          .voice = entry.take_text("voice", start.language)};
  entry.reject_unused_keys();
  return std::make_unique<TranslateStage>(
      start, std::move(write_result), std::move(config),
      start.parameters.take_integer("suppression_db", 0, 0, NoiseSuppressor::max_suppression_db));
}

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, create_translate_stage);
}
