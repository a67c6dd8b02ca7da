#pragma once

#include "media/aac/band_replication.h"
#include "media/stages/audio_block.h"

namespace tracksplit {

/// Decodes one ADTS frame at a time, at the sample rate and channel count of its header. For HE-AAC those are
/// the core's, so every packet yields one block.
class AacDecoder {
 public:
  /// A damaged packet yields silence. Throws if no packet so far has had a supported ADTS header.
  AudioBlock decode_block(std::span<const uint8_t> payload);
  /// Discards the sound that the last packet would add to the next block.
  void discard_overlap();

 private:
  FfmpegPointer<AVCodecContext> decoder_;
  SampleFormat format_;
  Resampler resampler_;
};

/// Separates the upper band of HE-AAC in mono or stereo from its core.
class BandSplitter {
 public:
  /// Any other frame is all core.
  SplitAacFrame split_frame(const Bytes& frame);

 private:
  /// Returns the number of samples that `frame` decodes to, which is zero if it is damaged.
  int count_samples(std::span<const uint8_t> frame);

  FfmpegPointer<AVCodecContext> decoder_;
};

/// Encodes AAC-LC in ADTS frames.
class AacEncoder {
 public:
  /// The n-th packet decodes to the block this many before the n-th.
  static constexpr size_t priming_packet_count = 1;

  /// `sample_rate` and `channel_count` must be those of a block from AacDecoder.
  AacEncoder(int sample_rate, int channel_count, int kbps_per_channel);

  bool accepts_block(const AudioBlock& block) const;
  AudioBlock make_silent_block() const;
  void encode_block(const AudioBlock& block, const std::function<void(std::span<const uint8_t>)>& on_packet);

 private:
  FfmpegPointer<AVCodecContext> encoder_;
  int64_t sample_count_ = 0;
};

}  // namespace tracksplit
