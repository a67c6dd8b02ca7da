#include "media/stages/word_tokens.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <span>
#include <sstream>

namespace tracksplit {
namespace {

constexpr std::string_view sentence_punctuation = ",.;:?!";
constexpr std::string_view enclosing_punctuation = ",.;:?!\"'()[]{}";

constexpr std::array<std::string_view, 20> numbers_below_twenty{
    "zero",     "one",     "two",     "three",     "four",     "five",    "six",
    "seven",    "eight",   "nine",    "ten",       "eleven",   "twelve",  "thirteen",
    "fourteen", "fifteen", "sixteen", "seventeen", "eighteen", "nineteen"};
constexpr std::array<std::string_view, 8> tens_from_twenty{"twenty", "thirty",  "forty",  "fifty",
                                                           "sixty",  "seventy", "eighty", "ninety"};

/// Reads the longest number below a million from the start of some tokens.
class NumberParser {
 public:
  explicit NumberParser(std::span<const WordToken> tokens) : tokens_(tokens) {}

  std::optional<int> read_number() {
    return read_multiple("thousand", 1000, [this] {
      return read_multiple("hundred", 100, [this] { return read_below_hundred(); });
    });
  }
  size_t get_token_count() const { return index_; }

 private:
  /// Empty at the end, and after punctuation.
  std::string get_word(size_t index) const {
    if (index >= tokens_.size() || (index > 0 && !tokens_[index - 1].punctuation.empty())) return "";
    return absl::AsciiStrToLower(tokens_[index].text);
  }

  std::optional<int> read_word(std::span<const std::string_view> words) {
    const auto found = std::ranges::find(words, get_word(index_));
    if (found == words.end()) return std::nullopt;
    ++index_;
    return found - words.begin();
  }

  std::optional<int> read_below_hundred() {
    const std::optional<int> tens = read_word(tens_from_twenty);
    if (!tens) return read_word(numbers_below_twenty);
    return 20 + 10 * *tens + read_word(std::span(numbers_below_twenty).subspan(1, 9)).value_or(-1) + 1;
  }

  /// Reads "PART", or "PART NAME [[and] PART]", where "a" may be the first part.
  template <class ReadPart>
  std::optional<int> read_multiple(std::string_view name, int factor, const ReadPart& read_part) {
    const bool has_article = get_word(index_) == "a" && get_word(index_ + 1) == name;
    index_ += has_article ? 1 : 0;
    const std::optional<int> count = has_article ? 1 : read_part();
    if (!count || get_word(index_) != name) return count;
    const size_t end_index = ++index_;
    index_ += get_word(index_) == "and" ? 1 : 0;
    const std::optional<int> rest = read_part();
    // In "one hundred and two hundred", the second part starts another number.
    if (rest && get_word(index_) != name) return *count * factor + *rest;
    index_ = end_index;
    return *count * factor;
  }

  const std::span<const WordToken> tokens_;
  size_t index_ = 0;
};

std::vector<WordToken> split_into_words(const std::string& text) {
  std::vector<WordToken> words;
  std::istringstream stream(text);
  for (std::string field; stream >> field;) {
    std::string_view word = field;
    const size_t start = word.find_first_not_of(enclosing_punctuation);
    if (start == std::string_view::npos) continue;
    const size_t end = word.find_last_not_of(enclosing_punctuation) + 1;
    const size_t punctuation_index = std::min(word.find_first_of(sentence_punctuation, end), word.size());
    const std::string punctuation(word.substr(punctuation_index, 1));
    word = word.substr(start, end - start);
    // As in "twenty-nine".
    if (const size_t hyphen = word.find('-');
        hyphen < word.size() - 1 &&
        std::ranges::count(tens_from_twenty, absl::AsciiStrToLower(std::string(word.substr(0, hyphen)))) !=
            0) {
      words.push_back({std::string(word.substr(0, hyphen))});
      word.remove_prefix(hyphen + 1);
    }
    words.push_back({std::string(word), punctuation});
  }
  return words;
}

}  // namespace

std::vector<WordToken> split_into_tokens(const std::string& text) {
  const std::vector<WordToken> words = split_into_words(text);
  std::vector<WordToken> tokens;
  for (std::span rest = words; !rest.empty();) {
    NumberParser parser(rest);
    WordToken& token = tokens.emplace_back(WordToken{.number = parser.read_number()});
    const size_t word_count = token.number ? parser.get_token_count() : 1;
    for (const WordToken& word : rest.first(word_count)) {
      token.text += (token.text.empty() ? "" : " ") + word.text;
      token.punctuation = word.punctuation;
    }
    rest = rest.subspan(word_count);
  }
  return tokens;
}

}  // namespace tracksplit
