#include "media/stages/voice_over.h"

#include <algorithm>

#include "base/core/time.h"

namespace tracksplit {
namespace {

constexpr float attenuated_gain = 0.2F;
constexpr float gain_ramp_seconds = 0.05F;
/// An utterance is skipped while this much speech still waits, which bounds the lag of the translation.
constexpr size_t max_queued_speech_seconds = 10;
constexpr size_t max_queued_utterance_count = 8;
/// Above the default `max_lag_ms`, so that audio in real time does not wait.
constexpr int default_max_lead_s = 8;
/// The audio then waits without a limit, so that the lease moves away from a translator that hangs.
constexpr Duration translator_timeout = 60s;
/// No AAC stream has this rate, so the speech of the first translation is discarded.
constexpr int self_test_sample_rate = 4000;

}  // namespace

VoiceOver::VoiceOver(TranslatorConfig config, StageParameters& parameters)
    : max_lag_(take_max_lag(parameters)),
      max_lead_s_(take_max_lead_s(parameters, default_max_lead_s)),
      translator_(std::move(config)) {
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

void VoiceOver::finish_translation() {
  if (translation_.valid()) translation_.get();
}

void VoiceOver::start_translation(std::string text, int sample_rate) {
  translation_sample_rate_ = sample_rate;
  translation_start_time_ = std::chrono::steady_clock::now();
  translation_delay_sample_count_ = 0;
  translation_ = std::async(std::launch::async, [this, text = std::move(text), sample_rate] {
    return translator_.speak_translation(text, sample_rate);
  });
}

void VoiceOver::advance_translations(int sample_rate) {
  if (translation_.valid()) {
    translation_delay_sample_count_ += samples_per_packet;
    const bool is_overdue = translation_delay_sample_count_ > max_lead_s_ * sample_rate;
    if (translation_.wait_until(translation_start_time_ + (is_overdue ? max_lag_ : 0ms)) !=
            std::future_status::ready &&
        std::chrono::steady_clock::now() - translation_start_time_ < translator_timeout) {
      return;
    }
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
