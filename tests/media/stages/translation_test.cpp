// The bundled translator in its four languages, and its glossary.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "media/stages/clip.h"
#include "media/stages/glossary.h"
#include "media/stages/sentences.h"
#include "media/stages/wav_file.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Puts each required text in brackets.
std::string mark_required_texts(const nlohmann::json& entries, const std::string& text) {
  StageParameters parameters(nlohmann::json{{"glossary", entries}});
  std::vector<std::string> words;
  for (const TextSpan& span : Glossary(parameters, "fr").split_sentence(text))
    words.push_back((span.required_text ? '[' + *span.required_text + ']' : span.text) + span.punctuation);
  return fmt::format("{}", fmt::join(words, " "));
}

TEST(Glossary, FindsNumbersPricesAndCodesWithoutEntries) {
  const std::pair<const char*, const char*> cases[] = {
      {"this one is twenty nine dollars and five cents", "this one is [29.05] dollars"},
      {"only twenty-nine ninety nine, or five dollars", "only [29.99], or [5] dollars"},
      {"two ninety nine in twenty fifteen", "two [99] in [20] [15]"},
      {"a thousand two hundred and ten and more", "[1210] and more"},
      {"between one hundred and two hundred", "between [100] and [200]"},
      {"a hundred and a box", "[100] and a box"},
      {"twenty, nine or four point two five", "[20], nine or [4.25]"},
      {"ten dollars and two boxes", "[10] dollars and two boxes"},
      {"(Now $1,299.50!) I say \"WELCOME\" or x-20.", "Now [$1299.50]! I say [WELCOME] or [x-20]."},
      {"BUY THIS NOW", "BUY THIS NOW"},
      {"[...]", ""}};
  for (const auto& [text, expected] : cases)
    EXPECT_EQ(mark_required_texts(nlohmann::json::array(), text), expected);
}

TEST(Glossary, MatchesTheLongestTermAsARecognizerWritesIt) {
  const auto entries =
      R"(["AquaOne", "AquaOne Max", "SUMMER20", "Dr. Glow", {"term": "Xylo", "heard_as": ["sigh low"]},
                           {"term": "gift card", "fr": "carte cadeau", "es": "tarjeta regalo"}])"_json;
  EXPECT_EQ(mark_required_texts(entries, "aqua one max, aqua one's summer two zero or Summer 20 in summer"),
            "[AquaOne Max], [AquaOne] [SUMMER20] or [SUMMER20] in summer");
  EXPECT_EQ(mark_required_texts(entries, "a Gift Card for sigh low by Dr. Glow."),
            "a [carte cadeau] for [Xylo] by [Dr. Glow].");
}

TEST(Glossary, NamesAnInvalidEntry) {
  const std::pair<nlohmann::json, const char*> cases[] = {
      {"AquaPure", "is not an array"},
      {R"(["a", 5])"_json, "\"term\" of the entry at index=1"},
      {R"(["..."])"_json, "with a letter or digit"},
      {R"([{"fr": "a"}])"_json, "\"term\" of the entry at index=0"},
      {R"([{"term": "a", "it": "b\nc"}])"_json, "\"it\" of the entry"},
      {R"([{"term": "a", "heard_as": [[]]}])"_json, "\"heard_as\" of the entry"},
      {std::vector{std::string(101, 'a')}, "up to 100 bytes"},
      {std::vector<std::string>(1001, "a"), "entry_count=1001"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { mark_required_texts(test_case.first, ""); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(test_case.second)));
  }
}

TEST(WavFile, ReadsWhatFfmpegStreamsAndRejectsOtherFormats) {
  const ClipDirectory clips;
  const std::string input = "-f lavfi -i 'aevalsrc=0.5|0:s=24000:d=0.1' ";
  const Speech speech = parse_wav_file(clips.run_ffmpeg(input + "-f wav -"));
  EXPECT_EQ(speech, (Speech{24'000, std::vector<int16_t>(2400, 8192)}));
  const std::string file = format_wav_file(speech);
  clips.write_file("speech.wav", file);
  EXPECT_EQ(parse_wav_file(clips.run_ffmpeg("-i speech.wav -f wav -")), speech);
  EXPECT_THROW(parse_wav_file(clips.run_ffmpeg(input + "-c:a pcm_f32le -f wav -")), std::runtime_error);
  for (size_t size = 0; size < 44; ++size)
    EXPECT_THROW(parse_wav_file(file.substr(0, size)), std::runtime_error);
}

/// A language, and its word for "today".
class BundledLanguage : public testing::TestWithParam<std::pair<std::string, std::string>> {};

TEST_P(BundledLanguage, KeepsEveryProductPriceAndCodeOfFiftySalesSentences) {
  const auto& [language, today] = GetParam();
  const auto data = nlohmann::json::parse(std::ifstream(DATA_DIRECTORY "/sales_sentences.json"));
  const nlohmann::json& cases = data.at("sentences");
  ASSERT_EQ(cases.size(), 50);
  // The audio waits for each translation after 1 s. At 8 kHz, it takes little time to encode.
  constexpr size_t packets_per_sentence = 80;
  const ClipDirectory clips;
  std::vector<Unit> units = clips.generate_units("-f lavfi -i anullsrc=r=8000:cl=mono:d=540 -c:a aac");
  for (size_t index = 0; index < cases.size(); ++index)
    insert_sentence(units, (index + 1) * packets_per_sentence, {{cases[index].at(0)}});
  OfferLease offer =
      make_stage_offer("translate", Source::audio,
                       {{"glossary", data.at("glossary")}, {"max_lag_ms", 120'000}, {"max_lead_s", 1}});
  offer.track.name = "translate." + language;

  const std::vector<Sentence> translations = read_sentences(process_units(offer, units));
  ASSERT_EQ(translations.size(), cases.size());
  for (size_t index = 0; index < cases.size(); ++index) {
    const Sentence& translation = translations[index];
    for (const std::string expected : cases[index].at(1)) EXPECT_THAT(translation.text, HasSubstr(expected));
    EXPECT_THAT(translation.text, testing::Not(testing::ContainsRegex("Qz|900[0-9][0-9]| the | today")));
    EXPECT_GT(translation.end - translation.start, 1s) << "it has no speech: " << translation.text;
  }
  EXPECT_THAT(translations.front().text, HasSubstr(today));
}

INSTANTIATE_TEST_SUITE_P(Default, BundledLanguage,
                         testing::Values(std::pair{"es", "hoy"}, std::pair{"fr", "aujourd'hui"},
                                         std::pair{"pt", "hoje"}, std::pair{"it", "oggi"}),
                         [](const auto& test) { return test.param.first; });

}  // namespace
}  // namespace tracksplit
