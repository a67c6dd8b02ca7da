#pragma once

#include <span>

#include "adapters/links/congestion_meter.h"
#include "adapters/links/lateness_meter.h"
#include "adapters/links/managed_link.h"

namespace tracksplit {

/// Measures the round trips of a node's links with echoes, and what they show about its own network.
class NetworkMeter {
 public:
  NetworkMeter(Runtime& runtime, NodeId self, const Timing& timing)
      : runtime_(runtime), self_(self), timing_(timing) {}

  bool is_echo_due(const ManagedLink& link) const { return runtime_.now() >= link.next_echo_time; }
  void send_echo(ManagedLink& link) const;
  void handle_echo(ManagedLink& link, const Echo& echo);
  /// See LinkPool::probe_link.
  Duration probe_link(ManagedLink& link) const;
  /// A message of `link` has missed its expected arrival by `lateness`.
  void add_lateness(ManagedLink& link, Instant arrival_time, Duration lateness);
  /// Updates the network delay, and sends the next probe to one of `links`. Call it periodically.
  void measure_congestion(std::span<ManagedLink* const> links);

  Duration get_network_delay() const { return network_delay_; }
  /// A queue that has grown to some length can grow as much again between two messages.
  Duration get_congestion_jitter() const { return 2 * network_delay_; }
  /// See LatenessMeter.
  Duration get_common_lateness() const { return common_lateness_; }

 private:
  void extend_probing(Duration delay);

  Runtime& runtime_;
  const NodeId self_;
  const Timing timing_;
  CongestionMeter congestion_;
  Duration network_delay_{};
  LatenessMeter lateness_meter_;
  Duration common_lateness_{};
  Instant next_congestion_probe_time_;
  Instant probing_end_time_;
};

}  // namespace tracksplit
