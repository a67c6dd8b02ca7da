#include "media/stages/voice_over.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

constexpr float attenuated_gain = 0.2F;
constexpr float gain_ramp_seconds = 0.05F;
/// Bounds the lag of a translation.
constexpr Duration max_waiting_duration = 10s;
/// A takeover restarts the current sentence, which must not cost a later one its speech.
constexpr Duration max_catch_up_duration = 2 * max_waiting_duration;
constexpr size_t max_waiting_count = 1024;

Duration get_duration(size_t sample_count, int sample_rate) {
  return Duration(1s) * static_cast<int64_t>(sample_count) / sample_rate;
}

}  // namespace

void VoiceOver::mix_speech(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences,
                           bool may_start) {
  if (std::exchange(sample_rate_, block.sample_rate) != block.sample_rate) samples_.clear();
  if (is_idle()) is_catching_up_ = false;
  queue_sentences(sentences);
  if (may_start && samples_.empty() && !waiting_sentences_.empty())
    sentences.push_back(start_sentence(timestamp));
  idle_block_count_ = samples_.empty() ? idle_block_count_ + 1 : 0;
  const float gain_step = 1 / (gain_ramp_seconds * block.sample_rate);
  for (size_t index = 0; index < samples_per_packet; ++index) {
    const bool is_speaking = !samples_.empty() || !waiting_sentences_.empty();
    gain_ = std::clamp(gain_ + (is_speaking ? -gain_step : gain_step), attenuated_gain, 1.0F);
    const float speech_sample = samples_.empty() ? 0 : samples_.front();
    if (!samples_.empty()) samples_.pop_front();
    for (auto& channel : block.channels)
      channel[index] = channel[index] * gain_ + speech_sample * (1 - gain_);
  }
}

void VoiceOver::discard_speech() {
  waiting_sentences_.clear();
  samples_.clear();
}

SourceTime VoiceOver::get_replay_time(bool is_audible) const {
  return std::min(is_audible ? current_replay_time_ : no_replay,
                  waiting_sentences_.empty() ? no_replay : waiting_sentences_.front().replay_time);
}

void VoiceOver::queue_sentences(std::vector<Sentence>& sentences) {
  for (Sentence& sentence : std::exchange(sentences, {})) {
    Duration waiting_duration = get_duration(samples_.size(), sample_rate_);
    for (const Sentence& waiting : waiting_sentences_)
      waiting_duration += get_duration(waiting.speech.samples.size(), waiting.speech.sample_rate);
    if (sentence.speech.samples.empty()) {
      sentences.push_back(std::move(sentence));
      continue;
    }
    if (waiting_sentences_.size() == max_waiting_count)
      throw std::runtime_error(fmt::format("{} sentences are waiting for the voice-over", max_waiting_count));
    is_catching_up_ |= sentence.replay_time <= replay_end_;
    if (waiting_duration >= (is_catching_up_ ? max_catch_up_duration : max_waiting_duration))
      sentence.speech.samples = std::vector<int16_t>();
    waiting_sentences_.push_back(std::move(sentence));
  }
}

Sentence VoiceOver::start_sentence(SourceTime timestamp) {
  Sentence sentence = std::move(waiting_sentences_.front());
  waiting_sentences_.pop_front();
  const Speech speech = std::exchange(sentence.speech, {});
  sentence.start = sentence.end = timestamp;
  sentence.words.clear();
  if (speech.samples.empty()) {
    has_skipped_speech_ = true;
    return sentence;
  }
  current_replay_time_ = sentence.replay_time;
  const auto input_count = static_cast<int>(speech.samples.size());
  std::vector<float> samples(av_rescale(input_count, sample_rate_, speech.sample_rate));
  const auto* input = reinterpret_cast<const uint8_t*>(speech.samples.data());
  auto* output = reinterpret_cast<uint8_t*>(samples.data());
  samples.resize(Resampler().convert_samples({AV_SAMPLE_FMT_S16, speech.sample_rate, 1}, &input, input_count,
                                             {AV_SAMPLE_FMT_FLT, sample_rate_, 1}, &output,
                                             static_cast<int>(samples.size())));
  samples_.assign(samples.begin(), samples.end());
  sentence.end += get_duration(samples_.size(), sample_rate_);
  return sentence;
}

}  // namespace tracksplit
