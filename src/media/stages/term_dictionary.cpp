#include "media/stages/term_dictionary.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <memory>
#include <regex>

namespace tracksplit {
namespace {

/// Each term is a further pronunciation of this word. A new word of the language model would crash
/// sphinxbase 5prealpha, which reads uninitialized memory for the words after it.
constexpr std::string_view base_word = "product";
/// Above the variants of any word in a dictionary.
constexpr size_t first_variant_number = 100;

struct Pronunciation {
  std::vector<std::string> words;
  std::vector<std::string> phones;
};

Pronunciation find_pronunciation(ps_decoder_t& decoder, const std::string& term) {
  static const std::regex word_pattern("[ -]?([A-Z]?[a-z]+|[A-Z]+(?![a-z]))");
  Pronunciation pronunciation;
  for (std::sregex_iterator match(term.begin(), term.end(), word_pattern,
                                  std::regex_constants::match_continuous);
       match != std::sregex_iterator(); ++match) {
    std::string word = absl::AsciiStrToLower((*match)[1].str());
    const std::unique_ptr<char, decltype(&free)> phones(ps_lookup_word(&decoder, word.c_str()), free);
    if (phones == nullptr) break;
    pronunciation.words.push_back(std::move(word));
    pronunciation.phones.emplace_back(phones.get());
  }
  return pronunciation;
}

}  // namespace

TermDictionary add_terms(ps_decoder_t& decoder, const std::vector<std::string>& terms) {
  std::vector<Pronunciation> pronunciations;
  for (const std::string& term : terms) {
    if (Pronunciation pronunciation = find_pronunciation(decoder, term); pronunciation.words.size() >= 2)
      pronunciations.push_back(std::move(pronunciation));
  }
  TermDictionary dictionary;
  for (size_t index = 0; index < pronunciations.size(); ++index) {
    const std::string name = fmt::format("{}({})", base_word, first_variant_number + index);
    const std::string phones = fmt::format("{}", fmt::join(pronunciations[index].phones, " "));
    // Only the last call rebuilds the search, which is slow.
    if (ps_add_word(&decoder, name.c_str(), phones.c_str(),
                    index + 1 == pronunciations.size() ? TRUE : FALSE) >= 0)
      dictionary[name] = fmt::format("{}", fmt::join(pronunciations[index].words, " "));
  }
  return dictionary;
}

}  // namespace tracksplit
