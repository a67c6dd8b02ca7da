#include "simulation/cluster/cluster_run.h"

#include "adapters/stage/synthetic_work.h"
#include "base/core/payload_copies.h"
#include "bench/scenario.h"
#include "protocol/peer/lease_messages.h"
#include "simulation/cluster/scripted_faults.h"

namespace tracksplit {
namespace {

constexpr Duration poll_interval = 50ms;
/// Liveness limits, counted from a moment when no fault is active.
constexpr Duration start_timeout = 10s;
constexpr Duration recovery_timeout = 20s;
constexpr Duration end_timeout = 20s;
/// Promise 4.
constexpr Duration max_resume_time = 2s;
/// Above the longest frame interval plus the largest jitter of a plan, and below any failure timeout.
constexpr Duration max_bystander_gap = 200ms;

}  // namespace

ClusterRun::ClusterRun(RunPlan plan)
    : plan_(std::move(plan)),
      simulation_(plan_.seed, plan_.network),
      cluster_(simulation_, plan_.cluster),
      faults_(simulation_, cluster_, workloads_, plan_.faults) {
  cluster_.add_entry_observer(std::bind_front(&LogChecker::record_synced_entry, &log_checker_));
  if (plan_.profile == FaultProfile::churn) cluster_.require_repair_between_wipes();
  if (plan_.faults.exceeds_durability_promise) {
    cluster_.set_disk_loss_observer([this](const SimulatedNode& node, bool is_rollback) {
      if (is_rollback) log_checker_.record_rollback();
      record_lost_entries(node);
    });
  }
  if (plan_.profile != FaultProfile::processors) return;
  simulation_.get_network().add_frame_observer(
      [this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
        dispatch_frame<LeaseAccepted>(frame, [&](const LeaseAccepted& accepted) {
          processor_hosts_[{accepted.lease.channel, accepted.lease.track}].insert(sender.get_name());
        });
      });
}

void ClusterRun::run() {
  run_steps();
  if (violations_.empty()) check_cuts();
  if (violations_.empty() && plan_.forbids_stalls) check_survivor_count();
}

void ClusterRun::run_steps() {
  start_channels();
  if (violations_.empty()) run_faults();
  if (violations_.empty()) finish_channels();
}

void ClusterRun::start_channels() {
  if (!wait_until([this] { return cluster_.is_ready(); }, start_timeout)) {
    violations_.add("stalled_start", "some nodes have not registered within {} s", start_timeout / 1s);
  }
  for (const SimulatedNode& node : cluster_.get_nodes())
    spdlog::debug("{} has id {:x}", node.host.get_name(), to_integer(node.data.id));
  for (const WorkloadOptions& options : plan_.workloads) {
    workloads_.emplace_back(simulation_, cluster_, options, log_checker_, violations_);
  }
}

void ClusterRun::run_faults() {
  Random& random = simulation_.get_random();
  for (ChannelWorkload& workload : workloads_) {
    for (int count = random.draw_integer(1, 2); count > 0; --count) {
      simulation_.schedule(random.draw_duration(0s, plan_.fault_end_time),
                           [&workload] { workload.add_live_viewer(); });
    }
  }
  for (const FaultSpec& fault : plan_.scripted_faults) schedule_starvation(simulation_, cluster_, fault);
  const auto observe_cluster = [this] {
    grant_priorities();
    if (plan_.cluster.cpu_cost_scale != 0)
      starvations_.observe_cluster(cluster_, workloads_, simulation_.get_time());
    return false;
  };
  wait_until(observe_cluster, plan_.fault_start_time);
  if (plan_.forbids_stalls) {
    for (ChannelWorkload& workload : workloads_) workload.add_live_viewer();
  }
  if (!plan_.faults.kinds.empty()) faults_.start();
  wait_until(observe_cluster, plan_.fault_end_time - plan_.fault_start_time);
  faults_.stop();
  // Some streams end in the middle of the faults.
  const bool ends_early =
      plan_.profile != FaultProfile::processors && !plan_.forbids_stalls && random.draw_boolean(0.25);
  if (ends_early) workloads_.front().end_stream();
  wait_until([this] { return !faults_.has_active_fault(); }, 1min);
  spdlog::info("all faults have ended");
}

void ClusterRun::finish_channels() {
  const Duration fault_end_time = simulation_.get_time();
  // The timeouts already cover a playout delay of 1 s.
  Duration long_delay{};
  for (const WorkloadOptions& options : plan_.workloads)
    long_delay = std::max(long_delay, options.request.playout_delay - 1s);
  check_suspensions();
  for (ChannelWorkload& workload : workloads_) {
    // While a starvation lasts, a channel that it has suspended need not recover.
    const bench::ChannelService& service = workload.get_service();
    if (service.forced_end_time || (starvations_.has_starved_node() && service.is_interrupted())) {
      if (plan_.forbids_stalls) check_stalls(workload);
      workload.end_stream();
    }
  }
  for (ChannelWorkload& workload : workloads_) {
    if (workload.is_stream_ended()) continue;
    // A start that the faults have delayed may get its refusal only now.
    // A suspension may also expire just after the faults.
    const std::optional<Duration>& end_time = workload.get_service().forced_end_time;
    const auto is_ended = [&] { return end_time && *end_time <= fault_end_time + max_resume_time; };
    if (!wait_until([&] { return workload.is_healthy() || workload.is_refused() || is_ended(); },
                    recovery_timeout + long_delay)) {
      violations_.add("stalled_recovery", "name={} has no processed live output {} s after the last fault",
                      workload.get_config().request.name, recovery_timeout / 1s);
    }
    if (is_ended() && plan_.forbids_stalls) {
      // check_suspensions has not seen this end.
      bench::ViolationLog log;
      bench::check_forced_end(workload.get_service(), starvations_.get_starvations(), log);
      add_violations(log);
      check_stalls(workload);
    }
    if (workload.is_refused() || is_ended()) continue;
    check_history(workload);
    if (!violations_.empty()) return;
    if (plan_.profile == FaultProfile::processors) check_processor_isolation(workload);
    if (plan_.forbids_stalls) check_stalls(workload);
    // It gets the lost units from their former holders, if those have them.
    if (workload.count_lost_units() > 0) workload.add_late_reader();
    spdlog::info("ending the stream: name={}", workload.get_config().request.name);
    workload.end_stream();
  }
  const auto is_finished = [this] { return std::ranges::all_of(workloads_, &ChannelWorkload::is_finished); };
  const auto is_live_finished = [this] {
    return std::ranges::all_of(workloads_, &ChannelWorkload::are_live_clients_finished);
  };
  // A late reader must be faster than the broadcast was.
  if (wait_until(is_live_finished, end_timeout + long_delay))
    wait_until(is_finished, std::max(end_timeout + long_delay, simulation_.get_time()));
  if (!violations_.empty()) return;
  for (ChannelWorkload& workload : workloads_) workload.check_end_state();
}

RunStatistics ClusterRun::get_statistics() const {
  RunStatistics statistics{{"simulated_ms", simulation_.get_time() / 1ms},
                           {"faults", faults_.get_fault_count()},
                           {"control_runs", control_run_count_},
                           {"terms", log_checker_.get_term_count()}};
  for (const ChannelWorkload& workload : workloads_) {
    statistics[workload.get_incarnation_count() == 0 ? "refused_channels" : "channels"] += 1;
    if (workload.lacks_capacity() && workload.get_incarnation_count() > 0) statistics["ended_channels"] += 1;
    statistics["suspended_channels"] += workload.get_service().suspensions.empty() ? 0 : 1;
    statistics["suspended_ms"] += workload.get_service().get_suspended_time() / 1ms;
    statistics["incarnations"] += workload.get_incarnation_count();
    statistics["takeovers"] += workload.count_takeovers();
    statistics["lossy_takeovers"] += workload.count_lossy_takeovers();
    statistics["lost_units"] += workload.count_lost_units();
    statistics["sessions"] += workload.get_session_count();
    statistics["acknowledged_units"] += workload.get_outcome_count(UnitOutcome::acknowledged);
    statistics["rejected_units"] += workload.get_outcome_count(UnitOutcome::rejected);
    statistics["unknown_units"] += workload.get_outcome_count(UnitOutcome::unknown);
    for (const auto& viewer : workload.get_viewers()) {
      statistics["viewers"] += 1;
      statistics["longest_gap_sum_ms"] += viewer.longest_gap / 1ms;
      statistics["viewers_of_truncated_logs"] +=
          log_checker_.has_lost_entries(log_checker_.find_channel(viewer.history.incarnation)) ? 1 : 0;
      statistics["expired_viewers"] += viewer.has_expired ? 1 : 0;
      statistics["bundles"] += viewer.bundle_count;
      statistics["raw_bundles"] += viewer.raw_bundle_count;
    }
  }
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (node.host.has_cpu_costs()) {
      statistics[fmt::format("{}_cpu_ms", bench::role_names.at(to_integer(node.role)))] +=
          node.host.get_charged_cpu_time() / 1ms;
    }
  }
  return statistics;
}

bool ClusterRun::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = simulation_.get_time() + timeout;
  while (violations_.empty() && !condition()) {
    if (simulation_.get_time() >= deadline) return false;
    simulation_.run_for(std::min(poll_interval, deadline - simulation_.get_time()));
  }
  return true;
}

void ClusterRun::grant_priorities() {
  for (size_t index = 0; index < workloads_.size() && !is_granting_priority_; ++index) {
    bench::ChannelService& service = workloads_[index].get_service();
    const int16_t priority = plan_.workloads[index].priority;
    if (service.first_incarnation == ChannelId::none || service.priority == priority) continue;
    if (!admin_client_) {
      admin_client_.emplace(simulation_.add_host("operator"),
                            std::vector{cluster_.list_nodes(Role::coordinator).front()->get_peer_address()});
    }
    is_granting_priority_ = true;
    admin_client_->execute_request(
        {.action = AdminAction::set_priority, .name = service.name, .priority = priority},
        [this, &service, priority](const AdminResult& result) {
          is_granting_priority_ = false;
          if (result.outcome == AdminOutcome::ok) service.priority = priority;
        });
  }
}

void ClusterRun::record_lost_entries(const SimulatedNode& failed_node) {
  for (const auto& [channel, lost_replica] : failed_node.data.disk.replicas) {
    EntryId surviving_end;
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      const auto replica = node.data.disk.replicas.find(channel);
      if (&node != &failed_node && replica != node.data.disk.replicas.end())
        surviving_end = std::max(surviving_end, replica->second.get_last_entry());
    }
    log_checker_.record_disk_loss(channel, surviving_end);
  }
}

const SimulatedNode* ClusterRun::find_incomplete_replica(const ChannelWorkload& workload) {
  const ChannelId channel = workload.get_current_incarnation();
  const SimulatedNode* incomplete_node = nullptr;
  size_t complete_count = 0;
  size_t copy_count = 0;
  for (const SimulatedNode* node : cluster_.list_nodes(Role::merger)) {
    if (node->process == nullptr || !node->process->directory) continue;
    const ChannelEntry* entry = node->process->directory->find_channel(channel);
    if (entry == nullptr || std::ranges::count(entry->replicas, node->data.id) == 0) continue;
    if (entry->config) copy_count = count_payload_copies(*entry->config);
    const auto replica = node->data.disk.replicas.find(channel);
    if (replica != node->data.disk.replicas.end() && replica->second.get_first_index() == LogIndex{1}) {
      complete_count += replica->second.entries.empty() ? 0 : 1;
    } else {
      incomplete_node = node;
    }
  }
  return complete_count != 0 && complete_count < copy_count ? incomplete_node : nullptr;
}

void ClusterRun::check_history(const ChannelWorkload& workload) {
  // Afterwards, a missing first entry may have expired.
  if (simulation_.get_time() + recovery_timeout >= plan_.cluster.policy.retention) return;
  // A starvation leaves history no more than its reserved share.
  if (starvations_.has_starved_node()) return;
  if (wait_until([&] { return find_incomplete_replica(workload) == nullptr; }, recovery_timeout)) return;
  violations_.add("missing_history", "name={} lacks its oldest entries on {} {} s after the last fault",
                  workload.get_config().request.name, find_incomplete_replica(workload)->host.get_name(),
                  recovery_timeout / 1s);
}

void ClusterRun::add_violations(const bench::ViolationLog& log) {
  for (size_t kind = 0; kind < log.examples.size(); ++kind) {
    for (const std::string& example : log.examples[kind])
      violations_.add(bench::violation_names[kind], "{}", example);
  }
}

void ClusterRun::check_suspensions() {
  for (size_t index = 0; index < workloads_.size(); ++index) {
    bench::ChannelService& service = workloads_[index].get_service();
    if (service.first_incarnation == ChannelId::none) continue;
    service.stop_time = simulation_.get_time();
    services_.push_back(service);
    // The other profiles may take away any amount of capacity.
    const bool has_capacity = (plan_.forbids_stalls || plan_.profile == FaultProfile::processors) &&
                              !plan_.workloads[index].may_be_ended;
    if (has_capacity && !service.suspensions.empty()) {
      violations_.add("needless_suspension", "name={} was suspended from_ms={} for {} ms", service.name,
                      service.suspensions.front().start / 1ms, service.get_suspended_time() / 1ms);
    }
  }
  if (!plan_.forbids_stalls) return;
  bench::ViolationLog log;
  bench::check_suspensions(services_, starvations_.get_starvations(), log);
  add_violations(log);
}

void ClusterRun::check_cuts() {
  // In the other profiles, the network or a shortage can delay a majority without a fault of a merger.
  if (plan_.profile != FaultProfile::processors && plan_.profile != FaultProfile::churn) return;
  const auto is_affected = [this](const SimulatedNode* node) {
    return faults_.has_affected_host(node->host.get_name());
  };
  const auto affected_count = std::ranges::count_if(cluster_.list_nodes(Role::merger), is_affected);
  // In `churn`, the mergers fail one at a time.
  if (plan_.profile != FaultProfile::churn && affected_count >= 2) return;
  for (const ChannelWorkload& workload : workloads_) {
    if (workload.count_lossy_takeovers() == 0) continue;
    violations_.add("needless_cut", "name={} has lossy_takeovers={}, although no two mergers failed at once",
                    workload.get_config().request.name, workload.count_lossy_takeovers());
  }
}

void ClusterRun::check_survivor_count() {
  bench::ViolationLog log;
  bench::check_survivor_count(services_, starvations_.get_starvations(),
                              std::bind_front(&ClusterRun::run_control, this), log);
  add_violations(log);
}

std::vector<bench::ChannelService> ClusterRun::run_control(uint32_t channel_count) {
  RunPlan plan = plan_;
  plan.workloads.resize(channel_count);
  std::ranges::for_each(plan.scripted_faults, bench::make_starvation_permanent);
  ClusterRun control(std::move(plan));
  spdlog::info("control run: channel_count={}", channel_count);
  control.run_steps();
  ++control_run_count_;
  for (const Violation& violation : control.get_violations())
    violations_.add(violation.kind, "control run with channel_count={}: {}", channel_count, violation.detail);
  return control.services_;
}

void ClusterRun::check_stalls(const ChannelWorkload& workload) {
  const ChannelConfig& config = workload.get_config();
  for (const auto& viewer : workload.get_viewers()) {
    if (viewer.is_pinned) continue;
    const size_t output_index = viewer.history.output_index;
    Duration audio_latency{};
    for (const TrackIndex track : list_track_chain(config, config.outputs[output_index].audio_track))
      audio_latency += config.tracks[track].stage.max_latency;
    Duration video_latency{};
    for (std::optional track = video_track; track; track = config.tracks[*track].analyser) {
      const SyntheticWork work = parse_synthetic_work(config.tracks[*track].stage.parameters);
      video_latency += config.tracks[video_track].analyser ? make_synthetic_stage_config(work).max_latency
                                                           : config.tracks[*track].stage.max_latency;
    }
    const Duration added_delay =
        viewer.longest_delay -
        std::max({audio_latency, video_latency,
                  config.request.playout_delay + compute_output_delay(config, config.outputs[output_index])});
    const Duration open_gap =
        viewer.is_suspended || workload.lacks_capacity()
            ? 0us
            : simulation_.get_time() -
                  std::max(viewer.last_bundle_time.value_or(viewer.start_time), viewer.notice_time);
    const Duration gap = std::max(viewer.longest_gap, open_gap);
    if (viewer.is_finished && !workload.lacks_capacity()) {
      violations_.add("premature_end", "name={} output={} ended while its publisher sends",
                      config.request.name, output_index);
    } else if (std::max(gap, added_delay) > max_resume_time) {
      violations_.add("stall", "name={} output={} has gap_ms={} from_ms={} added_delay_ms={}",
                      config.request.name, output_index, gap / 1ms, viewer.longest_gap_start / 1ms,
                      added_delay / 1ms);
    }
  }
}

void ClusterRun::check_processor_isolation(const ChannelWorkload& workload) {
  const ChannelConfig& config = workload.get_config();
  for (const auto& viewer : workload.get_viewers()) {
    const size_t output_index = viewer.history.output_index;
    // Captions are left out: their failure must not delay an output either.
    std::vector<TrackIndex> tracks = list_track_chain(config, config.outputs[output_index].audio_track);
    for (size_t track = 0; track < config.tracks.size(); ++track) {
      if (config.tracks[track].source == Source::video) tracks.push_back(track);
    }
    const bool is_affected = std::ranges::any_of(tracks, [&](TrackIndex track) {
      return std::ranges::any_of(processor_hosts_[{viewer.history.incarnation, track}],
                                 [this](const std::string& host) { return faults_.has_affected_host(host); });
    });
    if (viewer.longest_gap > (is_affected ? max_resume_time : max_bystander_gap)) {
      violations_.add(is_affected ? "late_resume" : "delayed_bystander",
                      "name={} output={} was silent for {} ms", config.request.name, output_index,
                      viewer.longest_gap / 1ms);
    }
  }
}

}  // namespace tracksplit
