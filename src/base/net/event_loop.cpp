#include "base/net/event_loop.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/core/process_usage.h"
#include "base/net/handshake_pool.h"
#include "base/net/signal_router.h"
#include "base/net/tcp_connection.h"
#include "base/net/tcp_listener.h"
#include "base/net/timer_queue.h"

namespace tracksplit {
namespace {

/// The time beyond its wait that an iteration may take before the excess counts as a stall.
constexpr Duration stall_threshold = 20ms;
/// Just below the default heartbeat interval.
constexpr Duration overrun_interval = 2 * stall_threshold;
constexpr Duration utilization_window = 100ms;
/// One long pause must not look like lasting overload.
constexpr Duration max_lag_sample = 40ms;
/// An overloaded loop reads less per iteration, so that it still sends heartbeats and load reports.
constexpr Duration max_busy_time = 150ms;
constexpr size_t min_read_limit = 128 * 1024;

Instant read_clock() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct EventLoop::Impl {
  Impl(EventLoop& loop, const EventLoopOptions& loop_options)
      : options(loop_options),
        tcp{loop, poller, Resolver(tasks), LingeringSockets(loop, poller, options.linger_timeout),
            ForkJoinPool(options.write_thread_count, options.priority)} {
    poller.add(tasks->get_descriptor(), EPOLLIN, [this](uint32_t) { tasks->run_tasks(); });
  }

  void run_iteration() {
    Instant idle_start = read_clock();
    record_busy_time(idle_start);
    Instant wake_time = idle_start + options.max_wait_time;
    if (const auto deadline = timers.get_next_deadline()) wake_time = std::min(wake_time, *deadline);

    Duration planned_wait{};
    const Duration batch_wait = now + options.batch_interval - idle_start;
    const bool is_batching = options.is_polling || utilization >= options.min_batch_utilization;
    if (batch_wait > 0us && is_batching && !tcp.has_unread_input) {
      std::this_thread::sleep_for(batch_wait);
      planned_wait = batch_wait;
      idle_start += batch_wait;
    }
    const Duration timeout = options.is_polling ? 0us : std::max(wake_time, idle_start) - idle_start;
    tcp.has_unread_input = poller.wait(timeout);
    const CoreClaim core(options.priority);
    core.yield_to_foreground();
    advance_clocks(planned_wait + timeout);

    overrun_time = now + overrun_interval;
    poller.dispatch_events([&] {
      check_overrun();
      core.yield_to_foreground();
    });
    timers.run_expired(now);
    check_overrun();
    tcp.flush_connections();
  }

  void check_overrun() {
    if (!on_overrun || read_clock() < overrun_time) return;
    on_overrun();
    tcp.flush_connections();
    overrun_time = read_clock() + overrun_interval;
  }

  std::unique_ptr<Listener> listen(const std::string& address, AcceptHandler on_accept,
                                   const TlsContext* tls) {
    const auto budget = std::make_shared<AssemblyBudget>(options.max_incomplete_size);
    const auto adopt = std::make_shared<HandshakePool::Handler>(
        [this, on_accept = std::move(on_accept), budget](AcceptedSocket accepted) {
          on_accept(std::make_unique<TcpConnection>(tcp, std::move(accepted), budget));
        });
    return std::make_unique<TcpListener>(
        tcp.runtime, poller, address, [this, tls, adopt](UniqueDescriptor socket) {
          if (tls == nullptr) return (*adopt)({std::move(socket)});
          if (tls == options.client_port_tls.get() && options.handshake_thread_count != 0)
            return handshakes.start_handshake(std::move(socket), *tls, bind_to_loop(adopt));
          (*adopt)({std::move(socket), std::make_unique<TlsSession>(*tls, "")});
        });
  }

  /// Returns a handler for any thread, which runs `handler` on this loop if it still exists.
  HandshakePool::Handler bind_to_loop(const std::weak_ptr<HandshakePool::Handler>& handler) const {
    return [queue = tasks, handler](AcceptedSocket accepted) {
      queue->post([handler, shared = std::make_shared<AcceptedSocket>(std::move(accepted))] {
        if (const auto locked = handler.lock()) (*locked)(std::move(*shared));
      });
    };
  }

  void advance_clocks(Duration planned_wait) {
    const Instant previous = std::exchange(now, read_clock());
    observed_time += std::min(now - previous, planned_wait + stall_threshold);
  }

  void record_busy_time(Instant idle_start) {
    const Duration busy_time = idle_start - now;
    window_busy_time += busy_time;
    // The events that arrive until the loop has read all input wait for half of that time on average.
    backlog_time += busy_time;
    window_wait_sum += busy_time.count() * std::min(backlog_time / 2, max_lag_sample);
    if (!tcp.has_unread_input) backlog_time = {};
    if (busy_time > max_busy_time) tcp.read_limit = std::max(tcp.read_limit / 2, min_read_limit);
    if (busy_time < max_busy_time / 2)
      tcp.read_limit = std::min(tcp.read_limit * 2, TcpContext::max_read_limit);
    const Duration window_length = idle_start - window_start;
    if (window_length < utilization_window) return;
    const float sample =
        static_cast<float>(window_busy_time.count()) / static_cast<float>(window_length.count());
    utilization = utilization + (sample - utilization) / 4;
    lag += (window_wait_sum / window_length.count() - lag) / 4;
    window_start = idle_start;
    window_busy_time = window_wait_sum = {};
  }

  const EventLoopOptions options;
  Poller poller;
  TimerQueue timers;
  std::shared_ptr<TaskQueue> tasks = std::make_shared<TaskQueue>();
  TcpContext tcp;
  HandshakePool handshakes{options.client_port_tls != nullptr ? options.handshake_thread_count : 0};
  std::optional<SignalRouter> signals;
  std::mt19937_64 random_generator = create_random_generator();

  std::function<void()> on_overrun;
  Instant overrun_time;

  bool is_running = false;
  std::atomic<bool> is_stopping = false;
  Instant now = read_clock();
  Instant observed_time = now;
  Instant window_start = now;
  Duration window_busy_time{};
  Duration window_wait_sum{};
  Duration backlog_time{};
  Duration lag{};
  std::atomic<float> utilization = 0;
};

EventLoop::EventLoop(const EventLoopOptions& options) : impl_(std::make_unique<Impl>(*this, options)) {}

// Tasks may own connections and timers, which need a complete loop when they are destroyed.
EventLoop::~EventLoop() { impl_->tasks->discard_tasks(); }

void EventLoop::run() {
  impl_->advance_clocks({});
  impl_->is_running = true;
  impl_->tcp.flush_connections();
  while (!impl_->is_stopping.exchange(false)) impl_->run_iteration();
  impl_->is_running = false;
}

void EventLoop::stop() {
  impl_->is_stopping = true;
  post([] {});
}

void EventLoop::on_signal(int signal_number, std::function<void()> callback) {
  if (!impl_->signals) impl_->signals.emplace(impl_->poller);
  impl_->signals->set_handler(signal_number, std::move(callback));
}

Poller& EventLoop::get_poller() { return impl_->poller; }

const EventLoopOptions& EventLoop::get_options() const { return impl_->options; }

std::unique_ptr<Connection> EventLoop::adopt_socket(AcceptedSocket accepted) {
  return std::make_unique<TcpConnection>(impl_->tcp, std::move(accepted), nullptr);
}

Instant EventLoop::now() const {
  if (!impl_->is_running) impl_->advance_clocks({});
  return impl_->now;
}

Instant EventLoop::get_observed_time() const {
  if (!impl_->is_running) impl_->advance_clocks({});
  return impl_->observed_time;
}

uint64_t EventLoop::generate_random() { return impl_->random_generator(); }

float EventLoop::get_utilization() const { return impl_->utilization; }

Duration EventLoop::get_lag() const { return impl_->lag; }

bool EventLoop::has_unread_input() const { return impl_->tcp.has_unread_input; }

void EventLoop::set_overrun_handler(const std::function<void()>& handler) { impl_->on_overrun = handler; }

std::string EventLoop::get_process_status() const {
  const ProcessUsage usage = read_process_usage(getpid());
  return fmt::format(
      R"({{"cpu_us":{},"rss_bytes":{},"peak_rss_bytes":{},"descriptor_count":{},"unix_time_us":{}}})",
      usage.cpu_time.count(), usage.rss_bytes, usage.peak_rss_bytes, usage.descriptor_count,
      std::chrono::system_clock::now().time_since_epoch() / 1us);
}

std::unique_ptr<Connection> EventLoop::connect(const std::string& address) {
  return std::make_unique<TcpConnection>(impl_->tcp, address, impl_->options.tls.get());
}

std::unique_ptr<Listener> EventLoop::listen(const std::string& address, AcceptHandler on_accept) {
  return impl_->listen(address, std::move(on_accept), impl_->options.tls.get());
}

std::unique_ptr<Listener> EventLoop::listen_for_clients(const std::string& address, AcceptHandler on_accept) {
  return impl_->listen(address, std::move(on_accept), impl_->options.client_port_tls.get());
}

std::unique_ptr<Timer> EventLoop::create_timer(std::function<void()> on_expiry) {
  return impl_->timers.create_timer(std::move(on_expiry));
}

void EventLoop::post(std::function<void()> task) { impl_->tasks->post(std::move(task)); }

}  // namespace tracksplit
