#pragma once

// ADTS, the framing of AAC in a unit's payload.

#include <array>
#include <optional>

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace tracksplit {

struct AacFormat {
  /// By sampling frequency index.
  static constexpr std::array sample_rates{96'000, 88'200, 64'000, 48'000, 44'100, 32'000, 24'000,
                                           22'050, 16'000, 12'000, 11'025, 8'000,  7'350};
  static constexpr int frame_sample_count = 1024;
  static constexpr uint8_t low_complexity_object_type = 2;

  /// An index of `sample_rates`.
  uint8_t sample_rate_index = 3;
  /// From 1 to 6 it is the channel count, and 7 is 8 channels. With 0 the payload describes the channels.
  uint8_t channel_configuration = 2;
  uint8_t object_type = low_complexity_object_type;

  int get_sample_rate() const { return sample_rates[sample_rate_index]; }
  int get_channel_count() const { return channel_configuration == 7 ? 8 : channel_configuration; }
  /// The duration of `frame_count` frames, rounded once.
  Duration get_duration(int64_t frame_count) const {
    return Duration(
        static_cast<int64_t>(__int128{frame_count} * frame_sample_count * 1'000'000 / get_sample_rate()));
  }
  /// The number of whole frames in `duration`.
  int64_t get_frame_count(Duration duration) const {
    return static_cast<int64_t>(__int128{duration.count()} * get_sample_rate() / 1'000'000 /
                                frame_sample_count);
  }
  bool operator==(const AacFormat&) const = default;
};

struct AdtsHeader {
  /// Without a CRC.
  static constexpr size_t min_size = 7;
  static constexpr size_t max_frame_size = 0x1fff;

  AacFormat format;
  size_t header_size = min_size;
  /// Includes the header, and is larger than it.
  size_t frame_size = 0;
  int block_count = 1;
};

bool starts_with_adts_sync_word(std::span<const uint8_t> input);
/// Returns nothing unless `input` starts with a valid header. The rest of the frame need not be present.
std::optional<AdtsHeader> parse_adts_header(std::span<const uint8_t> input);
/// Returns nothing unless `config` is an AudioSpecificConfig of AAC-LC that an ADTS header can express.
std::optional<AacFormat> parse_low_complexity_config(std::span<const uint8_t> config);
/// The frame must not exceed AdtsHeader::max_frame_size.
Bytes build_adts_frame(const AacFormat& format, std::span<const uint8_t> raw_frame);

}  // namespace tracksplit
