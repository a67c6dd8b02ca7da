#include "simulation/simulated_runtime.h"

#include <ctime>

#include "base/core/check.h"
#include "base/core/timing.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

/// EventLoop cannot tell the start of a pause from an idle wait, so this much of a pause may be observed.
constexpr Duration max_observed_pause = 45ms;
/// Within an iteration, callbacks may run this long before the CPU would reach them.
constexpr Duration max_step_lead = 1ms;
/// As in EventLoop.
constexpr Duration stall_threshold = default_timing.get_min_jitter();
constexpr Duration max_busy_time = default_timing.silence_timeout * 3 / 5;
constexpr Duration min_pause = 2 * max_busy_time;
constexpr Duration max_wait_time = 25ms;
constexpr Duration probe_wait_time = 2ms;
constexpr Duration probe_duration = default_timing.get_stall_timeout();
constexpr Duration batch_interval = 500us;
constexpr float min_batch_utilization = 0.1F;
constexpr size_t min_read_limit = 128 * 1024;
constexpr size_t max_read_limit = 1024 * 1024;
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
      clock_origin_(random_.draw_duration(1min, 1000h)) {
  if (has_cpu_costs()) read_limit_ = max_read_limit;
  reset_meter();
}

void SimulatedRuntime::reset_meter() {
  meter_.emplace(read_clock(),
                 [this, earlier_time = cpu_.get_used_time()] { return cpu_.get_used_time() - earlier_time; });
}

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
  phase_ = Phase::idle;
  ready_time_ = Instant::max();
  reset_meter();
  std::exchange(running_tasks_, {});
  std::exchange(tasks_, {});
  flush_tasks_.clear();
}

void SimulatedRuntime::pause() {
  if (std::exchange(is_paused_, true)) return;
  pause_time_ = read_clock();
  ready_time_ = std::min(ready_time_, pause_time_);
}

void SimulatedRuntime::resume() {
  if (!std::exchange(is_paused_, false)) return;
  const Duration duration = read_clock() - pause_time_;
  // finish_iteration accounts for a pause within an iteration.
  if (phase_ == Phase::idle)
    stalled_time_ += std::max(duration - random_.draw_duration(0us, max_observed_pause), 0us);
  if (duration > min_pause) meter_->add_pause();
  schedule_iteration({});
}

void SimulatedRuntime::set_cpu_quota(std::optional<CpuQuota> quota) {
  TRACKSPLIT_CHECK(has_cpu_costs());
  cpu_.set_quota(simulation_.get_time(), quota);
}

void SimulatedRuntime::charge_cpu_time(CpuTime CpuCosts::*operation, double count) {
  if (options_.cpu_costs)
    cpu_.add_work(simulation_.get_time(),
                  std::chrono::round<CpuTime>((*options_.cpu_costs).*operation * count));
}

std::optional<Duration> SimulatedRuntime::start_handshake(bool has_peer_closed) {
  const Duration time = simulation_.get_time();
  SimulatedCpu& cpu = options_.has_handshake_thread ? handshake_cpu_ : cpu_;
  if (options_.has_handshake_thread &&
      (has_peer_closed || cpu.get_end_time() - time > max_handshake_queue_time))
    return std::nullopt;
  cpu.add_work(time, options_.handshake_time);
  return cpu.get_end_time() - time;
}

Instant SimulatedRuntime::now() const { return phase_ == Phase::idle ? read_clock() : iteration_start_time_; }

Instant SimulatedRuntime::read_clock() const {
  const Duration time = simulation_.get_time();
  return clock_origin_ + time + time * options_.clock_drift_ppm / million;
}

std::string SimulatedRuntime::get_process_status() const {
  return has_cpu_costs() ? R"({"cpu_us":)" + std::to_string(cpu_.get_used_time().count()) + "}" : "{}";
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
  ready_time_ = std::min(ready_time_, read_clock() + delay);
  if (has_cpu_costs()) {
    delay = std::max(delay, cpu_.get_end_time() - simulation_.get_time());
    if (phase_ == Phase::idle && meter_->get_utilization() >= min_batch_utilization)
      delay = std::max(delay, iteration_start_time_ + batch_interval - read_clock());
  }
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
  is_iterating_ = true;
  simulation_.running_host_ = this;

  // The quota may have stopped the process while it was idle.
  cpu_.add_work(simulation_.get_time(), {});
  bool is_finished = false;
  while (!is_finished &&
         cpu_.get_end_time() <= simulation_.get_time() + (phase_ == Phase::input ? max_step_lead : 0us)) {
    measures_cpu_time_ ? measure_step() : run_step();
    is_finished = phase_ == Phase::idle;
  }

  simulation_.running_host_ = nullptr;
  is_iterating_ = false;
  if (!is_finished || !flush_tasks_.empty()) return schedule_iteration({});
  if (!tasks_.empty()) schedule_iteration(1us);
  if (const auto deadline = timers_.get_next_deadline()) schedule_iteration_at(*deadline);
}

void SimulatedRuntime::measure_step() {
  const CpuTime start_time = read_thread_cpu_time();
  run_step();
  const CpuTime cost = read_thread_cpu_time() - start_time;
  cpu_time_ += cost;
  if (has_cpu_costs()) cpu_.add_work(simulation_.get_time(), cost);
}

void SimulatedRuntime::run_step() {
  switch (phase_) {
    case Phase::idle:
      return start_iteration();
    case Phase::input:
      run_overrun_handler();
      if (next_task_index_ < running_tasks_.size()) return running_tasks_[next_task_index_++]();
      running_tasks_.clear();
      timers_.run_expired(now());
      phase_ = Phase::output;
      return;
    case Phase::output:
      flush_output();
      phase_ = Phase::end;
      return;
    case Phase::end:
      return finish_iteration();
  }
}

void SimulatedRuntime::start_iteration() {
  phase_ = Phase::input;
  iteration_start_time_ = read_clock();
  record_lateness();
  overrun_time_ = iteration_start_time_ + 2 * stall_threshold;
  has_unread_input_ = false;
  running_tasks_.swap(tasks_);
  next_task_index_ = 0;
  charge_cpu_time(&CpuCosts::iteration);
}

void SimulatedRuntime::record_lateness() {
  const Duration lateness = iteration_start_time_ - std::max(ready_time_, wait_end_time_);
  if (lateness < probe_wait_time) return;
  meter_->add_late_wakeup(lateness);
  probe_end_time_ = iteration_start_time_ + probe_duration;
}

void SimulatedRuntime::finish_iteration() {
  phase_ = Phase::idle;
  ready_time_ = Instant::max();
  const Instant end_time = read_clock();
  wait_end_time_ = std::min(end_time + (end_time < probe_end_time_ ? probe_wait_time : max_wait_time),
                            timers_.get_next_deadline().value_or(Instant::max()));
  if (!has_cpu_costs()) return;
  const Duration busy_time = end_time - iteration_start_time_;
  stalled_time_ += std::max(busy_time - stall_threshold, 0us);
  meter_->add_iteration(iteration_start_time_, end_time, has_unread_input_);
  utilization_ = meter_->get_utilization();
  lag_ = meter_->get_lag();
  if (busy_time > max_busy_time) read_limit_ = std::max(read_limit_ / 2, min_read_limit);
  if (busy_time < max_busy_time / 2) read_limit_ = std::min(read_limit_ * 2, max_read_limit);
}

void SimulatedRuntime::run_overrun_handler() {
  if (!has_cpu_costs() || !on_overrun_ || read_clock() < overrun_time_) return;
  overrun_end_time_ = get_observed_time() + max_busy_time;
  on_overrun_();
  flush_output();
  overrun_time_ = read_clock() + max_busy_time;
}

void SimulatedRuntime::flush_output() {
  running_flush_tasks_.swap(flush_tasks_);
  for (const auto& task : running_flush_tasks_) task();
  running_flush_tasks_.clear();
}

}  // namespace tracksplit
