#include "media/aac/adts.h"

#include <bitstream/mpeg/aac.h>

#include <algorithm>

namespace tracksplit {
namespace {

constexpr size_t crc_size = 2;
constexpr uint8_t mpeg2_version_bit = 0x08;
constexpr uint16_t variable_bitrate_fullness = 0x7ff;

}  // namespace

bool starts_with_adts_sync_word(std::span<const uint8_t> input) {
  return input.size() >= 2 && input[0] == 0xff && (input[1] & 0xf6) == 0xf0;
}

std::optional<AdtsHeader> parse_adts_header(std::span<const uint8_t> input) {
  if (input.size() < AdtsHeader::min_size || !starts_with_adts_sync_word(input)) return std::nullopt;
  const uint8_t* data = input.data();
  const AdtsHeader header{
      .format = {.sample_rate_index = adts_get_sampling_freq(data),
                 .channel_configuration = adts_get_channels(data),
                 .object_type = static_cast<uint8_t>(adts_get_profile(data) + 1)},
      .header_size = AdtsHeader::min_size + (adts_get_protection_absent(data) ? 0 : crc_size),
      .frame_size = adts_get_length(data),
      .block_count = adts_get_num_blocks(data) + 1};
  const bool is_valid = header.format.sample_rate_index < AacFormat::sample_rates.size() &&
                        header.frame_size > header.header_size;
  return is_valid ? std::optional(header) : std::nullopt;
}

std::optional<AacFormat> parse_low_complexity_config(std::span<const uint8_t> config) {
  if (config.size() < 2) return std::nullopt;
  const int bits = config[0] << 8 | config[1];
  const AacFormat format{.sample_rate_index = static_cast<uint8_t>(bits >> 7 & 0xf),
                         .channel_configuration = static_cast<uint8_t>(bits >> 3 & 0xf),
                         .object_type = static_cast<uint8_t>(bits >> 11)};
  const bool has_short_frames = (bits & 4) != 0;
  const bool is_expressible = format.object_type == AacFormat::low_complexity_object_type &&
                              format.sample_rate_index < AacFormat::sample_rates.size() &&
                              format.channel_configuration >= 1 && format.channel_configuration <= 7;
  return is_expressible && !has_short_frames ? std::optional(format) : std::nullopt;
}

Bytes build_adts_frame(const AacFormat& format, std::span<const uint8_t> raw_frame) {
  Bytes frame = Bytes::allocate(AdtsHeader::min_size + raw_frame.size());
  uint8_t* header = frame.get_writable_data();
  adts_set_sync(header);
  header[1] &= ~mpeg2_version_bit;
  adts_set_profile(header, format.object_type - 1);
  adts_set_sampling_freq(header, format.sample_rate_index);
  adts_set_channels(header, format.channel_configuration);
  adts_set_length(header, frame.size());
  adts_set_fullness(header, variable_bitrate_fullness);
  std::copy_n(raw_frame.data(), raw_frame.size(), header + AdtsHeader::min_size);
  return frame;
}

}  // namespace tracksplit
