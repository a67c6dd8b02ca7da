#include "base/net/event_loop.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/core/process_usage.h"
#include "base/core/time_slice.h"
#include "base/core/timing.h"
#include "base/net/batch_pacer.h"
#include "base/net/handshake_pool.h"
#include "base/net/loop_meter.h"
#include "base/net/monotonic_clock.h"
#include "base/net/signal_router.h"
#include "base/net/tcp_connection.h"
#include "base/net/tcp_listener.h"
#include "base/net/timer_queue.h"

namespace tracksplit {
namespace {

/// The time beyond its wait that an iteration may take before the excess counts as a stall.
constexpr Duration stall_threshold = default_timing.get_min_jitter();
/// Just below the default heartbeat interval.
constexpr Duration overrun_interval = 2 * stall_threshold;
/// An overloaded loop reads less per iteration, so that it still sends heartbeats and load reports.
constexpr Duration max_busy_time = default_timing.silence_timeout * 3 / 5;
/// No CPU quota stops a thread for this long.
constexpr Duration min_pause = 2 * max_busy_time;
/// A throttled or descheduled thread looks idle until its wait is overdue. So for a while after a wake-up
/// that was late by this much, the wait that follows each input is only this long.
constexpr Duration probe_wait_time = 2ms;
constexpr Duration probe_duration = default_timing.get_stall_timeout();
/// Less per connection would starve the input by itself.
constexpr size_t min_read_limit = 128 * 1024;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

/// Returns a JSON member with a leading comma, or nothing without TLS.
std::string format_handshake_counts(std::string_view name, const TlsContext* tls) {
  if (tls == nullptr) return "";
  const HandshakeCounts& counts = tls->get_handshake_pool().get_counts();
  return fmt::format(R"(,"{}":{{"full_count":{},"resumed_count":{},"refused_count":{},"skipped_count":{}}})",
                     name, counts.full_count.load(), counts.resumed_count.load(), counts.refused_count.load(),
                     counts.skipped_count.load());
}

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct EventLoop::Impl {
  Impl(EventLoop& loop, const EventLoopOptions& loop_options)
      : options(loop_options),
        tcp{loop,
            poller,
            tasks,
            Resolver(tasks),
            LingeringSockets(loop, poller, options.linger_timeout),
            ForkJoinPool(options.write_thread_count, options.priority)} {
    poller.add(tasks->get_descriptor(), EPOLLIN, [this](uint32_t) { tasks->run_tasks(); });
    tcp.on_read = [this] { update_time_after_pause(); };
  }

  void run_iteration() {
    Instant idle_start = read_monotonic_clock();
    record_busy_time(idle_start);
    Instant wake_time = idle_start + options.max_wait_time;
    if (const auto deadline = timers.get_next_deadline()) wake_time = std::min(wake_time, *deadline);

    if (has_had_events && idle_start < probe_end_time)
      wake_time = std::min(wake_time, idle_start + probe_wait_time);

    Duration planned_wait{};
    const Duration batch_wait = iteration_start + pacer.get_interval() - idle_start;
    if (batch_wait > 0us && !tcp.has_unread_input) {
      std::this_thread::sleep_for(batch_wait);
      planned_wait = batch_wait;
      idle_start += batch_wait;
    }
    const Duration timeout = options.is_polling ? 0us : std::max(wake_time, idle_start) - idle_start;
    tcp.has_unread_input = poller.wait(timeout);
    has_had_events = poller.get_ready_count() != 0;
    const CoreClaim core(options.priority);
    core.yield_to_foreground();
    advance_clocks(planned_wait + timeout);
    record_lateness(now - (idle_start + timeout));
    // Without a ready descriptor, the event is a timer.
    pacer.add_events(now, std::max<size_t>(poller.get_ready_count(), 1));

    overrun_time = now + overrun_interval;
    poller.dispatch_events([&] {
      check_overrun();
      core.yield_to_foreground();
    });
    timers.run_expired(iteration_start);
    check_overrun();
    tcp.flush_connections();
  }

  void check_overrun() {
    if (!on_overrun || read_monotonic_clock() < overrun_time) return;
    if (read_monotonic_clock() - overrun_time > min_pause) meter.add_pause();
    overrun_end_time = observed_time + max_busy_time;
    on_overrun();
    tcp.flush_connections();
    overrun_time = read_monotonic_clock() + max_busy_time;
  }

  std::unique_ptr<Listener> listen(const std::string& address, AcceptHandler on_accept,
                                   const TlsContext* tls) {
    const auto budget = std::make_shared<AssemblyBudget>(options.max_incomplete_size);
    const auto adopt = std::make_shared<AcceptedSocketHandler>(
        [this, on_accept = std::move(on_accept), budget](AcceptedSocket accepted) {
          on_accept(std::make_unique<TcpConnection>(tcp, std::move(accepted), budget));
        });
    return std::make_unique<TcpListener>(
        tcp.runtime, poller, address, [this, tls, adopt](UniqueDescriptor socket) {
          if (tls == nullptr) return (*adopt)({std::move(socket)});
          accept_tls(std::move(socket), *tls, [weak_adopt = std::weak_ptr(adopt)](AcceptedSocket accepted) {
            if (const auto handler = weak_adopt.lock()) (*handler)(std::move(accepted));
          });
        });
  }

  void accept_tls(UniqueDescriptor socket, const TlsContext& tls,
                  AcceptedSocketHandler on_established) const {
    tls.get_handshake_pool().start_handshake(std::make_shared<Handshake>(
        std::move(socket), "",
        [queue = tasks,
         on_established = std::move(on_established)](const std::shared_ptr<Handshake>& handshake) {
          if (handshake->get_failure_reason().empty())
            queue->post([on_established, handshake] { on_established(handshake->take_connection()); });
        }));
  }

  void advance_clocks(Duration planned_wait) {
    now = last_read_time = read_monotonic_clock();
    const Instant previous = std::exchange(iteration_start, now);
    if (now - std::max(previous, overrun_time) > planned_wait + min_pause) meter.add_pause();
    observed_time += std::min(now - previous, planned_wait + stall_threshold);
  }

  /// Input may have arrived during a pause within this iteration. A delay that counted from the iteration's
  /// start would be too short by that pause.
  void update_time_after_pause() {
    const Instant previous = std::exchange(last_read_time, read_monotonic_clock());
    if (last_read_time - previous > min_pause) now = last_read_time;
  }

  void record_lateness(Duration lateness) {
    if (lateness < probe_wait_time) return;
    meter.add_late_wakeup(lateness);
    probe_end_time = now + probe_duration;
  }

  void record_busy_time(Instant idle_start) {
    const Duration busy_time = idle_start - iteration_start;
    meter.add_iteration(iteration_start, idle_start, tcp.has_unread_input);
    if (busy_time > max_busy_time) tcp.read_limit = std::max(tcp.read_limit / 2, min_read_limit);
    if (busy_time < max_busy_time / 2)
      tcp.read_limit = std::min(tcp.read_limit * 2, TcpContext::max_read_limit);
  }

  const EventLoopOptions options;
  Poller poller;
  TimerQueue timers;
  std::shared_ptr<TaskQueue> tasks = std::make_shared<TaskQueue>();
  TcpContext tcp;
  std::optional<SignalRouter> signals;
  std::mt19937_64 random_generator = create_random_generator();

  std::function<void()> on_overrun;
  Instant overrun_time;
  /// In observed time.
  Instant overrun_end_time;

  Instant probe_end_time;
  bool has_had_events = false;

  bool is_running = false;
  std::atomic<bool> is_stopping = false;
  Instant now = read_monotonic_clock();
  Instant iteration_start = now;
  Instant last_read_time = now;
  Instant observed_time = now;
  LoopMeter meter{now, read_thread_cpu_time};
  BatchPacer pacer{options.batch_interval, options.is_polling ? 0 : options.min_batch_event_count, now};
};

EventLoop::EventLoop(const EventLoopOptions& options) : impl_(std::make_unique<Impl>(*this, options)) {}

// Tasks may own connections and timers, which need a complete loop when they are destroyed.
EventLoop::~EventLoop() { impl_->tasks->discard_tasks(); }

void EventLoop::run() {
  if (impl_->options.priority != CorePriority::background) request_short_time_slices();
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

void EventLoop::accept_tls(UniqueDescriptor socket, const TlsContext& tls,
                           AcceptedSocketHandler on_established) {
  impl_->accept_tls(std::move(socket), tls, std::move(on_established));
}

Instant EventLoop::now() const {
  if (!impl_->is_running) impl_->advance_clocks({});
  return impl_->now;
}

ClockSample EventLoop::read_clocks() const {
  return {read_monotonic_clock(),
          std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch())};
}

Instant EventLoop::get_observed_time() const {
  if (!impl_->is_running) impl_->advance_clocks({});
  return impl_->observed_time;
}

uint64_t EventLoop::generate_random() { return impl_->random_generator(); }

float EventLoop::get_utilization() const { return impl_->meter.get_utilization(); }

Duration EventLoop::get_lag() const { return impl_->meter.get_lag(); }

Duration EventLoop::get_paused_time() const { return impl_->meter.get_paused_time(); }

bool EventLoop::is_starved() const { return impl_->meter.is_starved(); }

void EventLoop::set_overrun_handler(const std::function<void()>& handler) { impl_->on_overrun = handler; }

void EventLoop::check_overrun() { impl_->check_overrun(); }

bool EventLoop::is_overrunning() const {
  return impl_->observed_time < impl_->overrun_end_time || is_starved();
}

std::string EventLoop::get_process_status() const {
  const ProcessUsage usage = read_process_usage(getpid());
  return fmt::format(
      R"({{"cpu_us":{},"rss_bytes":{},"peak_rss_bytes":{},"descriptor_count":{},"unix_time_us":{}{}{}}})",
      usage.cpu_time.count(), usage.rss_bytes, usage.peak_rss_bytes, usage.descriptor_count,
      std::chrono::system_clock::now().time_since_epoch() / 1us,
      format_handshake_counts("peer_handshakes", impl_->options.tls.get()),
      format_handshake_counts("client_handshakes", impl_->options.client_port_tls.get()));
}

std::unique_ptr<Connection> EventLoop::connect(const std::string& address) {
  return std::make_unique<TcpConnection>(impl_->tcp, address, impl_->options.tls.get());
}

void EventLoop::prefetch_address(const std::string& address) {
  try {
    if (!parse_numeric_address(address)) impl_->tcp.resolver.prefetch_address(address);
  } catch (const std::system_error& error) {
    spdlog::debug("cannot resolve address={:?}: {}", address, error.what());
  }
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
