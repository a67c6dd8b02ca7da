#pragma once

#include <array>
#include <vector>

#include "base/core/time.h"
#include "media/stages/ffmpeg.h"

namespace tracksplit {

inline constexpr int samples_per_packet = 1024;

/// From -1 to 1.
using ChannelSamples = std::array<float, samples_per_packet>;

/// The decoded samples of one AAC-LC packet.
struct AudioBlock {
  int sample_rate = 0;
  std::vector<ChannelSamples> channels;

  Duration get_duration() const { return Duration(1s) * samples_per_packet / sample_rate; }
};

struct SampleFormat {
  AVSampleFormat encoding = AV_SAMPLE_FMT_NONE;
  int sample_rate = 0;
  int channel_count = 0;

  bool operator==(const SampleFormat&) const = default;
};

/// Returns the layout that an AAC channel configuration of `channel_count` channels has.
AVChannelLayout get_aac_channel_layout(int channel_count);

/// Converts a stream of samples. It starts over whenever a format changes.
class Resampler {
 public:
  /// Returns the number of samples per channel that it has written to `output`, at most `output_capacity`.
  int convert_samples(SampleFormat input_format, const uint8_t* const* input, int input_count,
                      SampleFormat output_format, uint8_t** output, int output_capacity);
  /// Returns interleaved samples. Stereo channels of opposite polarity do not cancel each other in mono.
  std::vector<int16_t> convert_block(const AudioBlock& block, int sample_rate, int channel_count);

 private:
  void update_polarity(const AudioBlock& block);

  FfmpegPointer<SwrContext> context_;
  SampleFormat input_format_;
  SampleFormat output_format_;
  /// Of the sum and the difference of the stereo channels, decaying over about a second.
  float sum_energy_ = 0;
  float difference_energy_ = 0;
  bool has_opposite_polarity_ = false;
};

}  // namespace tracksplit
