#pragma once

// Passes sentences to audio stages, and reads theirs.

#include <gtest/gtest.h>

#include "adapters/stage/stage_harness.h"
#include "media/stages/sentence_stream.h"

namespace tracksplit {

inline std::vector<Sentence> read_sentences(const std::vector<Unit>& units) {
  SentenceReader reader;
  std::vector<Sentence> sentences;
  for (Unit unit : units) {
    if (auto sentence = reader.extract_sentence(unit.payload, unit.timestamp)) sentences.push_back(*sentence);
  }
  return sentences;
}

inline std::vector<Unit> write_sentences(std::vector<Unit> units, const std::vector<Sentence>& sentences) {
  SentenceWriter writer(false);
  for (const Sentence& sentence : sentences) writer.add_sentence(sentence);
  for (Unit& unit : units) unit.payload = writer.embed_fragment(unit.payload);
  return units;
}

/// Returns the results of a lease that gets `input` from `replay_index` on, and is live from `first_index`
/// on.
inline std::vector<StageResult> run_lease(const std::filesystem::path& program_directory,
                                          const OfferLease& offer, const std::vector<Unit>& input,
                                          size_t replay_index, size_t first_index) {
  StageHarness harness(program_directory, offer);
  for (size_t index = replay_index; index < input.size(); ++index) {
    Unit unit = input[index];
    if (index < first_index) unit.flags |= unit_flags::decode_only;
    harness.stage->submit(Position{index}, unit);
  }
  harness.stage->flush();
  EXPECT_TRUE(harness.wait_for_results(input.size() - first_index)) << harness.failure.value_or("");
  return harness.results;
}

/// Returns the output if a successor takes over from the lease with `results` at `first_index`.
inline std::vector<Unit> run_successor(const std::filesystem::path& program_directory,
                                       const OfferLease& offer, const std::vector<Unit>& input,
                                       const std::vector<StageResult>& results, size_t first_index) {
  std::vector<Unit> output = input;
  for (size_t index = 0; index < first_index; ++index) output[index].payload = results.at(index).payload;
  const size_t replay_index = first_index - results.at(first_index - 1).replay_count;
  for (const StageResult& result : run_lease(program_directory, offer, input, replay_index, first_index))
    output[to_integer(result.position)].payload = result.payload;
  return output;
}

inline std::string join_texts(const std::vector<Sentence>& sentences) {
  std::string text;
  for (const Sentence& sentence : sentences) text += sentence.text;
  return text;
}

/// Its first fragment is in the unit at `index`.
inline void insert_sentence(std::vector<Unit>& units, size_t index, const Sentence& sentence) {
  SentenceWriter writer(false);
  writer.add_sentence(sentence);
  for (Unit& unit : std::span(units).subspan(index)) unit.payload = writer.embed_fragment(unit.payload);
}

}  // namespace tracksplit
