#include "media/stages/apertium_translator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <filesystem>
#include <iterator>
#include <sstream>

#include "media/stages/filter_process.h"

namespace tracksplit {
namespace {

constexpr const char* mode_directory = "/usr/share/apertium/modes";

std::vector<std::string> split_at_spaces(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

std::string normalize_spaces(const std::string& text) {
  return fmt::format("{}", fmt::join(split_at_spaces(text), " "));
}

/// Apertium passes both kinds on. It makes the nouns after a number plural, and treats the other as a name.
std::string make_placeholder(const std::string& required_text, size_t index) {
  const std::string digits = std::to_string(90'000 + index);
  if (std::ranges::none_of(required_text, absl::ascii_isalpha)) return required_text == "1" ? "1" : digits;
  std::string name = "Qz";
  for (const char digit : digits) name += static_cast<char>(digit - '0' + 'a');
  return name;
}

}  // namespace

ApertiumTranslator::ApertiumTranslator(const std::string& modes) : description_("apertium mode=" + modes) {
  for (const std::string& mode : split_at_spaces(modes)) {
    if (!std::filesystem::exists(mode_paths_.emplace_back(fmt::format("{}/{}.mode", mode_directory, mode))))
      throw std::runtime_error(fmt::format("apertium mode={} is not installed", mode));
  }
  if (mode_paths_.empty()) throw std::invalid_argument("an entry of parameter translators has no mode");
}

ApertiumTranslator::~ApertiumTranslator() = default;

std::string ApertiumTranslator::translate_sentence(const std::vector<TextSpan>& spans) {
  if (std::optional<std::string> text = translate_with_placeholders(spans)) return std::move(*text);
  std::string translation;
  std::string phrase;
  for (const TextSpan& span : spans) {
    if (span.required_text) {
      translation += fmt::format(" {} {}{}", translate_phrase(std::exchange(phrase, {})), *span.required_text,
                                 span.punctuation);
    } else {
      phrase += span.text + span.punctuation + ' ';
    }
  }
  return normalize_spaces(translation + ' ' + translate_phrase(phrase));
}

std::optional<std::string> ApertiumTranslator::translate_with_placeholders(
    const std::vector<TextSpan>& spans) {
  std::string sentence;
  std::vector<std::pair<std::string, std::string>> replacements;
  for (const TextSpan& span : spans) {
    if (span.required_text)
      replacements.emplace_back(make_placeholder(*span.required_text, replacements.size()),
                                *span.required_text);
    sentence += ' ' + (span.required_text ? replacements.back().first : span.text) + span.punctuation;
  }
  if (!spans.empty() && spans.back().punctuation.empty()) sentence += '.';
  const std::string translation = translate_phrase(sentence);
  for (const auto& [placeholder, required_text] : replacements) {
    const size_t index = translation.find(placeholder);
    if (index == std::string::npos || index != translation.rfind(placeholder)) return std::nullopt;
  }
  return absl::StrReplaceAll(translation, replacements);
}

std::string ApertiumTranslator::translate_phrase(std::string text) {
  if (process_ == nullptr) {
    // The `apertium` script holds each answer back until the next request, so the modes' pipelines run
    // directly.
    std::vector<std::string> scripts;
    scripts.reserve(mode_paths_.size());
    for (const std::string& path : mode_paths_) {
      scripts.push_back(
          normalize_spaces(FilterProcess(description_, "apertium-wblank-mode", {"-z", path}).run_to_end("")));
    }
    // With -n, unknown words are not marked.
    process_ = std::make_unique<FilterProcess>(
        description_, "bash",
        std::vector<std::string>{"-c", fmt::format("{}", fmt::join(scripts, " | ")), "apertium", "-n"});
  }
  // Most punctuation is markup in Apertium's stream format.
  const auto is_markup = [](char character) {
    return absl::ascii_ispunct(character) && std::string_view("',.;:?!").find(character) == std::string::npos;
  };
  std::ranges::replace_if(text, is_markup, ' ');
  // A recognizer may write only lower case, in which Apertium does not know the pronoun.
  text = absl::StrReplaceAll(' ' + text, {{" i ", " I "}, {" i'", " I'"}});
  // The pair spa-ita takes the Spanish preposition "para" for a form of the verb "parir".
  return absl::StrReplaceAll(normalize_spaces(process_->exchange_message(normalize_spaces(text) + '\n')),
                             {{"partorisca", "per"}, {"Partorisca", "Per"}});
}

nlohmann::json get_sales_glossary() {
  return nlohmann::json::parse(R"([
    {"term": "free shipping", "es": "envío gratis", "fr": "livraison gratuite", "pt": "frete grátis", "it": "spedizione gratuita"},
    {"term": "shipping is free", "es": "el envío es gratis", "fr": "la livraison est gratuite", "pt": "o frete é grátis", "it": "la spedizione è gratuita"},
    {"term": "shipping", "es": "envío", "fr": "livraison", "pt": "frete", "it": "spedizione"},
    {"term": "for free", "es": "gratis", "fr": "gratuitement", "pt": "grátis", "it": "gratis"},
    {"term": "percent off", "es": "por ciento de descuento", "fr": "pour cent de réduction", "pt": "por cento de desconto", "it": "per cento di sconto"},
    {"term": "on sale", "es": "en oferta", "fr": "en promotion", "pt": "em promoção", "it": "in offerta"},
    {"term": "in stock", "es": "disponible", "fr": "en stock", "pt": "em estoque", "it": "disponibile"},
    {"term": "sold out", "es": "agotado", "fr": "épuisé", "pt": "esgotado", "it": "esaurito"},
    {"term": "at checkout", "es": "al pagar", "fr": "au paiement", "pt": "no pagamento", "it": "al pagamento"},
    {"term": "use code", "heard_as": ["use the code"], "es": "usa el código", "fr": "utilisez le code", "pt": "use o código", "it": "usa il codice"},
    {"term": "tap the button", "es": "toca el botón", "fr": "touchez le bouton", "pt": "toque no botão", "it": "tocca il pulsante"},
    {"term": "tap the link", "es": "toca el enlace", "fr": "touchez le lien", "pt": "toque no link", "it": "tocca il link"},
    {"term": "nuts", "es": "frutos secos", "fr": "fruits à coque", "pt": "frutos secos", "it": "frutta a guscio"}
  ])");
}

}  // namespace tracksplit
