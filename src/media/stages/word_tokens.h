#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tracksplit {

/// A word of English text, or the words of one spoken number.
struct WordToken {
  /// Without the punctuation around it.
  std::string text;
  /// The sentence punctuation that follows it.
  std::string punctuation;
  /// The value of a spoken number, such as 125 for "one hundred and twenty five".
  std::optional<int> number;
};

std::vector<WordToken> split_into_tokens(const std::string& text);

}  // namespace tracksplit
