#include "bench/local_run.h"

#include <nlohmann/json.hpp>

#include "app/admin/cluster_client.h"
#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"
#include "bench/core_partition.h"
#include "bench/fault_observer.h"
#include "bench/log_audit.h"
#include "bench/scenario_run.h"
#include "faults/disk_usage.h"

namespace tracksplit::bench {
namespace {

constexpr Duration startup_timeout = 120s;
constexpr Duration status_timeout = 500ms;

ClusterOptions make_cluster_options(const Scenario& scenario, const LocalRunOptions& options,
                                    FaultInjector& injector, CorePartition& cores) {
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
  cluster.get_affinity = [&cores](const NodeInfo& node) { return cores.assign_cores(node.role, node.name); };
  injector.configure_cluster(cluster);
  return cluster;
}

class ProcessTestbed final : public Testbed {
 public:
  ProcessTestbed(const Scenario& scenario, const LocalRunOptions& options)
      : scenario_(scenario),
        options_(options.run),
        node_faults_(get_node_faults(scenario)),
        injector_(node_faults_, scenario.seed, scenario.cluster.merger_disk_size),
        cores_(scenario.cluster, read_thread_affinity()),
        load_affinity_(cores_.get_shared_cores()),
        cluster_(make_cluster_options(scenario, options, injector_, cores_)),
        audit_([this](const std::string& name) { return injector_.take_sync_records(name); }) {}

  void wait_until_ready() override {
    add_mergers_to_audit();
    if (!cluster_.wait_until_ready(startup_timeout, options_.is_cancelled)) throw RunCancelled();
    options_.print_line(fmt::format("{} nodes are ready in {}", cluster_.get_nodes().size(),
                                    cluster_.get_directory().string()));
  }

  std::vector<NodeInfo> get_nodes(std::optional<Role> role) const override {
    return cluster_.get_nodes(role);
  }

  std::vector<nlohmann::json> query_statuses(const std::vector<NodeInfo>& nodes,
                                             const std::string& channel) override {
    return tracksplit::query_statuses(nodes, channel, status_timeout);
  }

  std::vector<std::string> take_unexpected_exits() override { return cluster_.take_unexpected_exits(); }

  bool try_admin_request(const AdminRequest& request) override {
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

  void sample_role_usage(UsageSample& sample) override {
    const auto usage_by_role = cluster_.get_resource_usage();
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

  void start_faults(Instant start_time, FaultInjector::Handlers handlers) override {
    const auto prepare_event = [this, prepare = handlers.prepare_event](const FaultEvent& event) {
      const FaultAction action = node_faults_[event.spec_index].action;
      const bool destroys_log = action == FaultAction::wipe || action == FaultAction::rollback;
      if (destroys_log && event.phase == FaultPhase::start) audit_.catch_up();
      prepare(event);
    };
    const auto on_event = [this, notify = handlers.on_event](const FaultEvent& event) {
      add_mergers_to_audit();
      notify(event);
    };
    injector_.start(cluster_, start_time, scenario_.duration,
                    {prepare_event, handlers.on_before_event, on_event});
  }

  bool has_active_faults() const override { return !injector_.is_finished(); }

  std::set<size_t> stop_faults() override {
    injector_.stop();
    return injector_.list_ineffective_specs();
  }

  void record_ack(const AckedRange& ack) override { audit_.record_ack(ack); }
  LogAuditResult finish_audit() override { return audit_.finish(); }

 private:
  void add_mergers_to_audit() {
    for (const NodeInfo& node : cluster_.get_nodes(Role::merger)) {
      if (audited_names_.insert(node.name).second) audit_.add_merger(node.name, node.data_directory / "log");
    }
  }

  const Scenario& scenario_;
  const RunOptions options_;
  const std::vector<FaultSpec> node_faults_;
  FaultInjector injector_;
  CorePartition cores_;
  ScopedAffinity load_affinity_;
  Cluster cluster_;
  LogAudit audit_;
  std::set<std::string> audited_names_;
};

}  // namespace

RunRecord run_local_scenario(const RunPlan& plan, LocalRunOptions options) {
  check_descriptor_limit(plan, {});
  std::optional<TemporaryDirectory> credentials_directory;
  if (plan.scenario.cluster.has_tls && !options.run.credentials) {
    const std::filesystem::path& path = credentials_directory.emplace().get_path();
    create_credentials({.authority_directory = path / "authority", .output_directory = path / "credentials"});
    options.run.credentials.emplace(path / "credentials");
  }
  return run_scenario(plan, options.run, [&](const RunPlan& run_plan, RunKind kind) {
    LocalRunOptions testbed_options = options;
    if (kind == RunKind::control) testbed_options.directory.clear();
    return std::make_unique<ProcessTestbed>(run_plan.scenario, testbed_options);
  });
}

}  // namespace tracksplit::bench
