#pragma once

#include "adapters/directory/directory_client.h"
#include "adapters/directory/service.h"
#include "channel/lease/duplicate_selection.h"
#include "roles/coordinator/cluster_policy.h"
#include "roles/edge/edge_options.h"
#include "simulation/memory_store.h"
#include "simulation/simulated_executor.h"
#include "simulation/simulated_log_store.h"
#include "simulation/simulation.h"

namespace tracksplit {

struct SimulatedClusterOptions {
  std::map<Role, size_t> node_counts{{Role::coordinator, 1},     {Role::ingest, 2},
                                     {Role::merger, 3},          {Role::video_processor, 2},
                                     {Role::audio_processor, 3}, {Role::edge, 2}};
  size_t zone_count = 3;
  uint32_t processor_core_count = 2;
  /// ProcessorOptions::has_all_cores.
  bool has_dedicated_processors = false;
  /// Each processor's work takes longer by one of these.
  std::vector<double> processor_cost_factors{1};
  /// Per processor of each pool; zero is unlimited.
  PerSource<uint32_t> max_track_counts;
  ClusterPolicy policy;
  DuplicateOptions duplicates;
  /// The node and its addresses are filled in.
  EdgeOptions edge;
  DiskOptions disk;
  /// Each host draws its drift between plus and minus `host.clock_drift_ppm`.
  HostOptions host;
  /// If not zero, nodes pay CPU time for their traffic, as if each channel were this many.
  uint32_t cpu_cost_scale = 0;
  /// Coordinators have CPU costs even if `cpu_cost_scale` is zero.
  bool has_coordinator_cpu_costs = false;
  /// See SimulatedExecutor::enable_work_threads.
  bool has_work_threads = false;
};

/// A node's data directory.
struct SimulatedData {
  NodeId id = NodeId::none;
  Bytes directory_cache;
  std::string metadata_copies;
  SimulatedDisk disk;
};

/// The production objects of one running node. The service comes last, so it is destroyed first.
struct SimulatedProcess {
  std::optional<MemoryStore> metadata_store;
  std::optional<DirectoryClient> directory;
  std::optional<SimulatedLogStore> log_store;
  std::optional<SimulatedExecutor> executor;
  std::unique_ptr<Service> service;
};

struct SimulatedNode {
  Role role;
  std::string zone;
  SimulatedRuntime& host;
  SimulatedData data;
  /// Null while the node is down.
  std::unique_ptr<SimulatedProcess> process;
  /// The node never starts again.
  bool is_retired = false;
  /// Of the latest process, in simulated time.
  Duration start_time{};
  size_t zone_index = 0;

  std::string get_peer_address() const { return host.get_name() + ":7000"; }
  std::string get_client_address() const { return host.get_name() + ":7001"; }
};

/// The production roles on simulated hosts, disks and metadata store. Nodes start at construction.
class SimulatedCluster {
 public:
  /// Sees each log entry when it becomes durable on the disk of `node`.
  using EntryObserver = std::function<void(NodeId node, ChannelId, LogIndex, const LogEntry&)>;

  SimulatedCluster(Simulation& simulation, SimulatedClusterOptions options);

  const SimulatedClusterOptions& get_options() const { return options_; }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  const std::deque<SimulatedNode>& get_nodes() const { return nodes_; }
  std::vector<SimulatedNode*> list_nodes(Role role);
  SimulatedNode* find_node(NodeId id);
  /// Returns the newest copy of the latest entry of `name` that a running node has, or null. Of equal ones,
  /// it is one with the configuration.
  const ChannelEntry* find_entry(const std::string& name) const;
  const ChannelEntry* find_entry(ChannelId id) const;
  std::vector<std::string> list_client_addresses(Role role);
  MemoryStoreState& get_metadata() { return metadata_; }
  /// The coordinators' Unix time is the simulated time plus `offset`.
  void set_unix_time_offset(Duration offset) { unix_time_offset_ = offset; }
  /// True once every running node has found itself in the directory.
  bool is_ready() const;
  void add_entry_observer(EntryObserver observer) { entry_observers_.push_back(std::move(observer)); }
  /// `observer` sees each node just before its disk is wiped or rolled back.
  void set_disk_loss_observer(std::function<void(const SimulatedNode&, bool is_rollback)> observer) {
    disk_loss_observer_ = std::move(observer);
  }

  /// For a run that leaves time for a repair between faults. Its wipes are not counted, so that no number of
  /// them excuses a lost bundle.
  void require_repair_between_wipes() { is_repair_required_ = true; }
  size_t count_wiped_replicas(ChannelId channel) const { return wiped_replicas_.count(channel); }

  /// Creates and starts a node, by default in the next zone of its role.
  SimulatedNode& add_node(Role role, std::optional<size_t> zone_index = std::nullopt);
  void start_node(SimulatedNode& node);
  /// Each of these ends the process, and keeps a random prefix of its unsynced writes.
  static void kill_node(SimulatedNode& node);
  static void cut_power(SimulatedNode& node);
  /// Like a normal exit: connections close gracefully.
  static void stop_node(SimulatedNode& node);
  /// Has no effect on a node without a log.
  static void set_disk_bandwidth(SimulatedNode& node, uint64_t bytes_per_second);
  /// Gives a node that is down an empty data directory, and so a new identity.
  void wipe_node(SimulatedNode& node);
  void roll_back_node(SimulatedNode& node, const SimulatedData& earlier_data);

 private:
  template <class Finder>
  const ChannelEntry* find_newest_entry(Finder find_copy) const;
  SimulatedNode& create_node(Role role, std::optional<size_t> zone_index = std::nullopt);
  std::unique_ptr<Service> create_service(SimulatedNode& node, SimulatedProcess& process);

  Simulation& simulation_;
  const SimulatedClusterOptions options_;
  MemoryStoreState metadata_;
  Duration unix_time_offset_ = 1'800'000'000s;
  std::vector<EntryObserver> entry_observers_;
  std::function<void(const SimulatedNode&, bool is_rollback)> disk_loss_observer_;
  bool is_repair_required_ = false;
  std::multiset<ChannelId> wiped_replicas_;
  std::deque<SimulatedNode> nodes_;
};

}  // namespace tracksplit
