#pragma once

#include <deque>
#include <future>

#include "media/stages/audio_block.h"
#include "media/stages/speech_translator.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Speaks translations over audio, which keeps its timing and is attenuated meanwhile. Translation runs on
/// another thread, so it does not delay the audio.
class VoiceOver {
 public:
  VoiceOver(TranslatorConfig config, StageParameters& parameters);

  /// Skips `text` if too many utterances are waiting.
  void add_utterance(std::string text);
  /// Audio that is far ahead of real time waits for a translation until that is `max_lag_ms` old; other audio
  /// never waits. Throws if a translation has failed.
  void mix_speech(AudioBlock& block);
  /// Waits for the translation in progress, and throws if it fails.
  void finish_translation();

 private:
  void start_translation(std::string text, int sample_rate);
  void advance_translations(int sample_rate);

  const std::chrono::milliseconds max_lag_;
  const int max_lead_s_;
  SpeechTranslator translator_;
  std::deque<std::string> utterances_;
  std::future<std::vector<float>> translation_;
  /// Of `translation_`; speech for another rate than the audio's is discarded.
  int translation_sample_rate_ = 0;
  std::chrono::steady_clock::time_point translation_start_time_;
  /// The samples that have been mixed since `translation_` started.
  int translation_delay_sample_count_ = 0;
  std::deque<float> speech_;
  float gain_ = 1;
};

}  // namespace tracksplit
