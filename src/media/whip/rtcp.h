#pragma once

// The RTCP packets that a receiver reads and sends (RFC 3550 and RFC 4585).

#include <string>
#include <vector>

#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

/// Says which RTP timestamp of one stream corresponds to a reading of the sender's clock.
struct SenderReport {
  uint32_t ssrc = 0;
  /// Seconds, with 32 fractional bits.
  uint64_t ntp_time = 0;
  uint32_t rtp_timestamp = 0;
};

struct ReportBlock {
  uint32_t ssrc = 0;
  /// In 256ths, since the previous report.
  uint8_t lost_fraction = 0;
  uint32_t lost_count = 0;
  uint32_t highest_sequence = 0;
  /// In units of the RTP timestamp.
  uint32_t jitter = 0;
  /// Of the latest sender report, from which the sender computes the round trip.
  uint64_t report_ntp_time = 0;
  Duration report_age{};
};

/// The packet type in the high byte, and the format in the low one.
enum class FeedbackType : uint16_t {
  nack = 205 << 8 | 1,
  /// RFC 6051.
  sender_report_request = 205 << 8 | 5,
  transport_feedback = 205 << 8 | 15,
  picture_loss = 206 << 8 | 1,
};

/// Skips the other packets of a compound packet. Throws MediaError.
std::vector<SenderReport> parse_sender_reports(ByteSpan datagram);

/// A compound packet, with the receiver's name.
std::string encode_receiver_report(std::span<const ReportBlock> blocks);
std::string encode_feedback(FeedbackType type, uint32_t media_ssrc, std::string_view content = {});
/// `sequences` must ascend, apart from wrapping around.
std::string encode_nack(uint32_t media_ssrc, std::span<const uint16_t> sequences);

}  // namespace tracksplit::whip
