#include "media/stages/utterance_detector.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tracksplit {
namespace {

constexpr int sample_rate = 16'000;
constexpr double full_scale = 32768;
constexpr double min_noise_level_db = -60;
/// The noise level follows a quieter block at once, and a louder one at this rate.
constexpr double noise_rise_db_per_second = 3;
constexpr double min_speech_to_noise_db = 10;
/// A word may begin below the threshold.
constexpr Duration leading_duration = 200ms;
/// A shorter sound is a click.
constexpr Duration min_utterance_duration = 150ms;
/// The pause that ends an utterance shrinks from this to nothing as the utterance approaches its limit.
constexpr Duration max_pause_duration = 500ms;
constexpr Duration max_utterance_duration = 7s;
constexpr int pause_shrink_divisor = 6;

}  // namespace

std::optional<Sentence> UtteranceDetector::add_block(const AudioBlock& block, SourceTime timestamp) {
  chunks_.push_back({timestamp, resampler_.convert_block(block, sample_rate, 1)});
  const SourceTime block_end = timestamp + block.get_duration();
  if (detect_speech(chunks_.back().samples, block.get_duration())) {
    start_ = start_.value_or(timestamp);
    speech_end_ = block_end;
  }
  if (!start_) {
    while (std::ssize(chunks_) * block.get_duration() > leading_duration) chunks_.pop_front();
    return std::nullopt;
  }
  const Duration remaining_duration = max_utterance_duration - std::ssize(chunks_) * block.get_duration();
  if (block_end - speech_end_ < std::min(max_pause_duration, remaining_duration / pause_shrink_divisor))
    return std::nullopt;
  Sentence utterance{{.start = *start_, .end = speech_end_}};
  start_.reset();
  utterance.speech.sample_rate = sample_rate;
  for (const Chunk& chunk : std::exchange(chunks_, {}))
    std::ranges::copy(chunk.samples, std::back_inserter(utterance.speech.samples));
  if (utterance.end - utterance.start < min_utterance_duration) utterance.speech = {};
  return utterance;
}

bool UtteranceDetector::detect_speech(const std::vector<int16_t>& samples, Duration duration) {
  if (samples.empty()) return false;
  const double energy = std::inner_product(samples.begin(), samples.end(), samples.begin(), 1.0);
  const double level_db = 10 * std::log10(energy / samples.size() / (full_scale * full_scale));
  noise_level_db_ =
      std::max(std::min(level_db, noise_level_db_ + noise_rise_db_per_second * to_seconds(duration)),
               min_noise_level_db);
  return level_db > noise_level_db_ + min_speech_to_noise_db;
}

}  // namespace tracksplit
