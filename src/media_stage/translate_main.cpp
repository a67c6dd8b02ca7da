// tracksplit-stage-translate: a voice-over translation of English speech. Each utterance is recognized,
// translated and spoken over the original audio, which keeps its timing and is attenuated meanwhile.

#include <atomic>
#include <future>

#include "media_stage/audio_filter_stage.h"
#include "media_stage/speech_recognizer.h"
#include "media_stage/speech_translator.h"

namespace tracksplit {
namespace {

constexpr float attenuated_gain = 0.2F;
constexpr float gain_ramp_seconds = 0.05F;
/// An utterance is skipped while this much speech still waits, which bounds the lag of the translation.
constexpr size_t max_queued_speech_seconds = 10;

class TranslateStage final : public AudioFilterStage {
 public:
  TranslateStage(StageStart& start, ResultWriter write_result, TranslatorConfig config)
      : AudioFilterStage(start, std::move(write_result), 0),
        config_(std::move(config)),
        self_test_(std::async(std::launch::async, [this] { speak_translation(config_, "hello", 16000); })),
        recognizer_(start.parameters, [this](const std::string& text, bool is_final) {
          if (is_final) queue_translation(text);
        }) {}

 private:
  void filter_block(AudioBlock& block) override {
    if (self_test_.valid() && self_test_.wait_for(0s) == std::future_status::ready) self_test_.get();
    const bool has_new_rate = sample_rate_.exchange(block.sample_rate) != block.sample_rate;
    recognizer_.add_audio(block);

    const std::lock_guard lock(mutex_);
    if (has_new_rate) speech_.clear();
    const float gain_step = 1 / (gain_ramp_seconds * block.sample_rate);
    for (size_t index = 0; index < samples_per_packet; ++index) {
      gain_ = std::clamp(gain_ + (speech_.empty() ? gain_step : -gain_step), attenuated_gain, 1.0F);
      const float speech_sample = speech_.empty() ? 0 : speech_.front();
      if (!speech_.empty()) speech_.pop_front();
      for (auto& channel : block.channels)
        channel[index] = channel[index] * gain_ + speech_sample * (1 - gain_);
    }
  }

  void queue_translation(const std::string& text) {
    const int sample_rate = sample_rate_;
    const std::vector<float> samples = speak_translation(config_, text, sample_rate);
    const std::lock_guard lock(mutex_);
    if (sample_rate == sample_rate_ && speech_.size() < max_queued_speech_seconds * sample_rate) {
      speech_.insert(speech_.end(), samples.begin(), samples.end());
    }
  }

  const TranslatorConfig config_;
  /// Fails the lease at once if the mode or the voice is not installed, instead of at the first utterance.
  std::future<void> self_test_;
  std::atomic<int> sample_rate_ = 0;
  float gain_ = 1;
  std::mutex mutex_;
  std::deque<float> speech_;
  SpeechRecognizer recognizer_;
};

std::unique_ptr<MediaStage> create_translate_stage(StageStart& start, ResultWriter write_result) {
  const nlohmann::json translators =
      start.parameters.take_object("translators", {{"es", {{"mode", "eng-spa"}, {"voice", "es"}}}});
  if (!translators.contains(start.language)) {
    throw std::invalid_argument("parameter translators has no entry for language=" + start.language);
  }
  StageParameters entry(StageParameters(translators).take_object(start.language, {}));
  TranslatorConfig config{.mode = entry.take_text("mode", ""),
                          .voice = entry.take_text("voice", start.language)};
  entry.reject_unused_keys();
  return std::make_unique<TranslateStage>(start, std::move(write_result), std::move(config));
}

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, create_translate_stage);
}
