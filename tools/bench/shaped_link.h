#pragma once

#include "browser_client/forwarding_runtime.h"

namespace tracksplit::bench {

/// A viewer's download link, whose rate all its connections share. It needs no privileges: each socket has a
/// receive window of a few segments, so TCP acknowledges only about what the link has read. It loses no
/// packets, and does not support TLS.
class ShapedLink final : public ForwardingRuntime {
 public:
  /// The link takes each of `rates_kbps` for `step_duration`, in a cycle. It counts its connections in
  /// `connection_count`.
  ShapedLink(Runtime& runtime, std::vector<double> rates_kbps, Duration step_duration, Instant start_time,
             uint64_t& connection_count)
      : ForwardingRuntime(runtime),
        rates_kbps_(std::move(rates_kbps)),
        step_duration_(step_duration),
        start_time_(start_time),
        connection_count_(connection_count) {}

  std::unique_ptr<Connection> connect(const std::string& address) override;

  /// The bytes that the link can have delivered by now.
  size_t get_available_size() const;
  void consume_bytes(size_t size);

 private:
  double get_byte_rate() const;
  Instant get_idle_start() const;

  const std::vector<double> rates_kbps_;
  const Duration step_duration_;
  const Instant start_time_;
  uint64_t& connection_count_;
  /// When the consumed bytes had passed the link.
  Instant busy_end_;
};

}  // namespace tracksplit::bench
