#include "media/whip/rtcp.h"

#include <algorithm>

#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

using namespace std::string_view_literals;

constexpr uint8_t sender_report_type = 200;
constexpr uint8_t receiver_report_type = 201;
constexpr uint8_t source_description_type = 202;
/// The ingest sends no media. Browsers use the same value for such a receiver.
constexpr uint32_t local_ssrc = 1;
/// The item CNAME, and the end of the list.
constexpr std::string_view source_description = "\x01\x0atracksplit\0"sv;
constexpr uint32_t max_lost_count = 0x7fffff;
constexpr uint16_t nack_mask_size = 16;

/// `content` follows the sender's SSRC, and is padded with zeros.
std::string encode_packet(uint8_t type, size_t count, std::string_view content) {
  const size_t word_count = (content.size() + 3) / 4;
  std::string packet;
  append_big_endian(packet, 0x80 | count, 1);
  append_big_endian(packet, type, 1);
  append_big_endian(packet, word_count + 1, 2);
  append_big_endian(packet, local_ssrc, 4);
  return packet.append(content).append(4 * word_count - content.size(), '\0');
}

}  // namespace

std::vector<SenderReport> parse_sender_reports(ByteSpan datagram) {
  std::vector<SenderReport> reports;
  for (BigEndianReader reader(datagram, "RTCP packet"); !reader.empty();) {
    const uint8_t type = reader.read_integer(2) & 0xff;
    BigEndianReader content(reader.read_bytes(4 * reader.read_integer(2)), "sender report");
    if (type != sender_report_type) continue;
    reports.push_back({.ssrc = static_cast<uint32_t>(content.read_integer(4)),
                       .ntp_time = content.read_integer(8),
                       .rtp_timestamp = static_cast<uint32_t>(content.read_integer(4))});
  }
  return reports;
}

std::string encode_receiver_report(std::span<const ReportBlock> blocks) {
  std::string content;
  for (const ReportBlock& block : blocks) {
    append_big_endian(content, block.ssrc, 4);
    append_big_endian(content, block.lost_fraction, 1);
    append_big_endian(content, std::min(block.lost_count, max_lost_count), 3);
    append_big_endian(content, block.highest_sequence, 4);
    append_big_endian(content, block.jitter, 4);
    // Both have 16 fractional bits.
    append_big_endian(content, block.report_ntp_time >> 16, 4);
    append_big_endian(content, block.report_age * 65536 / 1s, 4);
  }
  return encode_packet(receiver_report_type, blocks.size(), content) +
         encode_packet(source_description_type, 1, source_description);
}

std::string encode_feedback(FeedbackType type, uint32_t media_ssrc, std::string_view content) {
  std::string ssrc;
  append_big_endian(ssrc, media_ssrc, 4);
  const auto code = static_cast<uint16_t>(type);
  return encode_packet(code >> 8, code & 0xff, ssrc.append(content));
}

std::string encode_nack(uint32_t media_ssrc, std::span<const uint16_t> sequences) {
  std::string content;
  for (size_t index = 0; index < sequences.size();) {
    const uint16_t first_sequence = sequences[index++];
    uint16_t mask = 0;
    for (; index < sequences.size(); ++index) {
      const uint16_t bit_index = sequences[index] - first_sequence - 1;
      if (bit_index >= nack_mask_size) break;
      mask |= 1 << bit_index;
    }
    append_big_endian(content, first_sequence, 2);
    append_big_endian(content, mask, 2);
  }
  return encode_feedback(FeedbackType::nack, media_ssrc, content);
}

}  // namespace tracksplit::whip
