#include "media/whip/reception_statistics.h"

#include <algorithm>
#include <cmath>

namespace tracksplit::whip {

void ReceptionStatistics::add_packet(const RtpPacket& packet, Instant arrival_time) {
  if (total_counts_.received++ == 0) {
    ssrc_ = packet.ssrc;
    highest_sequence_ = packet.sequence;
    total_counts_.expected = 1;
  } else {
    const auto advance = static_cast<int16_t>(packet.sequence - highest_sequence_);
    if (advance <= 0) return;
    highest_sequence_ += advance;
    total_counts_.expected += advance;
    const double step_s =
        static_cast<int32_t>(packet.timestamp - last_timestamp_) / static_cast<double>(clock_rate_);
    jitter_s_ += (std::abs(to_seconds(arrival_time - last_arrival_time_) - step_s) - jitter_s_) / 16;
  }
  last_timestamp_ = packet.timestamp;
  last_arrival_time_ = arrival_time;
}

void ReceptionStatistics::add_sender_report(const SenderReport& report, Instant arrival_time) {
  report_ntp_time_ = report.ntp_time;
  report_arrival_time_ = arrival_time;
}

std::optional<ReportBlock> ReceptionStatistics::take_report_block(Instant now) {
  if (total_counts_.received == 0) return std::nullopt;
  const Counts previous = std::exchange(reported_counts_, total_counts_);
  const int64_t expected_count = total_counts_.expected - previous.expected;
  const int64_t lost_count = expected_count - (total_counts_.received - previous.received);
  return ReportBlock{
      .ssrc = ssrc_,
      .lost_fraction = static_cast<uint8_t>(lost_count > 0 ? 256 * lost_count / expected_count : 0),
      .lost_count =
          static_cast<uint32_t>(std::max<int64_t>(total_counts_.expected - total_counts_.received, 0)),
      .highest_sequence = highest_sequence_,
      .jitter = static_cast<uint32_t>(std::llround(jitter_s_ * static_cast<double>(clock_rate_))),
      .report_ntp_time = report_ntp_time_,
      .report_age = std::max(now - report_arrival_time_.value_or(now), 0us)};
}

}  // namespace tracksplit::whip
