#pragma once

#include <string>
#include <vector>

namespace tracksplit {

struct TranslatorConfig {
  /// An Apertium direction from English, such as "eng-spa".
  std::string mode;
  /// An eSpeak NG voice, such as "es".
  std::string voice;
};

/// Translates one English utterance with `apertium` and returns it spoken by `espeak-ng`, as mono samples at
/// `sample_rate`. Throws std::runtime_error if either program is missing or fails.
std::vector<float> speak_translation(const TranslatorConfig& config, const std::string& text,
                                     int sample_rate);

}  // namespace tracksplit
