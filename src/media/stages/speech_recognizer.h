#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Recognizes English speech with PocketSphinx. It loads its model and decodes on a thread of its own, so
/// neither delays the results of the stage.
class SpeechRecognizer {
 public:
  explicit SpeechRecognizer(StageParameters& parameters);

  /// Discards the audio that has waited for the recognizer longer than `max_lag_ms`, and marks that with a
  /// sentence. Only audio that is far ahead of real time blocks, and no longer than that. Throws if the
  /// recognizer has failed.
  void add_audio(const AudioBlock& block, SourceTime timestamp);
  /// Drops all audio that has been added, and its sentences. The next audio starts at `timestamp`.
  void discard_audio(SourceTime timestamp);
  /// An utterance yields about one sentence per second while it grows, and a final one with its words.
  std::vector<Sentence> take_sentences();
  /// Where the audio begins whose final sentence has not been taken.
  SourceTime get_replay_time() const { return replay_time_; }
  /// Waits for the model to load, and throws if the recognizer has failed.
  void stop_recognition();

 private:
  struct Chunk {
    std::vector<int16_t> samples;
    SourceTime timestamp;
    std::chrono::steady_clock::time_point deadline;
    /// The audio before it has been discarded.
    bool follows_gap = false;
    /// The value of `session_start_` when it was queued.
    SourceTime session_start;
  };

  void queue_chunk(Chunk chunk);
  void recognize_until_stopped(const std::stop_token& stop);
  /// Returns nothing when `stop` is requested.
  std::optional<Chunk> take_chunk(const std::stop_token& stop);

  const std::string model_directory_;
  /// The terms of the parameter `glossary`, which the recognizer prefers.
  const std::vector<std::string> terms_;
  const std::chrono::milliseconds max_lag_;
  const size_t max_queued_chunk_count_;
  Resampler resampler_;
  Chunk partial_chunk_;
  SourceTime replay_time_ = no_replay;
  std::mutex mutex_;
  std::condition_variable_any change_signal_;
  std::deque<Chunk> chunks_;
  /// Bounded by `chunks_`, if they are taken after each block.
  std::vector<Sentence> sentences_;
  /// The audio before it is silence, or has its final sentence.
  SourceTime recognized_end_ = SourceTime::min();
  /// The argument of the last call of discard_audio.
  SourceTime session_start_ = SourceTime::min();
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tracksplit
