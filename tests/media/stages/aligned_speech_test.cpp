// A sentence stage starts each voice-over with its source sentence.

#include <gmock/gmock.h>

#include "media/stages/clip.h"
#include "media/stages/sentences.h"

namespace tracksplit {
namespace {

constexpr Duration packet_duration = 64ms;

class AlignedSpeech : public testing::Test {
 protected:
  AlignedSpeech() { offer.track.stage.max_replay_time = 1ms; }

  SourceTime get_time(Duration offset) const { return input[0].timestamp + offset; }

  /// As a recognizer reports it: once a second while it grows, and as final shortly after its end.
  void add_utterance(const std::string& text, Duration start, Duration end) {
    for (Duration time = start + 1400ms; time < end; time += 1s)
      insert_sentence(input, time / packet_duration, {{"and", get_time(start), get_time(time)}, false});
    insert_sentence(input, (end + 600ms) / packet_duration, {{text, get_time(start), get_time(end)}});
  }

  std::vector<Unit> apply_results(const std::vector<StageResult>& results) const {
    std::vector<Unit> output = input;
    for (const StageResult& result : results) output.at(to_integer(result.position)).payload = result.payload;
    return output;
  }

  /// The speech of the second and the third is longer than their source.
  void add_show() {
    add_utterance("good morning", 1s, 8s);
    add_utterance("this red jacket keeps you warm in the winter and costs ninety dollars", 8500ms, 11500ms);
    add_utterance("we have it in five different colors today", 11500ms, 13500ms);
    add_utterance("thank you", 14s, 14800ms);
    add_utterance("the house is red", 20s, 21s);
  }

  const ClipDirectory clips;
  std::vector<Unit> input = clips.generate_units("-f lavfi -i anullsrc=r=16000:cl=mono:d=28 -c:a aac");
  /// The input waits for each translation, however busy the machine is.
  OfferLease offer =
      make_stage_offer("translate", Source::audio, {{"max_lag_ms", 120'000}, {"max_lead_s", 1}});
};

TEST_F(AlignedSpeech, EachVoiceOverStartsWithinOneSecondOfItsSentence) {
  add_show();
  const std::vector<Unit> output = apply_results(run_lease(STAGE_PROGRAM_DIRECTORY, offer, input, 0, 0));
  const std::vector<Sentence> sentences = read_sentences(output);
  const std::vector<float> samples = clips.decode_audio(output);
  const std::array<Duration, 5> starts{1s, 8500ms, 11500ms, 14s, 20s};
  ASSERT_EQ(sentences.size(), starts.size());
  const auto is_audible = [&](SourceTime start, Duration duration) {
    const auto span = std::span(samples).subspan((start - get_time(0s)) * 16 / 1ms, duration * 16 / 1ms);
    return std::ranges::max(span) > 0.05;
  };
  for (size_t index = 0; index < starts.size(); ++index) {
    const Duration delay = sentences[index].start - get_time(starts[index]);
    EXPECT_TRUE(delay >= 0s && delay < 1s) << index << " delay_ms=" << delay / 1ms;
    EXPECT_TRUE(is_audible(sentences[index].start, std::min<Duration>(1s - delay, 200ms))) << index;
  }
  EXPECT_FALSE(is_audible(get_time(0s), 900ms));
  EXPECT_FALSE(is_audible(get_time(17s), 2900ms));
}

TEST_F(AlignedSpeech, SuccessorOfAnyDecisionSpeaksTheRemainingSentencesOnce) {
  add_show();
  const std::vector<StageResult> results = run_lease(STAGE_PROGRAM_DIRECTORY, offer, input, 0, 0);
  const std::string expected = join_texts(read_sentences(apply_results(results)));
  const auto is_continued = [&](size_t index) {
    return (results.at(index).flags & unit_flags::continued) != 0;
  };
  size_t group_count = 0;
  for (size_t end = 2; end < results.size(); ++end) {
    const bool ends_group = is_continued(end - 2) && !is_continued(end - 1);
    group_count += ends_group ? 1 : 0;
    if (!ends_group && end != 10 && end != 300) continue;
    EXPECT_EQ(join_texts(read_sentences(run_successor(STAGE_PROGRAM_DIRECTORY, offer, input, results, end))),
              expected)
        << end;
  }
  EXPECT_EQ(group_count, 5);
}

TEST_F(AlignedSpeech, SentenceThatOutlastsTheLatencyIsSpokenLate) {
  offer.track.stage.max_latency = 10s;
  add_utterance("the house is red", 1s, 16s);
  const std::vector<Sentence> sentences =
      read_sentences(apply_results(run_lease(STAGE_PROGRAM_DIRECTORY, offer, input, 0, 0)));
  ASSERT_THAT(join_texts(sentences), testing::HasSubstr("roja"));
  EXPECT_GE(sentences[0].start, get_time(16600ms - offer.track.stage.max_latency));
}

}  // namespace
}  // namespace tracksplit
