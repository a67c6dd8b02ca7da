#include "media/whip/rtp_packet.h"

#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

constexpr uint16_t one_byte_profile = 0xbede;
constexpr uint16_t two_byte_profile = 0x1000;
constexpr uint8_t one_byte_end_id = 15;

/// Reads the header extensions of RFC 8285, and returns the value of the one with `expected_id`.
ByteSpan read_extensions(BigEndianReader& reader, uint8_t expected_id) {
  const uint16_t profile = reader.read_integer(2);
  BigEndianReader elements(reader.read_bytes(4 * reader.read_integer(2)), "RTP header extension");
  const bool is_one_byte = profile == one_byte_profile;
  if (!is_one_byte && (profile & 0xfff0) != two_byte_profile) return {};
  while (!elements.empty()) {
    const uint8_t first_byte = elements.read_integer(1);
    const uint8_t id = is_one_byte ? first_byte >> 4 : first_byte;
    if (id == 0) continue;
    if (is_one_byte && id == one_byte_end_id) break;
    const ByteSpan value =
        elements.read_bytes(is_one_byte ? (first_byte & 0xf) + 1 : elements.read_integer(1));
    if (id == expected_id) return value;
  }
  return {};
}

}  // namespace

RtpPacket parse_rtp_packet(ByteSpan datagram, uint8_t transport_sequence_id) {
  BigEndianReader reader(datagram, "RTP packet");
  const uint8_t flags = reader.read_integer(1);
  const uint8_t type = reader.read_integer(1);
  RtpPacket packet{.has_marker = (type & 0x80) != 0,
                   .payload_type = static_cast<uint8_t>(type & 0x7f),
                   .sequence = static_cast<uint16_t>(reader.read_integer(2)),
                   .timestamp = static_cast<uint32_t>(reader.read_integer(4)),
                   .ssrc = static_cast<uint32_t>(reader.read_integer(4))};
  const size_t contributor_count = flags & 0xf;
  reader.read_bytes(4 * contributor_count);
  if ((flags & 0x10) != 0) {
    const ByteSpan value = read_extensions(reader, transport_sequence_id);
    if (value.size() >= 2) packet.transport_sequence = value[0] << 8 | value[1];
  }
  const ByteSpan rest = reader.get_remaining_bytes();
  const size_t padding_size = (flags & 0x20) != 0 ? datagram.back() : 0;
  if (padding_size > rest.size())
    throw MediaError(
        fmt::format("RTP padding of {} bytes exceeds the payload of {}", padding_size, rest.size()));
  packet.payload = Bytes::copy_from(rest.first(rest.size() - padding_size));
  return packet;
}

}  // namespace tracksplit::whip
