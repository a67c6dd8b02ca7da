#pragma once

#include <deque>
#include <functional>
#include <future>

#include "media/stages/sentence.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Converts sentences in order on another thread, so that a slow engine does not delay the audio.
class SentenceQueue {
 public:
  /// Replaces the text or the speech of a sentence, whose times stay.
  using Converter = std::function<void(Sentence&)>;

  SentenceQueue(Converter convert, StageParameters& parameters);

  /// The input from `replay_time` on produces `sentence` again. One that is not final only prepares the
  /// engine, and has no result. Throws if sentences come much faster than they are converted.
  void add_sentence(Sentence sentence, SourceTime replay_time);
  /// Also discards the result of the conversion in progress.
  void discard_sentences();
  /// Of the first sentence whose result has not been taken.
  SourceTime get_replay_time() const;
  /// The audio has advanced by `duration`. Audio that is far ahead of real time waits for a conversion until
  /// that is `max_lag_ms` old; other audio never waits. Throws if a conversion has failed.
  std::optional<Sentence> take_result(Duration duration);
  /// Waits for the conversion in progress, and throws if it fails.
  void finish_conversion();

 private:
  void start_conversion();

  const std::chrono::milliseconds max_lag_;
  const std::chrono::seconds max_lead_;
  const Converter convert_;
  std::deque<Sentence> sentences_;
  /// Of the conversion in progress; no_replay if its result is unused.
  SourceTime replay_time_ = no_replay;
  std::chrono::steady_clock::time_point start_time_;
  /// The audio that has passed since `start_time_`.
  Duration lead_{};
  std::future<Sentence> result_;
};

}  // namespace tracksplit
