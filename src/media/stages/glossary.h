#pragma once

#include <map>
#include <span>

#include "media/stages/stage_parameters.h"
#include "media/stages/word_tokens.h"

namespace tracksplit {

/// A part of an English sentence.
struct TextSpan {
  /// As it is written in English, with digits for a spoken number.
  std::string text;
  /// If set, the translation must contain this in place of `text`.
  std::optional<std::string> required_text;
  /// The sentence punctuation that follows it.
  std::string punctuation;
};

/// Finds what a translator must not change: listed terms, numbers, prices, and codes such as SAVE20.
class Glossary {
 public:
  /// Takes the parameter `glossary`. Throws std::invalid_argument that names an invalid entry.
  Glossary(StageParameters& parameters, std::string language);

  /// `entries` has the format of the parameter. An earlier entry for the same term takes precedence.
  void add_entries(const nlohmann::json& entries);
  /// A term matches whatever its case and spacing, and however its numbers are written: a recognizer writes
  /// SUMMER20 as "summer twenty".
  std::vector<TextSpan> split_sentence(const std::string& text) const;
  /// As the entries spell them.
  const std::vector<std::string>& get_terms() const { return terms_; }

 private:
  /// Returns the longest term at the start of `tokens`, and removes its tokens.
  std::optional<TextSpan> take_term(std::span<const WordToken>& tokens) const;

  const std::string language_;
  std::vector<std::string> terms_;
  /// By the keys of their spellings.
  std::map<std::string, TextSpan> spans_;
};

}  // namespace tracksplit
