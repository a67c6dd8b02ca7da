#include "bench/local_run.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "app/admin/cluster_client.h"
#include "base/net/event_loop.h"
#include "bench/fault_observer.h"
#include "bench/log_audit.h"
#include "bench/report.h"
#include "bench/shortage_checker.h"
#include "bench/status_counters.h"
#include "faults/disk_usage.h"

namespace tracksplit::bench {
namespace {

constexpr Duration startup_timeout = 120s;
constexpr Duration status_timeout = 500ms;

ClusterOptions make_cluster_options(const Scenario& scenario, const LocalRunOptions& options,
                                    FaultInjector& injector) {
  const ClusterSpec& spec = scenario.cluster;
  ClusterOptions cluster{.directory = options.directory,
                         .config_text = options.node_config,
                         .zone_count = static_cast<int>(spec.zones),
                         .processor_cores = spec.processor_cores,
                         .video_tracks_per_node = spec.tracks_per_node.video,
                         .audio_tracks_per_node = spec.tracks_per_node.audio};
  for (auto& [role, count] : cluster.node_counts) count = static_cast<int>(spec.get_node_count(role));
  if (options.run.credentials) cluster.credentials_directory = options.run.credentials->get_directory();
  cluster.enable_gateways = scenario.has_browser_viewers();
  injector.configure_cluster(cluster);
  return cluster;
}

class LocalRun {
 public:
  LocalRun(const RunPlan& plan, const LocalRunOptions& options)
      : plan_(plan),
        options_(options.run),
        node_faults_(get_node_faults(plan.scenario)),
        injector_(node_faults_, plan.scenario.seed, plan.scenario.cluster.merger_disk_size),
        cluster_(make_cluster_options(plan.scenario, options, injector_)),
        audit_([this](const std::string& name) { return injector_.take_sync_records(name); }),
        state_(plan, true),
        observer_(plan, state_, [this](const auto& notice) { load_->notify_fault(notice); }) {}
  ~LocalRun() { injector_.stop(); }

  RunRecord run() {
    add_mergers_to_audit();
    if (!cluster_.wait_until_ready(startup_timeout, options_.is_cancelled)) throw RunCancelled();
    options_.print_line(fmt::format("{} nodes are ready in {}", cluster_.get_nodes().size(),
                                    cluster_.get_directory().string()));
    poll_cluster();
    clock_.origin = ScenarioClock::read_monotonic_clock() + load_setup_time;
    load_.emplace(
        plan_, state_,
        LoadOptions{
            .clock = clock_,
            .endpoints = get_endpoints(),
            .credentials = options_.credentials,
            .on_acknowledgement =
                [this](const Acknowledgement& ack) {
                  audit_.record_ack({ack.incarnation, ack.source, ack.sequence, ack.sequence + 1, ack.time});
                },
            .timeline = options_.timeline});
    injector_.start(cluster_, clock_.origin, plan_.scenario.duration,
                    {std::bind_front(&LocalRun::handle_before_event, this),
                     std::bind_front(&LocalRun::handle_event, this)});
    record_.usage = drive_load(plan_, *load_, clock_, options_,
                               {.poll_cluster = [this] { poll_cluster(); },
                                .sample_usage = [this](UsageSample& sample) { sample_usage(sample); },
                                .on_stopping = [this] { count_moved_tracks(); },
                                .has_active_faults = [this] { return !injector_.is_finished(); },
                                .on_drain_stalled = [this] { declare_down_mergers_lost(); }});
    injector_.stop();
    for (const size_t index : injector_.list_ineffective_specs()) {
      record_.failures.push_back(fmt::format("the fault action={} at_s={} had no effect",
                                             action_names[to_integer(node_faults_[index].action)],
                                             to_seconds(node_faults_[index].at)));
    }
    record_.measurements = load_->finish();
    record_.faults = observer_.get_outcomes();
    record_.merger_failures = observer_.get_merger_failures();
    const bool has_disk_limit =
        plan_.scenario.cluster.merger_disk_size != 0 ||
        std::ranges::count(node_faults_, FaultAction::fill_disk, &FaultSpec::action) != 0;
    check_suspensions(list_services(), list_starvations(), record_.measurements.violations, has_disk_limit);
    finish_audit();
    return std::move(record_);
  }

  std::vector<ChannelService> list_services() const { return state_.list_services(); }
  std::vector<Starvation> list_starvations() const {
    const auto starvations = std::views::values(starvations_);
    return {starvations.begin(), starvations.end()};
  }

 private:
  /// Keeps the construction of the clients off the scenario clock.
  static constexpr Duration load_setup_time = 100ms;

  /// A paused node would only delay the query until its timeout.
  std::vector<nlohmann::json> query_nodes(std::optional<Role> role, const std::string& channel) {
    std::vector<NodeInfo> nodes = cluster_.get_nodes(role);
    std::erase_if(nodes, [](const NodeInfo& node) {
      return node.role == Role::coordinator || node.state == ProcessState::stopped ||
             node.state == ProcessState::paused;
    });
    for (const NodeInfo& node : nodes) counters_.set_zone(node.name, std::to_string(node.zone_index));
    std::vector<nlohmann::json> statuses = query_statuses(nodes, channel, status_timeout);
    counters_.update(statuses);
    return statuses;
  }

  LeaseSnapshot read_leases() { return read_lease_snapshot(query_nodes(Role::merger, "*")); }

  void count_moved_tracks() {
    if (plan_.faults.empty()) return;
    const LeaseSnapshot leases = read_leases();
    const std::lock_guard lock(observer_mutex_);
    observer_.count_moved_tracks(leases, clock_.now());
  }

  size_t count_merger_faults() {
    const std::lock_guard lock(observer_mutex_);
    size_t fault_count = 0;
    for (const FaultOutcome& outcome : observer_.get_outcomes()) {
      for (const std::string& name : outcome.targets) fault_count += name.starts_with("merger-") ? 1 : 0;
    }
    return fault_count;
  }

  /// A log that waits for a merger which never returns is output only once that merger is declared lost. This
  /// is the operator's step, which otherwise follows the lost timeout.
  void declare_down_mergers_lost() {
    const std::vector<NodeInfo> mergers = cluster_.get_nodes(Role::merger);
    // One failed merger leaves every log a quorum, so a stall would be the cluster's defect.
    if (count_merger_faults() < 2) return;
    for (const NodeInfo& merger : mergers) {
      // The coordinator refuses this for a merger that is not down.
      if (try_admin_request({AdminAction::remove_node, merger.name}))
        options_.print_line(fmt::format("the drain has stalled; declared {} lost", merger.name));
    }
  }

  bool try_admin_request(const AdminRequest& request) const {
    EventLoop loop({.tls = cluster_.get_nodes(Role::merger).front().tls});
    ClusterClient client(loop, cluster_.get_peer_addresses(Role::coordinator));
    bool is_executed = false;
    client.execute_request(request, [&](const AdminResult& result) {
      is_executed = result.outcome == AdminOutcome::ok;
      loop.stop();
    });
    loop.run();
    return is_executed;
  }

  void grant_priorities() {
    for (const ChannelModel& channel : plan_.channels) {
      const int16_t priority = channel.get_group().priority;
      if (priority == 0 || state_.get_phase(channel.get_index()) != ChannelPhase::live ||
          prioritized_names_.contains(channel.get_name()) ||
          !try_admin_request(
              {.action = AdminAction::set_priority, .name = channel.get_name(), .priority = priority}))
        continue;
      prioritized_names_.insert(channel.get_name());
      state_.update_service(channel.get_index(),
                            [&](ChannelService& service) { service.priority = priority; });
    }
  }

  void poll_cluster() {
    for (const NodeInfo& node : cluster_.get_nodes()) {
      if (node.state == ProcessState::stopped) state_.record_node_exit(node.name, clock_.now());
    }
    query_nodes(std::nullopt, "");
    grant_priorities();
    for (const std::string& description : cluster_.take_unexpected_exits()) {
      options_.print_line("node failure: " + description.substr(0, description.find('\n')));
      record_.failures.push_back(description);
    }
  }

  void sample_usage(UsageSample& sample) {
    const auto usage_by_role = cluster_.get_resource_usage();
    poll_cluster();
    counters_.fill_sample(sample);
    std::map<Role, uint64_t> disk_sizes;
    for (const NodeInfo& node : cluster_.get_nodes()) {
      if (node.state != ProcessState::stopped)
        disk_sizes[node.role] += measure_disk_usage(node.data_directory);
    }
    for (const auto& [role, usage] : usage_by_role) {
      sample.roles[std::string(role_names[to_integer(role)])] = {
          usage.cpu_time, usage.peak_rss_bytes, usage.rss_bytes, usage.descriptor_count, disk_sizes[role]};
    }
  }

  /// Like a deployment's service discovery, this knows which nodes were removed on purpose, but not which
  /// failed.
  Endpoints get_endpoints() const {
    const auto get_addresses = [this](Role role) {
      std::vector<std::string> addresses;
      for (const NodeInfo& node : cluster_.get_nodes(role)) {
        if (!drained_names_.contains(node.name)) addresses.push_back(node.client_address);
      }
      return addresses.empty() ? cluster_.get_client_addresses(role) : addresses;
    };
    Endpoints endpoints{get_addresses(Role::ingest), get_addresses(Role::edge)};
    for (const NodeInfo& edge : cluster_.get_nodes(Role::edge)) {
      if (plan_.scenario.has_browser_viewers() &&
          std::ranges::count(endpoints.edges, edge.client_address) != 0)
        endpoints.http_edges.push_back(edge.other_addresses.at("--http-listen"));
    }
    return endpoints;
  }

  void add_mergers_to_audit() {
    for (const NodeInfo& node : cluster_.get_nodes(Role::merger)) {
      if (audited_names_.insert(node.name).second) audit_.add_merger(node.name, node.data_directory / "log");
    }
  }

  void handle_before_event(const FaultEvent& event) {
    const FaultAction action = node_faults_[event.spec_index].action;
    const bool destroys_log = action == FaultAction::wipe || action == FaultAction::rollback;
    if (destroys_log && event.phase == FaultPhase::start) audit_.catch_up();
    const LeaseSnapshot leases = read_leases();
    const std::lock_guard lock(observer_mutex_);
    for (const ChannelModel& channel : plan_.channels) {
      const auto entry = leases.find(channel.get_name());
      if (entry == leases.end()) continue;
      state_.update_service(channel.get_index(), [&](ChannelService& service) {
        service.record_nodes(Role::merger, entry->second.voters);
      });
    }
    observer_.handle_before_event(event, leases, clock_.now());
  }

  void record_starvations(const FaultEvent& event, Duration time) {
    for (const NodeInfo& node : event.nodes) {
      // Publishers know an ingest by its address.
      const Starvation started{
          node.role == Role::ingest ? node.client_address : node.name, {time}, node.role};
      Starvation& starvation =
          starvations_.try_emplace({event.occurrence_index, node.name}, started).first->second;
      if (event.phase == FaultPhase::end) starvation.interval.end = time;
    }
  }

  void handle_event(const FaultEvent& event) {
    const std::lock_guard lock(observer_mutex_);
    const Duration time = event.time - clock_.origin;
    observer_.handle_event(event, time, clock_.now());
    const FaultAction action = node_faults_[event.spec_index].action;
    if (action == FaultAction::starve) record_starvations(event, time);
    const bool is_start = event.phase == FaultPhase::start;
    std::vector<std::string> names;
    names.reserve(event.nodes.size());
    for (const NodeInfo& node : event.nodes) names.push_back(node.name);
    if (action == FaultAction::drain && is_start) drained_names_.insert(names.begin(), names.end());
    if (action == FaultAction::drain && !is_start) {
      for (const std::string& name : names) drained_names_.erase(name);
    }
    if (action == FaultAction::add || action == FaultAction::drain) {
      add_mergers_to_audit();
      load_->set_endpoints(get_endpoints());
    }
    options_.print_line(fmt::format(
        "{:7.1f} s  {}{} {}", to_seconds(time), is_start ? "" : "end of ", action_names[to_integer(action)],
        event.error.empty() ? fmt::to_string(fmt::join(names, " ")) : "had no effect: " + event.error));
  }

  void finish_audit() {
    try {
      const LogAuditResult result = audit_.finish();
      record_.measurements.violations.merge(result.violations);
      record_.audited_unit_count = result.checked_unit_count;
      if (result.unverified_unit_count != 0) {
        record_.failures.push_back(
            fmt::format("the log audit could not verify {} acknowledged units: the data of {} syncs was gone "
                        "before it was "
                        "read, as happens when the audit lags by more than retention_s",
                        result.unverified_unit_count, result.unreadable_sync_count));
      }
    } catch (const std::exception& error) {
      record_.failures.push_back(fmt::format("the log audit failed: {}", error.what()));
    }
  }

  const RunPlan& plan_;
  const RunOptions& options_;
  const std::vector<FaultSpec> node_faults_;
  FaultInjector injector_;
  Cluster cluster_;
  LogAudit audit_;
  ClusterState state_;
  StatusCounters counters_;
  std::mutex observer_mutex_;
  FaultObserver observer_;
  std::set<std::string> audited_names_;
  std::set<std::string> drained_names_;
  std::set<std::string> prioritized_names_;
  /// By the occurrence of the fault and the name of the node.
  std::map<std::pair<size_t, std::string>, Starvation> starvations_;
  ScenarioClock clock_;
  std::optional<LoadGenerator> load_;
  RunRecord record_{.clock_error = 0us};
};

/// A ControlRun. It must keep every promise too, so its violations and failures are added to `record`.
std::vector<ChannelService> run_control(Scenario scenario, uint32_t channel_count, LocalRunOptions options,
                                        RunRecord& record) {
  options.run.print_line(fmt::format("control run with {} channels", channel_count));
  options.run.timeline = nullptr;
  options.directory.clear();
  uint32_t remaining_count = channel_count;
  for (ChannelGroup& group : scenario.channels) {
    group.count = std::min(group.count, remaining_count);
    remaining_count -= group.count;
  }
  std::erase_if(scenario.viewers, [&](const ViewerGroup& group) { return group.channel >= channel_count; });
  std::ranges::for_each(scenario.faults, make_starvation_permanent);
  const RunPlan plan(std::move(scenario));
  LocalRun run(plan, options);
  RunRecord control = run.run();
  for (std::vector<std::string>& examples : control.measurements.violations.examples) {
    for (std::string& example : examples) example.insert(0, "control run: ");
  }
  record.measurements.violations.merge(control.measurements.violations);
  for (const std::string& failure : control.failures) record.failures.push_back("control run: " + failure);
  options.run.print_line(
      fmt::format("the control run suspended {} channels", control.measurements.suspended_channel_count));
  return run.list_services();
}

}  // namespace

RunRecord run_local_scenario(const RunPlan& plan, const LocalRunOptions& options) {
  check_descriptor_limit(plan, {});
  std::optional<LocalRun> run(std::in_place, plan, options);
  RunRecord record = run->run();
  const std::vector<ChannelService> services = run->list_services();
  const std::vector<Starvation> starvations = run->list_starvations();
  run.reset();
  check_survivor_count(
      services, starvations,
      [&](uint32_t channel_count) { return run_control(plan.scenario, channel_count, options, record); },
      record.measurements.violations);
  return record;
}

}  // namespace tracksplit::bench
