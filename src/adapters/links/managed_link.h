#pragma once

#include <bitset>
#include <deque>

#include "adapters/links/link.h"
#include "base/core/retry_policy.h"

namespace tracksplit {

/// A Link as the parts of its LinkPool see it.
struct ManagedLink final : Link {
  using Link::connection_;
  using Link::expect_answer;
  using Link::flush_deferred;
  using Link::id_;
  using Link::is_dialed_;
  using Link::is_idle_;
  using Link::is_peer_idle_;
  using Link::is_silent_to_peer_;
  using Link::is_suspected_;
  using Link::is_suspected_by_peer_;
  using Link::is_up_;
  using Link::is_urgent_connection_up_;
  using Link::jitter_;
  using Link::last_send_time_;
  using Link::last_work_time_;
  using Link::peer_;
  using Link::permissions_;
  using Link::request_time_;
  using Link::round_trip_time_;
  using Link::runtime_;
  using Link::shared_jitter_;
  using Link::urgent_connection_;

  // Connecting
  NodeId dialed_peer = NodeId::none;
  std::string address;
  /// The current connection has delivered the peer's Hello.
  bool is_identified = false;
  /// The address changed, so the connection is gone, but on_down has not run yet.
  bool has_unreported_close = false;
  bool has_urgent_messages = false;
  Instant last_progress_time;
  /// The observed start of the connection; for a dialed link, its latest progress.
  Instant connect_time;
  /// An observed time.
  Instant reconnect_time;
  /// Set for a dialed link. The hedges of its budget are the reopenings of the urgent connection.
  std::optional<RetryPolicy> retry;
  uint64_t received_size = 0;

  // FailureDetector
  bool is_peer_lagging = false;
  Instant last_receive_time;
  /// An observed time.
  Instant silence_start;

  // NetworkMeter
  Instant next_echo_time;
  Duration min_round_trip_time = Duration::max();
  /// The unanswered probes of the CongestionMeter: the send time in the echo, and the probe's number.
  std::deque<std::pair<Instant, uint64_t>> congestion_probes;
  /// Which of the latest round trips were late.
  std::bitset<16> late_echoes;
  /// The observed time of the unanswered LinkPool::probe_link.
  std::optional<Instant> probe_time;
};

}  // namespace tracksplit
