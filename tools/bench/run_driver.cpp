#include "bench/run_driver.h"

#include <unistd.h>

#include "base/core/process_usage.h"
#include "bench/report.h"

namespace tracksplit::bench {
namespace {

constexpr Duration tick_interval = 50ms;
constexpr Duration poll_interval = 1s;
constexpr Duration stopping_lead_time = 400ms;
/// The drain ends when nothing was acknowledged or delivered for this long, or at the latest after
/// max_drain_time.
constexpr Duration drain_idle_timeout = 15s;
constexpr Duration max_drain_time = 120s;
constexpr Duration drain_stall_time = 5s;
/// The cluster holds the last units of an abandoned or evicted channel until it stops waiting for the
/// publisher.
constexpr Duration publisher_timeout = 60s;
constexpr int64_t max_report_point_count = 60;
constexpr Duration min_report_interval = 5s;

/// Returns when the scenario stops holding units back.
Duration find_last_due_time(const RunPlan& plan) {
  Duration time = plan.scenario.duration;
  for (const ChannelModel& channel : plan.channels) {
    const ChannelGroup& group = channel.get_group();
    Duration delay = group.playout_delay;
    for (size_t index = 0; index < group.languages.size(); ++index)
      delay = std::max(delay, channel.get_sentence_delay(index));
    time = std::max(time, channel.get_stop_time() + std::chrono::abs(group.audio_send_lag) + delay);
    if (channel.get_outages().empty()) continue;
    const PublisherOutage& outage = channel.get_outages().back();
    time = std::max(time, channel.is_abandoned() ? outage.start + publisher_timeout : outage.end);
  }
  return time;
}

class Driver {
 public:
  Driver(const RunPlan& plan, const LoadGenerator& load, ScenarioClock clock, const RunOptions& options,
         const DriverHooks& hooks)
      : plan_(plan), load_(load), clock_(clock), options_(options), hooks_(hooks) {}

  UsageMetrics run() {
    const Scenario& scenario = plan_.scenario;
    std::optional<UsageSample> first_sample;
    if (scenario.warmup < scenario.duration) {
      wait_until(scenario.warmup);
      first_sample = take_sample();
    }
    wait_until(scenario.duration - stopping_lead_time);
    if (hooks_.on_stopping) hooks_.on_stopping();
    wait_until(scenario.duration);
    const UsageSample last_sample = take_sample();
    if (first_sample) compute_increases(*first_sample, last_sample);
    wait_until_drained();

    const UsageSample final_sample = take_sample();
    for (const auto& [role, usage] : final_sample.roles) metrics_.peak_rss_bytes[role] = usage.peak_rss_bytes;
    metrics_.fenced_result_count = final_sample.fenced_result_count;
    return std::move(metrics_);
  }

 private:
  void wait_until(Duration time) {
    const Duration report_interval =
        std::max(min_report_interval, plan_.scenario.duration / max_report_point_count);
    for (Duration now = clock_.now(); now < time; now = clock_.now()) {
      if (options_.is_cancelled()) throw RunCancelled();
      if (now >= next_report_time_) {
        next_report_time_ = (now / report_interval + 1) * report_interval;
        if (now < plan_.scenario.duration) metrics_.samples.emplace_back(take_sample()).totals = {};
        print_progress(now);
      } else if (hooks_.poll_cluster && now >= next_poll_time_) {
        hooks_.poll_cluster();
        next_poll_time_ = clock_.now() + poll_interval;
      } else {
        options_.sleep_for(std::min(tick_interval, time - now));
      }
    }
  }

  void wait_until_drained() {
    const Duration last_due_time = find_last_due_time(plan_);
    Duration idle_since = last_due_time;
    uint64_t activity_count = 0;
    bool has_stalled = false;
    for (LoadProgress progress = load_.get_progress(); progress.pending_client_count != 0;
         progress = load_.get_progress()) {
      const Duration now = clock_.now();
      if (std::exchange(activity_count, progress.activity_count) != progress.activity_count ||
          (hooks_.has_active_faults && hooks_.has_active_faults())) {
        idle_since = std::max(idle_since, now);
      }
      if (progress.last_eviction_time)
        idle_since = std::max(idle_since, *progress.last_eviction_time + publisher_timeout);
      if (now > idle_since + drain_idle_timeout || now > last_due_time + max_drain_time) {
        return options_.print_line(
            fmt::format("the drain timed out with {} unfinished clients", progress.pending_client_count));
      }
      if (!has_stalled && now > idle_since + drain_stall_time && hooks_.on_drain_stalled) {
        has_stalled = true;
        hooks_.on_drain_stalled();
      }
      wait_until(now + tick_interval);
    }
  }

  UsageSample take_sample() const {
    UsageSample sample{.time = clock_.now()};
    if (hooks_.sample_usage) hooks_.sample_usage(sample);
    // The launcher reaps the nodes, so the time of this process alone comes from its own clock.
    timespec cpu_time{};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
    const ProcessUsage usage = read_process_usage(getpid());
    sample.roles[std::string(clients_role_name)] = {
        std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec / 1000), usage.peak_rss_bytes,
        usage.rss_bytes, usage.descriptor_count};
    return sample;
  }

  void compute_increases(UsageSample first, const UsageSample& last) {
    const double elapsed_s = to_seconds(last.time - first.time);
    for (const auto& [role, usage] : last.roles) {
      metrics_.cpu_cores[role] = to_seconds(usage.cpu_time - first.roles[role].cpu_time) / elapsed_s;
    }
    if (first.stage_cpu_time && last.stage_cpu_time) {
      metrics_.stage_cores = to_seconds(*last.stage_cpu_time - *first.stage_cpu_time) / elapsed_s;
    }
    metrics_.totals = last.totals;
    for (auto& [name, count] : metrics_.totals.counters) count -= first.totals.counters[name];
    for (auto& [source, count] : metrics_.totals.late_frame_counts)
      count -= first.totals.late_frame_counts[source];
  }

  void print_progress(Duration now) const {
    const LoadProgress progress = load_.get_progress();
    options_.print_line(fmt::format(
        "{:7.1f} s  channels={} viewers={} acked={} delivered={} fallbacks={} gap_ms={} violations={}",
        to_seconds(now), progress.admitted_channel_count, progress.viewer_count, progress.acked_unit_count,
        progress.delivered_unit_count, progress.fallback_count, progress.output_gap / 1ms,
        progress.violation_count));
  }

  const RunPlan& plan_;
  const LoadGenerator& load_;
  ScenarioClock clock_;
  const RunOptions& options_;
  const DriverHooks& hooks_;
  Duration next_poll_time_{};
  Duration next_report_time_ = min_report_interval;
  UsageMetrics metrics_;
};

}  // namespace

UsageMetrics drive_load(const RunPlan& plan, const LoadGenerator& load, ScenarioClock clock,
                        const RunOptions& options, const DriverHooks& hooks) {
  return Driver(plan, load, clock, options, hooks).run();
}

}  // namespace tracksplit::bench
