#include "simulation/simulated_runtime.h"

#include <ctime>

#include "base/core/check.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

/// EventLoop cannot tell the start of a pause from an idle wait, so this much of a pause may be observed.
constexpr Duration max_observed_pause = 45ms;
constexpr int64_t million = 1'000'000;

std::chrono::nanoseconds read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

/// A timer that also wakes its host when it is started from outside that host's iteration.
class SimulatedRuntime::WakingTimer final : public Timer {
 public:
  WakingTimer(SimulatedRuntime& host, std::function<void()> on_expiry)
      : host_(host), timer_(host.timers_.create_timer(std::move(on_expiry))) {}

  void start_at(Instant deadline) override {
    timer_->start_at(deadline);
    host_.schedule_iteration_at(deadline);
  }
  void cancel() override { timer_->cancel(); }
  bool is_running() const override { return timer_->is_running(); }

 private:
  SimulatedRuntime& host_;
  std::unique_ptr<Timer> timer_;
};

SimulatedRuntime::SimulatedRuntime(Simulation& simulation, std::string name, HostOptions options)
    : simulation_(simulation),
      name_(std::move(name)),
      options_(options),
      random_(simulation.get_random().generate()),
      clock_origin_(random_.draw_duration(1min, 1000h)) {}

void SimulatedRuntime::crash() {
  discard_process_state();
  simulation_.get_network().abort_connections(*this);
}

void SimulatedRuntime::cut_power() {
  has_power_ = false;
  crash();
}

void SimulatedRuntime::restore_power() {
  has_power_ = true;
  simulation_.get_network().retry_blocked_streams();
}

void SimulatedRuntime::discard_process_state() {
  TRACKSPLIT_CHECK(!is_iterating_);
  is_paused_ = false;
  std::exchange(tasks_, {});
  flush_tasks_.clear();
}

void SimulatedRuntime::pause() {
  if (!std::exchange(is_paused_, true)) pause_time_ = now();
}

void SimulatedRuntime::resume() {
  if (!std::exchange(is_paused_, false)) return;
  stalled_time_ += std::max(now() - pause_time_ - random_.draw_duration(0us, max_observed_pause), 0us);
  schedule_iteration({});
}

Instant SimulatedRuntime::now() const {
  const Duration time = simulation_.get_time();
  return clock_origin_ + time + time * options_.clock_drift_ppm / million;
}

std::unique_ptr<Connection> SimulatedRuntime::connect(const std::string& address) {
  return simulation_.get_network().connect(*this, address);
}

std::unique_ptr<Listener> SimulatedRuntime::listen(const std::string& address, AcceptHandler on_accept) {
  return simulation_.get_network().listen(*this, address, std::move(on_accept));
}

std::unique_ptr<Timer> SimulatedRuntime::create_timer(std::function<void()> on_expiry) {
  return std::make_unique<WakingTimer>(*this, std::move(on_expiry));
}

void SimulatedRuntime::post(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  schedule_iteration(random_.draw_duration(0us, options_.max_wake_delay));
}

void SimulatedRuntime::post_flush(std::function<void()> task) {
  flush_tasks_.push_back(std::move(task));
  schedule_iteration({});
}

void SimulatedRuntime::schedule_iteration(Duration delay) {
  const Duration time = simulation_.get_time() + delay;
  if (is_iterating_ || is_paused_ || time >= wake_time_) return;
  wake_time_ = time;
  simulation_.schedule(delay, [this] {
    if (wake_time_ == simulation_.get_time()) run_iteration();
  });
}

void SimulatedRuntime::schedule_iteration_at(Instant deadline) {
  if (is_iterating_) return;
  const Instant current_time = now();
  if (deadline <= current_time) return schedule_iteration({});
  const Duration local_delay = std::min<Duration>(deadline - current_time, 1h);
  schedule_iteration(std::max(local_delay * million / (million + options_.clock_drift_ppm), 1us));
}

void SimulatedRuntime::run_iteration() {
  wake_time_ = Duration::max();
  if (is_paused_) return;
  if (measures_cpu_time_) cpu_time_ -= read_thread_cpu_time();
  is_iterating_ = true;
  simulation_.running_host_ = this;

  running_tasks_.swap(tasks_);
  for (const auto& task : running_tasks_) task();
  running_tasks_.clear();
  timers_.run_expired(now());
  running_tasks_.swap(flush_tasks_);
  for (const auto& task : running_tasks_) task();
  running_tasks_.clear();

  simulation_.running_host_ = nullptr;
  is_iterating_ = false;
  if (measures_cpu_time_) cpu_time_ += read_thread_cpu_time();
  if (!tasks_.empty()) schedule_iteration(1us);
  if (const auto deadline = timers_.get_next_deadline()) schedule_iteration_at(*deadline);
}

}  // namespace tracksplit
