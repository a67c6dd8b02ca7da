#include "media/stages/speech_recognizer.h"

#include <pocketsphinx.h>
#include <sphinxbase/err.h>

#include <utility>

#include "media/stages/glossary.h"
#include "media/stages/term_dictionary.h"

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
/// The decoder reports speech only some time after its start, and then uses the audio before it too.
constexpr Duration speech_detection_time = 400ms;
/// A longer gap in the timestamps is a pause in the speech.
constexpr Duration max_utterance_gap = 1s;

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

std::optional<Sentence> read_hypothesis(ps_decoder_t& decoder, const TermDictionary& terms, SourceTime origin,
                                        bool is_final) {
  constexpr Duration frame_duration = 10ms;
  std::vector<TimedText> words;
  for (ps_seg_t* segment = ps_seg_iter(&decoder); segment != nullptr; segment = ps_seg_next(segment)) {
    int first_frame = 0;
    int last_frame = 0;
    ps_seg_frames(segment, &first_frame, &last_frame);
    // Silence and noise are in brackets, and a variant of a pronunciation has its number in parentheses.
    const std::string_view name = ps_seg_word(segment);
    const auto term = terms.find(std::string(name));
    const std::string word =
        term != terms.end() ? term->second : std::string(name.substr(0, name.find_first_of("<[(")));
    if (!word.empty())
      words.push_back(
          {word, origin + first_frame * frame_duration, origin + (last_frame + 1) * frame_duration});
  }
  if (words.empty()) return std::nullopt;
  Sentence sentence{{.start = words.front().start, .end = words.back().end}, is_final};
  for (const TimedText& word : words) sentence.text += (sentence.text.empty() ? "" : " ") + word.text;
  if (is_final) sentence.words = std::move(words);
  return sentence;
}

}  // namespace

SpeechRecognizer::SpeechRecognizer(StageParameters& parameters)
    : model_directory_(parameters.take_text("model_directory", "/usr/share/pocketsphinx/model/en-us")),
      terms_(Glossary(parameters, "").get_terms()),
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

void SpeechRecognizer::add_audio(const AudioBlock& block, SourceTime timestamp) {
  const std::vector<int16_t> samples = resampler_.convert_block(block, model_sample_rate, 1);
  for (int64_t index = 0; index < std::ssize(samples); ++index) {
    if (partial_chunk_.samples.empty())
      partial_chunk_.timestamp = timestamp + Duration(1s) * index / model_sample_rate;
    partial_chunk_.samples.push_back(samples[index]);
    if (partial_chunk_.samples.size() == chunk_sample_count) queue_chunk(std::exchange(partial_chunk_, {}));
  }
}

void SpeechRecognizer::queue_chunk(Chunk chunk) {
  std::unique_lock lock(mutex_);
  if (chunks_.size() >= max_queued_chunk_count_) {
    const auto deadline = chunks_.front().deadline;
    change_signal_.wait_until(lock, deadline,
                              [this] { return error_ || chunks_.size() < max_queued_chunk_count_; });
  }
  if (error_) std::rethrow_exception(error_);
  const auto now = std::chrono::steady_clock::now();
  chunk.session_start = session_start_;
  chunks_.emplace_back(std::move(chunk)).deadline = now + max_lag_;
  if (chunks_.front().deadline <= now) {
    // One long gap leaves whole sentences after it; discarding only the late chunks would cut every word.
    chunks_.erase(chunks_.begin(), chunks_.end() - std::min(chunks_.size() - 1, resumption_chunk_count));
    chunks_.front().follows_gap = true;
  }
  change_signal_.notify_all();
}

void SpeechRecognizer::discard_audio(SourceTime timestamp) {
  resampler_ = {};
  partial_chunk_ = {};
  const std::lock_guard lock(mutex_);
  chunks_.clear();
  sentences_.clear();
  session_start_ = recognized_end_ = timestamp;
}

void SpeechRecognizer::stop_recognition() {
  thread_.request_stop();
  thread_.join();
  if (error_) std::rethrow_exception(error_);
}

std::vector<Sentence> SpeechRecognizer::take_sentences() {
  const std::lock_guard lock(mutex_);
  replay_time_ = recognized_end_;
  return std::exchange(sentences_, {});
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
  const TermDictionary terms = add_terms(*decoder, terms_);
  // The time that the decoder's first sample would have if the audio had had no gap.
  SourceTime origin;
  Duration decoded_duration{};
  SourceTime decoded_session_start = SourceTime::min();
  const auto report_text = [&](bool is_final) {
    std::optional<Sentence> sentence = read_hypothesis(*decoder, terms, origin, is_final);
    const std::lock_guard lock(mutex_);
    if (decoded_session_start != session_start_) return;
    if (sentence) sentences_.push_back(std::move(*sentence));
    if (is_final) recognized_end_ = origin + decoded_duration;
  };
  ps_start_stream(decoder.get());
  ps_start_utt(decoder.get());
  int utterance_chunk_count = 0;
  const auto end_utterance = [&] {
    ps_end_utt(decoder.get());
    report_text(true);
    ps_start_utt(decoder.get());
    utterance_chunk_count = 0;
  };
  while (const std::optional<Chunk> chunk = take_chunk(stop)) {
    if (chunk->session_start != decoded_session_start) {
      ps_end_utt(decoder.get());
      ps_start_stream(decoder.get());
      ps_start_utt(decoder.get());
      utterance_chunk_count = 0;
      decoded_duration = {};
      decoded_session_start = chunk->session_start;
    }
    if (chunk->follows_gap) {
      if (utterance_chunk_count != 0) end_utterance();
      const std::lock_guard lock(mutex_);
      sentences_.push_back({{omission_mark, chunk->timestamp, chunk->timestamp}});
    }
    // Otherwise the new origin would move the utterance's words behind the gap.
    if (utterance_chunk_count != 0 && chunk->timestamp - (origin + decoded_duration) > max_utterance_gap)
      end_utterance();
    origin = chunk->timestamp - decoded_duration;
    decoded_duration += Duration(1s) * std::ssize(chunk->samples) / model_sample_rate;
    ps_process_raw(decoder.get(), chunk->samples.data(), chunk->samples.size(), FALSE, FALSE);
    const bool is_speech = ps_get_in_speech(decoder.get()) != 0;
    if (!is_speech && utterance_chunk_count == 0) {
      const std::lock_guard lock(mutex_);
      recognized_end_ = std::max(recognized_end_, chunk->timestamp - speech_detection_time);
    } else if (!is_speech || ++utterance_chunk_count == max_chunks_per_utterance) {
      end_utterance();
    } else if (utterance_chunk_count % chunks_per_partial_text == 0) {
      report_text(false);
    }
  }
}

}  // namespace tracksplit
