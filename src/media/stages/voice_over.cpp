#include "media/stages/voice_over.h"

#include <fmt/format.h>
#include <sonic.h>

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
/// An aligned voice-over may outlast its sentence by this much, and so delay the next one.
constexpr Duration max_overrun = 600ms;
/// Faster speech is hard to follow.
constexpr double max_speed = 1.6;

Duration get_duration(size_t sample_count, int sample_rate) {
  return Duration(1s) * static_cast<int64_t>(sample_count) / sample_rate;
}

/// Keeps the pitch.
void fit_speech(Speech& speech, Duration max_duration) {
  const Duration duration = get_duration(speech.samples.size(), speech.sample_rate);
  if (duration <= max_duration) return;
  const std::unique_ptr<sonicStreamStruct, decltype(&sonicDestroyStream)> stream(
      sonicCreateStream(speech.sample_rate, 1), sonicDestroyStream);
  if (stream == nullptr) throw std::bad_alloc();
  sonicSetSpeed(stream.get(),
                static_cast<float>(std::min(1.0 * duration / std::max(max_duration, 1us), max_speed)));
  const auto sample_count = static_cast<int>(speech.samples.size());
  if (sonicWriteShortToStream(stream.get(), speech.samples.data(), sample_count) == 0 ||
      sonicFlushStream(stream.get()) == 0)
    throw std::bad_alloc();
  speech.samples.resize(sonicReadShortFromStream(stream.get(), speech.samples.data(), sample_count));
}

}  // namespace

void VoiceOver::mix_speech(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences,
                           bool may_start) {
  if (std::exchange(sample_rate_, block.sample_rate) != block.sample_rate) samples_.clear();
  if (is_idle()) is_catching_up_ = false;
  timestamp_ = timestamp;
  queue_sentences(sentences);
  if (may_start && !is_in_sentence() && is_sentence_due()) sentences.push_back(start_sentence(timestamp));
  idle_block_count_ = is_in_sentence() ? 0 : idle_block_count_ + 1;
  const float gain_step = 1 / (gain_ramp_seconds * block.sample_rate);
  for (size_t index = 0; index < samples_per_packet; ++index) {
    const bool is_speaking =
        !samples_.empty() || (is_sentence_due() && !waiting_sentences_.front().speech.samples.empty());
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
  source_end_ = SourceTime::min();
}

SourceTime VoiceOver::get_replay_time(bool is_audible) const {
  return std::min(is_audible ? current_replay_time_ : no_replay,
                  waiting_sentences_.empty() ? no_replay : waiting_sentences_.front().replay_time);
}

void VoiceOver::queue_sentences(std::vector<Sentence>& sentences) {
  for (Sentence& sentence : std::exchange(sentences, {})) {
    Duration waiting_duration = get_duration(samples_.size(), sample_rate_);
    for (const Sentence& waiting : waiting_sentences_) {
      if (!waiting.speech.samples.empty())
        waiting_duration += get_duration(waiting.speech.samples.size(), waiting.speech.sample_rate);
    }
    if (sentence.speech.samples.empty() && !(is_aligned_ && sentence.is_final)) {
      has_skipped_speech_ |= sentence.is_untranslated;
      sentences.push_back(std::move(sentence));
      continue;
    }
    if (waiting_sentences_.size() == max_waiting_count)
      throw std::runtime_error(fmt::format("{} sentences are waiting for the voice-over", max_waiting_count));
    is_catching_up_ |= sentence.replay_time <= replay_end_;
    if (!sentence.speech.samples.empty() &&
        waiting_duration >= (is_catching_up_ ? max_catch_up_duration : max_waiting_duration)) {
      sentence.speech.samples = std::vector<int16_t>();
      sentence.is_untranslated = true;
    }
    waiting_sentences_.push_back(std::move(sentence));
  }
}

Sentence VoiceOver::start_sentence(SourceTime timestamp) {
  Sentence sentence = std::move(waiting_sentences_.front());
  waiting_sentences_.pop_front();
  Speech speech = std::exchange(sentence.speech, {});
  has_skipped_speech_ |= sentence.is_untranslated;
  if (is_aligned_) {
    source_end_ = std::max(sentence.end, sentence.replay_time);
    current_replay_time_ = sentence.replay_time;
    if (speech.samples.empty()) return sentence;
    if (sentence.end > sentence.start) fit_speech(speech, sentence.end + max_overrun - timestamp);
  }
  sentence.start = sentence.end = timestamp;
  sentence.words.clear();
  if (speech.samples.empty()) return sentence;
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
