#pragma once

#include <algorithm>
#include <deque>
#include <string>

#include "media/gateway/big_endian.h"

namespace tracksplit {

struct PesTimes {
  Duration decode_time{};
  /// Presentation time less decode time.
  Duration composition_offset{};
};

/// The unparsed payloads of consecutive PES packets. Frames may start and end anywhere in them, and the times
/// of a packet belong to the first frame that starts in it (ISO/IEC 13818-1, section 2.4.3.7).
class ElementaryStreamBuffer {
 public:
  void start_packet(std::optional<PesTimes> times) {
    if (data_.empty()) packets_.clear();
    if (is_packet_start(data_.size())) packets_.pop_back();
    packets_.push_back({std::ssize(data_), times});
  }
  /// Requires a packet.
  void append_payload(ByteSpan payload) { data_ += as_text(payload); }

  std::string_view get_data() const { return data_; }
  bool is_packet_start(size_t offset) const {
    return std::ranges::binary_search(packets_, static_cast<ptrdiff_t>(offset), {}, &Packet::offset);
  }
  /// Whether the first `size` bytes are exactly one packet.
  bool is_whole_packet(size_t size) const {
    return is_packet_start(0) &&
           std::cmp_equal(packets_.size() > 1 ? packets_[1].offset : std::ssize(data_), size);
  }
  /// Whether a packet with times starts after the first byte and at or before `offset`.
  bool has_later_times(size_t offset) const {
    return std::ranges::any_of(packets_, [&](const Packet& packet) {
      return packet.times && packet.offset > 0 && std::cmp_less_equal(packet.offset, offset);
    });
  }

  /// Returns the times of the frame in the first `size` bytes, and removes it.
  std::optional<PesTimes> take_frame(size_t size) {
    std::optional<PesTimes> times = std::exchange(packets_.front().times, std::nullopt);
    // Some multiplexers put the headers of a picture into a packet without times, before that of its slices.
    for (size_t index = 1; !times && index < packets_.size(); ++index) {
      const ptrdiff_t end = index + 1 < packets_.size() ? packets_[index + 1].offset : std::ssize(data_);
      if (std::cmp_less_equal(end, size)) times = std::exchange(packets_[index].times, std::nullopt);
    }
    remove_prefix(size);
    return times;
  }
  void remove_prefix(size_t size) {
    data_.erase(0, size);
    for (Packet& packet : packets_) packet.offset -= static_cast<ptrdiff_t>(size);
    while (packets_.size() > 1 && packets_[1].offset <= 0) packets_.pop_front();
  }

 private:
  struct Packet {
    /// Negative if its start has been removed.
    ptrdiff_t offset = 0;
    std::optional<PesTimes> times;
  };

  std::string data_;
  std::deque<Packet> packets_;
};

}  // namespace tracksplit
