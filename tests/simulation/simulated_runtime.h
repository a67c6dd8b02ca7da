#pragma once

#include "base/net/timer_queue.h"
#include "simulation/random.h"

namespace tracksplit {

class Simulation;

struct HostOptions {
  /// How much faster than true time the host's clock runs, in millionths. Every clock has a random origin.
  int64_t clock_drift_ppm = 0;
  /// Input waits a random time up to this for the next iteration, so that iterations see batches.
  Duration max_wake_delay{};
};

/// One machine with one event loop. It outlives the processes that a test runs on it. Callbacks take no
/// simulated time, and must not crash or pause their own host.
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
  void set_utilization(float utilization) { utilization_ = utilization; }
  void set_overrunning(bool is_overrunning) { is_overrunning_ = is_overrunning; }
  void set_lag(Duration lag) { lag_ = lag; }
  void start_measuring_cpu_time() { measures_cpu_time_ = true; }
  /// Real processor time of this host's iterations. It never affects the simulation.
  std::chrono::nanoseconds get_cpu_time() const { return cpu_time_; }

  Instant now() const override;
  Instant get_observed_time() const override { return now() - stalled_time_; }
  uint64_t generate_random() override { return random_.generate(); }
  bool is_overrunning() const override { return is_overrunning_; }
  float get_utilization() const override { return utilization_; }
  Duration get_lag() const override { return lag_; }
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

  void discard_process_state();
  void schedule_iteration(Duration delay);
  void schedule_iteration_at(Instant deadline);
  void run_iteration();

  Simulation& simulation_;
  const std::string name_;
  const HostOptions options_;
  Random random_;
  const Instant clock_origin_;

  TimerQueue timers_;
  std::vector<std::function<void()>> tasks_;
  std::vector<std::function<void()>> running_tasks_;
  std::vector<std::function<void()>> flush_tasks_;
  /// True time of the next iteration. Events for any other time are obsolete.
  Duration wake_time_ = Duration::max();
  bool is_iterating_ = false;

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
