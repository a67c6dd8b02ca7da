#pragma once

#include "base/net/core_claim.h"
#include "base/net/runtime.h"

namespace tracksplit {

class Poller;
class TlsContext;
class UniqueDescriptor;
struct AcceptedSocket;

struct EventLoopOptions {
  /// While at least `min_batch_event_count` events arrive in this time, iterations start at most this often,
  /// so that each wake-up and system call carries more messages. It adds up to this much delay per hop; see
  /// journal/convoys.md.
  Duration batch_interval{};
  /// With fewer, the sleep and the wait after it would cost about as many wake-ups as they save.
  uint32_t min_batch_event_count = 2;
  /// Sleeps for `batch_interval` instead of ever blocking in epoll, so that no sender on this machine pays
  /// for waking the loop. Off because it never idles; it is for load generators (journal/edge-send-path.md).
  bool is_polling = false;
  /// The threads, this loop's included, that share an iteration's writes when there are hundreds of them.
  size_t write_thread_count = 1;
  /// The thread count with which `client_port_tls` is to be created.
  size_t handshake_thread_count = 1;
  /// Between two events, a background loop yields its core to the foreground loops of the process.
  CorePriority priority = CorePriority::none;
  /// A pause inside a wait looks like idle time until the wait is overdue, so waits are kept short.
  Duration max_wait_time = 25ms;
  /// How long a closed connection may take to deliver its remaining output.
  Duration linger_timeout = 5s;
  /// For the incomplete messages of all connections of one listener.
  size_t max_incomplete_size = 2 * max_frame_body_size;
  /// For connect and listen; null is plaintext.
  std::shared_ptr<const TlsContext> tls;
  /// For listen_for_clients; null is plaintext.
  std::shared_ptr<const TlsContext> client_port_tls;
};

/// The Runtime of a real process: epoll, TCP and the monotonic clock. Each iteration reads input and runs
/// posted tasks, then runs expired timers, then writes once to each connection that has new output.
/// The loop must outlive its connections, listeners and timers.
class EventLoop final : public Runtime {
 public:
  using AcceptedSocketHandler = std::function<void(AcceptedSocket)>;

  explicit EventLoop(const EventLoopOptions& options = {});
  ~EventLoop() override;

  /// Runs until stop(), and may then be called again.
  void run();
  /// Ends the current or next run() after its current iteration. Any thread may call it.
  void stop();
  /// Runs `callback` on this loop for each delivery of the signal to the process.
  void on_signal(int signal_number, std::function<void()> callback);
  /// For descriptors that do not carry frames (net/poller.h).
  Poller& get_poller();
  const EventLoopOptions& get_options() const;
  std::unique_ptr<Connection> adopt_socket(AcceptedSocket accepted);
  /// Passes `socket` to the handshake pool of `tls`, which closes it unless the handshake succeeds.
  /// `on_established` runs on this loop, but any thread may destroy it, so it should own nothing.
  void accept_tls(UniqueDescriptor socket, const TlsContext& tls, AcceptedSocketHandler on_established);

  /// Outside run(), both clocks are read at the time of the call.
  Instant now() const override;
  ClockSample read_clocks() const override;
  Instant get_observed_time() const override;
  uint64_t generate_random() override;
  float get_utilization() const override;
  Duration get_lag() const override;
  Duration get_paused_time() const override;
  bool is_starved() const override;
  void set_overrun_handler(const std::function<void()>& handler) override;
  void check_overrun() override;
  bool is_overrunning() const override;
  std::string get_process_status() const override;
  std::unique_ptr<Connection> connect(const std::string& address) override;
  void prefetch_address(const std::string& address) override;
  std::unique_ptr<Listener> listen(const std::string& address, AcceptHandler on_accept) override;
  std::unique_ptr<Listener> listen_for_clients(const std::string& address, AcceptHandler on_accept) override;
  std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry) override;
  void post(std::function<void()> task) override;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
