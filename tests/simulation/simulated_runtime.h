#pragma once

#include "base/net/loop_meter.h"
#include "base/net/timer_queue.h"
#include "faults/network_interface.h"
#include "simulation/random.h"
#include "simulation/simulated_cpu.h"

namespace tracksplit {

class Simulation;

struct HostOptions {
  /// How much faster than true time the host's clock runs, in millionths. Every clock has a random origin.
  int64_t clock_drift_ppm = 0;
  /// Input waits a random time up to this for the next iteration, so that iterations see batches.
  Duration max_wake_delay{};
  /// With them, iterations take time and the host measures its load. Without, a test sets the load.
  std::optional<CpuCosts> cpu_costs;
  /// The CPU time of a TLS handshake for each connection that the host accepts; zero is without TLS.
  Duration handshake_time{};
  /// Otherwise handshakes take the time of the event loop, which requires `cpu_costs`, and none is refused.
  bool has_handshake_thread = true;
};

/// One machine with one event loop. It outlives the processes that a test runs on it. Callbacks must not
/// crash or pause their own host.
class SimulatedRuntime final : public Runtime {
 public:
  SimulatedRuntime(Simulation& simulation, std::string name, HostOptions options);

  const std::string& get_name() const { return name_; }

  /// Like SIGKILL: queued output is lost and peers see a reset. The caller then destroys the process's
  /// objects before the simulation continues, and may start a new process.
  void crash();
  /// Like crash(), but peers see only silence until restore_power().
  void cut_power();
  void restore_power();
  bool has_power() const { return has_power_; }
  /// Like SIGSTOP: no callback runs, while the host still accepts connections and buffers input.
  void pause();
  void resume();
  bool is_paused() const { return is_paused_; }
  /// The monotonic clock continues.
  void step_wall_clock(Duration step) { wall_clock_offset_ += step; }
  /// Requires HostOptions::cpu_costs.
  void set_cpu_quota(std::optional<CpuQuota> quota);
  bool has_cpu_quota() const { return cpu_.has_quota(); }
  bool has_cpu_costs() const { return options_.cpu_costs.has_value(); }
  /// Extends the current iteration by `count` times the cost of `operation`.
  void charge_cpu_time(CpuTime CpuCosts::*operation, double count = 1);
  /// Queues the handshake of an accepted connection. Returns the time until it ends, or nothing for a
  /// refusal.
  std::optional<Duration> start_handshake(bool has_peer_closed);
  bool has_tls() const { return options_.handshake_time > 0us; }
  void set_interface_limits(InterfaceLimits limits) { interface_limits_ = limits; }
  const InterfaceLimits& get_interface_limits() const { return interface_limits_; }
  Duration get_charged_cpu_time() const { return cpu_.get_used_time(); }
  /// The bytes that one connection may read in an iteration.
  size_t get_read_limit() const { return read_limit_; }
  void report_unread_input() { has_unread_input_ = true; }
  void set_utilization(float utilization) { utilization_ = utilization; }
  void set_overrunning(bool is_overrunning) { is_overrunning_ = is_overrunning; }
  void set_lag(Duration lag) { lag_ = lag; }
  void start_measuring_cpu_time() { measures_cpu_time_ = true; }
  /// Real processor time of this host's iterations. With HostOptions::cpu_costs it is charged too, so that
  /// the seed no longer determines the run.
  std::chrono::nanoseconds get_cpu_time() const { return cpu_time_; }

  Instant now() const override;
  Instant get_observed_time() const override { return now() - stalled_time_; }
  ClockSample read_clocks() const override {
    return {read_clock(), read_clock().time_since_epoch() + wall_clock_offset_};
  }
  uint64_t generate_random() override { return random_.generate(); }
  bool is_starved() const override { return meter_->is_starved(); }
  void set_overrun_handler(const std::function<void()>& handler) override { on_overrun_ = handler; }
  bool is_overrunning() const override {
    return is_overrunning_ || get_observed_time() < overrun_end_time_ || is_starved();
  }
  float get_utilization() const override { return utilization_; }
  Duration get_lag() const override { return lag_; }
  Duration get_paused_time() const override { return meter_->get_paused_time(); }
  std::string get_process_status() const override;
  std::unique_ptr<Connection> connect(const std::string& address) override;
  /// Port 0 binds a fresh port under this host's name; any other address is bound literally.
  std::unique_ptr<Listener> listen(const std::string& address, AcceptHandler on_accept) override;
  std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry) override;
  /// Unlike EventLoop::post, only for the simulation's thread.
  void post(std::function<void()> task) override;
  /// Runs `task` at the end of the current or next iteration, when output is flushed.
  void post_flush(std::function<void()> task);

 private:
  class WakingTimer;
  enum class Phase : uint8_t { idle, input, output, end };

  void reset_meter();
  void discard_process_state();
  void schedule_iteration(Duration delay);
  void schedule_iteration_at(Instant deadline);
  Instant read_clock() const;
  /// Runs the steps of an iteration until it ends or must wait for the CPU.
  void run_iteration();
  void run_step();
  void measure_step();
  void start_iteration();
  void record_lateness();
  void finish_iteration();
  void run_overrun_handler();
  void flush_output();

  Simulation& simulation_;
  const std::string name_;
  const HostOptions options_;
  Random random_;
  const Instant clock_origin_;
  /// From the monotonic clock, whose random origin thus makes each wall clock wrong by up to 1,000 hours.
  Duration wall_clock_offset_ = std::chrono::years(50);

  TimerQueue timers_;
  std::vector<std::function<void()>> tasks_;
  std::vector<std::function<void()>> running_tasks_;
  size_t next_task_index_ = 0;
  std::vector<std::function<void()>> flush_tasks_;
  std::vector<std::function<void()>> running_flush_tasks_;
  /// True time of the next iteration. Events for any other time are obsolete.
  Duration wake_time_ = Duration::max();
  bool is_iterating_ = false;
  Phase phase_ = Phase::idle;
  Instant iteration_start_time_;
  /// When the next iteration would start if the process were neither paused nor throttled.
  Instant ready_time_ = Instant::max();
  /// When EventLoop's wait would time out. Until then, it cannot tell a pause from idle time.
  Instant wait_end_time_;
  Instant probe_end_time_;

  InterfaceLimits interface_limits_;
  SimulatedCpu cpu_;
  SimulatedCpu handshake_cpu_;
  /// Each process has its own.
  std::optional<LoopMeter> meter_;
  size_t read_limit_ = SIZE_MAX;
  bool has_unread_input_ = false;
  std::function<void()> on_overrun_;
  Instant overrun_time_;
  /// In observed time.
  Instant overrun_end_time_;

  bool has_power_ = true;
  bool is_paused_ = false;
  Instant pause_time_;
  Duration stalled_time_{};
  float utilization_ = 0;
  bool is_overrunning_ = false;
  Duration lag_{};
  bool measures_cpu_time_ = false;
  std::chrono::nanoseconds cpu_time_{};
};

}  // namespace tracksplit
