#include "media/stages/aac_codec.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>
#include <stdexcept>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

/// HE-AAC at 48 kHz. Frames at higher rates are not decoded twice to look for an upper band.
constexpr int max_core_sample_rate = 24'000;

/// Channel configuration 0 describes its channels in the payload and is not supported.
std::optional<SampleFormat> parse_sample_format(std::span<const uint8_t> packet) {
  const std::optional<AdtsHeader> header = parse_adts_header(packet);
  if (!header || header->format.get_channel_count() == 0) return std::nullopt;
  return SampleFormat{AV_SAMPLE_FMT_FLTP, header->format.get_sample_rate(),
                      header->format.get_channel_count()};
}

AacFormat get_aac_format(const AVCodecContext& encoder) {
  const auto& rates = AacFormat::sample_rates;
  return {.sample_rate_index =
              static_cast<uint8_t>(std::ranges::find(rates, encoder.sample_rate) - rates.begin()),
          .channel_configuration = static_cast<uint8_t>(std::min(encoder.ch_layout.nb_channels, 7))};
}

AudioBlock make_block(int sample_rate, int channel_count) {
  AudioBlock block{.sample_rate = sample_rate};
  block.channels.resize(channel_count);
  return block;
}

}  // namespace

AudioBlock AacDecoder::decode_block(std::span<const uint8_t> payload) {
  const std::optional<SampleFormat> format = parse_sample_format(payload);
  if (format && *format != format_) {
    format_ = *format;
    decoder_ = open_decoder("aac");
  }
  if (decoder_ == nullptr)
    throw std::runtime_error("the audio is not ADTS with a channel configuration from 1 to 7");
  AudioBlock block = make_block(format_.sample_rate, format_.channel_count);
  if (!format) return block;

  std::vector<uint8_t*> planes;
  planes.reserve(block.channels.size());
  for (auto& channel : block.channels) planes.push_back(reinterpret_cast<uint8_t*>(channel.data()));
  int frame_count = 0;
  decode_packet(*decoder_, payload, AV_NOPTS_VALUE, [&](FfmpegPointer<AVFrame> frame) {
    if (++frame_count > 1) throw std::runtime_error("an audio unit holds more than one AAC frame");
    const SampleFormat decoded_format{static_cast<AVSampleFormat>(frame->format), frame->sample_rate,
                                      frame->ch_layout.nb_channels};
    resampler_.convert_samples(decoded_format, frame->extended_data, frame->nb_samples, format_,
                               planes.data(), samples_per_packet);
  });
  for (auto& channel : block.channels) {
    for (float& sample : channel) sample = std::isnan(sample) ? 0 : std::clamp(sample, -1.0F, 1.0F);
  }
  return block;
}

void AacDecoder::discard_overlap() {
  if (decoder_ != nullptr) avcodec_flush_buffers(decoder_.get());
}

SplitAacFrame BandSplitter::split_frame(const Bytes& frame) {
  const std::optional<SampleFormat> format = parse_sample_format(frame);
  if (format && format->sample_rate <= max_core_sample_rate && format->channel_count <= 2 &&
      count_samples(frame) == 2 * samples_per_packet) {
    for (SplitAacFrame& split : list_band_splits(frame)) {
      if (count_samples(split.core) != 0) return std::move(split);
    }
  }
  return {frame, {}};
}

int BandSplitter::count_samples(std::span<const uint8_t> frame) {
  if (decoder_ == nullptr) decoder_ = open_decoder("aac");
  int sample_count = 0;
  decode_packet(*decoder_, frame, AV_NOPTS_VALUE,
                [&](FfmpegPointer<AVFrame> samples) { sample_count += samples->nb_samples; });
  return sample_count;
}

AacEncoder::AacEncoder(int sample_rate, int channel_count, int kbps_per_channel)
    : encoder_(open_encoder("aac", [&](AVCodecContext& encoder) {
        encoder.sample_fmt = AV_SAMPLE_FMT_FLTP;
        encoder.sample_rate = sample_rate;
        encoder.ch_layout = get_aac_channel_layout(channel_count);
        encoder.bit_rate = int64_t{1000} * kbps_per_channel * channel_count;
        // Keeps the encoder's name out of the first packet.
        encoder.flags |= AV_CODEC_FLAG_BITEXACT;
        set_codec_option(encoder, "aac_coder", "fast");
      })) {
  if (encoder_->initial_padding != priming_packet_count * samples_per_packet) {
    throw std::runtime_error("the AAC encoder has an unexpected delay of " +
                             std::to_string(encoder_->initial_padding) + " samples");
  }
}

bool AacEncoder::accepts_block(const AudioBlock& block) const {
  return block.sample_rate == encoder_->sample_rate &&
         static_cast<int>(block.channels.size()) == encoder_->ch_layout.nb_channels;
}

AudioBlock AacEncoder::make_silent_block() const {
  return make_block(encoder_->sample_rate, encoder_->ch_layout.nb_channels);
}

void AacEncoder::encode_block(const AudioBlock& block,
                              const std::function<void(std::span<const uint8_t>)>& on_packet) {
  const auto frame = allocate_frame();
  frame->format = encoder_->sample_fmt;
  frame->sample_rate = encoder_->sample_rate;
  frame->ch_layout = encoder_->ch_layout;
  frame->nb_samples = samples_per_packet;
  frame->pts = sample_count_;
  sample_count_ += samples_per_packet;
  check_ffmpeg_call(av_frame_get_buffer(frame.get(), 0), "allocate an audio frame");
  for (size_t index = 0; index < block.channels.size(); ++index) {
    std::memcpy(frame->extended_data[index], block.channels[index].data(), sizeof block.channels[index]);
  }
  encode_frame(*encoder_, *frame, [&](const AVPacket& packet) {
    on_packet(build_adts_frame(get_aac_format(*encoder_), {packet.data, static_cast<size_t>(packet.size)}));
  });
}

}  // namespace tracksplit
