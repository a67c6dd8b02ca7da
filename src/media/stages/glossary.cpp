#include "media/stages/glossary.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace tracksplit {
namespace {

constexpr size_t max_entry_count = 1000;
constexpr size_t max_term_size = 100;
/// Smaller numbers are often no quantity, as in "this one".
constexpr int min_number_in_digits = 10;

/// The letters and digits of some tokens, in lower case.
struct MatchKeys {
  std::string literal;
  std::string with_digits;

  void append_token(const WordToken& token) {
    std::string key = absl::AsciiStrToLower(token.text);
    if (key.ends_with("'s")) key.resize(key.size() - 2);
    std::erase_if(key, [](char character) { return absl::ascii_ispunct(character) || character == ' '; });
    literal += key;
    with_digits += token.number ? std::to_string(*token.number) : key;
  }
};

MatchKeys compute_match_keys(const std::string& spelling) {
  MatchKeys keys;
  for (const WordToken& token : split_into_tokens(spelling)) keys.append_token(token);
  return keys;
}

std::string parse_term(const nlohmann::json& value, size_t index, std::string_view key) {
  std::string text = value.is_string() ? value.get<std::string>() : "";
  if (text.size() > max_term_size || std::ranges::any_of(text, absl::ascii_iscntrl) ||
      compute_match_keys(text).literal.empty()) {
    throw std::invalid_argument(
        fmt::format("parameter glossary: {:?} of the entry at index={} is not a line of up to {} bytes with "
                    "a letter or digit",
                    key, index, max_term_size));
  }
  return text;
}

/// Whether the token at `index` continues the phrase, and is one of `words` or their plural.
bool has_word(std::span<const WordToken> tokens, size_t index,
              std::initializer_list<std::string_view> words) {
  if (index >= tokens.size() || !tokens[index - 1].punctuation.empty()) return false;
  std::string word = absl::AsciiStrToLower(tokens[index].text);
  if (word.ends_with('s')) word.pop_back();
  return std::ranges::count(words, word) != 0;
}

/// Returns the number below 100 at `index`, or -1, also after punctuation.
int get_fraction(std::span<const WordToken> tokens, size_t index) {
  if (index >= tokens.size() || !tokens[index - 1].punctuation.empty()) return -1;
  const int number = tokens[index].number.value_or(-1);
  return number < 100 ? number : -1;
}

/// Adds the spoken number or price at the start of `tokens` to `spans`, and returns its token count.
size_t add_number(std::span<const WordToken> tokens, int number, std::vector<TextSpan>& spans) {
  const auto add_digits = [&](const std::string& digits, size_t token_count) {
    spans.push_back({digits, digits, tokens[token_count - 1].punctuation});
    return token_count;
  };
  const bool has_currency = has_word(tokens, 1, {"dollar", "euro"});
  const size_t cents_index = has_word(tokens, 2, {"and"}) ? 3 : 2;
  if (const int cents = get_fraction(tokens, cents_index);
      has_currency && cents >= 0 && has_word(tokens, cents_index + 1, {"cent"})) {
    add_digits(fmt::format("{}.{:02}", number, cents), 1);
    spans.push_back({.text = tokens[1].text, .punctuation = tokens[cents_index + 1].punctuation});
    return cents_index + 2;
  }
  if (has_word(tokens, 1, {"point"}) && get_fraction(tokens, 2) >= 0) {
    std::string digits = fmt::format("{}.", number);
    size_t index = 2;
    for (; get_fraction(tokens, index) >= 0; ++index) digits += std::to_string(get_fraction(tokens, index));
    return add_digits(digits, index);
  }
  // "Twenty nine ninety nine" is a price. "Two ninety nine" may be 2.99 or 299, and "twenty fifteen" a year.
  if (const int cents = get_fraction(tokens, 1);
      number >= min_number_in_digits && (cents == 95 || cents == 99))
    return add_digits(fmt::format("{}.{}", number, cents), 2);
  if (number >= min_number_in_digits || has_currency || has_word(tokens, 1, {"cent", "percent"}))
    return add_digits(std::to_string(number), 1);
  spans.push_back({.text = tokens[0].text, .punctuation = tokens[0].punctuation});
  return 1;
}

TextSpan convert_word(const WordToken& token, bool has_lower_case) {
  TextSpan span{.text = token.text, .punctuation = token.punctuation};
  const bool is_code = has_lower_case && std::ranges::count_if(token.text, absl::ascii_isupper) >= 3 &&
                       std::ranges::none_of(token.text, absl::ascii_islower);
  if (is_code || std::ranges::any_of(token.text, absl::ascii_isdigit)) {
    // In the target languages, a comma would separate the decimals.
    static const std::regex thousands_separator(R"(,(?=\d{3}(\D|$)))");
    span.required_text = span.text = std::regex_replace(token.text, thousands_separator, "");
  }
  return span;
}

}  // namespace

Glossary::Glossary(StageParameters& parameters, std::string language) : language_(std::move(language)) {
  add_entries(parameters.take_array("glossary"));
}

void Glossary::add_entries(const nlohmann::json& entries) {
  if (entries.size() > max_entry_count) {
    throw std::invalid_argument(fmt::format("parameter glossary has entry_count={}, above max_entry_count={}",
                                            entries.size(), max_entry_count));
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    const nlohmann::json entry =
        entries[index].is_object() ? entries[index] : nlohmann::json{{"term", entries[index]}};
    const std::string term = parse_term(entry.value("term", nlohmann::json()), index, "term");
    TextSpan span{term, term};
    std::vector<std::string> spellings{term};
    // The entries of all languages are checked, so that a change is accepted or refused as a whole.
    for (const auto& [key, value] : entry.items()) {
      if (key == "heard_as") {
        for (const nlohmann::json& spelling : value) spellings.push_back(parse_term(spelling, index, key));
      } else if (std::string text = parse_term(value, index, key); key == language_) {
        span.required_text = std::move(text);
      }
    }
    terms_.push_back(term);
    for (const std::string& spelling : spellings) {
      const MatchKeys keys = compute_match_keys(spelling);
      spans_.emplace(keys.literal, span);
      spans_.emplace(keys.with_digits, span);
    }
  }
}

std::vector<TextSpan> Glossary::split_sentence(const std::string& text) const {
  const bool has_lower_case = std::ranges::any_of(text, absl::ascii_islower);
  const std::vector<WordToken> tokens = split_into_tokens(text);
  std::vector<TextSpan> spans;
  for (std::span rest = tokens; !rest.empty();) {
    if (std::optional<TextSpan> term = take_term(rest)) {
      spans.push_back(std::move(*term));
    } else if (const std::optional<int> number = rest.front().number) {
      rest = rest.subspan(add_number(rest, *number, spans));
    } else {
      spans.push_back(convert_word(rest.front(), has_lower_case));
      rest = rest.subspan(1);
    }
  }
  return spans;
}

std::optional<TextSpan> Glossary::take_term(std::span<const WordToken>& tokens) const {
  std::optional<TextSpan> term;
  size_t token_count = 0;
  MatchKeys keys;
  for (size_t index = 0; index < tokens.size() && keys.with_digits.size() < max_term_size; ++index) {
    keys.append_token(tokens[index]);
    for (const std::string& key : {keys.with_digits, keys.literal}) {
      const auto found = spans_.find(key);
      if (found == spans_.end()) continue;
      term = TextSpan{found->second.text, found->second.required_text, tokens[index].punctuation};
      token_count = index + 1;
    }
  }
  tokens = tokens.subspan(token_count);
  return term;
}

}  // namespace tracksplit
