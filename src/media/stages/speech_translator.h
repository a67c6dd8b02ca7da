#pragma once

#include <memory>
#include <string>

#include "media/stages/sentence.h"

namespace tracksplit {

struct TranslatorConfig {
  /// An Apertium direction from English, such as "eng-spa".
  std::string mode;
  /// An eSpeak NG voice, such as "es".
  std::string voice;
};

/// Translates English with Apertium and speaks the result with eSpeak NG. One thread may use it at a time.
class SpeechTranslator {
 public:
  explicit SpeechTranslator(TranslatorConfig config);
  ~SpeechTranslator();

  /// Returns the translation with its speech. The first call starts Apertium, which then keeps running,
  /// because its start costs far more than an utterance. Throws std::runtime_error if a program is missing or
  /// fails.
  Sentence speak_translation(const std::string& text);

 private:
  class FilterProcess;

  std::string translate_text(std::string text);

  const TranslatorConfig config_;
  std::unique_ptr<FilterProcess> apertium_;
};

}  // namespace tracksplit
