#include "media/stages/sentence_stream.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "media/stages/data_element.h"
#include "media/stages/transcript.h"

namespace tracksplit {
namespace {

/// The index of the fragment follows in one byte, which covers any valid sentence. A newline ends the last.
constexpr std::string_view fragment_tag = "SNT";
constexpr size_t fragment_header_size = fragment_tag.size() + 1;
constexpr size_t max_fragment_size = max_data_element_size - fragment_header_size;
constexpr size_t max_waiting_count = 64;

}  // namespace

void SentenceWriter::add_sentence(const Sentence& sentence) {
  // A version that has not started is obsolete.
  if (sentences_.size() > 1 && !sentences_.back().is_final) sentences_.pop_back();
  if (sentences_.size() == max_waiting_count)
    throw std::runtime_error(fmt::format("{} sentences are waiting for audio packets", max_waiting_count));
  sentences_.push_back(sentence);
}

Bytes SentenceWriter::embed_fragment(Bytes packet) {
  if (sentences_.empty()) return packet;
  const Sentence& sentence = sentences_.front();
  if (fragment_index_ == 0)
    json_ = format_sentence(sentence).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
  const std::string fragment = json_.substr(fragment_index_ * max_fragment_size, max_fragment_size);
  std::optional<Bytes> result =
      prepend_data_element(packet, std::string(fragment_tag) + static_cast<char>(fragment_index_) + fragment);
  if (!result) return packet;
  fragment_index_ = fragment.ends_with('\n') ? 0 : fragment_index_ + 1;
  if (fragment_index_ != 0) return *result;
  if (adds_transcripts_)
    result = embed_transcript(*result, {sentence.text, sentence.is_final}).value_or(*result);
  sentences_.pop_front();
  return *result;
}

void SentenceWriter::discard_sentences() {
  sentences_.clear();
  fragment_index_ = 0;
}

SourceTime SentenceWriter::get_replay_time() const {
  SourceTime time = no_replay;
  for (const Sentence& sentence : sentences_) time = std::min(time, sentence.replay_time);
  return time;
}

std::optional<Sentence> SentenceReader::extract_sentence(Bytes& packet, SourceTime timestamp) {
  std::optional<Sentence> sentence;
  if (std::optional<Transcript> transcript = extract_transcript(packet)) {
    sentence = {{std::move(transcript->text), timestamp, timestamp}, transcript->is_final};
    packet = remove_data_element(packet);
  }
  const std::string_view data = find_data_element(packet);
  if (!data.starts_with(fragment_tag) || data.size() < fragment_header_size) return sentence;
  const auto index = static_cast<uint8_t>(data[fragment_tag.size()]);
  const bool is_consecutive = std::exchange(fragment_index_, index) + 1 == index && !json_.empty();
  if (!is_consecutive) json_.clear();
  if (is_consecutive || index == 0) json_ += data.substr(fragment_header_size);
  packet = remove_data_element(packet);
  if (!json_.ends_with('\n')) return sentence;
  try {
    return parse_sentence(nlohmann::json::parse(std::exchange(json_, {}), nullptr, false), timestamp);
  } catch (const std::invalid_argument&) {
    return sentence;
  }
}

}  // namespace tracksplit
