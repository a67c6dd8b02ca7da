#include "media_stage/voice_over.h"

#include <unistd.h>

#include <algorithm>

#include "core/time.h"

namespace tracksplit {
namespace {

constexpr float attenuated_gain = 0.2F;
constexpr float gain_ramp_seconds = 0.05F;
/// An utterance is skipped while this much speech still waits, which bounds the lag of the translation.
constexpr size_t max_queued_speech_seconds = 10;
constexpr size_t max_queued_utterance_count = 8;
/// The audio then waits, so that the stage's deadline also catches a translator that hangs.
constexpr int max_translation_seconds = 8;
/// Translation has seconds of slack, so it yields to the coding of audio and video, which has none.
constexpr int translator_nice_increment = 5;
/// No AAC stream has this rate, so the speech of the first translation is discarded.
constexpr int self_test_sample_rate = 4000;

}  // namespace

VoiceOver::VoiceOver(TranslatorConfig config) : translator_(std::move(config)) {
  // Fails the lease at once if the mode or the voice is not installed, instead of at the first utterance.
  start_translation("hello", self_test_sample_rate);
}

void VoiceOver::add_utterance(std::string text) {
  if (utterances_.size() < max_queued_utterance_count) utterances_.push_back(std::move(text));
}

void VoiceOver::mix_speech(AudioBlock& block) {
  advance_translations(block.sample_rate);
  const float gain_step = 1 / (gain_ramp_seconds * block.sample_rate);
  for (size_t index = 0; index < samples_per_packet; ++index) {
    gain_ = std::clamp(gain_ + (speech_.empty() ? gain_step : -gain_step), attenuated_gain, 1.0F);
    const float speech_sample = speech_.empty() ? 0 : speech_.front();
    if (!speech_.empty()) speech_.pop_front();
    for (auto& channel : block.channels)
      channel[index] = channel[index] * gain_ + speech_sample * (1 - gain_);
  }
}

void VoiceOver::start_translation(std::string text, int sample_rate) {
  translation_sample_rate_ = sample_rate;
  translation_delay_sample_count_ = 0;
  translation_ = std::async(std::launch::async, [this, text = std::move(text), sample_rate] {
    // On Linux this applies to the calling thread and to the processes that it starts.
    [[maybe_unused]] const int nice_value = nice(translator_nice_increment);
    return translator_.speak_translation(text, sample_rate);
  });
}

void VoiceOver::advance_translations(int sample_rate) {
  if (translation_.valid()) {
    translation_delay_sample_count_ += samples_per_packet;
    const bool is_overdue = translation_delay_sample_count_ > max_translation_seconds * sample_rate;
    if (!is_overdue && translation_.wait_for(0s) != std::future_status::ready) return;
    const std::vector<float> samples = translation_.get();
    if (speech_.size() < max_queued_speech_seconds * sample_rate) {
      speech_.insert(speech_.end(), samples.begin(), samples.end());
    }
  }
  if (sample_rate != translation_sample_rate_) speech_.clear();
  if (utterances_.empty()) return;
  start_translation(std::move(utterances_.front()), sample_rate);
  utterances_.pop_front();
}

}  // namespace tracksplit
