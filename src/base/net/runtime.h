#pragma once

// Everything that a role may ask of the outside world. EventLoop implements it with sockets and the system
// clock, and the simulator with a seeded schedule, so both run the same role code. One Runtime belongs to one
// thread. Callbacks never run inside the call that registers them, and any object here may be destroyed from
// any callback, its own included.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/net/certificate_names.h"
#include "base/net/delivery_status.h"
#include "base/net/shared_frames.h"
#include "base/net/transport_options.h"
#include "base/wire/frame.h"

namespace tracksplit {

enum class ConnectionPhase : uint8_t {
  /// The host name is being resolved, or the host has not accepted the TCP connection yet.
  connecting,
  /// The host has accepted it, which its kernel does even for a paused process. TLS is not established yet.
  handshaking,
  open,
  closed,
};

/// A server refuses a TLS handshake, by closing the connection, if it cannot start it within about this time.
/// So a client that abandons a handshake sooner after its last progress may abandon a healthy server.
inline constexpr Duration max_handshake_queue_time = std::chrono::milliseconds(500);

/// A framed, ordered byte stream. Destroying it closes it after a bounded attempt to deliver queued output.
class Connection {
 public:
  struct Handlers {
    /// If it throws ProtocolError, the peer gets an Error with that text and the connection closes.
    std::function<void(const Frame&)> on_frame;
    /// The last callback. It also reports a failed connect.
    std::function<void(const std::string& reason)> on_close;
  };

  virtual ~Connection() = default;

  void set_handlers(Handlers handlers) {
    handlers_ = std::move(handlers);
    ++handlers_version_;
  }
  /// A larger incoming frame is refused from its header alone.
  void set_max_body_size(size_t size) { max_body_size_ = size; }

  /// From now on, on_frame receives the input as it arrives, in frames of type zero.
  void disable_input_framing() { is_input_framed_ = false; }

  /// Queues `message`; all output of one loop iteration leaves in one write. The caller bounds the queue.
  template <class Message>
  void send(const Message& message) {
    write_frame(output_, message);
    schedule_flush();
  }
  /// Queues bytes that are already framed, without copying them.
  void send_encoded(const Bytes& bytes) {
    output_.append_shared(bytes);
    schedule_flush();
  }
  /// Like send_encoded, but cheaper when many connections send the same `frames` one after another.
  /// get_queued_size may not count them before the end of the iteration.
  virtual void send_shared(const SharedFramesPointer& frames) {
    for (const Bytes& slice : frames->slices) send_encoded(slice);
  }
  size_t get_queued_size() const { return output_.size(); }
  /// Empty unless the transport is TCP. It costs one or two system calls.
  virtual std::optional<DeliveryStatus> get_delivery_status() const { return std::nullopt; }

  /// While paused, no frame is delivered and the peer eventually blocks.
  virtual void set_reading_paused(bool is_paused) = 0;
  /// For input that comes in bursts more than 200 ms apart, whose segments TCP would otherwise acknowledge
  /// one by one.
  virtual void delay_acknowledgements() {}
  /// Lowers TCP's minimum of 200 ms, where the kernel allows that. Call it once the connection is open.
  virtual void set_min_retransmission_timeout(Duration /*timeout*/) {}
  /// "host:port" of the other end, or empty if it is unknown.
  virtual std::string get_remote_address() const { return ""; }
  /// When the last byte arrived, even of an incomplete frame; the creation time before that.
  virtual Instant get_last_receive_time() const = 0;
  virtual ConnectionPhase get_phase() const { return ConnectionPhase::open; }
  /// Like get_last_receive_time, but each step of connecting counts too. It is now() while the handshake
  /// waits for this process's own threads. Timeouts of an attempt count from here, not from its start.
  virtual Instant get_last_progress_time() const { return get_last_receive_time(); }
  /// Complete once a frame has arrived.
  virtual CertificateNames get_certificate_names() const { return {}; }

 protected:
  virtual void schedule_flush() = 0;

  Handlers handlers_;
  uint32_t handlers_version_ = 0;
  bool is_input_framed_ = true;
  ByteQueue output_;
  size_t max_body_size_ = max_frame_body_size;
};

/// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  /// "host:port" with the port that was actually bound.
  virtual std::string get_address() const = 0;
  /// For the connections that it accepts from now on; only TCP has such options.
  virtual void set_transport_options(const TransportOptions& /*options*/) {}
};

/// A restartable one-shot timer. Destroying it cancels it.
class Timer {
 public:
  virtual ~Timer() = default;
  /// Replaces any earlier deadline.
  virtual void start_at(Instant deadline) = 0;
  virtual void cancel() = 0;
  virtual bool is_running() const = 0;
};

/// Simultaneous readings of a node's two clocks.
struct ClockSample {
  Instant monotonic_time;
  /// The wall clock, which may be wrong and may step.
  Duration unix_time{};
};

class Runtime {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Runtime() = default;

  /// The time at which the current loop iteration started.
  virtual Instant now() const = 0;
  /// Like now(), but it does not advance while this loop is stalled (paused, swapped out or blocked). Failure
  /// timeouts use it, so that a pause of this node is never taken for the silence of a peer.
  virtual Instant get_observed_time() const = 0;
  /// Reads the clocks at this moment. A message may have arrived after now(), but not after this reading.
  virtual ClockSample read_clocks() const { return {now(), now().time_since_epoch()}; }
  virtual uint64_t generate_random() = 0;
  /// Recent share of time that this loop was busy, from 0 to 1.
  virtual float get_utilization() const = 0;
  /// The load signal: the recent mean age of the oldest input that the loop has not served, whether the loop
  /// was working, throttled or descheduled. A busy loop fills its core with small batches long before it is
  /// overloaded, so only this shows that it falls behind.
  virtual Duration get_lag() const = 0;
  /// The sum of the wake-ups and iterations that were over 10 ms late because the thread did not run.
  virtual Duration get_paused_time() const { return {}; }
  /// The loop has work nearly all the time, but gets much less than a core. Unlike a lag, this shows that the
  /// supply of CPU time has fallen, not that demand has risen. A single pause does not set it.
  virtual bool is_starved() const { return false; }
  /// Runs `handler` repeatedly during an iteration that is long enough to delay heartbeats, and flushes
  /// output after it. It may only send. Simulated iterations take no time.
  virtual void set_overrun_handler(const std::function<void()>& /*handler*/) {}
  /// Runs that handler if it is due. A callback that can take long calls it between its steps.
  virtual void check_overrun() {}
  /// The overrun handler has run recently, or the loop is starved.
  virtual bool is_overrunning() const { return false; }
  /// A JSON object with the resource usage of this process, for status replies.
  virtual std::string get_process_status() const { return "{}"; }

  /// Messages may be sent at once; they leave when the connection is established.
  virtual std::unique_ptr<Connection> connect(const std::string& address) = 0;
  /// A hint that connect() may follow, and must not depend on a name server then.
  virtual void prefetch_address(const std::string& /*address*/) {}
  /// Throws std::system_error if `address` cannot be bound.
  virtual std::unique_ptr<Listener> listen(const std::string& address, AcceptHandler on_accept) = 0;
  /// Like listen, for publishers and viewers, who have no node credentials.
  virtual std::unique_ptr<Listener> listen_for_clients(const std::string& address, AcceptHandler on_accept) {
    return listen(address, std::move(on_accept));
  }

  /// A timer whose deadline is not after now() runs in this iteration, after input and before output is
  /// flushed; roles batch their work with that.
  virtual std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry) = 0;
  /// Runs `task` on this runtime's thread. The only method that other threads may call.
  virtual void post(std::function<void()> task) = 0;
};

/// Calls `on_tick` every `interval` until it is destroyed. Missed ticks are not repeated.
class PeriodicTimer {
 public:
  PeriodicTimer(Runtime& runtime, Duration interval, std::function<void()> on_tick)
      : timer_(runtime.create_timer([this, &runtime, interval, on_tick = std::move(on_tick)] {
          timer_->start_at(runtime.now() + interval);
          on_tick();
        })) {
    timer_->start_at(runtime.now() + interval);
  }
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

 private:
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
