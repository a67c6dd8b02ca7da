#pragma once

#include "media/whip/rtcp.h"
#include "media/whip/rtp_packet.h"

namespace tracksplit::whip {

/// The loss and jitter of one stream, for receiver reports (RFC 3550, appendices A.3 and A.8).
class ReceptionStatistics {
 public:
  explicit ReceptionStatistics(int64_t clock_rate) : clock_rate_(clock_rate) {}

  void add_packet(const RtpPacket& packet, Instant arrival_time);
  void add_sender_report(const SenderReport& report, Instant arrival_time);
  /// Starts the next interval. Returns nothing before the first packet.
  std::optional<ReportBlock> take_report_block(Instant now);

 private:
  struct Counts {
    int64_t expected = 0;
    int64_t received = 0;
  };

  int64_t clock_rate_;
  uint32_t ssrc_ = 0;
  /// Extended by the number of wrap-arounds.
  uint32_t highest_sequence_ = 0;
  Counts total_counts_;
  Counts reported_counts_;
  uint32_t last_timestamp_ = 0;
  Instant last_arrival_time_;
  double jitter_s_ = 0;
  uint64_t report_ntp_time_ = 0;
  std::optional<Instant> report_arrival_time_;
};

}  // namespace tracksplit::whip
