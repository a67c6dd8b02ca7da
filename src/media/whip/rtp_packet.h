#pragma once

#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

/// RFC 3550, section 5.1.
struct RtpPacket {
  bool has_marker = false;
  uint8_t payload_type = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
  /// Counts the packets of all streams of the transport, for congestion feedback.
  std::optional<uint16_t> transport_sequence;
  /// Without padding.
  Bytes payload;
};

/// `transport_sequence_id` is the id of that header extension, or zero. Throws MediaError.
RtpPacket parse_rtp_packet(ByteSpan datagram, uint8_t transport_sequence_id);

}  // namespace tracksplit::whip
