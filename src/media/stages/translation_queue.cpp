#include "media/stages/translation_queue.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

constexpr size_t max_waiting_count = 256;
/// Above the default `max_lag_ms`, so that audio in real time does not wait.
constexpr int default_max_lead_s = 8;
/// The audio then waits without a limit, so that the lease moves away from a translator that hangs.
constexpr Duration translator_timeout = 60s;

}  // namespace

TranslationQueue::TranslationQueue(TranslatorConfig config, StageParameters& parameters)
    : max_lag_(take_max_lag(parameters)),
      max_lead_(take_max_lead_s(parameters, default_max_lead_s)),
      translator_(std::move(config)) {
  // Fails the lease at once if the mode or the voice is not installed, instead of at the first sentence.
  start_translation("hello");
}

void TranslationQueue::add_text(std::string text, SourceTime arrival_time) {
  if (texts_.size() == max_waiting_count)
    throw std::runtime_error(fmt::format("{} sentences are waiting for the translator", max_waiting_count));
  texts_.push_back(std::move(text));
  arrival_times_.push_back(arrival_time);
}

void TranslationQueue::discard_texts() {
  texts_.clear();
  arrival_times_.clear();
  is_translation_unused_ = translation_.valid();
}

std::optional<Sentence> TranslationQueue::take_translation(Duration duration) {
  std::optional<Sentence> sentence;
  if (translation_.valid()) {
    lead_ += duration;
    if (translation_.wait_until(translation_start_time_ + (lead_ > max_lead_ ? max_lag_ : 0ms)) !=
            std::future_status::ready &&
        std::chrono::steady_clock::now() - translation_start_time_ < translator_timeout) {
      return std::nullopt;
    }
    sentence = translation_.get();
    if (!is_translation_unused_) arrival_times_.pop_front();
    if (std::exchange(is_translation_unused_, false) || sentence->speech.samples.empty()) sentence.reset();
  }
  if (!texts_.empty()) {
    start_translation(std::move(texts_.front()));
    texts_.pop_front();
  }
  return sentence;
}

void TranslationQueue::finish_translation() {
  if (translation_.valid()) translation_.get();
}

void TranslationQueue::start_translation(std::string text) {
  translation_start_time_ = std::chrono::steady_clock::now();
  lead_ = {};
  translation_ = std::async(std::launch::async,
                            [this, text = std::move(text)] { return translator_.speak_translation(text); });
}

}  // namespace tracksplit
