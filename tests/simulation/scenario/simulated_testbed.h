#pragma once

#include <random>

#include "bench/testbed.h"
#include "simulation/scenario/simulated_fault_actions.h"

namespace tracksplit {

/// A simulated cluster for the benchmark. The simulation advances while a method blocks.
class SimulatedTestbed final : public bench::Testbed {
 public:
  /// `scenario` must outlive this object. Each of its channels costs the CPU time of `scale` channels.
  SimulatedTestbed(const bench::Scenario& scenario, uint64_t seed, uint32_t scale, Duration link_delay);

  Simulation& get_simulation() { return simulation_; }
  SimulatedCluster& get_cluster() { return cluster_; }
  void sleep_for(Duration duration);
  /// From now on, nodes stall at random, as on virtual machines whose hosts are busy.
  void start_noise();

  void wait_until_ready() override;
  Runtime* get_simulated_runtime() override { return &client_host_; }
  std::vector<NodeInfo> get_nodes(std::optional<Role> role) const override;
  std::vector<nlohmann::json> query_statuses(const std::vector<NodeInfo>& nodes,
                                             const std::string& channel) override;
  bool try_admin_request(const AdminRequest& request) override;
  void sample_role_usage(bench::UsageSample& sample) override;
  void start_faults(Instant start_time, FaultInjector::Handlers handlers) override;
  bool has_active_faults() const override { return unfinished_fault_count_ > 0; }
  std::set<size_t> stop_faults() override;
  void record_ack(const bench::AckedRange& ack) override { audit_.check_ack(ack); }
  bench::LogAuditResult finish_audit() override { return audit_.get_result(); }

 private:
  /// Runs the steps that become due meanwhile, unless it is called from one. Returns false after `timeout`.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  NodeInfo describe_node(const SimulatedNode& node) const;
  void start_fault(FaultEvent event, const SimulatedFaultActions::Snapshots& snapshots);
  void perform_event(FaultEvent& event,
                     const std::function<SimulatedFaultActions::Nodes(SimulatedFaultActions::Nodes)>& action);
  void audit_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry);

  const bench::Scenario& scenario_;
  const std::vector<FaultSpec> specs_;
  Simulation simulation_;
  SimulatedCluster cluster_;
  SimulatedRuntime& client_host_;
  SimulatedRuntime& operator_host_;
  SimulatedFaultActions actions_{simulation_, cluster_};
  std::mt19937_64 target_random_;
  std::mt19937_64 noise_random_;
  FaultInjector::Handlers handlers_;
  /// The parts of faults that block on queries, and so cannot be events of the simulation.
  std::multimap<Duration, std::function<void()>> steps_;
  bool is_step_running_ = false;
  size_t unfinished_fault_count_ = 0;
  std::set<size_t> ineffective_specs_;
  bench::LogAuditChecker audit_;
  std::map<NodeId, size_t> node_indexes_;
};

}  // namespace tracksplit
