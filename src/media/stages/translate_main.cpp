// tracksplit-stage-translate: translates the final sentences of its input stage with Apertium, and speaks
// them with eSpeak NG.

#include <regex>

#include "media/stages/apertium_translator.h"
#include "media/stages/filter_process.h"
#include "media/stages/translation_model.h"
#include "media/stages/wav_file.h"

namespace tracksplit {
namespace {

/// Debian has no pair from English to the last three, so they are translated from the Spanish.
constexpr const char* default_translators = R"({
  "es": {"mode": "eng-spa"},
  "fr": {"mode": "eng-spa es-fr"},
  "pt": {"mode": "eng-spa es-pt_BR", "voice": "pt-br"},
  "it": {"mode": "eng-spa spa-ita"}})";

StageParameters take_translator_entry(StageStart& start) {
  const nlohmann::json translators =
      start.parameters.take_object("translators", nlohmann::json::parse(default_translators));
  if (!translators.contains(start.language))
    throw std::invalid_argument("parameter translators has no entry for language=" + start.language);
  return StageParameters(StageParameters(translators).take_object(start.language, {}));
}

class SpeechTranslator {
 public:
  SpeechTranslator(StageStart& start, StageParameters entry)
      : glossary_(start.parameters, start.language),
        translator_(entry.take_text("mode", "")),
        voice_(entry.take_text("voice", start.language)) {
    entry.reject_unused_keys();
    if (const nlohmann::json entries = get_sales_glossary(); entries.front().contains(start.language))
      glossary_.add_entries(entries);
  }

  /// Apertium takes 100 to 200 MB, so a show without speech does not start it.
  void translate_sentence(Sentence& sentence) {
    const std::vector<TextSpan> spans = glossary_.split_sentence(sentence.text);
    sentence.text = spans.empty() ? "" : translator_.translate_sentence(spans);
    // Apertium starts first, because it would otherwise inherit the input of eSpeak NG and keep it open.
    const std::string spoken_text = spell_currency(sentence.text);
    const std::string wav_file =
        FilterProcess("espeak-ng voice=" + voice_, "espeak-ng", {"-v", voice_, "--stdin", "--stdout"})
            .run_to_end(spoken_text);
    if (!wav_file.empty()) sentence.speech = parse_wav_file(wav_file);
  }

 private:
  /// eSpeak NG would read the name of the sign, before the amount.
  std::string spell_currency(const std::string& text) {
    static const std::regex price(R"(\$(\d+(\.\d+)?))");
    if (!std::regex_search(text, price)) return text;
    return std::regex_replace(text, price, "$1 " + translator_.translate_phrase("dollars"));
  }

  Glossary glossary_;
  ApertiumTranslator translator_;
  const std::string voice_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_audio_model([](StageStart& start) {
    const auto translator = std::make_shared<SpeechTranslator>(start, take_translator_entry(start));
    return std::make_unique<TranslationModel>(
        start.parameters, std::bind_front(&SpeechTranslator::translate_sentence, translator));
  });
}
