#pragma once

#include "adapters/links/network_meter.h"

namespace tracksplit {

/// Sends the heartbeats of a node's links, and judges the silence of their peers.
///
/// Most links of a large cluster carry no channel. Each end of such a link announces that it is idle, and
/// then sends a tenth of the heartbeats. Its failure is still detected quickly whenever it matters:
///   - Work that is sent to an idle peer must be answered within the usual timeouts.
///   - Nodes often fail together, and their work moves to idle links. So the failure of a busy link probes
///   all
///     idle ones, which must answer likewise.
class FailureDetector {
 public:
  enum class Verdict : uint8_t { responsive, suspected, failed, disconnected };
  struct Judgement {
    Verdict verdict = Verdict::responsive;
    /// Until the verdict may get worse.
    Duration delay = Duration::max();
  };

  FailureDetector(Runtime& runtime, NetworkMeter& network, const Timing& timing)
      : runtime_(runtime), network_(network), timing_(timing) {}

  /// Returns the time until the next heartbeat is due.
  Duration send_heartbeat_if_due(ManagedLink& link) const;
  /// Some bytes have arrived at the observed time `arrival_time`.
  void record_arrival(ManagedLink& link, Instant arrival_time);
  /// Follows record_arrival for each complete frame.
  void record_message(ManagedLink& link, MessageType type) const;
  Judgement judge_silence(const ManagedLink& link) const;
  /// Call it when `link` becomes suspected at either end, or closes.
  void record_trouble(const ManagedLink& link) { is_probe_due_ |= !link.is_peer_idle_; }
  bool is_probe_due() const { return is_probe_due_ && runtime_.now() >= next_probe_time_; }
  void probe_idle_links(std::span<ManagedLink* const> links);

 private:
  /// A stalled channel sends no work either, and needs a quick detection of the next failure.
  Duration get_idle_timeout() const { return 2 * timing_.get_operation_timeout(); }
  /// Added to the heartbeat interval and the timeouts of an idle peer.
  Duration get_idle_allowance() const { return 2 * timing_.silence_timeout; }
  /// On the scale of a busy link, whose next message is due at the heartbeat interval.
  Duration measure_silence(const ManagedLink& link, Instant observed_time) const;

  Runtime& runtime_;
  NetworkMeter& network_;
  const Timing timing_;
  bool is_probe_due_ = false;
  Instant next_probe_time_;
};

}  // namespace tracksplit
