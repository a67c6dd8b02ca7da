#include "simulation/scenario/simulated_testbed.h"

#include <nlohmann/json.hpp>

#include "adapters/links/status_query.h"
#include "app/admin/cluster_client.h"
#include "app/config/config.h"
#include "bench/fault_observer.h"
#include "bench/node_config.h"
#include "faults/target_selection.h"

namespace tracksplit {
namespace {

constexpr Duration startup_timeout = 10s;
constexpr Duration status_timeout = 500ms;
/// Longer than ClusterClient's own timeouts.
constexpr Duration admin_timeout = 1min;
/// A real processor offers all cores of its machine.
constexpr uint32_t default_processor_core_count = 16;
/// A server's share of a full handshake with two certificates.
constexpr Duration tls_handshake_time = 600us;
constexpr NetworkOptions loopback_options{.min_delay = 10us, .max_delay = 50us, .window_size = 4 << 20};

NetworkOptions make_network_options(Duration link_delay) {
  if (link_delay == 0us) return loopback_options;
  NetworkOptions options = loopback_options;
  options.min_delay = link_delay * 2 / 3;
  options.max_delay = link_delay * 4 / 3;
  return options;
}

SimulatedClusterOptions make_cluster_options(const bench::Scenario& scenario, uint32_t scale) {
  const bench::ClusterSpec& spec = scenario.cluster;
  const Config config =
      read_config(ConfigTable::parse_text(bench::make_node_config(scenario, ""), scenario.name));
  SimulatedClusterOptions options{
      .zone_count = spec.zones,
      .processor_core_count = spec.processor_cores.value_or(default_processor_core_count),
      .has_dedicated_processors = !spec.processor_cores,
      .max_track_counts = {spec.tracks_per_node.video.value_or(0), spec.tracks_per_node.audio.value_or(0)},
      .policy = config.policy,
      .duplicates = config.duplicates,
      .edge = config.edge,
      .cpu_cost_scale = scale,
      .has_work_threads = true};
  for (auto& [role, count] : options.node_counts) count = spec.get_node_count(role);
  if (spec.has_tls) options.host.handshake_time = tls_handshake_time;
  if (spec.merger_disk_size != 0) options.disk.capacity = spec.merger_disk_size;
  return options;
}

}  // namespace

SimulatedTestbed::SimulatedTestbed(const bench::Scenario& scenario, uint64_t seed, uint32_t scale,
                                   Duration link_delay)
    : scenario_(scenario),
      specs_(bench::get_node_faults(scenario)),
      simulation_(seed, make_network_options(link_delay)),
      cluster_(simulation_, make_cluster_options(scenario, scale)),
      client_host_(simulation_.add_host("clients")),
      operator_host_(simulation_.add_host("operator")),
      target_random_(simulation_.get_random().generate()),
      noise_random_(seed) {
  cluster_.add_entry_observer(std::bind_front(&SimulatedTestbed::audit_entry, this));
}

void SimulatedTestbed::sleep_for(Duration duration) {
  wait_until([] { return false; }, duration);
}

void SimulatedTestbed::start_noise() {
  // Three stalls a second, of 8 ms in the median and over 65 ms in one of 100.
  constexpr Duration mean_stall_interval = 333ms;
  constexpr Duration median_stall = 8ms;
  constexpr double stall_sigma = 0.9;
  Random& random = simulation_.get_random();
  std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
  const double factor = std::lognormal_distribution(0.0, stall_sigma)(noise_random_);
  actions_.stall_node(random.draw_element(nodes), std::chrono::round<Duration>(median_stall * factor));
  simulation_.schedule(random.draw_duration(0us, 2 * mean_stall_interval / std::ssize(nodes)),
                       [this] { start_noise(); });
}

bool SimulatedTestbed::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = simulation_.get_time() + timeout;
  while (!is_step_running_ && !steps_.empty() && steps_.begin()->first <= deadline) {
    if (simulation_.run_until(condition, std::max(steps_.begin()->first - simulation_.get_time(), 0us)))
      return true;
    is_step_running_ = true;
    steps_.extract(steps_.begin()).mapped()();
    is_step_running_ = false;
  }
  return simulation_.run_until(condition, std::max(deadline - simulation_.get_time(), 0us));
}

void SimulatedTestbed::wait_until_ready() {
  // The condition visits every node, so it is not evaluated after every event.
  while (!cluster_.is_ready()) {
    if (simulation_.get_time() >= startup_timeout)
      throw std::runtime_error(
          fmt::format("some nodes have not registered within {} s", startup_timeout / 1s));
    simulation_.run_for(100ms);
  }
}

NodeInfo SimulatedTestbed::describe_node(const SimulatedNode& node) const {
  return {.name = node.host.get_name(),
          .role = node.role,
          .zone_index = static_cast<int>(node.zone_index),
          .peer_address = node.get_peer_address(),
          .client_address = node.get_client_address(),
          .state = actions_.get_state(node)};
}

std::vector<NodeInfo> SimulatedTestbed::get_nodes(std::optional<Role> role) const {
  std::vector<NodeInfo> nodes;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (role.value_or(node.role) == node.role) nodes.push_back(describe_node(node));
  }
  return nodes;
}

std::vector<nlohmann::json> SimulatedTestbed::query_statuses(const std::vector<NodeInfo>& nodes,
                                                             const std::string& channel) {
  std::vector<nlohmann::json> statuses(nodes.size());
  std::vector<std::unique_ptr<StatusQuery>> queries;
  queries.reserve(nodes.size());
  size_t pending_count = nodes.size();
  for (size_t index = 0; index < nodes.size(); ++index) {
    queries.push_back(query_status(operator_host_, nodes[index].peer_address, {channel}, status_timeout,
                                   [&, index](const StatusResult& result) {
                                     if (result.json) statuses[index] = nlohmann::json::parse(*result.json);
                                     --pending_count;
                                   }));
  }
  wait_until([&] { return pending_count == 0; }, status_timeout);
  return statuses;
}

bool SimulatedTestbed::try_admin_request(const AdminRequest& request) {
  std::vector<std::string> addresses;
  for (const NodeInfo& node : get_nodes(Role::coordinator)) addresses.push_back(node.peer_address);
  ClusterClient client(operator_host_, addresses);
  std::optional<AdminOutcome> outcome;
  client.execute_request(request, [&](const AdminResult& result) { outcome = result.outcome; });
  wait_until([&] { return outcome.has_value(); }, admin_timeout);
  return outcome == AdminOutcome::ok;
}

void SimulatedTestbed::sample_role_usage(bench::UsageSample& sample) {
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    bench::RoleUsage& usage = sample.roles[std::string(bench::role_names.at(to_integer(node.role)))];
    usage.cpu_time += node.host.get_charged_cpu_time();
    usage.disk_bytes = usage.disk_bytes.value_or(0) + node.data.disk.get_used_size();
  }
}

void SimulatedTestbed::start_faults(Instant start_time, FaultInjector::Handlers handlers) {
  handlers_ = std::move(handlers);
  for (const auto& [at, spec_index] : list_fault_occurrences(specs_, scenario_.duration)) {
    const Duration delay = start_time + at - client_host_.now();
    const FaultSpec& spec = specs_[spec_index];
    const auto snapshots = std::make_shared<SimulatedFaultActions::Snapshots>();
    if (spec.action == FaultAction::rollback)
      simulation_.schedule(delay - rollback_age,
                           [this, &spec, snapshots] { *snapshots = actions_.take_snapshots(spec); });
    const FaultEvent event{.spec_index = spec_index, .occurrence_index = unfinished_fault_count_++};
    steps_.emplace(simulation_.get_time() + delay,
                   [this, event, snapshots] { start_fault(event, *snapshots); });
    ineffective_specs_.insert(spec_index);
  }
}

void SimulatedTestbed::start_fault(FaultEvent event, const SimulatedFaultActions::Snapshots& snapshots) {
  const FaultSpec& spec = specs_[event.spec_index];
  if (spec.action != FaultAction::add) {
    event.nodes = select_targets(spec, get_nodes(std::nullopt),
                                 std::bind_front(&SimulatedTestbed::query_statuses, this), target_random_);
    if (event.nodes.empty()) {
      --unfinished_fault_count_;
      event.time = client_host_.now();
      event.error = "no running node matches the fault's selector";
      return handlers_.on_event(event);
    }
  }
  ineffective_specs_.erase(event.spec_index);
  handlers_.prepare_event(event);
  perform_event(event,
                [&](auto targets) { return actions_.start_fault(spec, std::move(targets), snapshots); });
  if (!spec.duration || spec.action == FaultAction::add) {
    --unfinished_fault_count_;
    return;
  }
  event.phase = FaultPhase::end;
  steps_.emplace(simulation_.get_time() + *spec.duration - FaultInjector::end_preparation_time,
                 [this, event] { handlers_.prepare_event(event); });
  simulation_.schedule(*spec.duration, [this, event, &spec]() mutable {
    if (!handlers_.on_event) return;
    perform_event(event, [&](auto targets) { return actions_.end_fault(spec, std::move(targets)); });
    --unfinished_fault_count_;
  });
}

void SimulatedTestbed::perform_event(
    FaultEvent& event,
    const std::function<SimulatedFaultActions::Nodes(SimulatedFaultActions::Nodes)>& action) {
  event.time = client_host_.now();
  handlers_.on_before_event(event);
  SimulatedFaultActions::Nodes targets;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (std::ranges::count(event.nodes, node.host.get_name(), &NodeInfo::name) != 0) targets.push_back(&node);
  }
  event.nodes.clear();
  for (const SimulatedNode* node : action(std::move(targets))) event.nodes.push_back(describe_node(*node));
  handlers_.on_event(event);
}

std::set<size_t> SimulatedTestbed::stop_faults() {
  steps_.clear();
  handlers_ = {};
  return ineffective_specs_;
}

void SimulatedTestbed::audit_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry) {
  const auto [known, is_new] = node_indexes_.try_emplace(node);
  if (is_new) {
    const std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
    known->second = std::ranges::find(nodes, node, [](const SimulatedNode& other) { return other.data.id; }) -
                    nodes.begin();
  }
  audit_.add_synced_entries(known->second, channel, index, {&entry, 1}, client_host_.now());
}

}  // namespace tracksplit
