#include "simulation/cluster/simulated_cluster.h"

#include <fmt/format.h>

#include "roles/coordinator/coordinator.h"
#include "roles/edge/edge.h"
#include "roles/ingest/ingest.h"
#include "roles/merger/merger.h"
#include "roles/processor/processor.h"

namespace tracksplit {
namespace {

constexpr std::array host_name_prefixes{"coordinator", "ingest", "merger", "video", "audio", "edge"};

/// Fitted to real runs; see journal/simulated-cpu.md. A merger's costs include those of its log.
CpuCosts get_cpu_costs(Role role, uint32_t scale) {
  if (role == Role::merger) return {35us, 4200ns, 17us, 6300ns * scale, 840ns * scale};
  if (role == Role::ingest) return {14us, 5400ns, 13us, 2700ns * scale, 450ns * scale};
  return {8us, 3us, 7us, 1500ns * scale, 250ns * scale};
}

}  // namespace

SimulatedCluster::SimulatedCluster(Simulation& simulation, SimulatedClusterOptions options)
    : simulation_(simulation), options_(std::move(options)) {
  for (const auto& [role, count] : options_.node_counts) {
    for (size_t index = 0; index < count; ++index) create_node(role);
  }
  for (SimulatedNode& node : nodes_) start_node(node);
}

std::vector<SimulatedNode*> SimulatedCluster::list_nodes(Role role) {
  std::vector<SimulatedNode*> result;
  for (SimulatedNode& node : nodes_) {
    if (node.role == role) result.push_back(&node);
  }
  return result;
}

template <class Finder>
const ChannelEntry* SimulatedCluster::find_newest_entry(Finder find_copy) const {
  const auto get_order = [](const ChannelEntry& entry) {
    return std::tuple(entry.id, entry.revision, entry.config ? entry.config->revision + 1 : 0);
  };
  const ChannelEntry* newest = nullptr;
  for (const SimulatedNode& node : nodes_) {
    if (node.process == nullptr || !node.process->directory) continue;
    const ChannelEntry* entry = find_copy(*node.process->directory);
    if (entry != nullptr && (newest == nullptr || get_order(*entry) > get_order(*newest))) newest = entry;
  }
  return newest;
}

const ChannelEntry* SimulatedCluster::find_entry(const std::string& name) const {
  return find_newest_entry([&](const Directory& directory) { return directory.find_channel_by_name(name); });
}

const ChannelEntry* SimulatedCluster::find_entry(ChannelId id) const {
  return find_newest_entry([id](const Directory& directory) { return directory.find_channel(id); });
}

SimulatedNode* SimulatedCluster::find_node(NodeId id) {
  const auto found =
      std::ranges::find_if(nodes_, [id](const SimulatedNode& node) { return node.data.id == id; });
  return found == nodes_.end() ? nullptr : &*found;
}

std::vector<std::string> SimulatedCluster::list_client_addresses(Role role) {
  std::vector<std::string> addresses;
  for (const SimulatedNode* node : list_nodes(role)) addresses.push_back(node->get_client_address());
  simulation_.get_random().shuffle(addresses);
  return addresses;
}

bool SimulatedCluster::is_ready() const {
  return std::ranges::all_of(nodes_, [](const SimulatedNode& node) {
    return node.process == nullptr || !node.process->directory ||
           node.process->directory->find_node(node.data.id) != nullptr;
  });
}

SimulatedNode& SimulatedCluster::add_node(Role role, std::optional<size_t> zone_index) {
  SimulatedNode& node = create_node(role, zone_index);
  start_node(node);
  return node;
}

void SimulatedCluster::start_node(SimulatedNode& node) {
  if (!node.host.has_power()) node.host.restore_power();
  node.process = std::make_unique<SimulatedProcess>();
  node.start_time = simulation_.get_time();
  if (node.role != Role::coordinator) {
    DirectoryClientOptions options{
        .self_id = node.data.id,
        .cache = node.data.directory_cache,
        .store_cache = [&node](const Bytes& cache) { node.data.directory_cache = cache; },
        .copies = Bytes::copy_from(node.data.metadata_copies),
        .store_copies =
            [&node](const Bytes& content, bool is_replacement) {
              if (is_replacement) node.data.metadata_copies.clear();
              node.data.metadata_copies += content.as_text();
            }};
    for (const SimulatedNode* coordinator : list_nodes(Role::coordinator)) {
      options.coordinator_addresses.push_back(coordinator->get_peer_address());
    }
    node.process->directory.emplace(node.host, std::move(options));
  }
  node.process->service = create_service(node, *node.process);
}

void SimulatedCluster::kill_node(SimulatedNode& node) {
  node.host.crash();
  stop_node(node);
}

void SimulatedCluster::cut_power(SimulatedNode& node) {
  node.host.cut_power();
  stop_node(node);
}

void SimulatedCluster::stop_node(SimulatedNode& node) {
  if (node.process != nullptr && node.process->log_store) node.process->log_store->persist_random_prefix();
  node.process.reset();
  node.host.crash();
}

void SimulatedCluster::set_disk_bandwidth(SimulatedNode& node, uint64_t bytes_per_second) {
  if (node.process != nullptr && node.process->log_store)
    node.process->log_store->get_options().bytes_per_second = bytes_per_second;
}

void SimulatedCluster::roll_back_node(SimulatedNode& node, const SimulatedData& earlier_data) {
  if (disk_loss_observer_) disk_loss_observer_(node, true);
  node.data = earlier_data;
}

void SimulatedCluster::wipe_node(SimulatedNode& node) {
  if (disk_loss_observer_) disk_loss_observer_(node, false);
  if (!is_repair_required_) {
    for (const auto& [channel, replica] : node.data.disk.replicas) wiped_replicas_.insert(channel);
  }
  node.data = {.id = NodeId{simulation_.get_random().generate() | 1}};
}

SimulatedNode& SimulatedCluster::create_node(Role role, std::optional<size_t> zone_index) {
  const size_t index = list_nodes(role).size();
  HostOptions host_options = options_.host;
  host_options.clock_drift_ppm =
      simulation_.get_random().draw_integer(-options_.host.clock_drift_ppm, options_.host.clock_drift_ppm);
  if (options_.has_coordinator_cpu_costs && role == Role::coordinator)
    host_options.cpu_costs = get_cpu_costs(role, 1);
  if (options_.cpu_cost_scale != 0) host_options.cpu_costs = get_cpu_costs(role, options_.cpu_cost_scale);
  SimulatedRuntime& host =
      simulation_.add_host(fmt::format("{}{}", host_name_prefixes.at(to_integer(role)), index), host_options);
  const size_t zone = zone_index.value_or(index % options_.zone_count);
  SimulatedNode& node = nodes_.emplace_back(
      SimulatedNode{.role = role, .zone = fmt::format("zone{}", zone), .host = host, .zone_index = zone});
  wipe_node(node);
  return node;
}

std::unique_ptr<Service> SimulatedCluster::create_service(SimulatedNode& node, SimulatedProcess& process) {
  SimulatedRuntime& host = node.host;
  const NodeOptions options{
      .name = host.get_name(), .zone = node.zone, .listen_address = node.get_peer_address()};
  switch (node.role) {
    case Role::coordinator:
      return std::make_unique<Coordinator>(
          host, process.metadata_store.emplace(host, metadata_),
          CoordinatorOptions{.node = options, .policy = options_.policy, .monitor = {.get_unix_time = [this] {
                                                                           return unix_time_offset_ +
                                                                                  simulation_.get_time();
                                                                         }}});
    case Role::ingest:
      return std::make_unique<Ingest>(
          host, *process.directory,
          IngestOptions{.node = options, .client_listen_address = node.get_client_address()});
    case Role::merger:
      // A busy merger batches commits and spaces out catch-up. Node ids are random, so a quarter are busy.
      if (to_integer(node.data.id) % 8 == 1) host.set_utilization(0.85F);
      process.log_store.emplace(host, node.data.disk, options_.disk);
      process.log_store->set_entry_observer(
          [this, id = node.data.id](ChannelId channel, LogIndex index, const LogEntry& entry) {
            for (const EntryObserver& observer : entry_observers_) observer(id, channel, index, entry);
          });
      return std::make_unique<Merger>(host, *process.directory, *process.log_store,
                                      MergerOptions{.node = options, .duplicates = options_.duplicates});
    case Role::video_processor:
    case Role::audio_processor: {
      const Source pool = node.role == Role::video_processor ? Source::video : Source::audio;
      const std::vector<double>& factors = options_.processor_cost_factors;
      process.executor.emplace(host, options_.processor_core_count,
                               factors[to_integer(node.data.id) / 2 % factors.size()]);
      if (options_.has_work_threads) process.executor->enable_work_threads();
      return std::make_unique<Processor>(
          host, *process.directory, *process.executor,
          ProcessorOptions{.node = options,
                           .pool = pool,
                           .max_track_count = options_.max_track_counts[pool],
                           .has_all_cores = options_.has_dedicated_processors});
    }
    case Role::edge:
      break;
  }
  EdgeOptions edge_options = options_.edge;
  edge_options.node = options;
  edge_options.client_listen_address = node.get_client_address();
  return std::make_unique<Edge>(host, *process.directory, edge_options);
}

}  // namespace tracksplit
