#include "roles/ingest/send_queue.h"

#include <algorithm>

#include "protocol/stored/directory_entries.h"
#include "roles/ingest/leader_stream.h"

namespace tracksplit {
namespace {

/// The units of a channel that share one commit. Most of a merger's CPU time is per commit, but a large batch
/// puts its channel ahead of the others.
constexpr size_t max_batch_size = 16;
constexpr size_t min_batch_size = 4;
/// A leader admits a publisher's burst only slowly, which must not use up the limit of the others.
constexpr size_t max_stream_in_flight_count = 3 * max_batch_size;

bool can_send(const LeaderStream& stream) {
  return stream.has_deferred_units() && stream.count_units_in_flight() < max_stream_in_flight_count;
}

/// The oldest unit goes first, but all units of a burst have the same age. So a stream with units in flight
/// yields to those without, which would otherwise wait for the whole burst.
std::pair<bool, Duration> get_send_priority(const LeaderStream* stream) {
  return {stream->count_units_in_flight() == 0, stream->get_deferred_time()};
}

}  // namespace

void SendQueue::record_acknowledgement(size_t in_flight_count, Duration delay, Duration round_trip_time) {
  // A queue that is further behind tolerates more delay, and so takes capacity from those of other ingests.
  const Duration target_delay =
      (max_output_delay + std::min(max_backlog_, max_output_delay)) / 12 + 2 * round_trip_time;
  const double estimate = static_cast<double>(in_flight_count * target_delay / std::max(delay, 1000us));
  // The other queues see the same spare capacity, and the results of a unit cost their time only later. So
  // the limit grows by at most a quarter per round trip.
  limit_ = std::max(std::min(estimate, limit_ + 0.25), min_limit_);
}

void SendQueue::send_units() {
  size_t in_flight_count = 0;
  size_t served_count = 0;
  std::vector<LeaderStream*> waiting;
  max_backlog_ = {};
  for (LeaderStream* stream : streams_) {
    // A channel without a quorum must not hold back the others.
    if (stream->is_stalled()) continue;
    in_flight_count += stream->count_units_in_flight();
    served_count += stream->is_suspended() ? 0 : 1;
    max_backlog_ = std::max(max_backlog_, stream->get_deferred_time());
    if (can_send(*stream)) waiting.push_back(stream);
  }
  // A smaller limit cannot shorten the fixed part of a commit, which is long on a starved event loop.
  const size_t batch_size = conditions_.is_disk_limited ? min_batch_size : max_batch_size;
  min_limit_ =
      static_cast<double>(2 * batch_size * (conditions_.has_cutoff ? std::max<size_t>(served_count, 1) : 1));
  const auto limit = static_cast<size_t>(std::max(limit_, min_limit_));
  while (!waiting.empty() && in_flight_count + batch_size <= limit) {
    const auto next = std::ranges::max_element(waiting, {}, get_send_priority);
    in_flight_count += (*next)->send_deferred_units(batch_size, in_flight_count);
    if (!can_send(**next)) waiting.erase(next);
  }
}

}  // namespace tracksplit
