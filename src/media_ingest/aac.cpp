#include "media_ingest/aac.h"

#include <bitstream/mpeg/aac.h>

#include <algorithm>

#include "media_ingest/big_endian.h"

namespace tracksplit {
namespace {

constexpr std::array sample_rates{96000, 88200, 64000, 48000, 44100, 32000,
                                  24000, 22050, 16000, 12000, 11025, 8000};
constexpr int64_t frame_sample_count = 1024;
constexpr unsigned low_complexity_object_type = 2;
constexpr size_t max_adts_frame_size = 0x1fff;
constexpr uint8_t mpeg2_version_bit = 0x08;

AacFormat make_format(unsigned object_type, uint8_t sample_rate_index, uint8_t channel_configuration) {
  if (object_type != low_complexity_object_type) {
    const bool is_high_efficiency = object_type == 5 || object_type == 29;
    throw MediaError(fmt::format("unsupported audio codec {} (object type {}): expected AAC-LC",
                                 is_high_efficiency ? "HE-AAC" : "MPEG-4 audio", object_type));
  }
  if (sample_rate_index >= sample_rates.size()) {
    throw MediaError(fmt::format("unsupported AAC sampling frequency index {}", sample_rate_index));
  }
  if (channel_configuration != 1 && channel_configuration != 2) {
    throw MediaError(fmt::format("unsupported AAC channel configuration {}: expected mono or stereo",
                                 channel_configuration));
  }
  return {sample_rate_index, channel_configuration};
}

}  // namespace

Duration AacFormat::get_duration(int64_t frame_count) const {
  return Duration(1s) * frame_count * frame_sample_count / sample_rates[sample_rate_index];
}

bool starts_with_adts_header(ByteSpan input) {
  return input.size() >= 2 && input[0] == 0xff && (input[1] & 0xf6) == 0xf0;
}

AacFormat parse_audio_specific_config(ByteSpan config) {
  const uint64_t bits = BigEndianReader(config, "AudioSpecificConfig").read_integer(2);
  const AacFormat format = make_format(bits >> 11, bits >> 7 & 0xf, bits >> 3 & 0xf);
  if ((bits & 4) != 0) throw MediaError("unsupported AAC frame length of 960 samples: expected 1024");
  return format;
}

std::optional<AdtsHeader> parse_adts_header(ByteSpan input) {
  if (input.size() < ADTS_HEADER_SIZE) return std::nullopt;
  const uint8_t* header = input.data();
  if (!starts_with_adts_header(input) || adts_get_length(header) <= ADTS_HEADER_SIZE) {
    throw MediaError(
        fmt::format("invalid ADTS header {:02x}", fmt::join(input.first(ADTS_HEADER_SIZE), " ")));
  }
  if (adts_get_num_blocks(header) != 0) {
    throw MediaError(fmt::format("unsupported ADTS frame of {} blocks", adts_get_num_blocks(header) + 1));
  }
  return AdtsHeader{
      make_format(adts_get_profile(header) + 1, adts_get_sampling_freq(header), adts_get_channels(header)),
      adts_get_length(header)};
}

Bytes build_adts_frame(const AacFormat& format, ByteSpan raw_frame) {
  const size_t size = ADTS_HEADER_SIZE + raw_frame.size();
  if (size > max_adts_frame_size) {
    throw MediaError(fmt::format("AAC frame of {} bytes exceeds {}", size, max_adts_frame_size));
  }
  Bytes frame = Bytes::allocate(size);
  uint8_t* header = frame.get_writable_data();
  adts_set_sync(header);
  header[1] &= ~mpeg2_version_bit;
  adts_set_profile(header, low_complexity_object_type - 1);
  adts_set_sampling_freq(header, format.sample_rate_index);
  adts_set_channels(header, format.channel_count);
  adts_set_length(header, size);
  adts_set_fullness(header, 0x7ff);
  std::ranges::copy(raw_frame, header + ADTS_HEADER_SIZE);
  return frame;
}

}  // namespace tracksplit
