// The stage http_speech on mock_speech_service.py.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>

#include "media/stages/clip.h"
#include "media/stages/sentences.h"

namespace tracksplit {
namespace {

namespace process = boost::process;
using testing::ElementsAre;
using testing::HasSubstr;

class HttpSpeech : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(service_output >> port);
    write_service_file("secret-key-of-the-mock");
  }

  void write_service_file(const std::string& api_key) const {
    clips.write_file(
        "service.json",
        nlohmann::json{{"url", fmt::format("http://127.0.0.1:{}/v1", port)}, {"api_key", api_key}}.dump());
  }

  OfferLease make_offer(const std::string& track_name, nlohmann::json parameters) const {
    parameters.emplace("service_file", clips.get_path("service.json"));
    parameters.emplace("model", "model");
    parameters.emplace("timeout_ms", 50'000);
    if (track_name != "transcribe")
      parameters.update(
          {{"speech_model", "tts"}, {"voice", "alloy"}, {"max_lag_ms", 120'000}, {"max_lead_s", 1}});
    OfferLease offer = make_stage_offer("http_speech", Source::audio, parameters);
    offer.track.name = track_name;
    offer.track.stage.max_replay_time = 1ms;
    return offer;
  }

  /// Returns the text of each result, after "!" if its audio is marked as untranslated.
  std::vector<std::string> translate_texts(const std::vector<std::string>& texts,
                                           const nlohmann::json& parameters) const {
    constexpr size_t packets_per_sentence = 60;
    std::vector<Unit> units = clips.generate_units(
        fmt::format("-f lavfi -i anullsrc=r=8000:cl=mono:d={} -c:a aac", 8 * texts.size() + 8));
    for (size_t index = 0; index < texts.size(); ++index) {
      const size_t end_index = (index + 1) * packets_per_sentence - 20;
      insert_sentence(units, end_index,
                      {{texts[index], units[end_index - 10].timestamp, units[end_index].timestamp}});
    }
    std::vector<std::string> translations;
    SentenceReader reader;
    for (StageResult& result :
         run_lease(STAGE_PROGRAM_DIRECTORY, make_offer("dub.de", parameters), units, 0, 0)) {
      if (const auto sentence = reader.extract_sentence(result.payload, {}))
        translations.push_back(((result.flags & unit_flags::untranslated) != 0 ? "!" : "") + sentence->text);
    }
    return translations;
  }

  static std::vector<Sentence> list_final_sentences(const std::vector<Unit>& units) {
    std::vector<Sentence> sentences = read_sentences(units);
    std::erase_if(sentences, [](const Sentence& sentence) { return !sentence.is_final; });
    return sentences;
  }

  /// A tone from 1 s to 2.3 s and from 4 s to 7.3 s, over noise.
  std::vector<Unit> generate_utterances() const {
    return clips.generate_units(
        "-f lavfi -i "
        "\"aevalsrc='0.003*(random(0)-0.5)+0.3*sin(2000*t)*(between(t,1,2.3)+between(t,4,7.3))':s=48000:d="
        "10\" -c:a aac");
  }

  const ClipDirectory clips;
  process::opstream service_input;
  process::ipstream service_output;
  const process::child service{process::search_path("python3"),
                               DATA_DIRECTORY "/../stages/mock_speech_service.py",
                               (process::std_in < service_input), (process::std_out > service_output)};
  int port = 0;
};

TEST_F(HttpSpeech, TranscribesEachUtteranceOnceAcrossAFailover) {
  const std::vector<Unit> input = generate_utterances();
  const OfferLease offer = make_offer("transcribe", {{"model", "flaky"}, {"glossary", {"AquaPure", "Xylo"}}});
  const std::vector<StageResult> results = run_lease(STAGE_PROGRAM_DIRECTORY, offer, input, 0, 0);
  for (const size_t first_index : {20, 80, 150, 300}) {
    const std::vector<Unit> output =
        run_successor(STAGE_PROGRAM_DIRECTORY, offer, input, results, first_index);
    EXPECT_TRUE(clips.decode_audio(output) == clips.decode_audio(input));
    const std::vector<Sentence> sentences = list_final_sentences(output);
    ASSERT_EQ(join_texts(sentences), "I heard 2 seconds. AquaPure, XyloI heard 4 seconds. AquaPure, Xylo")
        << first_index;
    EXPECT_LT(abs(sentences[1].start - input[0].timestamp - 4s), 100ms);
    EXPECT_LT(abs(sentences[1].end - input[0].timestamp - 7300ms), 100ms);
  }
}

TEST_F(HttpSpeech, MarksAnUtteranceThatIsNotTranscribedInTime) {
  const OfferLease offer = make_offer("transcribe", {{"model", "hanging"}, {"timeout_ms", 100}});
  EXPECT_EQ(join_texts(read_sentences(process_units(offer, generate_utterances()))), "[...][...]");
}

TEST_F(HttpSpeech, RetriesWhatMaySucceedAndMarksEverySentenceThatIsNotSpoken) {
  const auto glossary = R"(["SUMMER20", {"term": "gift card", "de": "Gutschein"}])"_json;
  EXPECT_THAT(
      translate_texts({"a gift card with summer twenty for $9.50", "flaky", "broken", "invalid", "throttled",
                       "malformed", "refused", "truncated", "forgetful SUMMER20", "mute", "[...]", "last"},
                      {{"glossary", glossary}}),
      ElementsAre("de: a Gutschein with SUMMER20 for $9,50", "de: flaky", "!broken", "!invalid", "!throttled",
                  "!malformed", "!refused", "!truncated", "!forgetful SUMMER20", "!de: mute", "![...]",
                  "de: last"));
  EXPECT_THAT(translate_texts({"hanging"}, {{"timeout_ms", 100}}), ElementsAre("!hanging"));
}

TEST_F(HttpSpeech, LogsTheCauseOfAFailureButNotTheKey) {
  testing::internal::CaptureStderr();
  EXPECT_THAT(translate_texts({"malformed"}, nlohmann::json::object()), ElementsAre("!malformed"));
  write_service_file("secret-but-wrong");
  EXPECT_THAT(translate_texts({"hello"}, nlohmann::json::object()), ElementsAre("!hello"));
  const std::string log = testing::internal::GetCapturedStderr();
  EXPECT_THAT(log, HasSubstr("attempt=3: the response is not the expected JSON"));
  EXPECT_THAT(log, HasSubstr("/chat/completions failed in attempt=1: status=401"));
  EXPECT_THAT(log, testing::Not(HasSubstr("secret")));
}

TEST_F(HttpSpeech, NamesAnInvalidConfigurationWithoutItsContent) {
  const auto get_reason = [&](const nlohmann::json& parameters) {
    return get_failure_reason(make_offer("transcribe", parameters), {Unit{}});
  };
  EXPECT_THAT(get_reason({{"service_file", ""}}), HasSubstr("parameter service_file is required"));
  EXPECT_THAT(get_reason({{"service_file", clips.get_path("absent")}}),
              HasSubstr("cannot read service_file"));
  EXPECT_THAT(get_reason({{"url", "http://127.0.0.1/"}}), HasSubstr("unknown parameter url"));
  for (const char* content : {"secret", R"({"api_key": "secret"})", R"({"url": "secret"})",
                              R"({"url": "http://127.0.0.1/", "api_key": "secret\nX: y"})",
                              R"({"url": "http://127.0.0.1/", "key": "secret"})"}) {
    clips.write_file("service.json", content);
    EXPECT_THAT(get_reason(nlohmann::json::object()),
                testing::AllOf(HasSubstr("is not JSON like"), testing::Not(HasSubstr("secret"))));
  }
}

}  // namespace
}  // namespace tracksplit
