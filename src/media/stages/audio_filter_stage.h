#pragma once

#include <deque>
#include <optional>

#include "media/stages/aac_codec.h"
#include "media/stages/stage_main.h"

namespace tracksplit {

/// Decodes, filters and encodes audio. The result of a unit decodes to the same span of time as the unit, so
/// results splice with raw packets and with those of another lease. It looks two packets ahead, plus the
/// filter's delay. Of HE-AAC it filters the core, and keeps the upper band as it is.
class AudioFilterStage : public MediaStage {
 public:
  void process_unit(const Unit& unit) override;
  void handle_idle() override { write_outstanding_results(); }
  void finish_stream() override { write_outstanding_results(); }

 protected:
  /// filter_block returns the audio of `delay_block_count` calls earlier.
  AudioFilterStage(StageStart& start, ResultWriter write_result, size_t delay_block_count);

  virtual void filter_block(AudioBlock& block) = 0;

 private:
  /// What an encoded packet is for: priming, decode-only input and padding have no result.
  enum class PacketUse : uint8_t { result, discard };

  void encode_block(AudioBlock block, PacketUse use);
  /// Substitutes silence for the packets that the outstanding results look ahead to.
  void write_outstanding_results();

  const ResultWriter write_result_;
  const size_t delay_block_count_;
  const int kbps_per_channel_;
  BandSplitter splitter_;
  AacDecoder decoder_;
  std::optional<AacEncoder> encoder_;
  /// One entry for each packet that the encoder has yet to emit.
  std::deque<PacketUse> packet_uses_;
  /// One entry for each outstanding result.
  std::deque<UpperBand> upper_bands_;
};

}  // namespace tracksplit
