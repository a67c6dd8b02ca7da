#include "adapters/links/network_meter.h"

#include "base/core/hash.h"

namespace tracksplit {
namespace {

constexpr Duration echo_interval = default_timing.get_operation_timeout();
constexpr Duration min_probe_interval = default_timing.get_min_jitter() / 4;
/// With fewer, a node cannot tell its own network from theirs.
constexpr size_t min_probed_peer_count = 3;
/// A node sends probes only for this long after a message was later than min_probed_delay, so that a healthy
/// network carries none.
constexpr Duration probing_duration = default_timing.close_timeout;
constexpr Duration min_probed_delay = default_timing.get_min_jitter() / 4;
/// With each periodic echo, so that the round trip of a longer route stops counting as congestion. A load
/// that grows for minutes must still show.
constexpr Duration min_round_trip_increase = 100us;

}  // namespace

void NetworkMeter::send_echo(ManagedLink& link) const {
  link.next_echo_time = runtime_.now() + echo_interval;
  link.send(Echo{.send_time = runtime_.now().time_since_epoch()});
}

void NetworkMeter::handle_echo(ManagedLink& link, const Echo& echo) {
  if (!echo.is_reply) return link.send(Echo{.is_reply = true, .send_time = echo.send_time});
  if (!link.congestion_probes.empty() && link.congestion_probes.front().first == Instant(echo.send_time)) {
    congestion_.add_reply(link.congestion_probes.front().second, runtime_.get_observed_time());
    return link.congestion_probes.pop_front();
  }
  const bool is_periodic = !std::exchange(link.probe_time, std::nullopt);
  const Duration sample = runtime_.now() - std::clamp(Instant(echo.send_time), Instant(), runtime_.now());
  // The jitter of a long route must not count as a queue, so its baseline rises faster.
  const Duration increase =
      is_periodic ? std::max(std::min(link.min_round_trip_time, sample) / 50, min_round_trip_increase) : 0us;
  link.min_round_trip_time = std::min(sample - increase, link.min_round_trip_time) + increase;
  extend_probing(sample - link.min_round_trip_time);
  // Queueing only adds to a sample, so the estimate falls at once and rises gradually.
  const Duration limit = link.round_trip_time_ == 0us ? timing_.silence_timeout : 2 * link.round_trip_time_;
  link.round_trip_time_ = std::min(sample, limit);
  (link.late_echoes <<= 1).set(0, sample > limit + timing_.get_min_jitter());
}

Duration NetworkMeter::probe_link(ManagedLink& link) const {
  const Instant last_echo_time = link.next_echo_time - echo_interval;
  if (!link.probe_time && runtime_.now() - last_echo_time >= min_probe_interval) {
    link.probe_time = runtime_.get_observed_time();
    send_echo(link);
  }
  return link.probe_time ? runtime_.get_observed_time() - *link.probe_time : 0us;
}

void NetworkMeter::add_lateness(ManagedLink& link, Instant arrival_time, Duration lateness) {
  link.jitter_.add_sample(arrival_time, lateness);
  extend_probing(lateness);
  if (link.get_peer_role() != Role::coordinator)
    lateness_meter_.add_sample(link.get_peer(), arrival_time, lateness);
}

void NetworkMeter::extend_probing(Duration delay) {
  if (delay > min_probed_delay) probing_end_time_ = runtime_.now() + probing_duration;
}

void NetworkMeter::measure_congestion(std::span<ManagedLink* const> links) {
  const Instant now = runtime_.now();
  const Instant observed_time = runtime_.get_observed_time();
  if (now < next_congestion_probe_time_) return;
  next_congestion_probe_time_ = now + timing_.get_min_jitter();
  common_lateness_ = lateness_meter_.compute_lateness(observed_time);
  std::vector<ManagedLink*> targets;
  if (now < probing_end_time_) {
    // Control links are few and slow at a node, and too many at a coordinator.
    std::ranges::copy_if(links, std::back_inserter(targets), [](const ManagedLink* link) {
      return link->is_up_ && link->min_round_trip_time != Duration::max() &&
             link->get_peer_role() != Role::coordinator;
    });
  }
  if (targets.size() < min_probed_peer_count) {
    congestion_ = {};
    network_delay_ = 0us;
    return;
  }
  network_delay_ = congestion_.compute_delay(observed_time);
  extend_probing(network_delay_);
  // Links that opened together often share a zone or a role, and then fail together.
  ManagedLink& link =
      *targets[combine_keys(to_integer(self_), congestion_.get_probe_count()) % targets.size()];
  link.congestion_probes.emplace_back(
      now, congestion_.add_probe(observed_time + link.min_round_trip_time * 9 / 8));
  link.send(Echo{.send_time = now.time_since_epoch()});
}

}  // namespace tracksplit
