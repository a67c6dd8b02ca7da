#pragma once

#include <sched.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "base/core/host_port.h"
#include "base/core/program_paths.h"
#include "base/core/time.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

class TlsContext;

enum class ProcessState : uint8_t { running, paused, draining, stopped };

struct NodeInfo {
  /// Such as "video-processor-2"; never reused within a cluster.
  std::string name;
  Role role = Role::coordinator;
  /// The node's --zone is "zone-<zone_index>".
  int zone_index = 0;
  /// All addresses stay the same across restarts.
  std::string peer_address;
  /// Ingests and edges only.
  std::string client_address;
  /// Further listeners, by the flag that sets them, such as "--rtmp-listen".
  std::map<std::string, std::string> other_addresses;
  std::filesystem::path data_directory;
  std::filesystem::path log_path;
  /// For connections to the peer port; null without credentials.
  std::shared_ptr<const TlsContext> tls;
  ProcessState state = ProcessState::stopped;

  uint16_t get_peer_port() const { return split_address(peer_address).port; }
};

struct ClusterOptions {
  std::filesystem::path executable = get_program_directory() / "tracksplit";
  /// Holds the data directories and logs; a cluster restarts from it. Empty selects a temporary directory
  /// that is deleted with the cluster.
  std::filesystem::path directory;
  /// The TOML configuration of all nodes (docs/operating/configuration.md).
  std::string config_text;
  /// Adds the recording store "default" in `directory`.
  bool has_default_store = false;
  std::map<Role, int> node_counts{{Role::coordinator, 3},     {Role::ingest, 2},          {Role::merger, 4},
                                  {Role::video_processor, 4}, {Role::audio_processor, 4}, {Role::edge, 2}};
  int zone_count = 3;
  std::optional<int> processor_cores;
  std::optional<int> video_tracks_per_node;
  std::optional<int> audio_tracks_per_node;
  /// The --credentials of all nodes; empty runs without TLS and tokens.
  std::filesystem::path credentials_directory;
  /// Appended to the command line of each node of a role.
  std::map<Role, std::vector<std::string>> extra_arguments;
  /// Listen on config/default_addresses.h instead of free ports.
  bool use_default_ports = false;
  /// Also start the RTMP, SRT, HLS and admin listeners.
  bool enable_gateways = false;
  /// Returns further "NAME=value" environment entries, each time before a node's process starts.
  std::function<std::vector<std::string>(const NodeInfo&)> get_environment;
  /// Returns the cores of a node, each time before its process starts. By default it inherits them.
  std::function<cpu_set_t(const NodeInfo&)> get_affinity;
};

struct ResourceUsage {
  /// Of all processes that the role ever had, and their children.
  Duration cpu_time{};
  /// Of the role's largest node, with its children.
  uint64_t peak_rss_bytes = 0;
  /// Current sums over the role's processes.
  uint64_t rss_bytes = 0;
  uint64_t descriptor_count = 0;
};

/// A cluster of real processes on loopback. They end with this object, or with this process however it ends.
/// All methods are thread-safe; a `name` that does not exist throws std::out_of_range.
class Cluster {
 public:
  /// Starts all nodes and returns without waiting for them.
  explicit Cluster(ClusterOptions options);
  ~Cluster();

  /// Blocks until every running node reports is_ready and a coordinator leads. Throws, with the end of the
  /// node's log, if a node exits or `timeout` passes. Returns false if `is_cancelled` returns true first.
  bool wait_until_ready(Duration timeout = 120s, const std::function<bool()>& is_cancelled = {});

  const std::filesystem::path& get_directory() const;
  /// In order of creation, stopped nodes included.
  std::vector<NodeInfo> get_nodes(std::optional<Role> role = std::nullopt) const;
  NodeInfo get_node(const std::string& name) const;
  std::vector<std::string> get_peer_addresses(Role role) const;
  std::vector<std::string> get_client_addresses(Role role) const;
  /// The node's own process, then its children; empty if it is stopped.
  std::vector<pid_t> get_process_ids(const std::string& name) const;

  /// Starts a fresh node, by default in the next zone of its role. A coordinator takes over the addresses of
  /// a drained one, once that has exited.
  NodeInfo add_node(Role role, std::optional<int> zone_index = std::nullopt);
  /// Starts a stopped node on its data directory.
  void start_node(const std::string& name);
  /// Sends SIGKILL to all of `names` at once and blocks until their processes are gone.
  void kill_nodes(const std::vector<std::string>& names);
  void pause_node(const std::string& name);
  void resume_node(const std::string& name);
  /// Sends SIGTERM. The state becomes `stopped` when the node exits.
  void drain_node(const std::string& name);

  std::map<Role, ResourceUsage> get_resource_usage() const;
  /// Describes, with the end of its log, each exit since the last call that neither kill_nodes nor a
  /// successful drain explains.
  std::vector<std::string> take_unexpected_exits();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// The loopback address from which query_statuses connects.
inline constexpr const char* status_query_source_host = "127.0.0.2";

/// Queries `nodes` in parallel and blocks for at most `timeout`. Returns the status of each, in order, or
/// null for one that does not answer. It also reaches nodes that the fault injector has partitioned.
std::vector<nlohmann::json> query_statuses(const std::vector<NodeInfo>& nodes,
                                           const std::string& channel = "", Duration timeout = 1s);

}  // namespace tracksplit
