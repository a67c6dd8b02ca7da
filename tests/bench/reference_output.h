#pragma once

// Builds the output of a correct cluster, for tests to corrupt.

#include "adapters/stage/synthetic_payload.h"
#include "base/core/checksum.h"
#include "bench/channel_model.h"
#include "protocol/client/client_messages.h"

namespace tracksplit::bench {

/// Returns the epoch under which `stage` processes a unit, or the zero epoch for a fallback.
using EpochSchedule = std::function<Epoch(Stage stage, uint64_t sequence)>;

inline Epoch get_constant_epoch(Stage, uint64_t) { return {Term{1}, 1}; }

inline void set_payload(Unit& unit, Bytes payload) {
  unit.payload = std::move(payload);
  unit.checksum = compute_checksum(unit.payload);
}

class ReferenceOutput {
 public:
  ReferenceOutput(const ChannelModel& channel, size_t language_index,
                  EpochSchedule get_epoch = get_constant_epoch)
      : channel_(channel), language_index_(language_index), get_epoch_(std::move(get_epoch)) {}

  /// Applies the pairing rule step by step, unlike the checker.
  std::vector<Bundle> make_bundles() {
    const uint64_t packet_count = channel_.get_unit_count(Source::audio);
    const auto get_packet_time = [&] { return channel_.get_timestamp(Source::audio, next_packet_); };
    for (uint64_t frame = 0; frame < channel_.get_unit_count(Source::video); ++frame) {
      const SourceTime time = channel_.get_timestamp(Source::video, frame);
      while (next_packet_ < packet_count && time - get_packet_time() > 40ms) add_packet(add_bundle());
      Bundle& bundle = add_bundle();
      add_frame(bundle, frame);
      const SourceTime end =
          time + std::min<Duration>(channel_.get_unit_duration(Source::video, frame) / 2, 40ms);
      while (next_packet_ < packet_count && get_packet_time() < end) add_packet(bundle);
    }
    while (next_packet_ < packet_count) add_packet(add_bundle());
    add_bundle();
    return std::move(bundles_);
  }

  OutputUnit make_source_unit(Source source, uint64_t sequence) const {
    OutputUnit output{channel_.make_unit(source, sequence)};
    output.unit.checksum = compute_checksum(output.unit.payload);
    return output;
  }

 private:
  Bundle& add_bundle() { return bundles_.emplace_back(Bundle{.index = bundles_.size()}); }

  OutputUnit apply_stage(OutputUnit output, Stage stage, uint64_t input_digest) const {
    const Epoch epoch = get_epoch_(stage, output.unit.sequence);
    output.epochs.push_back(epoch);
    if (epoch == Epoch{}) {
      output.unit.flags |= unit_flags::fallback;
      output.fallback_reason = FallbackReason::deadline;
      if (stage == Stage::captions) set_payload(output.unit, {});
    } else {
      const uint64_t key =
          derive_result_key(channel_.get_track_key(stage, language_index_), epoch, input_digest);
      set_payload(output.unit, generate_payload(key, output.unit.payload.size()));
    }
    return output;
  }

  void add_frame(Bundle& bundle, uint64_t sequence) {
    const OutputUnit source = make_source_unit(Source::video, sequence);
    const bool is_keyframe = source.unit.has_flag(unit_flags::keyframe);
    if (is_keyframe) keyframe_sequence_ = sequence;
    decoder_state_ = advance_decoder_state(decoder_state_, is_keyframe, source.unit.checksum);
    OutputUnit frame = apply_stage(source, Stage::video, decoder_state_);
    if (sequence != 0 && frame.epochs[0] != get_epoch_(Stage::video, sequence - 1)) {
      if (frame.epochs[0] != Epoch{}) frame.unit.flags |= unit_flags::keyframe;
      for (uint64_t prefix = keyframe_sequence_; frame.epochs[0] == Epoch{} && prefix < sequence; ++prefix) {
        bundle.video.frames.push_back(make_source_unit(Source::video, prefix));
        bundle.video.frames.back().unit.flags |= unit_flags::decode_only;
      }
    }
    bundle.video.frames.push_back(std::move(frame));
  }

  void add_packet(Bundle& bundle) {
    const OutputUnit source = make_source_unit(Source::audio, next_packet_++);
    const OutputUnit denoised = apply_stage(source, Stage::denoise, source.unit.checksum);
    bundle.audio.packets.push_back(apply_stage(denoised, Stage::translate, denoised.unit.checksum));
    bundle.audio.captions.push_back(apply_stage(denoised, Stage::captions, denoised.unit.checksum));
  }

  const ChannelModel& channel_;
  size_t language_index_;
  EpochSchedule get_epoch_;
  std::vector<Bundle> bundles_;
  uint64_t next_packet_ = 0;
  uint64_t keyframe_sequence_ = 0;
  uint64_t decoder_state_ = 0;
};

}  // namespace tracksplit::bench
