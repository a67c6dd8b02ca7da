#include "media/stages/audio_block.h"

#include <algorithm>

namespace tracksplit {

AVChannelLayout get_aac_channel_layout(int channel_count) {
  AVChannelLayout layout{};
  switch (channel_count) {
    case 3:
      av_channel_layout_from_mask(&layout, AV_CH_LAYOUT_SURROUND);
      break;
    case 5:
      av_channel_layout_from_mask(&layout, AV_CH_LAYOUT_5POINT0_BACK);
      break;
    case 6:
      av_channel_layout_from_mask(&layout, AV_CH_LAYOUT_5POINT1_BACK);
      break;
    default:
      av_channel_layout_default(&layout, channel_count);
  }
  return layout;
}

int Resampler::convert_samples(SampleFormat input_format, const uint8_t* const* input, int input_count,
                               SampleFormat output_format, uint8_t** output, int output_capacity) {
  if (context_ == nullptr || input_format != input_format_ || output_format != output_format_) {
    AVChannelLayout input_layout = get_aac_channel_layout(input_format.channel_count);
    AVChannelLayout output_layout = get_aac_channel_layout(output_format.channel_count);
    SwrContext* context = nullptr;
    check_ffmpeg_call(
        swr_alloc_set_opts2(&context, &output_layout, output_format.encoding, output_format.sample_rate,
                            &input_layout, input_format.encoding, input_format.sample_rate, 0, nullptr),
        "configure the resampler");
    context_.reset(context);
    check_ffmpeg_call(swr_init(context), "start the resampler");
    input_format_ = input_format;
    output_format_ = output_format;
  }
  return check_ffmpeg_call(
      swr_convert(context_.get(), output, output_capacity, const_cast<const uint8_t**>(input), input_count),
      "resample");
}

void Resampler::update_polarity(const AudioBlock& block) {
  constexpr float decay = 0.98F;
  // Uncorrelated channels have equal energies, and must not switch the polarity back and forth.
  constexpr float min_ratio = 4;
  sum_energy_ *= decay;
  difference_energy_ *= decay;
  for (size_t index = 0; index < samples_per_packet; ++index) {
    const float left = block.channels[0][index];
    const float right = block.channels[1][index];
    sum_energy_ += (left + right) * (left + right);
    difference_energy_ += (left - right) * (left - right);
  }
  if (difference_energy_ > min_ratio * sum_energy_) has_opposite_polarity_ = true;
  if (sum_energy_ > difference_energy_) has_opposite_polarity_ = false;
}

std::vector<int16_t> Resampler::convert_block(const AudioBlock& block, int sample_rate, int channel_count) {
  std::vector<const uint8_t*> planes;
  planes.reserve(block.channels.size());
  for (const auto& channel : block.channels)
    planes.push_back(reinterpret_cast<const uint8_t*>(channel.data()));
  ChannelSamples inverted_samples;
  if (channel_count == 1 && planes.size() == 2) {
    update_polarity(block);
    if (has_opposite_polarity_) {
      std::ranges::transform(block.channels[1], inverted_samples.begin(), std::negate());
      planes[1] = reinterpret_cast<const uint8_t*>(inverted_samples.data());
    }
  }
  // The resampler also returns samples that it has held back.
  const int capacity = 2 * samples_per_packet * sample_rate / block.sample_rate;
  std::vector<int16_t> samples(static_cast<size_t>(capacity) * channel_count);
  auto* output = reinterpret_cast<uint8_t*>(samples.data());
  const size_t sample_count =
      convert_samples({AV_SAMPLE_FMT_FLTP, block.sample_rate, static_cast<int>(planes.size())}, planes.data(),
                      samples_per_packet, {AV_SAMPLE_FMT_S16, sample_rate, channel_count}, &output, capacity);
  samples.resize(sample_count * channel_count);
  return samples;
}

}  // namespace tracksplit
