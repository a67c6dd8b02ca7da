#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "media_stage/audio_block.h"
#include "media_stage/stage_parameters.h"

namespace tracksplit {

/// Recognizes English speech with PocketSphinx. It loads its model and decodes on a thread of its own, so
/// neither delays the results of the stage.
class SpeechRecognizer {
 public:
  /// Called on the recognizer's thread with the text of the current utterance: about once per second while it
  /// grows, and with `is_final` when it ends. add_audio rethrows what it throws.
  using TextHandler = std::function<void(const std::string& text, bool is_final)>;

  SpeechRecognizer(StageParameters& parameters, TextHandler on_text);

  /// Blocks while the recognizer is several seconds behind. Throws if the recognizer has failed.
  void add_audio(const AudioBlock& block);

 private:
  void recognize_until_stopped(const std::stop_token& stop);
  /// Returns false when `stop` is requested.
  bool take_samples(const std::stop_token& stop, std::span<int16_t> samples);

  const std::string model_directory_;
  const TextHandler on_text_;
  Resampler resampler_;
  std::mutex mutex_;
  std::condition_variable_any change_signal_;
  std::vector<int16_t> queued_samples_;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tracksplit
