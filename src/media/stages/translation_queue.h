#pragma once

#include <deque>
#include <future>

#include "media/stages/speech_translator.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Translates sentences in order on another thread, so that this does not delay the audio.
class TranslationQueue {
 public:
  TranslationQueue(TranslatorConfig config, StageParameters& parameters);

  /// Throws if sentences come much faster than they are translated.
  void add_text(std::string text, SourceTime arrival_time);
  /// Also discards the result of the translation in progress.
  void discard_texts();
  /// The `arrival_time` of the first text whose translation has not been taken.
  SourceTime get_replay_time() const { return arrival_times_.empty() ? no_replay : arrival_times_.front(); }
  /// The audio has advanced by `duration`. Audio that is far ahead of real time waits for a translation until
  /// that is `max_lag_ms` old; other audio never waits. Throws if a translation has failed.
  std::optional<Sentence> take_translation(Duration duration);
  /// Waits for the translation in progress, and throws if it fails.
  void finish_translation();

 private:
  void start_translation(std::string text);

  const std::chrono::milliseconds max_lag_;
  const std::chrono::seconds max_lead_;
  SpeechTranslator translator_;
  std::deque<std::string> texts_;
  /// Of the translation in progress and of `texts_`.
  std::deque<SourceTime> arrival_times_;
  std::future<Sentence> translation_;
  /// `translation_` is the self-test, or its text has been discarded.
  bool is_translation_unused_ = true;
  std::chrono::steady_clock::time_point translation_start_time_;
  /// The audio that has passed since `translation_` started.
  Duration lead_{};
};

}  // namespace tracksplit
