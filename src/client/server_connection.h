#pragma once

#include "base/core/timing.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// A retransmission timeout behind the queue of a full link.
inline constexpr Duration full_link_allowance = 1s;

/// One connection of a client, and the detection of its server's silence.
class ServerConnection {
 public:
  /// Each handler may destroy this object.
  struct Handlers {
    std::function<void(ServerConnection&, const Frame&)> on_frame;
    /// Once per silence, well before the idle timeout.
    std::function<void(ServerConnection&)> on_suspicion;
    /// Once, if the host has not accepted the TCP connection by the connect timeout. Nothing has been sent.
    std::function<void(ServerConnection&)> on_slow_connect;
    std::function<void(ServerConnection&, const std::string& reason, bool is_timeout)> on_failure;
  };

  struct Timeouts {
    /// That of a healthy server.
    Duration max_silence;
    /// Until on_suspicion before the acceptance, plus the jitter of earlier connections.
    Duration answer_timeout;
    /// Bounds the wait for on_suspicion, whatever the jitter.
    Duration max_suspicion_timeout;
    /// Until on_failure.
    Duration idle_timeout;
  };

  /// `jitter` is shared by the connections of one client.
  ServerConnection(Runtime& runtime, std::string address, const Timeouts& timeouts, JitterEstimator& jitter,
                   const Handlers& handlers);
  ~ServerConnection();
  ServerConnection(const ServerConnection&) = delete;
  ServerConnection& operator=(const ServerConnection&) = delete;

  template <class Message>
  void send(const Message& message) {
    connection_->send(message);
  }
  /// `extra_silence` extends both timeouts.
  void mark_accepted(Duration extra_silence);
  /// Extends both timeouts until the next call.
  void set_lag_allowance(Duration allowance);
  void start_connect_timeout(Duration timeout);
  /// Also suspends the timeouts.
  void set_reading_paused(bool is_paused);

  const std::string& get_address() const { return address_; }
  bool is_suspected() const { return is_suspected_; }
  /// Without queueing. Call it once a frame has arrived.
  Duration estimate_round_trip() const;

 private:
  void handle_frame(const Frame& frame);
  void record_silence();
  Duration get_suspicion_timeout() const;
  void restart_silence();
  void check_silence();

  Runtime& runtime_;
  std::string address_;
  Duration max_silence_;
  Duration answer_timeout_;
  Duration max_suspicion_timeout_;
  Duration idle_timeout_;
  /// From the latest ServerBusy.
  Duration busy_silence_{};
  Duration lag_allowance_{};
  /// Keeps the clients of one server from reacting in the same instant.
  Duration random_delay_;
  JitterEstimator& jitter_;
  /// The jitter that is assumed from the length of the path. `jitter_` misses most of it, because it measures
  /// only silences above `max_silence_`, and a server usually sends well before that.
  std::optional<Duration> path_jitter_;
  const Handlers& handlers_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> connect_timer_;
  const Instant start_time_ = runtime_.get_observed_time();
  /// Until the first frame, which takes at least two round trips.
  Duration handshake_time_{};
  bool is_accepted_ = false;
  bool is_suspected_ = false;

  Instant last_progress_time_;
  /// The receive time of the last complete frame.
  Instant last_frame_time_ = Instant::max();
  /// In observed time.
  Instant silence_start_;
  /// now() less the observed time, at the last check.
  Duration stall_total_{};
};

}  // namespace tracksplit
