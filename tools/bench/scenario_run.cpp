#include "bench/scenario_run.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "bench/fault_observer.h"
#include "bench/report.h"
#include "bench/shortage_checker.h"
#include "bench/status_counters.h"

namespace tracksplit::bench {
namespace {

class ScenarioRun {
 public:
  ScenarioRun(const RunPlan& plan, const RunOptions& options, std::unique_ptr<Testbed> testbed)
      : plan_(plan),
        options_(options),
        node_faults_(get_node_faults(plan.scenario)),
        testbed_(std::move(testbed)),
        state_(plan, true),
        observer_(plan, state_, [this](const auto& notice) { load_->notify_fault(notice); }),
        clock_{.simulated_runtime = testbed_->get_simulated_runtime()} {}
  ~ScenarioRun() { testbed_->stop_faults(); }

  RunRecord run() {
    testbed_->wait_until_ready();
    poll_cluster();
    clock_.origin = clock_.read_clock() + load_setup_time;
    load_.emplace(plan_, state_,
                  LoadOptions{.clock = clock_,
                              .endpoints = get_endpoints(),
                              .credentials = options_.credentials,
                              .on_acknowledgement =
                                  [this](const Acknowledgement& ack) {
                                    testbed_->record_ack({ack.incarnation, ack.source, ack.sequence,
                                                          ack.sequence + 1, ack.time});
                                  },
                              .timeline = options_.timeline});
    testbed_->start_faults(clock_.origin,
                           {.prepare_event = [this](const FaultEvent&) { update_leases(); },
                            .on_before_event = std::bind_front(&ScenarioRun::handle_before_event, this),
                            .on_event = std::bind_front(&ScenarioRun::handle_event, this)});
    record_.usage = drive_load(plan_, *load_, clock_, options_,
                               {.poll_cluster = [this] { poll_cluster(); },
                                .sample_usage = [this](UsageSample& sample) { sample_usage(sample); },
                                .on_stopping = [this] { count_moved_tracks(); },
                                .has_active_faults = [this] { return testbed_->has_active_faults(); },
                                .on_drain_stalled = [this] { declare_down_mergers_lost(); }});
    for (const size_t index : testbed_->stop_faults()) {
      record_.failures.push_back(fmt::format("the fault action={} at_s={} had no effect",
                                             action_names[to_integer(node_faults_[index].action)],
                                             to_seconds(node_faults_[index].at)));
    }
    record_.measurements = load_->finish();
    record_.measurements.check_skipped_ranges();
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
    std::vector<NodeInfo> nodes = testbed_->get_nodes(role);
    std::erase_if(nodes, [](const NodeInfo& node) {
      return node.role == Role::coordinator || node.state == ProcessState::stopped ||
             node.state == ProcessState::paused;
    });
    for (const NodeInfo& node : nodes) counters_.set_zone(node.name, std::to_string(node.zone_index));
    std::vector<nlohmann::json> statuses = testbed_->query_statuses(nodes, channel);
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
      for (const std::string& name : outcome.targets) fault_count += name.starts_with("merger") ? 1 : 0;
    }
    return fault_count;
  }

  /// A log that waits for a merger which never returns is output only once that merger is declared lost. This
  /// is the operator's step, which otherwise follows the lost timeout.
  void declare_down_mergers_lost() {
    const std::vector<NodeInfo> mergers = testbed_->get_nodes(Role::merger);
    // One failed merger leaves every log a quorum, so a stall would be the cluster's defect.
    if (count_merger_faults() < 2) return;
    for (const NodeInfo& merger : mergers) {
      // The coordinator refuses this for a merger that is not down.
      if (testbed_->try_admin_request({AdminAction::remove_node, merger.name}))
        options_.print_line(fmt::format("the drain has stalled; declared {} lost", merger.name));
    }
  }

  void grant_priorities() {
    for (const ChannelModel& channel : plan_.channels) {
      const int16_t priority = channel.get_group().priority;
      if (priority == 0 || state_.get_phase(channel.get_index()) != ChannelPhase::live ||
          prioritized_names_.contains(channel.get_name()) ||
          !testbed_->try_admin_request(
              {.action = AdminAction::set_priority, .name = channel.get_name(), .priority = priority}))
        continue;
      prioritized_names_.insert(channel.get_name());
      state_.update_service(channel.get_index(),
                            [&](ChannelService& service) { service.priority = priority; });
    }
  }

  void poll_cluster() {
    for (const NodeInfo& node : testbed_->get_nodes(std::nullopt)) {
      if (node.state == ProcessState::stopped) state_.record_node_exit(node.name, clock_.now());
    }
    query_nodes(std::nullopt, "");
    grant_priorities();
    for (const std::string& description : testbed_->take_unexpected_exits()) {
      options_.print_line("node failure: " + description.substr(0, description.find('\n')));
      record_.failures.push_back(description);
    }
  }

  void sample_usage(UsageSample& sample) {
    testbed_->sample_role_usage(sample);
    poll_cluster();
    counters_.fill_sample(sample);
  }

  /// Like a deployment's service discovery, this knows which nodes were removed on purpose, but not which
  /// failed.
  Endpoints get_endpoints() const {
    const auto get_addresses = [this](Role role) {
      std::vector<std::string> addresses;
      std::vector<std::string> drained_addresses;
      for (const NodeInfo& node : testbed_->get_nodes(role))
        (drained_names_.contains(node.name) ? drained_addresses : addresses).push_back(node.client_address);
      return addresses.empty() ? drained_addresses : addresses;
    };
    Endpoints endpoints{get_addresses(Role::ingest), get_addresses(Role::edge)};
    for (const NodeInfo& edge : testbed_->get_nodes(Role::edge)) {
      if (plan_.scenario.has_browser_viewers() &&
          std::ranges::count(endpoints.edges, edge.client_address) != 0)
        endpoints.http_edges.push_back(edge.other_addresses.at("--http-listen"));
    }
    return endpoints;
  }

  void update_leases() {
    const Duration time = clock_.now();
    LeaseSnapshot leases = read_leases();
    const std::lock_guard lock(observer_mutex_);
    if (time < lease_time_) return;
    lease_time_ = time;
    leases_ = std::move(leases);
  }

  void handle_before_event(const FaultEvent& event) {
    const std::lock_guard lock(observer_mutex_);
    for (const ChannelModel& channel : plan_.channels) {
      const auto entry = leases_.find(channel.get_name());
      if (entry == leases_.end()) continue;
      state_.update_service(channel.get_index(), [&](ChannelService& service) {
        service.record_nodes(Role::merger, entry->second.voters);
      });
    }
    observer_.handle_before_event(event, leases_, clock_.now());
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
    if (action == FaultAction::add || action == FaultAction::drain) load_->set_endpoints(get_endpoints());
    options_.print_line(fmt::format(
        "{:7.1f} s  {}{} {}", to_seconds(time), is_start ? "" : "end of ", action_names[to_integer(action)],
        event.error.empty() ? fmt::to_string(fmt::join(names, " ")) : "had no effect: " + event.error));
  }

  void finish_audit() {
    try {
      const LogAuditResult result = testbed_->finish_audit();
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
  const std::unique_ptr<Testbed> testbed_;
  ClusterState state_;
  StatusCounters counters_;
  std::mutex observer_mutex_;
  FaultObserver observer_;
  /// The latest snapshot for a fault, and when its query started.
  LeaseSnapshot leases_;
  Duration lease_time_ = Duration::min();
  std::set<std::string> drained_names_;
  std::set<std::string> prioritized_names_;
  /// By the occurrence of the fault and the name of the node.
  std::map<std::pair<size_t, std::string>, Starvation> starvations_;
  ScenarioClock clock_;
  std::optional<LoadGenerator> load_;
  RunRecord record_{.clock_error = 0us};
};

/// A ControlRun. It must keep every promise too, so its violations and failures are added to `record`.
std::vector<ChannelService> run_control(Scenario scenario, uint32_t channel_count, RunOptions options,
                                        const TestbedFactory& create_testbed, RunRecord& record) {
  options.print_line(fmt::format("control run with {} channels", channel_count));
  options.timeline = nullptr;
  uint32_t remaining_count = channel_count;
  for (ChannelGroup& group : scenario.channels) {
    group.count = std::min(group.count, remaining_count);
    remaining_count -= group.count;
  }
  std::erase_if(scenario.viewers, [&](const ViewerGroup& group) { return group.channel >= channel_count; });
  std::ranges::for_each(scenario.faults, make_starvation_permanent);
  const RunPlan plan(std::move(scenario));
  ScenarioRun run(plan, options, create_testbed(plan, RunKind::control));
  RunRecord control = run.run();
  for (std::vector<std::string>& examples : control.measurements.violations.examples) {
    for (std::string& example : examples) example.insert(0, "control run: ");
  }
  record.measurements.violations.merge(control.measurements.violations);
  for (const std::string& failure : control.failures) record.failures.push_back("control run: " + failure);
  options.print_line(
      fmt::format("the control run suspended {} channels", control.measurements.suspended_channel_count));
  return run.list_services();
}

}  // namespace

RunRecord run_scenario(const RunPlan& plan, const RunOptions& options, const TestbedFactory& create_testbed) {
  std::optional<ScenarioRun> run(std::in_place, plan, options, create_testbed(plan, RunKind::main));
  RunRecord record = run->run();
  const std::vector<ChannelService> services = run->list_services();
  const std::vector<Starvation> starvations = run->list_starvations();
  run.reset();
  check_survivor_count(
      services, starvations,
      [&](uint32_t channel_count) {
        return run_control(plan.scenario, channel_count, options, create_testbed, record);
      },
      record.measurements.violations);
  return record;
}

}  // namespace tracksplit::bench
