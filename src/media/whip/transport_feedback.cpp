#include "media/whip/transport_feedback.h"

#include <algorithm>

#include "media/gateway/big_endian.h"
#include "media/whip/rtcp.h"

namespace tracksplit::whip {
namespace {

/// Keeps a report within one datagram.
constexpr int max_packet_count = 400;
constexpr Duration reference_unit = 64ms;
constexpr Duration delta_unit = 250us;
/// A chunk of the kind that has two bits for each packet: the size of its delta, which is zero for a loss.
constexpr uint16_t status_vector_chunk = 0xc000;
constexpr size_t chunk_packet_count = 7;

}  // namespace

void TransportFeedback::add_arrival(uint32_t ssrc, uint16_t transport_sequence, Instant time) {
  ssrc_ = ssrc;
  const auto get_index = [&] { return static_cast<int16_t>(transport_sequence - *first_sequence_); };
  if (first_sequence_ && std::abs(get_index()) >= max_packet_count) send_report();
  if (!first_sequence_ || std::abs(get_index()) >= max_packet_count) first_sequence_ = transport_sequence;
  // The packet has been reported as lost.
  if (get_index() < 0) return;
  arrival_times_.resize(std::max<size_t>(arrival_times_.size(), get_index() + 1));
  arrival_times_[get_index()] = time;
}

void TransportFeedback::send_report() {
  if (arrival_times_.empty()) return;
  const Instant first_time = **std::ranges::find_if(arrival_times_, &std::optional<Instant>::has_value);
  const int64_t reference_count = first_time.time_since_epoch() / reference_unit;
  std::string content;
  append_big_endian(content, *first_sequence_, 2);
  append_big_endian(content, arrival_times_.size(), 2);
  append_big_endian(content, reference_count, 3);
  append_big_endian(content, report_count_++, 1);

  std::string deltas;
  Instant reported_time(reference_count * reference_unit);
  const auto append_delta = [&](size_t index) -> size_t {
    if (index >= arrival_times_.size() || !arrival_times_[index]) return 0;
    const auto delta =
        std::clamp<int64_t>((*arrival_times_[index] - reported_time) / delta_unit, INT16_MIN, INT16_MAX);
    reported_time += delta * delta_unit;
    const size_t size = delta >= 0 && delta <= UINT8_MAX ? 1 : 2;
    append_big_endian(deltas, delta, size);
    return size;
  };
  for (size_t start = 0; start < arrival_times_.size(); start += chunk_packet_count) {
    uint16_t statuses = 0;
    for (size_t index = start; index < start + chunk_packet_count; ++index)
      statuses = statuses << 2 | append_delta(index);
    append_big_endian(content, status_vector_chunk | statuses, 2);
  }
  *first_sequence_ += arrival_times_.size();
  arrival_times_.clear();
  send_packet_(encode_feedback(FeedbackType::transport_feedback, ssrc_, content + deltas));
}

}  // namespace tracksplit::whip
