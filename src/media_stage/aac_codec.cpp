#include "media_stage/aac_codec.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>
#include <stdexcept>

namespace tracksplit {
namespace {

constexpr size_t adts_header_size = 7;
constexpr std::array adts_sample_rates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                       22050, 16000, 12000, 11025, 8000,  7350};
/// By channel configuration. Configuration 0 describes its channels in the payload and is not supported.
constexpr std::array adts_channel_counts{0, 1, 2, 3, 4, 5, 6, 8};

std::optional<SampleFormat> parse_adts_format(std::span<const uint8_t> packet) {
  if (packet.size() < adts_header_size || packet[0] != 0xff || (packet[1] & 0xf6) != 0xf0)
    return std::nullopt;
  const size_t rate_index = (packet[2] >> 2) & 0xf;
  const int channel_count = adts_channel_counts[(packet[2] & 1) << 2 | packet[3] >> 6];
  if (rate_index >= adts_sample_rates.size() || channel_count == 0) return std::nullopt;
  return SampleFormat{AV_SAMPLE_FMT_FLTP, adts_sample_rates[rate_index], channel_count};
}

std::vector<uint8_t> make_adts_frame(const AVCodecContext& encoder, const AVPacket& packet) {
  const size_t rate_index =
      std::ranges::find(adts_sample_rates, encoder.sample_rate) - adts_sample_rates.begin();
  const size_t configuration =
      std::ranges::find(adts_channel_counts, encoder.ch_layout.nb_channels) - adts_channel_counts.begin();
  const size_t size = adts_header_size + packet.size;
  // MPEG-4, no CRC, AAC-LC, variable bitrate, one raw data block.
  const uint64_t header = 0xfff1'4000'001f'fcULL | rate_index << 34 | configuration << 30 | size << 13;
  std::vector<uint8_t> frame(size);
  for (size_t index = 0; index < adts_header_size; ++index) {
    frame[index] = static_cast<uint8_t>(header >> 8 * (adts_header_size - 1 - index));
  }
  std::copy_n(packet.data, packet.size, frame.begin() + adts_header_size);
  return frame;
}

AudioBlock make_block(int sample_rate, int channel_count) {
  AudioBlock block{.sample_rate = sample_rate};
  block.channels.resize(channel_count);
  return block;
}

}  // namespace

AudioBlock AacDecoder::decode_block(std::span<const uint8_t> payload) {
  const std::optional<SampleFormat> format = parse_adts_format(payload);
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
  encode_frame(*encoder_, *frame,
               [&](const AVPacket& packet) { on_packet(make_adts_frame(*encoder_, packet)); });
}

}  // namespace tracksplit
