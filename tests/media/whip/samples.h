#pragma once

// What a WebRTC sender would send, for the tests and the fuzzer.

#include <string>

#include "media/gateway/big_endian.h"
#include "media/whip/rtp_packet.h"

namespace tracksplit::whip::samples {

inline constexpr uint8_t audio_type = 111;
inline constexpr uint8_t video_type = 102;
inline constexpr uint8_t retransmission_type = 103;
inline constexpr uint8_t transport_sequence_id = 3;
/// One frame of 20 ms.
inline const std::string opus_packet = "\xfc\xff\xfe";

inline std::string format_offer(const std::string& fingerprint = "sha-256 00:11",
                                const std::string& setup = "actpass") {
  return fmt::format(
      "v=0\r\no=- 1 2 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=group:BUNDLE a v\r\n"
      "m=audio 9 UDP/TLS/RTP/SAVPF 0 111\r\na=mid:a\r\na=sendonly\r\na=rtcp-mux\r\na=rtcp-rsize\r\n"
      "a=ice-ufrag:user\r\na=ice-pwd:0123456789012345678901\r\na=fingerprint:{}\r\na=setup:{}\r\n"
      "a=rtpmap:0 PCMU/8000\r\na=rtpmap:111 OPUS/48000/2\r\n"
      "m=video 9 UDP/TLS/RTP/SAVPF 96 104 102 103\r\na=mid:v\r\na=sendonly\r\na=rtcp-mux\r\n"
      "a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01\r\n"
      "a=rtpmap:96 VP8/90000\r\na=rtpmap:104 H264/90000\r\na=fmtp:104 packetization-mode=0\r\n"
      "a=rtpmap:102 H264/90000\r\na=fmtp:102 packetization-mode=1;profile-level-id=42e01f\r\n"
      "a=rtcp-fb:* nack\r\na=rtcp-fb:* nack pli\r\na=rtpmap:103 rtx/90000\r\na=fmtp:103 apt=102\r\n",
      fingerprint, setup);
}

inline std::string encode_rtp_packet(const RtpPacket& packet) {
  std::string bytes;
  append_big_endian(bytes, packet.transport_sequence ? 0x90 : 0x80, 1);
  append_big_endian(bytes, packet.payload_type | (packet.has_marker ? 0x80 : 0), 1);
  append_big_endian(bytes, packet.sequence, 2);
  append_big_endian(bytes, packet.timestamp, 4);
  append_big_endian(bytes, packet.ssrc, 4);
  if (packet.transport_sequence) {
    append_big_endian(bytes, 0xbede0001, 4);
    append_big_endian(bytes, transport_sequence_id << 4 | 1, 1);
    append_big_endian(bytes, *packet.transport_sequence << 8, 3);
  }
  return bytes.append(packet.payload.as_text());
}

inline std::string encode_sender_report(uint32_t ssrc, Duration time, uint32_t rtp_timestamp) {
  std::string bytes;
  append_big_endian(bytes, 0x80c80006, 4);
  append_big_endian(bytes, ssrc, 4);
  append_big_endian(bytes, time / 1s, 4);
  append_big_endian(bytes, time % 1s * (int64_t{1} << 32) / 1s, 4);
  append_big_endian(bytes, rtp_timestamp, 4);
  append_big_endian(bytes, 0, 8);
  return bytes;
}

}  // namespace tracksplit::whip::samples
