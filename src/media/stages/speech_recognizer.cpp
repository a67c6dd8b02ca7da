#include "media/stages/speech_recognizer.h"

#include <pocketsphinx.h>
#include <sphinxbase/err.h>

#include <utility>

namespace tracksplit {
namespace {

constexpr int model_sample_rate = 16000;
constexpr size_t chunk_sample_count = model_sample_rate / 10;
/// Twice the default `max_lag_ms`, so that audio in real time never fills the queue.
constexpr int default_max_lead_s = 10;
/// A recognizer that skips ahead continues this far behind.
constexpr size_t resumption_chunk_count = 10;
constexpr int chunks_per_partial_text = 10;
/// Speech without a pause is cut here, which bounds the lag of a translation and the size of the search.
constexpr int max_chunks_per_utterance = 80;

using Decoder = std::unique_ptr<ps_decoder_t, decltype(&ps_free)>;

Decoder load_decoder(const std::string& model_directory) {
  err_set_logfp(nullptr);
  const std::string acoustic_model = model_directory + "/en-us";
  const std::string language_model = model_directory + "/en-us.lm.bin";
  const std::string dictionary = model_directory + "/cmudict-en-us.dict";
  // One pass with a bounded search, so that the cost per second of audio is bounded too.
  const std::unique_ptr<cmd_ln_t, decltype(&cmd_ln_free_r)> config(
      cmd_ln_init(nullptr, ps_args(), TRUE, "-hmm", acoustic_model.c_str(), "-lm", language_model.c_str(),
                  "-dict", dictionary.c_str(), "-fwdflat", "no", "-bestpath", "no", "-maxhmmpf", "3000",
                  "-wbeam", "1e-15", nullptr),
      cmd_ln_free_r);
  Decoder decoder(config == nullptr ? nullptr : ps_init(config.get()), ps_free);
  if (decoder == nullptr)
    throw std::runtime_error("cannot load the speech model from model_directory=" + model_directory);
  return decoder;
}

}  // namespace

SpeechRecognizer::SpeechRecognizer(StageParameters& parameters)
    : model_directory_(parameters.take_text("model_directory", "/usr/share/pocketsphinx/model/en-us")),
      max_lag_(take_max_lag(parameters)),
      max_queued_chunk_count_(take_max_lead_s(parameters, default_max_lead_s) * model_sample_rate /
                              chunk_sample_count),
      thread_([this](const std::stop_token& stop) {
        try {
          recognize_until_stopped(stop);
        } catch (const std::exception&) {
          const std::lock_guard lock(mutex_);
          error_ = std::current_exception();
          change_signal_.notify_all();
        }
      }) {}

void SpeechRecognizer::add_audio(const AudioBlock& block) {
  std::vector<const uint8_t*> planes;
  planes.reserve(block.channels.size());
  for (const auto& channel : block.channels)
    planes.push_back(reinterpret_cast<const uint8_t*>(channel.data()));
  // Room for the lowest AAC sample rate, 7,350 Hz.
  std::array<int16_t, 3 * samples_per_packet> samples;
  auto* output = reinterpret_cast<uint8_t*>(samples.data());
  const int sample_count = resampler_.convert_samples(
      {AV_SAMPLE_FMT_FLTP, block.sample_rate, static_cast<int>(planes.size())}, planes.data(),
      samples_per_packet, {AV_SAMPLE_FMT_S16, model_sample_rate, 1}, &output, samples.size());

  for (const int16_t sample : std::span(samples).first(sample_count)) {
    partial_chunk_.push_back(sample);
    if (partial_chunk_.size() == chunk_sample_count) queue_chunk(std::exchange(partial_chunk_, {}));
  }
}

void SpeechRecognizer::queue_chunk(std::vector<int16_t> samples) {
  std::unique_lock lock(mutex_);
  if (chunks_.size() >= max_queued_chunk_count_) {
    const auto deadline = chunks_.front().deadline;
    change_signal_.wait_until(lock, deadline,
                              [this] { return error_ || chunks_.size() < max_queued_chunk_count_; });
  }
  if (error_) std::rethrow_exception(error_);
  const auto now = std::chrono::steady_clock::now();
  chunks_.push_back({.samples = std::move(samples), .deadline = now + max_lag_});
  if (chunks_.front().deadline <= now) {
    // One long gap leaves whole sentences after it; discarding only the late chunks would cut every word.
    chunks_.erase(chunks_.begin(), chunks_.end() - std::min(chunks_.size() - 1, resumption_chunk_count));
    chunks_.front().follows_gap = true;
  }
  change_signal_.notify_all();
}

void SpeechRecognizer::stop_recognition() {
  thread_.request_stop();
  thread_.join();
  if (error_) std::rethrow_exception(error_);
}

std::optional<Transcript> SpeechRecognizer::take_transcript() {
  const std::lock_guard lock(mutex_);
  if (transcripts_.empty()) return std::nullopt;
  Transcript transcript = std::move(transcripts_.front());
  transcripts_.pop_front();
  return transcript;
}

std::optional<SpeechRecognizer::Chunk> SpeechRecognizer::take_chunk(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  change_signal_.wait(lock, stop, [this] { return !chunks_.empty(); });
  if (stop.stop_requested()) return std::nullopt;
  Chunk chunk = std::move(chunks_.front());
  chunks_.pop_front();
  change_signal_.notify_all();
  return chunk;
}

void SpeechRecognizer::recognize_until_stopped(const std::stop_token& stop) {
  const Decoder decoder = load_decoder(model_directory_);
  const auto report_text = [&](bool is_final) {
    const char* const text = ps_get_hyp(decoder.get(), nullptr);
    const std::lock_guard lock(mutex_);
    if (text != nullptr && *text != '\0') transcripts_.push_back({.text = text, .is_final = is_final});
  };
  ps_start_utt(decoder.get());
  int utterance_chunk_count = 0;
  const auto end_utterance = [&] {
    ps_end_utt(decoder.get());
    report_text(true);
    ps_start_utt(decoder.get());
    utterance_chunk_count = 0;
  };
  while (const std::optional<Chunk> chunk = take_chunk(stop)) {
    if (chunk->follows_gap && utterance_chunk_count != 0) end_utterance();
    ps_process_raw(decoder.get(), chunk->samples.data(), chunk->samples.size(), FALSE, FALSE);
    const bool is_speech = ps_get_in_speech(decoder.get()) != 0;
    if (!is_speech && utterance_chunk_count == 0) continue;
    if (!is_speech || ++utterance_chunk_count == max_chunks_per_utterance) {
      end_utterance();
    } else if (utterance_chunk_count % chunks_per_partial_text == 0) {
      report_text(false);
    }
  }
}

}  // namespace tracksplit
