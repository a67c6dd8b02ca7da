#include "channel/merge/silence.h"

#include "base/core/checksum.h"

namespace tracksplit {
namespace {

constexpr size_t adts_header_size = 7;
/// The element ids of ISO/IEC 14496-3, table 4.85.
enum ElementId : uint8_t { single_channel = 0, channel_pair = 1, low_frequency = 3, frame_end = 7 };

/// Table 1.19 of that standard.
std::vector<ElementId> list_elements(int channel_configuration) {
  switch (channel_configuration) {
    case 1:
      return {single_channel};
    case 2:
      return {channel_pair};
    case 3:
      return {single_channel, channel_pair};
    case 4:
      return {single_channel, channel_pair, single_channel};
    case 5:
      return {single_channel, channel_pair, channel_pair};
    case 6:
      return {single_channel, channel_pair, channel_pair, low_frequency};
    case 7:
      return {single_channel, channel_pair, channel_pair, channel_pair, low_frequency};
    default:
      return {};
  }
}

/// Returns an ADTS frame without spectral data, or no bytes if the header of `frame` names no channels.
Bytes build_silent_frame(std::span<const uint8_t> frame) {
  if (frame.size() < adts_header_size || frame[0] != 0xff || (frame[1] & 0xf6) != 0xf0) return {};
  const std::vector<ElementId> elements = list_elements((frame[2] & 1) << 2 | frame[3] >> 6);
  if (elements.empty()) return {};

  std::vector<uint8_t> bytes{0xff, 0xf1, frame[2], static_cast<uint8_t>(frame[3] & 0xc0), 0, 0x1f, 0xfc};
  size_t bit_count = 8 * adts_header_size;
  const auto write_bits = [&](uint64_t value, int width) {
    for (; width-- > 0; ++bit_count) {
      bytes.resize(bit_count / 8 + 1);
      bytes.back() |= (value >> width & 1) << (7 - bit_count % 8);
    }
  };
  // All zero: global_gain, an ics_info with max_sfb=0, and the flags for pulses, TNS and gain control.
  constexpr int empty_channel_width = 8 + 11 + 3;
  std::array<uint8_t, frame_end> instance_tags{};
  for (const ElementId id : elements) {
    write_bits(id, 3);
    write_bits(instance_tags[id]++, 4);
    // A pair starts with the flag common_window.
    write_bits(0, id == channel_pair ? 1 + 2 * empty_channel_width : empty_channel_width);
  }
  write_bits(frame_end, 3);
  bytes[4] = static_cast<uint8_t>(bytes.size() >> 3);
  bytes[5] |= static_cast<uint8_t>(bytes.size() << 5);
  return Bytes::copy_from(bytes);
}

}  // namespace

void replace_with_silence(Unit& packet, MediaFormat format) {
  packet.payload = format == MediaFormat::h264_aac
                       ? build_silent_frame(packet.payload)
                       : Bytes::copy_from(std::vector<uint8_t>(packet.payload.size()));
  packet.checksum = compute_checksum(packet.payload);
}

}  // namespace tracksplit
