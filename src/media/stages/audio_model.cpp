#include "media/stages/audio_model.h"

#include <algorithm>

#include "media/stages/aac_codec.h"
#include "media/stages/sentence_stream.h"
#include "media/stages/voice_over.h"

namespace tracksplit {
namespace {

/// Gives the unchanged packets the sentences of a model.
class AnnotatingStage final : public MediaStage {
 public:
  AnnotatingStage(std::unique_ptr<AudioModel> model, ResultWriter write_result)
      : model_(std::move(model)), write_result_(std::move(write_result)) {}

  void process_unit(const Unit& unit) override {
    Bytes packet = unit.payload;
    std::vector<Sentence> sentences;
    if (auto sentence = reader_.extract_sentence(packet, unit.timestamp)) sentences.push_back(*sentence);
    AudioBlock block = decoder_.decode_block(packet);
    model_->process_block(block, unit.timestamp, sentences);
    for (const Sentence& sentence : sentences) writer_.add_sentence(sentence);
    if (!unit.has_flag(unit_flags::decode_only)) write_result_(writer_.embed_fragment(packet), 0);
  }

  void finish_stream() override { model_->finish_stream(); }

 private:
  const std::unique_ptr<AudioModel> model_;
  const ResultWriter write_result_;
  AacDecoder decoder_;
  SentenceReader reader_;
  SentenceWriter writer_{true};
};

/// Encodes the samples and the speech of a model. The result of a unit decodes to the same span of time as
/// the unit, so results splice with raw packets and with those of another lease. It looks two packets ahead,
/// plus the model's delay. Of HE-AAC the model gets the core, and the upper band stays as it is.
class FilteringStage final : public MediaStage {
 public:
  FilteringStage(std::unique_ptr<AudioModel> model, StageParameters& parameters, ResultWriter write_result)
      : model_(std::move(model)),
        write_result_(std::move(write_result)),
        kbps_per_channel_(parameters.take_integer("kbps_per_channel", 64, 8, 256)) {}

  void process_unit(const Unit& unit) override {
    Bytes packet = unit.payload;
    std::vector<Sentence> sentences;
    if (auto sentence = reader_.extract_sentence(packet, unit.timestamp)) sentences.push_back(*sentence);
    SplitAacFrame frame = splitter_.split_frame(packet);
    if (!unit.has_flag(unit_flags::decode_only)) upper_bands_.push_back(std::move(frame.upper_band));
    AudioBlock block = decoder_.decode_block(frame.core);
    if (!encoder_ || !encoder_->accepts_block(block)) {
      write_outstanding_results();
      encoder_.emplace(block.sample_rate, static_cast<int>(block.channels.size()), kbps_per_channel_);
      packet_uses_.assign(AacEncoder::priming_packet_count + model_->get_traits().delay_block_count,
                          PacketUse::discard);
    }
    timestamp_ = unit.timestamp;
    encode_block(std::move(block), std::move(sentences),
                 unit.has_flag(unit_flags::decode_only) ? PacketUse::discard : PacketUse::result);
  }

  void handle_idle() override { write_outstanding_results(); }

  void finish_stream() override {
    write_outstanding_results();
    model_->finish_stream();
  }

 private:
  /// What an encoded packet is for: priming, decode-only input and padding have no result.
  enum class PacketUse : uint8_t { result, discard };

  void encode_block(AudioBlock block, std::vector<Sentence> sentences, PacketUse use) {
    packet_uses_.push_back(use);
    model_->process_block(block, timestamp_, sentences);
    voice_over_.mix_speech(block, timestamp_, sentences);
    for (const Sentence& sentence : sentences) writer_.add_sentence(sentence);
    encoder_->encode_block(block, [this](std::span<const uint8_t> packet) {
      if (packet_uses_.front() == PacketUse::result) {
        write_result_(writer_.embed_fragment(join_bands(packet, upper_bands_.front())), 0);
        upper_bands_.pop_front();
      }
      packet_uses_.pop_front();
    });
  }

  /// Substitutes silence for the packets that the outstanding results look ahead to.
  void write_outstanding_results() {
    while (std::ranges::count(packet_uses_, PacketUse::result) > 0)
      encode_block(encoder_->make_silent_block(), {}, PacketUse::discard);
  }

  const std::unique_ptr<AudioModel> model_;
  const ResultWriter write_result_;
  const int kbps_per_channel_;
  SentenceReader reader_;
  BandSplitter splitter_;
  AacDecoder decoder_;
  VoiceOver voice_over_;
  std::optional<AacEncoder> encoder_;
  SentenceWriter writer_{false};
  /// Of the latest unit.
  SourceTime timestamp_;
  /// One entry for each packet that the encoder has yet to emit.
  std::deque<PacketUse> packet_uses_;
  /// One entry for each outstanding result.
  std::deque<UpperBand> upper_bands_;
};

}  // namespace

int run_audio_model(const AudioModelFactory& create_model) {
  return run_stage_program(
      Source::audio, [&](StageStart& start, ResultWriter write_result) -> std::unique_ptr<MediaStage> {
        std::unique_ptr<AudioModel> model = create_model(start);
        if (!model->get_traits().changes_audio)
          return std::make_unique<AnnotatingStage>(std::move(model), std::move(write_result));
        return std::make_unique<FilteringStage>(std::move(model), start.parameters, std::move(write_result));
      });
}

}  // namespace tracksplit
