#pragma once

#include <deque>
#include <vector>

#include "media/whip/rtp_packet.h"

namespace tracksplit::whip {

struct OrderedPacket {
  RtpPacket packet;
  Instant arrival_time;
  /// The preceding packet is lost, or unknown at the start of the stream.
  bool follows_gap = false;
};

/// Puts the packets of one stream in sequence order. A packet waits only while an earlier one is missing.
class ReorderBuffer {
 public:
  /// With a longer distance between its first and its last packet, the buffer starts over.
  static constexpr int max_packet_count = 2048;
  static constexpr size_t max_request_count = 128;
  /// Shorter than most round trips, so that a lost request costs little. Browsers ignore the surplus ones.
  static constexpr Duration request_interval = 50ms;

  /// `repair_timeout` is how long a missing packet is waited for.
  explicit ReorderBuffer(Duration repair_timeout) : repair_timeout_(repair_timeout) {}

  void add_packet(RtpPacket packet, Instant now);
  /// Returns the next packet, unless an earlier one may still arrive.
  std::optional<OrderedPacket> take_packet(Instant now);
  /// Returns the sequence numbers of the missing packets for which a request is due.
  std::vector<uint16_t> take_requests(Instant now);

 private:
  struct Slot {
    std::optional<RtpPacket> packet;
    /// When the packet, or the first that follows it, arrived.
    Instant time;
    Instant request_time;
  };

  Duration repair_timeout_;
  /// Of the first slot.
  std::optional<uint16_t> first_sequence_;
  /// The last slot has a packet.
  std::deque<Slot> slots_;
  bool has_gap_ = true;
  bool has_output_ = false;
};

}  // namespace tracksplit::whip
