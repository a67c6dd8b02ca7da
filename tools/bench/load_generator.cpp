#include "bench/load_generator.h"

#include <sys/resource.h>

#include <cmath>
#include <thread>

#include "base/net/event_loop.h"
#include "bench/audience.h"
#include "bench/channel_load.h"

namespace tracksplit::bench {
namespace {

constexpr Duration progress_interval = 100ms;
/// On loopback the sender pays for waking a blocked reader, which no edge with remote viewers would. A busy
/// audience thread therefore polls; the wait counts against the cluster as delay.
constexpr Duration batch_interval = 1ms;
/// Channel threads poll too once they need this many cores, which they would take from the cluster.
constexpr double min_batched_channel_cores = 2;
/// Each thread is sized for about this utilization, which keeps its queueing delay small.
constexpr double target_thread_utilization = 0.3;
/// Estimates of the generator's own cost, in cores.
constexpr double cores_per_bundle_per_second = 12e-6;
constexpr double cores_per_kbps = 3e-8;
/// Bundles per output that viewers compare one by one; verifying viewers alone stay close together.
constexpr size_t audience_history_window = 2048;
constexpr size_t verifying_history_window = 256;
constexpr uint64_t reserved_descriptor_count = 200;
/// Covers the admission of a channel that another shard publishes.
constexpr Duration remote_admission_time = 1s;

double estimate_stream_cores(const ChannelModel& channel) {
  const ChannelGroup& group = channel.get_group();
  return cores_per_bundle_per_second * (1.0s / channel.get_unit_duration(Source::video, 0)) +
         cores_per_kbps * (group.kbps.video + group.kbps.audio);
}

/// A publisher, with its acknowledgements, costs about as much as two viewers.
double estimate_channel_cores(const ChannelModel& channel) {
  return estimate_stream_cores(channel) * static_cast<double>(2 + channel.get_group().languages.size());
}

size_t choose_thread_count(double core_count) {
  const size_t max_thread_count = std::max(1U, std::thread::hardware_concurrency() * 3 / 4);
  return std::min(max_thread_count, static_cast<size_t>(std::ceil(core_count / target_thread_utilization)));
}

/// Calls `visit` with the group index, run-wide index and start time of each viewer of `shard`.
template <class Visitor>
void visit_viewers(const Scenario& scenario, const Shard& shard, Visitor visit) {
  uint64_t viewer_index = 0;
  for (size_t group_index = 0; group_index < scenario.viewers.size(); ++group_index) {
    const ViewerGroup& group = scenario.viewers[group_index];
    for (uint32_t member = 0; member < group.count; ++member, ++viewer_index) {
      if (shard.has_viewer(viewer_index)) visit(group_index, viewer_index, get_ramp_time(group, member));
    }
  }
}

}  // namespace

class LoadGenerator::Worker {
 public:
  Worker(const RunPlan& plan, ClusterState& cluster, HistoryTable& histories, const LoadOptions& options,
         const EventLoopOptions& loop_options)
      : event_loop_(options.clock.simulated_runtime == nullptr ? std::make_unique<EventLoop>(loop_options)
                                                               : nullptr),
        loop_(event_loop_ == nullptr ? *options.clock.simulated_runtime : *event_loop_),
        recorder_(plan, cluster, histories, options.timeline),
        context_{loop_,
                 recorder_,
                 options.clock,
                 options.endpoints,
                 options.credentials
                     ? std::optional(options.credentials->load_token_signer(TokenScope::publish))
                     : std::nullopt,
                 options.on_acknowledgement},
        progress_timer_(loop_.create_timer([this] { publish_progress(); })) {
    progress_timer_->start_at(options.clock.origin);
    for (const PlannedFault& fault : plan.faults) {
      if (fault.channels.empty()) continue;
      schedule_publisher_notice(fault, fault.start);
      if (fault.spec->duration) schedule_publisher_notice(fault, fault.start + *fault.spec->duration);
    }
  }
  ~Worker() { stop(); }

  template <class Client, class... Arguments>
  void add_client(Arguments&&... arguments) {
    clients_.push_back(std::make_unique<Client>(context_, std::forward<Arguments>(arguments)...));
  }

  void start() {
    if (event_loop_ == nullptr) return;
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "bench-load");
      event_loop_->run();
    });
  }

  const Recorder& finish() {
    stop();
    for (const auto& client : clients_) client->close();
    recorder_.flush_timeline();
    return recorder_;
  }

  void notify_fault(const std::shared_ptr<const FaultNotice>& notice) {
    loop_.post([this, notice] {
      recorder_.handle_fault(*notice);
      for (const auto& client : clients_) client->handle_fault(notice);
    });
  }

  void set_endpoints(const Endpoints& endpoints) {
    loop_.post([this, endpoints] {
      context_.endpoints = endpoints;
      for (const auto& client : clients_) client->update_addresses();
    });
  }

  LoadProgress get_progress() const {
    const std::lock_guard lock(mutex_);
    return progress_;
  }

 private:
  void stop() {
    if (!thread_.joinable()) return;
    event_loop_->stop();
    thread_.join();
  }

  /// Publisher faults are part of the plan, so each thread opens their bystander windows by itself.
  void schedule_publisher_notice(const PlannedFault& fault, Duration time) {
    notice_timers_.push_back(loop_.create_timer([this, &fault, time] {
      FaultNotice notice{.time = time};
      for (const uint32_t channel_index : fault.channels)
        notice.channels[channel_index].affects_all_outputs = true;
      recorder_.handle_fault(notice);
    }));
    notice_timers_.back()->start_at(context_.clock.origin + time);
  }

  void publish_progress() {
    const Scenario& scenario = recorder_.plan.scenario;
    Measurements& measurements = recorder_.measurements;
    const Duration now = context_.clock.now();
    // On an audience thread this timer is the only scheduled event, and so the measure of its lag.
    if (now < scenario.warmup) {
      warmup_paused_time_ = loop_.get_paused_time();
    } else if (now < scenario.duration) {
      measurements.generator_lag.add(now - next_progress_time_);
      measurements.generator_paused_time = loop_.get_paused_time() - warmup_paused_time_;
    }
    next_progress_time_ = (now / progress_interval + 1) * progress_interval;
    progress_timer_->start_at(context_.clock.origin + next_progress_time_);
    measurements.viewer_counts.resize(
        std::min(now, scenario.duration) / recorder_.plan.get_sample_interval() + 1,
        recorder_.connected_viewer_count);
    recorder_.flush_timeline();

    const auto is_pending = [&](const auto& client) { return !client->is_drained(); };
    const uint64_t pending_count = now < scenario.duration ? 1 : std::ranges::count_if(clients_, is_pending);
    const std::lock_guard lock(mutex_);
    progress_ = {.admitted_channel_count = measurements.admitted_channel_count,
                 .viewer_count = recorder_.connected_viewer_count,
                 .acked_unit_count = measurements.acked_unit_count,
                 .delivered_unit_count = measurements.delivered_unit_count,
                 .fallback_count = measurements.fallback_count,
                 .violation_count = measurements.violations.get_total_count(),
                 .pending_client_count = pending_count,
                 .activity_count = measurements.acked_unit_count + measurements.verified_unit_count,
                 .output_gap = measurements.output_gap.value_or(0us),
                 .last_eviction_time = context_.recorder.last_eviction_time};
  }

  /// Null in a simulation.
  std::unique_ptr<EventLoop> event_loop_;
  Runtime& loop_;
  Recorder recorder_;
  LoadContext context_;
  std::unique_ptr<Timer> progress_timer_;
  Duration next_progress_time_{};
  Duration warmup_paused_time_{};
  std::vector<std::unique_ptr<Timer>> notice_timers_;
  std::vector<std::unique_ptr<LoadClient>> clients_;
  mutable std::mutex mutex_;
  LoadProgress progress_;
  std::thread thread_;
};

struct LoadGenerator::Impl {
  HistoryTable histories;
  std::vector<OutputPicker> pickers;
  std::function<bool(uint32_t)> is_channel_live;
  std::vector<std::unique_ptr<Worker>> workers;
};

LoadGenerator::LoadGenerator(const RunPlan& plan, ClusterState& cluster, const LoadOptions& options)
    : impl_(new Impl{
          HistoryTable(plan.scenario.viewers.empty() ? verifying_history_window : audience_history_window)}) {
  const Shard& shard = options.shard;
  impl_->is_channel_live = [&plan, &cluster, shard, clock = options.clock](uint32_t index) {
    const ChannelModel& channel = plan.channels[index];
    const Duration now = clock.now();
    if (shard.has_channel(index))
      return cluster.get_phase(index) == ChannelPhase::live && now < channel.get_stop_time();
    return !channel.get_group().may_be_refused && !channel.get_group().exceeds_reservation() &&
           channel.get_start_time() + remote_admission_time <= now && now < channel.get_last_send_time();
  };
  for (const ViewerGroup& group : plan.scenario.viewers) impl_->pickers.emplace_back(plan, group);

  // Returns a function that returns the new workers in round-robin order.
  const auto add_workers = [&](double core_count, EventLoopOptions loop_options) {
    if (options.credentials) loop_options.tls = options.credentials->make_tls_context(TlsUsage::client);
    const size_t first_index = impl_->workers.size();
    const size_t count = options.clock.simulated_runtime == nullptr ? choose_thread_count(core_count) : 1;
    for (size_t index = 0; index < count; ++index) {
      impl_->workers.push_back(
          std::make_unique<Worker>(plan, cluster, impl_->histories, options, loop_options));
    }
    return [this, first_index, count, call_count = size_t{0}]() mutable -> Worker& {
      return *impl_->workers[first_index + call_count++ % count];
    };
  };

  double core_count = 0;
  for (const ChannelModel& channel : plan.channels) {
    if (shard.has_channel(channel.get_index())) core_count += estimate_channel_cores(channel);
  }
  auto get_channel_worker = add_workers(
      core_count, {.batch_interval = core_count >= min_batched_channel_cores ? batch_interval : 0us});
  for (const ChannelModel& channel : plan.channels) {
    if (shard.has_channel(channel.get_index())) get_channel_worker().add_client<ChannelLoad>(channel);
  }

  core_count = 0;
  visit_viewers(plan.scenario, shard, [&](size_t group_index, uint64_t, Duration) {
    if (options.credentials && plan.scenario.viewers[group_index].is_adaptive())
      throw std::invalid_argument("viewers with link_kbps do not support --credentials");
    core_count +=
        estimate_stream_cores(plan.channels[plan.scenario.viewers[group_index].channel.value_or(0)]);
  });
  auto get_audience_worker = add_workers(
      core_count, {.batch_interval = batch_interval, .is_polling = core_count >= target_thread_utilization});
  visit_viewers(plan.scenario, shard, [&](size_t group_index, uint64_t viewer_index, Duration start_time) {
    get_audience_worker().add_client<AudienceViewer>(impl_->pickers[group_index], impl_->is_channel_live,
                                                     viewer_index, start_time);
  });
  for (const auto& worker : impl_->workers) worker->start();
}

LoadGenerator::~LoadGenerator() = default;

void LoadGenerator::notify_fault(const std::shared_ptr<const FaultNotice>& notice) {
  for (const auto& worker : impl_->workers) worker->notify_fault(notice);
}

void LoadGenerator::set_endpoints(const Endpoints& endpoints) {
  for (const auto& worker : impl_->workers) worker->set_endpoints(endpoints);
}

LoadProgress LoadGenerator::get_progress() const {
  using Self = LoadProgress;
  LoadProgress total{.pending_client_count = 0};
  for (const auto& worker : impl_->workers) {
    const LoadProgress progress = worker->get_progress();
    for (const auto counter : {&Self::admitted_channel_count, &Self::viewer_count, &Self::acked_unit_count,
                               &Self::delivered_unit_count, &Self::fallback_count, &Self::violation_count,
                               &Self::pending_client_count, &Self::activity_count}) {
      total.*counter += progress.*counter;
    }
    total.output_gap = std::max(total.output_gap, progress.output_gap);
    raise_maximum(total.last_eviction_time, progress.last_eviction_time);
  }
  return total;
}

Measurements LoadGenerator::finish() {
  std::vector<const Recorder*> recorders;
  recorders.reserve(impl_->workers.size());
  for (const auto& worker : impl_->workers) recorders.push_back(&worker->finish());
  return merge_recorders(recorders);
}

HistorySummaries LoadGenerator::get_history_summaries() const { return impl_->histories.get_summaries(); }

void check_descriptor_limit(const RunPlan& plan, const Shard& shard) {
  std::map<Duration, int64_t> connection_changes;
  const auto add_connections = [&](int64_t count, Duration start, Duration stop) {
    if (start >= stop) return;
    connection_changes[start] += count;
    connection_changes[stop] -= count;
  };
  for (const ChannelModel& channel : plan.channels) {
    const ChannelGroup& group = channel.get_group();
    if (!shard.has_channel(channel.get_index()) || group.may_be_refused) continue;
    add_connections(1 + std::ssize(group.languages), channel.get_start_time(), channel.get_stop_time());
  }
  visit_viewers(plan.scenario, shard, [&](size_t group_index, uint64_t, Duration start_time) {
    add_connections(1, start_time, plan.scenario.viewers[group_index].stop.value_or(plan.scenario.duration));
  });
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0)
    throw std::system_error(errno, std::generic_category(), "getrlimit");
  uint64_t descriptor_count = reserved_descriptor_count;
  for (const auto& [time, change] : connection_changes) {
    descriptor_count += change;
    if (descriptor_count <= limit.rlim_cur) continue;
    throw std::runtime_error(
        fmt::format("the load needs more than the limit of {} descriptors from {} ms on; raise the limit or "
                    "run more shards",
                    limit.rlim_cur, time / 1ms));
  }
}

}  // namespace tracksplit::bench
