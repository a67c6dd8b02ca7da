#include "roles/ingest/send_queue.h"

#include <algorithm>

#include "roles/ingest/leader_stream.h"

namespace tracksplit {
namespace {

constexpr Duration max_shared_backlog = max_output_delay * 2 / 5;
/// The units of a channel that share one commit. Most of a merger's cost is per commit.
constexpr size_t max_batch_size = 16;
/// Less in flight would only leave the mergers idle between round trips.
constexpr size_t min_limit = 2 * max_batch_size;

auto get_send_order(const LeaderStream* stream) {
  const Duration backlog = stream->get_deferred_time();
  return std::pair(-std::min(backlog, max_shared_backlog), stream->get_rank());
}

}  // namespace

void SendQueue::record_acknowledgement(size_t in_flight_count, Duration delay, Duration round_trip_time) {
  // A queue that is further behind tolerates more delay, and so takes capacity from those of other ingests.
  const Duration target_delay = max_commit_queue_time *
                                    (max_output_delay + std::min(max_backlog_, max_output_delay)).count() /
                                    (2 * max_output_delay).count() +
                                2 * round_trip_time;
  measured_limit_ = in_flight_count * target_delay / std::max(delay, 1000us);
}

void SendQueue::send_units() {
  size_t in_flight_count = 0;
  std::vector<LeaderStream*> waiting;
  max_backlog_ = {};
  for (LeaderStream* stream : streams_) {
    // A channel without a quorum must not hold back the others.
    if (stream->is_stalled()) continue;
    in_flight_count += stream->count_units_in_flight();
    max_backlog_ = std::max(max_backlog_, stream->get_deferred_time());
    if (stream->has_deferred_units()) waiting.push_back(stream);
  }
  while (!waiting.empty() && in_flight_count < std::max(measured_limit_, min_limit)) {
    const auto next = std::ranges::min_element(waiting, {}, get_send_order);
    in_flight_count += (*next)->send_deferred_units(max_batch_size, in_flight_count);
    if (!(*next)->has_deferred_units()) waiting.erase(next);
  }
}

}  // namespace tracksplit
