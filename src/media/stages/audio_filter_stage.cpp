#include "media/stages/audio_filter_stage.h"

#include <algorithm>

namespace tracksplit {

AudioFilterStage::AudioFilterStage(StageStart& start, ResultWriter write_result, size_t delay_block_count)
    : write_result_(std::move(write_result)),
      delay_block_count_(delay_block_count),
      kbps_per_channel_(start.parameters.take_integer("kbps_per_channel", 64, 8, 256)) {}

void AudioFilterStage::process_unit(const Unit& unit) {
  SplitAacFrame frame = splitter_.split_frame(unit.payload);
  if (!unit.has_flag(unit_flags::decode_only)) upper_bands_.push_back(std::move(frame.upper_band));
  AudioBlock block = decoder_.decode_block(frame.core);
  if (!encoder_ || !encoder_->accepts_block(block)) {
    write_outstanding_results();
    encoder_.emplace(block.sample_rate, static_cast<int>(block.channels.size()), kbps_per_channel_);
    packet_uses_.assign(AacEncoder::priming_packet_count + delay_block_count_, PacketUse::discard);
  }
  encode_block(std::move(block),
               unit.has_flag(unit_flags::decode_only) ? PacketUse::discard : PacketUse::result);
}

void AudioFilterStage::encode_block(AudioBlock block, PacketUse use) {
  packet_uses_.push_back(use);
  filter_block(block);
  encoder_->encode_block(block, [this](std::span<const uint8_t> packet) {
    if (packet_uses_.front() == PacketUse::result) {
      write_result_(join_bands(packet, upper_bands_.front()), 0);
      upper_bands_.pop_front();
    }
    packet_uses_.pop_front();
  });
}

void AudioFilterStage::write_outstanding_results() {
  while (std::ranges::count(packet_uses_, PacketUse::result) > 0) {
    encode_block(encoder_->make_silent_block(), PacketUse::discard);
  }
}

}  // namespace tracksplit
