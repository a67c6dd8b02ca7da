#pragma once

#include <string>
#include <vector>

#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

/// Reports when each packet arrived, from which the sender estimates the bandwidth
/// (draft-holmer-rmcat-transport-wide-cc-extensions-01).
class TransportFeedback {
 public:
  explicit TransportFeedback(std::function<void(std::string packet)> send_packet)
      : send_packet_(std::move(send_packet)) {}

  void add_arrival(uint32_t ssrc, uint16_t transport_sequence, Instant time);
  /// Reports the packets since the previous report, if any has arrived.
  void send_report();

 private:
  std::function<void(std::string)> send_packet_;
  uint32_t ssrc_ = 0;
  /// Of the first element of `arrival_times_`.
  std::optional<uint16_t> first_sequence_;
  /// The last element has a value.
  std::vector<std::optional<Instant>> arrival_times_;
  uint8_t report_count_ = 0;
};

}  // namespace tracksplit::whip
