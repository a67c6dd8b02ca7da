#include "media/stages/audio_model.h"

#include <algorithm>
#include <thread>

#include "adapters/stage/external_protocol.h"
#include "adapters/stage/media_stage_configs.h"
#include "media/stages/aac_codec.h"
#include "media/stages/replay_tracker.h"
#include "media/stages/sentence_stream.h"
#include "media/stages/speech_aligner.h"
#include "media/stages/voice_over.h"

namespace tracksplit {
namespace {

using Clock = std::chrono::steady_clock;

/// The part of a sentence stage's latency that is left for encoding the audio that it has held.
constexpr Duration hold_margin = 500ms;
/// A longer pause of the input is not an earlier stage's wait for its service.
constexpr Duration max_aligned_idle_timeout = 5s;

/// Passes sentences from the input packets through a model to the result packets.
class ModelDriver {
 public:
  ModelDriver(std::unique_ptr<AudioModel> model, const StageStart& start, ResultWriter write_result)
      : model_(std::move(model)),
        has_sentences_(start.has_sentences),
        has_replay_count_(start.has_replay_count),
        write_result_(std::move(write_result)),
        writer_(!model_->get_traits().changes_audio) {}

  AudioModel& get_model() const { return *model_; }
  bool has_replay_count() const { return has_replay_count_; }

  /// Returns the packet without its fragment.
  Bytes read_unit(const Unit& unit) {
    Bytes packet = unit.payload;
    timestamp_ = unit.timestamp;
    tracker_.add_unit(timestamp_, reader_.is_in_sentence());
    if (auto sentence = reader_.extract_sentence(packet, timestamp_)) input_sentences_.push_back(*sentence);
    return packet;
  }
  void handle_restart(SourceTime timestamp) {
    reader_ = {};
    writer_.discard_sentences();
    model_->handle_restart(timestamp);
  }
  const std::vector<Sentence>& get_input_sentences() const { return input_sentences_; }
  /// Of the latest unit.
  SourceTime get_timestamp() const { return timestamp_; }

  std::vector<Sentence> process_block(AudioBlock& block) {
    std::vector<Sentence> sentences = std::exchange(input_sentences_, {});
    model_->process_block(block, timestamp_, sentences);
    tracker_.observe_model(sentences, model_->get_replay_time());
    return sentences;
  }

  void add_sentences(const std::vector<Sentence>& sentences) {
    for (const Sentence& sentence : sentences) writer_.add_sentence(sentence);
  }

  /// What the stage holds besides the model and the fragments.
  struct PendingSpeech {
    bool is_audible = false;
    SourceTime replay_time = no_replay;
    /// The units that have been read after the result's own.
    size_t lookahead_count = 0;
    /// A sentence is passed on without its speech.
    bool is_skipped = false;
  };
  /// Returns whether the next result is decided together with this one.
  bool write_result(Bytes packet, const PendingSpeech& speech) {
    packet = writer_.embed_fragment(std::move(packet));
    uint32_t flags = speech.is_skipped ? unit_flags::untranslated : 0;
    if (has_replay_count_) {
      const SourceTime time = std::min(
          {speech.replay_time, writer_.get_replay_time(), reader_.is_in_sentence() ? timestamp_ : no_replay});
      flags |= tracker_.count_units(time, speech.lookahead_count) << external_replay_count_shift;
    }
    if (has_sentences_ && (speech.is_audible || writer_.is_in_sentence())) flags |= unit_flags::continued;
    write_result_(packet, flags);
    return (flags & unit_flags::continued) != 0;
  }

 private:
  std::unique_ptr<AudioModel> model_;
  bool has_sentences_;
  bool has_replay_count_;
  ResultWriter write_result_;
  SentenceReader reader_;
  SentenceWriter writer_;
  ReplayTracker tracker_;
  SourceTime timestamp_;
  std::vector<Sentence> input_sentences_;
};

/// Gives the unchanged packets the sentences of a model.
class AnnotatingStage final : public MediaStage {
 public:
  explicit AnnotatingStage(ModelDriver driver) : driver_(std::move(driver)) {}

  void process_unit(const Unit& unit) override {
    const Bytes packet = driver_.read_unit(unit);
    AudioBlock block = decoder_.decode_block(packet);
    driver_.add_sentences(driver_.process_block(block));
    if (!unit.has_flag(unit_flags::decode_only)) driver_.write_result(packet, {});
  }

  void handle_restart(SourceTime timestamp) override { driver_.handle_restart(timestamp); }
  void finish_stream() override { driver_.get_model().finish_stream(); }

 private:
  ModelDriver driver_;
  AacDecoder decoder_;
};

/// Encodes the samples and the speech of a model. The result of a unit decodes to the same span of time as
/// the unit, so results splice with raw packets and with those of another lease. It looks two packets ahead,
/// plus the model's delay, and in a sentence stage as far as it takes to align the speech. Of HE-AAC the
/// model gets the core, and the upper band stays as it is or is dropped.
class FilteringStage final : public MediaStage {
 public:
  FilteringStage(ModelDriver driver, StageStart& start, Clock::time_point replay_deadline)
      : driver_(std::move(driver)),
        replay_deadline_(replay_deadline),
        kbps_per_channel_(start.parameters.take_integer("kbps_per_channel", 64, 8, 256)),
        aligner_(start.has_sentences ? start.max_latency - hold_margin : 0us),
        voice_over_(aligner_.is_enabled()) {}

  void process_unit(const Unit& unit) override {
    separate_at_gap(unit);
    SplitAacFrame frame = splitter_.split_frame(driver_.read_unit(unit));
    if (unit.has_flag(unit_flags::decode_only)) voice_over_.extend_replay(unit.timestamp);
    pace_replay(unit);
    if (driver_.get_model().get_traits().replaces_audio) frame.upper_band.clear();
    if (!unit.has_flag(unit_flags::decode_only)) upper_bands_.push_back(std::move(frame.upper_band));
    AudioBlock block = decoder_.decode_block(frame.core);
    if (!encoder_ || !encoder_->accepts_block(block)) {
      write_outstanding_results();
      encoder_.emplace(block.sample_rate, static_cast<int>(block.channels.size()), kbps_per_channel_);
      packet_uses_.assign(
          AacEncoder::priming_packet_count + driver_.get_model().get_traits().delay_block_count,
          PacketUse::discard);
    }
    run_model(std::move(block), !unit.has_flag(unit_flags::decode_only));
    // While one sentence lasts no other can start, so nothing is gained by holding its audio.
    while (aligner_.has_block() &&
           (aligner_.is_block_due() || !sentences_.empty() || is_sentence_open_ || voice_over_.is_busy()))
      encode_held_block();
  }

  Duration handle_empty_input() override {
    return std::clamp(aligner_.get_remaining_hold(), media_stage_idle_timeout, max_aligned_idle_timeout);
  }

  void handle_idle() override { write_outstanding_results(); }

  void handle_restart(SourceTime timestamp) override {
    write_outstanding_results();
    voice_over_.discard_speech();
    aligner_.discard_inputs();
    decoder_.discard_overlap();
    driver_.handle_restart(timestamp);
  }

  void finish_stream() override {
    write_outstanding_results();
    driver_.get_model().finish_stream();
  }

 private:
  /// What an encoded packet is for: priming, decode-only input and padding have no result.
  enum class PacketUse : uint8_t { result, discard };

  /// Packets overlap, so sound would otherwise cross a gap in the timestamps, and be out of sync by its
  /// length.
  void separate_at_gap(const Unit& unit) {
    const SourceTime expected_time =
        std::exchange(input_end_, unit.timestamp + unit.get_duration()).value_or(unit.timestamp);
    if (unit.timestamp - expected_time > max_skew) decoder_.discard_overlap();
    // In real time, handle_idle has done this already.
    if (unit.timestamp - expected_time > media_stage_idle_timeout) write_outstanding_results();
  }

  /// A successor gets its backlog at once. If the model saw all of it before its service has answered, the
  /// speech would start that much later than the predecessor's, and stay behind.
  void pace_replay(const Unit& unit) {
    if (voice_over_.is_idle() && driver_.get_model().get_replay_time() <= voice_over_.get_replay_end())
      std::this_thread::sleep_until(std::min(Clock::now() + unit.get_duration(), replay_deadline_));
  }

  void run_model(AudioBlock block, bool has_result) {
    const SourceTime timestamp = driver_.get_timestamp();
    aligner_.observe_inputs(driver_.get_input_sentences(), timestamp);
    for (Sentence& sentence : driver_.process_block(block)) {
      // A time in the future would keep the voice-over waiting.
      if (aligner_.is_enabled()) {
        sentence.start = std::min(sentence.start, timestamp);
        sentence.end = std::min(sentence.end, timestamp);
      }
      sentences_.push_back(std::move(sentence));
    }
    aligner_.add_block({std::move(block), timestamp, has_result, Clock::now()},
                       driver_.get_model().get_replay_time());
  }

  void encode_held_block() {
    auto [block, timestamp, has_result, arrival_time] = aligner_.take_block();
    packet_uses_.push_back(has_result ? PacketUse::result : PacketUse::discard);
    std::vector<Sentence> sentences = std::exchange(sentences_, {});
    // Speech in a replay would be discarded, and consecutive sentences are decided separately.
    const bool may_start = !driver_.has_replay_count() || (has_result && !is_sentence_open_);
    voice_over_.mix_speech(block, timestamp, sentences, may_start);
    driver_.add_sentences(sentences);
    encoder_->encode_block(block, [this](std::span<const uint8_t> packet) {
      if (packet_uses_.front() == PacketUse::result) {
        const bool is_audible = voice_over_.get_idle_block_count() < packet_uses_.size();
        is_sentence_open_ = driver_.write_result(join_bands(packet, upper_bands_.front()),
                                                 {.is_audible = is_audible,
                                                  .replay_time = voice_over_.get_replay_time(is_audible),
                                                  .lookahead_count = upper_bands_.size() - 1,
                                                  .is_skipped = voice_over_.take_skip_mark()});
        upper_bands_.pop_front();
      }
      packet_uses_.pop_front();
    });
  }

  /// Substitutes silence for the packets that the outstanding results look ahead to.
  void write_outstanding_results() {
    while (aligner_.has_block()) encode_held_block();
    while (std::ranges::count(packet_uses_, PacketUse::result) > 0) {
      run_model(encoder_->make_silent_block(), false);
      encode_held_block();
    }
  }

  ModelDriver driver_;
  const Clock::time_point replay_deadline_;
  const int kbps_per_channel_;
  BandSplitter splitter_;
  AacDecoder decoder_;
  SpeechAligner aligner_;
  VoiceOver voice_over_;
  /// Of the model, for the next block that is encoded.
  std::vector<Sentence> sentences_;
  std::optional<AacEncoder> encoder_;
  std::optional<SourceTime> input_end_;
  bool is_sentence_open_ = false;
  /// One entry for each packet that the encoder has yet to emit.
  std::deque<PacketUse> packet_uses_;
  /// One entry for each outstanding result.
  std::deque<UpperBand> upper_bands_;
};

}  // namespace

int run_audio_model(const AudioModelFactory& create_model) {
  return run_stage_program(
      Source::audio, [&](StageStart& start, ResultWriter write_result) -> std::unique_ptr<MediaStage> {
        const Clock::time_point replay_deadline = Clock::now() + start.max_replay_time;
        ModelDriver driver(create_model(start), start, std::move(write_result));
        if (!driver.get_model().get_traits().changes_audio)
          return std::make_unique<AnnotatingStage>(std::move(driver));
        return std::make_unique<FilteringStage>(std::move(driver), start, replay_deadline);
      });
}

}  // namespace tracksplit
