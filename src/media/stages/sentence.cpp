#include "media/stages/sentence.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tracksplit {
namespace {

/// Differences of such times cannot overflow.
constexpr double max_time_us = 1e18;

nlohmann::json format_timed_text(const TimedText& timed) {
  return {{"text", timed.text},
          {"start_us", timed.start.time_since_epoch().count()},
          {"end_us", timed.end.time_since_epoch().count()}};
}

SourceTime parse_time(const nlohmann::json& object, const char* key, SourceTime default_time) {
  if (!object.contains(key)) return default_time;
  if (!object[key].is_number() || std::abs(object[key].get<double>()) > max_time_us)
    throw std::invalid_argument(fmt::format("{} of a sentence is no time in microseconds", key));
  return SourceTime(Duration(object[key].get<int64_t>()));
}

TimedText parse_timed_text(const nlohmann::json& object, SourceTime default_time) {
  TimedText timed{.text = object.at("text"), .start = parse_time(object, "start_us", default_time)};
  timed.end = std::max(timed.start, parse_time(object, "end_us", default_time));
  if (timed.text.size() > max_sentence_text_size) {
    throw std::invalid_argument(fmt::format("a sentence has text_size={}, above max_text_size={}",
                                            timed.text.size(), max_sentence_text_size));
  }
  std::ranges::replace_if(
      timed.text, [](unsigned char character) { return character < ' '; }, ' ');
  return timed;
}

}  // namespace

nlohmann::json format_sentence(const Sentence& sentence) {
  nlohmann::json object = format_timed_text(sentence);
  object["is_final"] = sentence.is_final;
  for (const TimedText& word : sentence.words) object["words"].push_back(format_timed_text(word));
  return object;
}

Sentence parse_sentence(const nlohmann::json& object, SourceTime default_time) try {
  Sentence sentence{parse_timed_text(object, default_time), object.value("is_final", true)};
  size_t text_size = 0;
  for (const nlohmann::json& word : object.value("words", nlohmann::json::array()))
    text_size += sentence.words.emplace_back(parse_timed_text(word, default_time)).text.size();
  if (sentence.words.size() > max_sentence_word_count || text_size > max_sentence_text_size) {
    throw std::invalid_argument(
        fmt::format("the words of a sentence exceed max_word_count={} or max_text_size={}",
                    max_sentence_word_count, max_sentence_text_size));
  }
  return sentence;
} catch (const nlohmann::json::exception& error) {
  throw std::invalid_argument(fmt::format("a sentence is malformed: {}", error.what()));
}

}  // namespace tracksplit
