#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/core/time.h"

namespace tracksplit {

/// UTF-8 without control characters, and when it is spoken.
struct TimedText {
  std::string text;
  SourceTime start;
  SourceTime end;

  bool operator==(const TimedText&) const = default;
};

inline constexpr int min_speech_sample_rate = 8000;
inline constexpr int max_speech_sample_rate = 96'000;
inline constexpr int max_speech_duration_s = 60;

/// Mono samples.
struct Speech {
  int sample_rate = 0;
  std::vector<int16_t> samples;

  bool operator==(const Speech&) const = default;
};

/// The replay time of a stage that has finished all of its input.
inline constexpr SourceTime no_replay = SourceTime::max();

/// The annotation that audio stages pass to each other.
struct Sentence : TimedText {
  /// If false, the next sentence is a longer version of this one.
  bool is_final = true;
  /// Optional.
  std::vector<TimedText> words;
  /// To be spoken over the audio, which also sets the times. It is not passed on.
  Speech speech;
  /// The input from this time on produces the sentence again. It is not passed on.
  SourceTime replay_time = no_replay;
  /// It should have had speech, so its audio is marked as untranslated. It is not passed on.
  bool is_untranslated = false;

  bool operator==(const Sentence&) const = default;
};

/// The text of a sentence that stands for audio that has not been recognized.
inline constexpr const char* omission_mark = "[...]";

inline constexpr size_t max_sentence_text_size = 2048;
inline constexpr size_t max_sentence_word_count = 256;

nlohmann::json format_sentence(const Sentence& sentence);
/// Absent times are `default_time`. Throws std::invalid_argument that names what is wrong with `object`.
Sentence parse_sentence(const nlohmann::json& object, SourceTime default_time);

}  // namespace tracksplit
