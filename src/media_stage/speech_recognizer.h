#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "media_stage/audio_block.h"
#include "media_stage/stage_parameters.h"
#include "media_stage/transcript.h"

namespace tracksplit {

/// Recognizes English speech with PocketSphinx. It loads its model and decodes on a thread of its own, so
/// neither delays the results of the stage.
class SpeechRecognizer {
 public:
  explicit SpeechRecognizer(StageParameters& parameters);

  /// Blocks while the recognizer is several seconds behind. Throws if the recognizer has failed.
  void add_audio(const AudioBlock& block);
  /// Returns the oldest new transcript. An utterance has about one per second while it grows, and a final
  /// one.
  std::optional<Transcript> take_transcript();

 private:
  void recognize_until_stopped(const std::stop_token& stop);
  /// Returns false when `stop` is requested.
  bool take_samples(const std::stop_token& stop, std::span<int16_t> samples);

  const std::string model_directory_;
  Resampler resampler_;
  std::mutex mutex_;
  std::condition_variable_any change_signal_;
  std::vector<int16_t> queued_samples_;
  /// Bounded by `queued_samples_`, if one is taken for each block.
  std::deque<Transcript> transcripts_;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tracksplit
