#include "roles/ingest/send_queue.h"

#include <algorithm>

#include "base/core/timing.h"
#include "protocol/stored/directory_entries.h"
#include "roles/ingest/lateness_meter.h"
#include "roles/ingest/leader_stream.h"

// journal/overload.md has the measurements behind these values.

namespace tracksplit {
namespace {

/// The source time of the units of a channel that share one commit. Most of a merger's CPU time is per
/// commit, but a large batch puts its channel ahead of the others.
constexpr Duration max_batch_duration = max_output_delay / 10;
constexpr Duration min_batch_duration = max_batch_duration / 4;
/// A leader admits a publisher's burst only slowly, which must not use up the limit of the others.
constexpr Duration max_stream_in_flight_duration = 3 * max_batch_duration;
/// The unused part of the limit covers this much input, which a sudden loss of capacity therefore admits.
constexpr Duration headroom_duration = min_batch_duration;
/// About the time for which a leader holds a unit back to share a commit.
constexpr Duration min_in_flight_duration = 30ms;
/// The other queues see the same spare capacity, and the results of a unit cost their time only later.
constexpr double increase_gain = 1.0 / 3;
/// Under a cutoff, channels catch up at most this fast while commits take the target delay. Faster ones would
/// fill the disks that later channels wait for.
constexpr double max_disk_catch_up_speed = 1.3;
constexpr Duration max_acknowledgement_gap = default_timing.silence_timeout;
constexpr Duration min_deep_shortage_lateness = 3 * max_batch_duration;
constexpr double max_deep_shortage_speed = 0.5;
/// The rest of max_output_delay is for one commit of mergers that overrun.
constexpr Duration max_deferred_time = max_output_delay - 700ms;
/// The cutoff has fallen by then, unless the stream waits for a failover.
constexpr Duration max_merger_queue_time = max_output_delay * 3 / 4;

/// A merger that has lost its CPU time takes longer than the stall timeout for the units in flight. Replacing
/// them would queue a second batch of every channel ahead of the channels that are not suspended.
bool is_queued_at_merger(const LeaderStream& stream, const MergerLag& lag) {
  return lag.is_overrunning && stream.get_link() != nullptr &&
         stream.get_in_flight_time() < max_merger_queue_time;
}

bool can_send(const LeaderStream& stream) {
  return stream.has_deferred_units() &&
         stream.count_units_in_flight() < stream.count_units_in(max_stream_in_flight_duration);
}

/// The oldest unit goes first, but all units of a burst have the same age. So a stream with units in flight
/// yields to those without, which would otherwise wait for the whole burst.
std::pair<bool, Duration> get_send_priority(const LeaderStream* stream) {
  return {stream->count_units_in_flight() == 0, stream->get_deferred_time()};
}

/// A target below the fixed latency of a commit lets the limit collapse although the mergers have capacity.
/// That latency is long on a contended machine, and short on a disk whose commits grow with their size.
Duration get_target_delay(const MergerLag& lag) {
  if (lag.is_overrunning) return max_commit_queue_time * 3 / 4;
  return lag.lacks_disk_bandwidth ? max_commit_queue_time / 4 : max_commit_queue_time;
}

}  // namespace

bool SendQueue::is_blocked() const {
  if (runtime_.now() - stall_end_time_ < max_acknowledgement_gap) return true;
  return !acknowledgement_time_ || (runtime_.now() - *acknowledgement_time_ > max_acknowledgement_gap &&
                                    *acknowledgement_time_ - gap_end_time_ > 2 * max_acknowledgement_gap);
}

bool SendQueue::has_deep_shortage() const {
  if (!conditions_.lag.is_overrunning || is_blocked()) return false;
  const Instant start =
      std::max({first_acknowledgement_time_, stall_end_time_, runtime_.now() - LatenessMeter::window});
  const Duration duration = runtime_.now() - start;
  if (duration < max_acknowledgement_gap) return false;
  size_t served_count = 0;
  size_t late_count = 0;
  double unit_rate = 0;
  for (const LeaderStream* stream : streams_) {
    if (stream->is_suspended()) continue;
    ++served_count;
    late_count += stream->get_lateness() >= min_deep_shortage_lateness ? 1 : 0;
    unit_rate += stream->get_unit_rate();
  }
  const auto unit_count =
      acknowledgement_times_.end() - std::ranges::lower_bound(acknowledgement_times_, start);
  return 2 * late_count > served_count &&
         static_cast<double>(unit_count) < max_deep_shortage_speed * unit_rate * to_seconds(duration);
}

std::vector<ChannelId> SendQueue::list_overdue_channels() const {
  if (!has_deep_shortage()) return {};
  std::vector<ChannelId> channels;
  for (const LeaderStream* stream : streams_) {
    if (stream->is_answered() && !stream->is_suspended() && stream->get_deferred_time() >= max_deferred_time)
      channels.push_back(stream->get_key().channel);
  }
  return channels;
}

// A queue that is further behind tolerates more delay, and so takes capacity from those of other ingests.
Duration SendQueue::compute_target_delay() const {
  return get_target_delay(conditions_.lag) + std::min(max_backlog_, max_output_delay) / 16;
}

void SendQueue::record_acknowledgement(Duration delay, Duration round_trip_time) {
  const Instant now = runtime_.now();
  if (!acknowledgement_time_) first_acknowledgement_time_ = now;
  acknowledgement_times_.push_back(now);
  while (now - acknowledgement_times_.front() > LatenessMeter::window) acknowledgement_times_.pop_front();
  const Duration gap = now - std::exchange(acknowledgement_time_, now).value_or(now);
  if (gap > max_acknowledgement_gap) gap_end_time_ = now;
  if (gap > 2 * max_acknowledgement_gap) stall_end_time_ = now;
  if (!limit_) return;
  const Duration target_delay = compute_target_delay() + 2 * round_trip_time;
  // Over one round trip, a decrease scales the limit by target_delay / delay, and an increase at most doubles
  // it.
  const double change = to_seconds(target_delay) / to_seconds(std::max(delay, 1000us)) - 1;
  limit_ = std::max(*limit_ + std::min({change, change * increase_gain, 1.0}), min_limit_);
}

void SendQueue::send_units() {
  // Batches save no disk bandwidth.
  const Duration batch_duration =
      conditions_.lag.lacks_disk_bandwidth ? min_batch_duration : max_batch_duration;
  size_t max_batch_size = 1;
  size_t in_flight_count = 0;
  double unit_rate = 0;
  std::vector<LeaderStream*> waiting;
  max_backlog_ = {};
  for (LeaderStream* stream : streams_) {
    // A channel without a quorum must not hold back the others.
    if (!stream->is_stalled() || is_queued_at_merger(*stream, conditions_.lag))
      in_flight_count += stream->count_units_in_flight();
    if (stream->is_stalled()) continue;
    unit_rate += stream->is_suspended() ? 0 : stream->get_unit_rate();
    max_batch_size = std::max(max_batch_size, stream->count_units_in(batch_duration));
    max_backlog_ = std::max(max_backlog_, stream->get_deferred_time());
    if (can_send(*stream)) waiting.push_back(stream);
  }
  const auto batch_size = static_cast<double>(max_batch_size);
  const Duration interval = runtime_.now() - std::exchange(send_time_, runtime_.now());
  Duration min_duration = min_in_flight_duration;
  if (conditions_.has_cutoff) min_duration += get_target_delay(conditions_.lag);
  // A starved ingest sends only once per iteration, and reads the acknowledgements an iteration late.
  if (runtime_.is_starved()) min_duration += 2 * std::min(interval, max_output_delay);
  min_limit_ = std::max(2 * batch_size, unit_rate * to_seconds(min_duration));
  const double headroom = unit_rate * to_seconds(headroom_duration) + batch_size;
  // An announcement alone does not show that the mergers carry less than they have in flight.
  if (!limit_) limit_ = std::max(static_cast<double>(in_flight_count), headroom);
  if (conditions_.has_cutoff && waits_for_disk())
    limit_ = std::min(*limit_, unit_rate * max_disk_catch_up_speed * to_seconds(compute_target_delay()));
  const double limit = std::max(*limit_, min_limit_);
  const bool sends_by_rank = has_deep_shortage();
  const auto get_rank_order = [this](const LeaderStream* stream) {
    return std::pair(stream->count_units_in_flight() != 0, get_rank_(stream->get_key().channel));
  };
  while (!waiting.empty() && static_cast<double>(in_flight_count) + batch_size <= limit) {
    const auto next = sends_by_rank ? std::ranges::min_element(waiting, {}, get_rank_order)
                                    : std::ranges::max_element(waiting, {}, get_send_priority);
    in_flight_count += (*next)->send_deferred_units((*next)->count_units_in(batch_duration));
    if (!can_send(**next)) waiting.erase(next);
  }
  limit_ = std::min(limit, static_cast<double>(in_flight_count) + headroom);
}

}  // namespace tracksplit
