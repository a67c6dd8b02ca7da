#include "media/whip/reorder_buffer.h"

namespace tracksplit::whip {

void ReorderBuffer::add_packet(RtpPacket packet, Instant now) {
  int index = static_cast<int16_t>(packet.sequence - first_sequence_.value_or(0));
  if (!first_sequence_ || std::abs(index) >= max_packet_count) {
    first_sequence_ = packet.sequence;
    slots_.clear();
    has_gap_ = true;
    index = 0;
  }
  if (index < 0 && (has_output_ || std::ssize(slots_) - index > max_packet_count)) return;
  // The first packets of the stream have overtaken each other.
  for (; index < 0; ++index, --*first_sequence_) slots_.push_front({.time = now, .request_time = now});
  if (index >= std::ssize(slots_)) slots_.resize(index + 1, {.time = now, .request_time = now});
  if (!slots_[index].packet) slots_[index].packet = std::move(packet);
}

std::optional<OrderedPacket> ReorderBuffer::take_packet(Instant now) {
  for (; !slots_.empty() && !slots_.front().packet; slots_.pop_front()) {
    const Instant time = slots_.front().time;
    if (time >= repair_start_time_ && now - time < repair_timeout_) return std::nullopt;
    ++*first_sequence_;
    has_gap_ = true;
  }
  if (slots_.empty()) return std::nullopt;
  has_output_ = true;
  OrderedPacket ordered{std::move(*slots_.front().packet), slots_.front().time,
                        std::exchange(has_gap_, false)};
  slots_.pop_front();
  ++*first_sequence_;
  return ordered;
}

std::vector<uint16_t> ReorderBuffer::take_requests(Instant now) {
  std::vector<uint16_t> sequences;
  for (size_t index = 0; index < slots_.size() && sequences.size() < max_request_count; ++index) {
    Slot& slot = slots_[index];
    if (slot.packet || now < slot.request_time || slot.time < repair_start_time_) continue;
    slot.request_time = now + request_interval;
    sequences.push_back(*first_sequence_ + index);
  }
  return sequences;
}

bool ReorderBuffer::is_congested(Instant now) const {
  size_t missing_count = 0;
  size_t gap_count = 0;
  size_t index = 0;
  for (; index + 1 < slots_.size() && now - slots_[index].time >= max_reorder_delay; ++index) {
    if (slots_[index].packet) continue;
    ++missing_count;
    if (slots_[index + 1].packet) ++gap_count;
  }
  return gap_count >= min_congestion_gap_count && 2 * missing_count > index;
}

}  // namespace tracksplit::whip
