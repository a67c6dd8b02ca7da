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
  static constexpr size_t min_congestion_gap_count = 4;
  /// A packet that is missing for less time may only have been overtaken.
  static constexpr Duration max_reorder_delay = 20ms;

  /// `repair_timeout` is how long a missing packet is waited for.
  explicit ReorderBuffer(Duration repair_timeout) : repair_timeout_(repair_timeout) {}

  void add_packet(RtpPacket packet, Instant now);
  /// Returns the next packet, unless an earlier one may still arrive.
  std::optional<OrderedPacket> take_packet(Instant now);
  /// Returns the sequence numbers of the missing packets for which a request is due.
  std::vector<uint16_t> take_requests(Instant now);
  /// Whether most of the pending packets are missing, in many separate gaps. A link loses them like that if
  /// it is far slower than the stream, whereas an outage leaves one gap.
  bool is_congested(Instant now) const;
  /// Neither requests nor waits for the packets that are found missing before `end_time`.
  void suspend_repairs(Instant end_time) { repair_start_time_ = end_time; }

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
  Instant repair_start_time_ = Instant::min();
  bool has_gap_ = true;
  bool has_output_ = false;
};

}  // namespace tracksplit::whip
