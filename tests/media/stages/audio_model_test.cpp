// Python programs behind tracksplit-audio-model, and the sentences that they exchange with the bundled
// stages.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>
#include <numeric>

#include "known_issues/expected_failure.h"
#include "media/stages/clip.h"
#include "media/stages/sentence_stream.h"
#include "media/stages/sentences.h"
#include "media/stages/transcript.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Returns the results of the stage `captions` that have a text, without repetitions.
std::vector<std::string> list_captions(const std::vector<Unit>& input) {
  std::vector<std::string> lines;
  for (const Unit& unit : process_units(make_stage_offer("captions", Source::audio), input)) {
    if (!unit.payload.empty() && (lines.empty() || lines.back() != unit.payload.as_text()))
      lines.emplace_back(unit.payload.as_text());
  }
  return lines;
}

std::string repeat_text(const std::string& text, int count) {
  return fmt::format("{}", fmt::join(std::vector(count, text), ""));
}

class AudioModelTest : public testing::Test {
 protected:
  AudioModelTest() {
    setenv("PATH", fmt::format("{}:{}", STAGE_PROGRAM_DIRECTORY, getenv("PATH")).c_str(), 1);
  }

  /// The Python `statements` may change `answer`, and set `data` to the bytes that follow it.
  void install_model(const std::string& declaration, const std::string& statements) const {
    clips.write_file("tracksplit-stage-model", R"(#!/usr/bin/env -S tracksplit-audio-model python3
import array, json, os, sys
sys.stdin.buffer.readline()
os.write(3, b')" + declaration + R"(\n')
for index, line in enumerate(sys.stdin.buffer):
    block = json.loads(line)
    samples = array.array("h", sys.stdin.buffer.read(2 * block["channel_count"] * block["sample_count"]))
    answer, data = block, b""
    )" + statements + R"(
    os.write(3, json.dumps(answer).encode() + b"\n" + data))");
    std::filesystem::permissions(clips.get_path("tracksplit-stage-model"), std::filesystem::perms::owner_all);
  }

  std::vector<Unit> run_model(std::vector<Unit> units) const {
    StageHarness harness(clips.get_path(""), offer);
    for (size_t index = 0; index < units.size(); ++index)
      harness.stage->submit(Position{index}, units[index]);
    EXPECT_TRUE(harness.wait_for_results(units.size())) << harness.failure.value_or("");
    for (const StageResult& result : harness.results)
      units[to_integer(result.position)].payload = result.payload;
    return units;
  }

  std::vector<Unit> generate_silence(int duration_s) const {
    return clips.generate_units(
        fmt::format("-f lavfi -i anullsrc=r=48000:cl=mono:d={} -c:a aac", duration_s));
  }

  /// Returns the time of the first sample above a tenth of the full scale from `start` on.
  SourceTime find_onset(const std::vector<Unit>& units, SourceTime start = {}) const {
    const std::vector<float> samples = clips.decode_audio(units);
    int64_t index = std::max<int64_t>((start - units[0].timestamp) * 48'000 / 1s, 0);
    while (index < std::ssize(samples) && std::abs(samples[index]) < 0.1) ++index;
    return units[0].timestamp + Duration(1s) * index / 48'000;
  }

  const ClipDirectory clips;
  OfferLease offer = make_stage_offer("model", Source::audio);
};

TEST_F(AudioModelTest, FilterReplacesSamplesWithoutAShift) {
  // Only the right channel has a beep. The model moves it to the left, and delays it by one block.
  const std::vector<Unit> input =
      clips.generate_units("-f lavfi -i 'aevalsrc=0|0.8*sin(6000*t)*gt(t\\,1):s=48000:d=2' -c:a aac");
  install_model(R"({"mode": "filter", "delay_block_count": 1})",
                "samples.append(0); samples.pop(0); samples[1::2] = array.array('h', bytes(2048)); "
                "data, previous = previous if index else bytes(4096), samples.tobytes()");
  const std::vector<Unit> output = run_model(input);
  EXPECT_LT(abs(find_onset(output) - find_onset(input)), 1ms);
  std::string stream;
  for (const Unit& unit : output) stream += unit.payload.as_text();
  clips.write_file("output.aac", stream);
  EXPECT_THAT(clips.run_ffmpeg("-i output.aac -af 'pan=mono|c0=c1' -f s8 -"),
              testing::Each(testing::AnyOf(0, 1, -1)));
}

TEST_F(AudioModelTest, FilterAlsoReplacesTheUpperBandOfHighEfficiencyAac) {
  install_model(R"({"mode": "filter"})", "data = bytes(2 * len(samples))");
  for (const char* file_name : {"he_aac_v1.aac", "he_aac_v2.aac"}) {
    const std::vector<float> samples = clips.decode_audio(
        run_model(clips.generate_units(fmt::format("-i '{}/{}' -c copy", DATA_DIRECTORY, file_name))));
    ASSERT_FALSE(samples.empty());
    EXPECT_LT(std::ranges::max(samples), 1e-4) << file_name;
  }
}

TEST_F(AudioModelTest, FilterThatChangesNothingKeepsTheUpperBandOfHighEfficiencyAac) {
  install_model(R"({"mode": "filter"})", "data = samples.tobytes()");
  // The eighth difference is a high-pass filter.
  const auto measure_upper_band = [this](const std::vector<Unit>& units) {
    std::vector<float> samples = clips.decode_audio(units);
    for (int order = 0; order < 8; ++order)
      std::adjacent_difference(samples.begin(), samples.end(), samples.begin());
    return std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0);
  };
  const std::vector<Unit> input =
      clips.generate_units(fmt::format("-i '{}/he_aac_v1.aac' -c copy", DATA_DIRECTORY));
  const double energy_ratio = measure_upper_band(run_model(input)) / measure_upper_band(input);
  EXPECT_KNOWN_ISSUE(energy_ratio > 0 && energy_ratio < 0.25)
      << "the upper band has energy_ratio=" << energy_ratio;
  EXPECT_NEAR(energy_ratio, 1, 0.5);
}

TEST_F(AudioModelTest, AnnotatorGetsResampledAudioAndLeavesItUnchanged) {
  const std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i 'aevalsrc=0.8*sin(6000*t)*between(t\\,1\\,1.005):s=48000:d=2' -c:a aac");
  install_model(R"({"mode": "annotate", "sample_rate": 8000})",
                "answer['sentences'] = [{'text': f'音\\n{block[\"sample_rate\"]}'}] * (max(samples) > 9000)");
  const std::vector<Unit> output = run_model(input);
  EXPECT_TRUE(clips.decode_audio(output) == clips.decode_audio(input));
  const Sentence sentence = read_sentences(output).at(0);
  EXPECT_EQ(sentence.text, "音 8000");
  EXPECT_LT(abs(sentence.start - find_onset(input)), 25ms);
}

TEST_F(AudioModelTest, LongSentencesPassThroughEveryModeWithTheirWords) {
  Sentence sentence{{repeat_text("größe ", 200), SourceTime(1s), SourceTime(9s)}};
  sentence.words.assign(100, {"größe", SourceTime(2s), SourceTime(3s)});
  const std::vector<Sentence> sentences{{{"¿qué", SourceTime(1s), SourceTime(1s)}, false}, sentence};
  for (const std::string mode : {"annotate", "speak", "filter"}) {
    install_model(R"({"mode": ")" + mode + "\"}", mode == "filter" ? "data = samples.tobytes()" : "pass");
    EXPECT_EQ(read_sentences(run_model(write_sentences(generate_silence(2), sentences))), sentences) << mode;
  }
}

TEST_F(AudioModelTest, SentenceWithAMissingFragmentIsSkipped) {
  const std::vector<Unit> silence = generate_silence(1);
  for (const size_t lost_index : {0, 1, 2}) {
    std::vector<Unit> units = write_sentences(silence, {{{std::string(600, 'x')}}, {{"next"}}});
    units[lost_index] = silence[lost_index];
    EXPECT_THAT(read_sentences(units), ElementsAre(Sentence{{"next"}})) << lost_index;
  }
}

TEST_F(AudioModelTest, RecognizerGivesTheTimesOfWords) {
  const std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i \"flite=text='good morning and welcome to the show':voice=slt\" "
      "-af aresample=48000,adelay=2000,apad=whole_dur=6,aloop=1:288000,apad=whole_dur=25 -c:a aac");
  std::vector<Sentence> sentences = read_sentences(
      process_units(make_stage_offer("transcribe", Source::audio, {{"max_lag_ms", 120'000}}), input));
  std::erase_if(sentences, [](const Sentence& sentence) { return !sentence.is_final; });
  ASSERT_EQ(sentences.size(), 2);
  for (size_t index = 0; index < sentences.size(); ++index) {
    const std::vector<TimedText>& words = sentences[index].words;
    ASSERT_GE(words.size(), 2);
    EXPECT_THAT(sentences[index].text, testing::EndsWith(" " + words.back().text));
    EXPECT_LT(abs(words.front().start - find_onset(input, input[index * 280].timestamp)), 200ms) << index;
    EXPECT_GT(words.back().start, words.front().start + 1s);
  }
}

TEST_F(AudioModelTest, CaptionsShowEveryWordWhileItIsSpoken) {
  const std::vector<Unit> silence = generate_silence(10);
  for (const std::string& text : {repeat_text("añ ", 10) + repeat_text("más ", 25) + "fin",
                                  repeat_text("語", 20) + repeat_text("字", 50)}) {
    const std::vector<std::string> lines =
        list_captions(write_sentences(silence, {{{text, silence[0].timestamp, silence[0].timestamp + 9s}}}));
    EXPECT_EQ(fmt::format("{}", fmt::join(lines, text.ends_with("fin") ? " " : "")), text);
    EXPECT_THAT(lines, testing::Each(testing::SizeIs(testing::AllOf(testing::Ge(30), testing::Le(80)))));
  }
}

TEST_F(AudioModelTest, CaptionsShowEveryLineOfSentencesThatAreOverAcrossAnyFailover) {
  const std::string first =
      "Whatever anybody tells you, please do not ever give this medicine to children under "
      "twelve or take it together with alcohol";
  const std::vector<Unit> input =
      write_sentences(generate_silence(6), {{{first}}, {{"Ask a doctor."}}, {{"Bye."}}});
  const OfferLease captions = make_stage_offer("captions", Source::audio);
  const std::vector<StageResult> results = run_lease(STAGE_PROGRAM_DIRECTORY, captions, input, 0, 0);
  for (const size_t first_index : {1, 2, 40, 100, 150}) {
    std::vector<Unit> lines = run_successor(STAGE_PROGRAM_DIRECTORY, captions, input, results, first_index);
    std::erase_if(lines, [](const Unit& unit) { return unit.payload.empty(); });
    std::string text;
    for (const Unit& line : lines) text += std::string(line.payload.as_text()) + ' ';
    EXPECT_EQ(text, first + " Ask a doctor. Bye. ") << first_index;
    for (size_t index = 1; index < lines.size(); ++index)
      EXPECT_GE(lines[index].timestamp - lines[index - 1].timestamp, lines[index - 1].payload.size() * 25ms);
  }
}

TEST_F(AudioModelTest, LastCaptionHasTheQueuedLinesWhenTheStreamEnds) {
  std::vector<Unit> input = write_sentences(
      generate_silence(1), {{{"Take one tablet a day."}}, {{"Never give it to children."}}, {{"Bye."}}});
  input.resize(10);
  EXPECT_THAT(list_captions(input),
              ElementsAre("Take one tablet a day.", "Never give it to children.\nBye."));

  OfferLease offer = make_stage_offer("captions", Source::audio);
  offer.has_bursty_input = true;
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, offer);
  for (size_t index = 0; index < input.size(); ++index) harness.stage->submit(Position{index}, input[index]);
  ASSERT_TRUE(harness.wait_for_results(input.size()));
  EXPECT_EQ(harness.results.back().payload.as_text(), "") << "a pause between two bursts is no end";
}

class CaptionPauseTest : public AudioModelTest {
 protected:
  /// Pauses after pause_index units with `sentences`, and then continues for 8 s.
  std::vector<StageResult> run_captions(const std::vector<Sentence>& sentences, bool has_bursty_input) {
    std::vector<Unit> input = generate_silence(8);
    // The first unit has no sentence, so its answer comes at once.
    std::ranges::copy(write_sentences({input.begin() + 1, input.end()}, sentences), input.begin() + 1);
    OfferLease offer = make_stage_offer("captions", Source::audio);
    offer.has_bursty_input = has_bursty_input;
    StageHarness harness(STAGE_PROGRAM_DIRECTORY, offer);
    size_t index = 0;
    for (const size_t end_index : {size_t{1}, pause_index, input.size()}) {
      for (; index < end_index; ++index) harness.stage->submit(Position{index}, input[index]);
      // Without bursty input, the stage detects the pause by media_stage_idle_timeout.
      if (end_index == pause_index && has_bursty_input) harness.stage->announce_pause();
      EXPECT_TRUE(harness.wait_for_results(end_index)) << harness.failure.value_or("");
    }
    return harness.results;
  }

  static std::string join_captions(std::span<const StageResult> results) {
    std::string text;
    for (const StageResult& result : results) text += result.payload.as_text();
    return text;
  }

  static constexpr size_t pause_index = 10;
};

TEST_F(CaptionPauseTest, QueuedLinesAreSentOnceAtAPause) {
  for (const bool has_bursty_input : {false, true}) {
    SCOPED_TRACE(has_bursty_input);
    const std::vector<StageResult> results =
        run_captions({{{"Take one tablet a day."}}, {{"Never give it to children."}}}, has_bursty_input);
    ASSERT_GT(results.size(), pause_index);
    EXPECT_EQ(join_captions(std::span(results).first(pause_index)),
              "Take one tablet a day.Never give it to children.");
    EXPECT_EQ(results[pause_index - 1].replay_count, 0) << "a successor would repeat the line";
    EXPECT_EQ(join_captions(std::span(results).subspan(pause_index)), "");
  }
}

TEST_F(CaptionPauseTest, LineOfLaterSpeechIsSentAtAPauseAndRepeatedWithItsSpeech) {
  const std::string text = repeat_text("one ", 15) + repeat_text("two ", 15) + "end";
  const std::vector<StageResult> results = run_captions({{{text, SourceTime(0s), SourceTime(6s)}}}, false);
  constexpr size_t speech_index = 100;
  ASSERT_GT(results.size(), speech_index);
  EXPECT_THAT(join_captions(std::span(results).first(pause_index)), testing::EndsWith("two end"));
  EXPECT_THAT(join_captions(std::span(results).subspan(speech_index)), testing::EndsWith("two end"));
  for (size_t index = pause_index - 1; index < results.size(); ++index)
    EXPECT_LE(results[index].replay_count, index + 1 - pause_index) << "a successor would repeat the line";
}

TEST_F(AudioModelTest, CaptionsDropWaitingLinesOnlyAtAGapThatOutlastsACaption) {
  for (const auto& [gap, expected_count] : {std::pair(2s, 3), std::pair(7s, 1)}) {
    std::vector<Unit> input = write_sentences(
        generate_silence(6),
        {{{repeat_text("one ", 15)}}, {{repeat_text("two ", 15)}}, {{repeat_text("three ", 10)}}});
    for (Unit& unit : std::span(input).subspan(30)) unit.timestamp += gap;
    EXPECT_THAT(list_captions(input), testing::SizeIs(expected_count));
  }
}

TEST_F(AudioModelTest, CaptionsEndWithTheirSession) {
  std::vector<Unit> input = write_sentences(
      generate_silence(1), {{{repeat_text("one ", 15)}}, {{repeat_text("two ", 15)}}, {{"29 dollars"}}});
  const size_t restart_index = input.size();
  append_session(input, generate_silence(4));
  append_session(input, write_sentences(generate_silence(4), {{{"new show"}}}));
  const OfferLease captions = make_stage_offer("captions", Source::audio);
  const std::vector<Unit> output = process_units(captions, input);
  EXPECT_THAT(output[restart_index - 1].payload.as_text(), testing::EndsWith("29 dollars"));
  EXPECT_EQ(output[restart_index].payload.as_text(), " ") << "the last line must be removed";
  std::string later_text;
  for (const Unit& unit : std::span(output).subspan(restart_index + 1)) later_text += unit.payload.as_text();
  EXPECT_EQ(later_text, "new show");

  // A successor sees the restart in its replay.
  for (const StageResult& result : run_lease(STAGE_PROGRAM_DIRECTORY, captions, input, 0, restart_index + 1))
    EXPECT_EQ(result.payload, output[to_integer(result.position)].payload);
}

TEST_F(AudioModelTest, CaptionsDoNotRepeatTheLinesOfEarlierVersions) {
  std::vector<Unit> input = generate_silence(10);
  const std::string start = repeat_text("one ", 15);
  const std::string middle = repeat_text("two ", 15);
  const std::vector<Transcript> versions{
      {start, false}, {start + middle, false}, {start + middle + "end", true}};
  for (size_t index = 0; index < versions.size(); ++index)
    input[100 * index].payload = embed_transcript(input[100 * index].payload, versions[index]).value();
  EXPECT_THAT(list_captions(input),
              ElementsAre(HasSubstr("one"), HasSubstr("one two"), HasSubstr("two end")));
}

TEST_F(AudioModelTest, StereoOfOppositePolarityDoesNotCancelInMono) {
  install_model(R"({"mode": "annotate"})",
                "answer['sentences'] = [{'text': 'loud'}] * (max(samples) > 9000)");
  for (const char* sign : {"", "-"}) {
    const std::vector<Unit> input = clips.generate_units(
        fmt::format("-f lavfi -i 'aevalsrc=0.5*sin(6000*t)|{}0.5*sin(6000*t):s=48000:d=1' -c:a aac", sign));
    EXPECT_GT(read_sentences(run_model(input)).size(), input.size() - 5) << sign;
  }
}

TEST_F(AudioModelTest, SuccessorOfTheRecognizerCompletesTheUtteranceInProgress) {
  const std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i \"flite=text='good morning and welcome to the show':voice=slt\" "
      "-af aresample=48000,adelay=1000,apad=whole_dur=20 -c:a aac");
  const OfferLease transcribe = make_stage_offer("transcribe", Source::audio, {{"max_lag_ms", 120'000}});
  const std::vector<StageResult> results = run_lease(STAGE_PROGRAM_DIRECTORY, transcribe, input, 0, 0);
  std::vector<Sentence> sentences =
      read_sentences(run_successor(STAGE_PROGRAM_DIRECTORY, transcribe, input, results, 130));
  std::erase_if(sentences, [](const Sentence& sentence) { return !sentence.is_final; });
  // The speech starts after 1 s, and the successor after 2.8 s.
  ASSERT_FALSE(sentences.empty());
  EXPECT_LT(sentences.front().start - input[0].timestamp, 1500ms);
}

TEST_F(AudioModelTest, SuccessorOfTheTranslatorRepeatsAnInterruptedSentence) {
  std::vector<Unit> input = generate_silence(40);
  input[1].payload = embed_transcript(input[1].payload, {"the house is red", true}).value();
  const OfferLease translate = make_stage_offer("translate", Source::audio, {{"max_lag_ms", 120'000}});
  const std::vector<StageResult> results = run_lease(STAGE_PROGRAM_DIRECTORY, translate, input, 0, 0);
  const auto start = std::ranges::find_if(results, [](const StageResult& result) {
    return result.payload.as_text().find("roja") != std::string_view::npos;
  });
  ASSERT_NE(start, results.end());
  const std::vector<Unit> output =
      run_successor(STAGE_PROGRAM_DIRECTORY, translate, input, results, start - results.begin() + 10);
  EXPECT_THAT(join_texts(read_sentences(output)), testing::ContainsRegex("roja.*roja"));
}

/// Speaks each sentence for 4 s, half a second of wall time or 100 blocks after it has arrived.
constexpr const char* slow_speaker = R"(import time
    pending = pending if index else []
    pending += [(time.monotonic(), index, block["timestamp_us"], each["text"]) for each in block["sentences"]]
    answer["sentences"] = []
    if pending and (time.monotonic() > pending[0][0] + 0.5 or index > pending[0][1] + 100):
        speech = {"sample_rate": 8000, "sample_count": 32000}
        answer["sentences"], data = [{"text": pending.pop(0)[3], "speech": speech}], b"\0\100\0\0\0\300\0\0" * 8000
    answer["replay_from_us"] = pending[0][2] if pending else None)";

TEST_F(AudioModelTest, SentenceThatIsNotSpokenKeepsItsTextAndIsMarked) {
  install_model(R"({"mode": "speak"})", slow_speaker);
  std::vector<Unit> units = write_sentences(generate_silence(20), {{{"a"}}, {{"b"}}, {{"c"}}, {{"d"}}});
  size_t marked_count = 0;
  for (const StageResult& result : run_lease(clips.get_path(""), offer, units, 0, 0)) {
    units[to_integer(result.position)].payload = result.payload;
    marked_count += (result.flags & unit_flags::untranslated) != 0 ? 1 : 0;
  }
  const std::vector<Sentence> sentences = read_sentences(units);
  ASSERT_EQ(join_texts(sentences), "abcd");
  EXPECT_EQ(sentences.back().start, sentences.back().end);
  EXPECT_EQ(marked_count, 1);
}

TEST_F(AudioModelTest, VoiceOverEndsWithItsSession) {
  // At the restart, "a" is being spoken, "b" waits for its turn, and the model still has "c".
  install_model(R"({"mode": "speak"})", R"(
    pending = globals().setdefault("pending", [])
    pending += [(index + 20, block["timestamp_us"], sentence["text"]) for sentence in block["sentences"]]
    answer["sentences"] = []
    if pending and index >= pending[0][0]:
        speech = {"sample_rate": 8000, "sample_count": 32000}
        answer["sentences"], data = [{"text": pending.pop(0)[2], "speech": speech}], b"\0\100\0\0\0\300\0\0" * 8000
    answer["replay_from_us"] = pending[0][1] if pending else None)");
  std::vector<Unit> input = write_sentences(generate_silence(1), {{{"a"}}, {{"b"}}});
  const size_t restart_index = input.size();
  input.back() = write_sentences({input.back()}, {{{"c"}}}).front();
  append_session(input, generate_silence(12));
  constexpr size_t new_sentence_index = 200;
  input[new_sentence_index] = write_sentences({input[new_sentence_index]}, {{{"d"}}}).front();

  const std::vector<Unit> output = run_model(input);
  const std::vector<Unit> second_session(output.begin() + restart_index, output.end());
  EXPECT_EQ(join_texts(read_sentences(output)), "ad");
  EXPECT_GT(find_onset(second_session), input[new_sentence_index].timestamp);
}

TEST_F(AudioModelTest, BundledTranslationEndsWithItsSession) {
  std::vector<Unit> input = generate_silence(1);
  input.back().payload = embed_transcript(input.back().payload, {"the house is red", true}).value();
  append_session(input, generate_silence(30));
  input[100].payload = embed_transcript(input[100].payload, {"the dog is black", true}).value();
  const std::vector<Unit> output =
      process_units(make_stage_offer("translate", Source::audio, {{"max_lag_ms", 120'000}}), input);
  EXPECT_THAT(join_texts(read_sentences(output)), testing::ContainsRegex("^[Ee]l perro es negro\\.$"));
}

TEST_F(AudioModelTest, SuccessorWaitsForItsServiceAndSkipsNoSpeechWhileItCatchesUp) {
  offer.track.stage.max_replay_time = 60s;
  install_model(R"({"mode": "speak"})", slow_speaker);
  std::vector<Unit> units = write_sentences(generate_silence(22), {{{"a"}}, {{"b"}}, {{"c"}}, {{"d"}}});
  for (const StageResult& result : run_lease(clips.get_path(""), offer, units, 0, 4))
    units[to_integer(result.position)].payload = result.payload;
  const std::vector<Sentence> sentences = read_sentences({units.begin() + 4, units.end()});
  ASSERT_EQ(join_texts(sentences), "abcd");
  EXPECT_LT(sentences.front().start - units[0].timestamp, 700ms);
  EXPECT_GT(sentences.back().end - sentences.back().start, 3900ms);
}

TEST_F(AudioModelTest, SuccessorRepeatsASentenceThatWasDecidedInPart) {
  offer.track.stage.max_replay_time = 1s;
  install_model(R"({"mode": "speak"})", slow_speaker);
  const std::vector<Unit> input = write_sentences(generate_silence(10), {{{"a"}}});
  const std::vector<StageResult> results = run_lease(clips.get_path(""), offer, input, 0, 0);
  ASSERT_NE(results.at(149).flags & unit_flags::continued, 0);
  EXPECT_EQ(join_texts(read_sentences(run_successor(clips.get_path(""), offer, input, results, 150))), "aa");
}

TEST_F(AudioModelTest, BundledTranslationHasSubtitlesInItsLanguage) {
  std::vector<Unit> input = generate_silence(20);
  input[0].payload = embed_transcript(input[0].payload, {"the house is red", true}).value();
  EXPECT_THAT(list_captions(process_units(
                  make_stage_offer("translate", Source::audio, {{"max_lag_ms", 120'000}}), input)),
              ElementsAre(testing::ContainsRegex("^[Ll]a casa es roja\\.$")));
}

TEST_F(AudioModelTest, SuccessorOfAnyDecisionSpeaksTheRemainingSentencesOnce) {
  offer.track.stage.max_replay_time = 1s;
  // Each translation takes 20 blocks, and its speech lasts 200 ms.
  install_model(R"({"mode": "speak"})", R"(pending = pending if index else []
    pending += [(index + 20, block["timestamp_us"], each["text"]) for each in block["sentences"]]
    answer["sentences"] = []
    if pending and pending[0][0] <= index:
        speech = {"sample_rate": 8000, "sample_count": 1600}
        answer["sentences"], data = [{"text": pending.pop(0)[2][0], "speech": speech}], b"\0\100\0\0\0\300\0\0" * 400
    answer["replay_from_us"] = pending[0][1] if pending else None)");
  const std::vector<Unit> input =
      write_sentences(generate_silence(3), {{{std::string(600, 'a')}}, {{std::string(600, 'b')}}, {{"c"}}});
  const std::vector<StageResult> results = run_lease(clips.get_path(""), offer, input, 0, 0);
  ASSERT_EQ(results.size(), input.size());
  const auto is_continued = [&](size_t index) { return (results[index].flags & unit_flags::continued) != 0; };
  size_t sentence_count = 0;
  for (size_t end = 2; end < 80; ++end) {
    const bool ends_sentence = is_continued(end - 2) && !is_continued(end - 1);
    sentence_count += ends_sentence ? 1 : 0;
    if (!ends_sentence && end != 2 && end != 5 && end != 12) continue;
    const std::vector<Unit> output = run_successor(clips.get_path(""), offer, input, results, end);
    EXPECT_EQ(join_texts(read_sentences(output)), "abc") << end;
    const std::vector<float> samples = clips.decode_audio(output);
    const auto loud_count =
        std::ranges::count_if(samples, [](float sample) { return std::abs(sample) > 0.02; });
    // Zero crossings and fades take a tenth of the 600 ms.
    EXPECT_NEAR(loud_count / 48.0, 540, 20) << end;
  }
  EXPECT_EQ(sentence_count, 3);
}

TEST_F(AudioModelTest, FailureNamesItsCause) {
  const std::vector<Unit> input = generate_silence(1);
  const std::string speech =
      "answer['sentences'] = [{'text': '', 'speech': {'sample_rate': 5, 'sample_count': 1}}]";
  const std::array<std::string, 3> cases[] = {
      {"ready", "pass", "no JSON object"},
      {R"({"mode": "dub"})", "pass", "annotate, speak, filter"},
      {"{}", "sys.exit()", "the model has exited"},
      {"{}", "answer['timestamp_us'] += 1", "instead of expected_timestamp_us"},
      {"{}", "answer['sentences'] = [{'text': 5}]", "a sentence is malformed"},
      {"{}", "answer['sentences'] = [{'text': 'x' * 3000}]", "text_size=3000"},
      {"{}", "answer['sentences'] = [{'text': 'x'}] * 10", "sentences are waiting"},
      {"{}", speech, "mode=annotate cannot send speech"},
      {R"({"mode": "speak"})", speech, "sample_rate=5"}};
  for (const auto& [declaration, statements, expected] : cases) {
    install_model(declaration, statements);
    EXPECT_THAT(get_failure_reason(offer, input, clips.get_path("")), HasSubstr(expected));
  }
}

TEST_F(AudioModelTest, ExampleSpeaksInOrderWhileItsServiceIsSlowAndFails) {
  namespace process = boost::process;
  process::opstream service_input;
  process::ipstream service_output;
  const process::child service(process::search_path("python3"),
                               DATA_DIRECTORY "/../stages/mock_translation_service.py",
                               (process::std_in < service_input), (process::std_out > service_output));
  int port = 0;
  ASSERT_TRUE(service_output >> port);
  std::filesystem::create_symlink(EXAMPLE_DIRECTORY "/http_dub.py",
                                  clips.get_path("tracksplit-stage-http_dub"));
  StageHarness harness(clips.get_path(""),
                       make_stage_offer("http_dub", Source::audio,
                                        {{"model", {{"url", fmt::format("http://127.0.0.1:{}/", port)}}}}));
  std::vector<Unit> units = write_sentences(
      generate_silence(120), {{{"unfinished"}, false}, {{"slow"}}, {{"flaky"}}, {{"fast"}}, {{"broken"}}});

  // The audio runs in real time, and each result is awaited, so a model that waited for the service would
  // have the translations in its first packets.
  constexpr size_t lookahead_count = 2;
  const auto start_time = std::chrono::steady_clock::now();
  size_t submitted_count = 0;
  size_t sentence_count = 0;
  SentenceReader reader;
  for (size_t index = 0, end = units.size() - lookahead_count; index < end; ++index) {
    ASSERT_TRUE(
        harness.run_until([&] { return std::chrono::steady_clock::now() >= start_time + index * 21ms; }));
    for (; submitted_count <= index + lookahead_count; ++submitted_count)
      harness.stage->submit(Position{submitted_count}, units[submitted_count]);
    ASSERT_TRUE(harness.wait_for_results(index + 1)) << harness.failure.value_or("");
    Bytes packet = units[index].payload = harness.results[index].payload;
    if (reader.extract_sentence(packet, {}) && ++sentence_count == 4) end = std::min(end, index + 10);
    if (index + 1 == end) units.resize(end);
  }

  std::vector<Sentence> sentences = read_sentences(units);
  ASSERT_EQ(std::erase_if(sentences, [](const Sentence& sentence) { return sentence.text == "broken"; }), 1);
  const auto has_text = [](const char* text) { return testing::Field(&Sentence::text, text); };
  ASSERT_THAT(sentences, ElementsAre(has_text("«slow» es"), has_text("«flaky» es"), has_text("«fast» es")));
  EXPECT_GT(sentences[0].start, units[0].timestamp + 2s);
  EXPECT_LT(abs(find_onset(units) - sentences[0].start), 40ms);
  for (size_t index = 0; index < sentences.size(); ++index) {
    EXPECT_LT(abs(sentences[index].end - sentences[index].start - 500ms), 5ms);
    EXPECT_TRUE(index == 0 || sentences[index].start >= sentences[index - 1].end);
  }
}

}  // namespace
}  // namespace tracksplit
