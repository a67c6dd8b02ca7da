#include "media_ingest/aac_checks.h"

#include "media_ingest/big_endian.h"

namespace tracksplit {
namespace {

constexpr int min_sample_rate = 8000;

void check_format(const AacFormat& format) {
  if (format.object_type != AacFormat::low_complexity_object_type) {
    const bool is_high_efficiency = format.object_type == 5 || format.object_type == 29;
    throw MediaError(fmt::format("unsupported audio codec {} (object type {}): expected AAC-LC",
                                 is_high_efficiency ? "HE-AAC" : "MPEG-4 audio", format.object_type));
  }
  if (format.sample_rate_index >= AacFormat::sample_rates.size() ||
      format.get_sample_rate() < min_sample_rate) {
    throw MediaError(fmt::format("unsupported AAC sampling frequency index {}", format.sample_rate_index));
  }
  if (format.channel_configuration != 1 && format.channel_configuration != 2) {
    throw MediaError(fmt::format("unsupported AAC channel configuration {}: expected mono or stereo",
                                 format.channel_configuration));
  }
}

}  // namespace

AacFormat parse_audio_specific_config(ByteSpan config) {
  const uint64_t bits = BigEndianReader(config, "AudioSpecificConfig").read_integer(2);
  const AacFormat format{.sample_rate_index = static_cast<uint8_t>(bits >> 7 & 0xf),
                         .channel_configuration = static_cast<uint8_t>(bits >> 3 & 0xf),
                         .object_type = static_cast<uint8_t>(bits >> 11)};
  check_format(format);
  if ((bits & 4) != 0) throw MediaError("unsupported AAC frame length of 960 samples: expected 1024");
  return format;
}

std::optional<AdtsHeader> parse_supported_adts_header(ByteSpan input) {
  if (input.size() < AdtsHeader::min_size) return std::nullopt;
  const std::optional<AdtsHeader> header = parse_adts_header(input);
  if (!header) {
    throw MediaError(
        fmt::format("invalid ADTS header {:02x}", fmt::join(input.first(AdtsHeader::min_size), " ")));
  }
  if (header->block_count != 1) {
    throw MediaError(fmt::format("unsupported ADTS frame of {} blocks", header->block_count));
  }
  check_format(header->format);
  return header;
}

}  // namespace tracksplit
