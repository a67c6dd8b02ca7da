#pragma once

#include <memory>

#include "media/stages/glossary.h"

namespace tracksplit {

class FilterProcess;

/// Translates English with Apertium. One thread may use it at a time.
class ApertiumTranslator {
 public:
  /// `modes` are directions that apply in turn, such as "eng-spa es-fr". Throws if one is not installed.
  explicit ApertiumTranslator(const std::string& modes);
  ~ApertiumTranslator();

  /// The result has every required text. The first call starts Apertium, which then keeps running, because
  /// its start costs far more than a sentence. Throws std::runtime_error if a program is missing or fails.
  std::string translate_sentence(const std::vector<TextSpan>& spans);
  std::string translate_phrase(std::string text);

 private:
  /// Returns nothing if Apertium has lost or repeated a placeholder.
  std::optional<std::string> translate_with_placeholders(const std::vector<TextSpan>& spans);

  const std::string description_;
  std::vector<std::string> mode_paths_;
  std::unique_ptr<FilterProcess> process_;
};

/// Returns glossary entries for the sales terms that Apertium's general dictionaries get wrong.
nlohmann::json get_sales_glossary();

}  // namespace tracksplit
