#include "media/stages/sentence_queue.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

constexpr size_t max_waiting_count = 256;
/// Above the default `max_lag_ms`, so that audio in real time does not wait.
constexpr int default_max_lead_s = 8;
/// The audio then waits without a limit, so that the lease moves away from an engine that hangs.
constexpr Duration conversion_timeout = 60s;

}  // namespace

SentenceQueue::SentenceQueue(Converter convert, StageParameters& parameters)
    : max_lag_(take_max_lag(parameters)),
      max_lead_(take_max_lead_s(parameters, default_max_lead_s)),
      convert_(std::move(convert)) {}

void SentenceQueue::add_sentence(Sentence sentence, SourceTime replay_time) {
  if (sentences_.size() == max_waiting_count)
    throw std::runtime_error(fmt::format("{} sentences are waiting for the engine", max_waiting_count));
  sentence.replay_time = sentence.is_final ? replay_time : no_replay;
  sentences_.push_back(std::move(sentence));
  if (!result_.valid()) start_conversion();
}

void SentenceQueue::discard_sentences() {
  sentences_.clear();
  replay_time_ = no_replay;
}

SourceTime SentenceQueue::get_replay_time() const {
  SourceTime time = replay_time_;
  for (const Sentence& sentence : sentences_) time = std::min(time, sentence.replay_time);
  return time;
}

std::optional<Sentence> SentenceQueue::take_result(Duration duration) {
  if (!result_.valid()) return std::nullopt;
  lead_ += duration;
  if (result_.wait_until(start_time_ + (lead_ > max_lead_ ? max_lag_ : 0ms)) != std::future_status::ready &&
      std::chrono::steady_clock::now() - start_time_ < conversion_timeout) {
    return std::nullopt;
  }
  Sentence sentence = result_.get();
  const bool is_used = std::exchange(replay_time_, no_replay) != no_replay;
  if (!sentences_.empty()) start_conversion();
  return is_used ? std::optional(std::move(sentence)) : std::nullopt;
}

void SentenceQueue::finish_conversion() {
  if (result_.valid()) result_.get();
}

void SentenceQueue::start_conversion() {
  start_time_ = std::chrono::steady_clock::now();
  lead_ = {};
  replay_time_ = sentences_.front().replay_time;
  result_ = std::async(std::launch::async, [this, sentence = std::move(sentences_.front())]() mutable {
    convert_(sentence);
    return std::move(sentence);
  });
  sentences_.pop_front();
}

}  // namespace tracksplit
