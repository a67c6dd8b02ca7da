#include "app/launcher/cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "app/launcher/node_command.h"
#include "app/launcher/temporary_directory.h"
#include "base/process/open_file.h"
#include "base/process/process_group.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

constexpr Duration drain_exit_timeout = 2s;

std::string read_log_end(const std::filesystem::path& path) {
  constexpr std::streamoff max_size = 3000;
  std::ifstream file(path, std::ios::ate);
  const std::streamoff size = file.tellg();
  file.seekg(std::max<std::streamoff>(0, size - max_size));
  std::string partial_line;
  if (size > max_size) std::getline(file, partial_line);
  return {std::istreambuf_iterator<char>(file), {}};
}

bool is_flag_set(const nlohmann::json& status, const char* key) {
  return status.is_object() && status.value(key, false);
}

}  // namespace

class Cluster::Impl {
 public:
  struct Node {
    NodeInfo info;
    std::unique_ptr<ProcessGroup> processes;
    /// The node was drained, and has neither been restarted nor replaced.
    bool is_drained = false;
  };

  explicit Impl(ClusterOptions cluster_options) : options(std::move(cluster_options)) {
    options.executable = std::filesystem::canonical(options.executable);
    if (options.directory.empty()) options.directory = temporary_directory.emplace().get_path();
    std::filesystem::create_directories(options.directory);
    options.directory = std::filesystem::canonical(options.directory);
    directory_lock = open_file(options.directory, O_RDONLY | O_DIRECTORY);
    if (flock(directory_lock.get(), LOCK_EX | LOCK_NB) != 0) {
      throw std::runtime_error(
          fmt::format("directory {} is in use by another cluster", options.directory.string()));
    }
    if (options.has_default_store) {
      const std::filesystem::path store = options.directory / "recordings";
      std::filesystem::create_directory(store);
      options.config_text += fmt::format("\n[recording.stores.default]\ndirectory = {}\n",
                                         nlohmann::json(store.string()).dump());
    }
    if (!(std::ofstream(get_config_path(options)) << options.config_text << std::flush)) {
      throw std::system_error(errno, std::generic_category(),
                              "cannot write " + get_config_path(options).string());
    }
    if (!options.credentials_directory.empty()) {
      tls = Credentials(options.credentials_directory).make_tls_context(TlsUsage::peer);
    }
    ports.emplace(options.directory / "ports");
    for (const auto& [role, count] : options.node_counts) {
      for (int index = 0; index < count; ++index) create_node(role, std::nullopt);
    }
    for (Node& node : nodes) start(node);
  }
  ~Impl() {
    for (const Node& node : nodes) {
      if (node.processes) node.processes->signal_group(SIGKILL);
    }
  }

  Node& create_node(Role role, std::optional<int> zone_index) {
    const auto index =
        static_cast<int>(std::ranges::count(nodes, role, [](const Node& node) { return node.info.role; }));
    NodeInfo info = plan_node(options, role, index, zone_index.value_or(index % options.zone_count), *ports);
    info.tls = tls;
    // Running nodes learn no new coordinator address, so a replacement takes over those of its predecessor.
    const auto predecessor = std::ranges::find_if(nodes, [&](const Node& node) {
      return role == Role::coordinator && node.info.role == role && node.is_drained;
    });
    if (predecessor != nodes.end()) {
      predecessor->is_drained = false;
      wait_for_exit(*predecessor);
      info.peer_address = predecessor->info.peer_address;
      info.other_addresses = predecessor->info.other_addresses;
    }
    return nodes.emplace_back(Node{std::move(info)});
  }

  /// Returns the node with an up-to-date state.
  Node& find(const std::string& name) {
    const auto found = std::ranges::find(nodes, name, [](const Node& node) { return node.info.name; });
    if (found == nodes.end()) throw std::out_of_range("the cluster has no node named " + name);
    poll_exit(*found);
    return *found;
  }

  std::vector<std::string> get_addresses(Role role, std::string NodeInfo::*address) const {
    std::vector<std::string> addresses;
    for (const Node& node : nodes) {
      if (node.info.role == role && std::ranges::count(addresses, node.info.*address) == 0)
        addresses.push_back(node.info.*address);
    }
    return addresses;
  }

  void start(Node& node) {
    if (node.processes) return;
    std::filesystem::create_directories(node.info.data_directory);
    std::vector<std::string> environment;
    if (options.get_environment) environment = options.get_environment(node.info);
    // Also when empty, so that the nodes never inherit the credentials of another cluster.
    environment.push_back("TRACKSPLIT_CREDENTIALS=" + options.credentials_directory.string());
    // The nodes share one user, so only this keeps stage programs from the logs of the mergers.
    environment.push_back("TRACKSPLIT_HIDE=" + options.directory.string());
    node.processes = std::make_unique<ProcessGroup>(ProcessOptions{
        .arguments =
            make_node_command(options, node.info, get_addresses(Role::coordinator, &NodeInfo::peer_address)),
        .environment = std::move(environment),
        .log_path = node.info.log_path,
        .affinity = options.get_affinity ? std::optional(options.get_affinity(node.info)) : std::nullopt});
    node.info.state = ProcessState::running;
    node.is_drained = false;
  }

  /// Kills a draining node that has not exited within drain_exit_timeout.
  void wait_for_exit(Node& node) {
    const auto deadline = std::chrono::steady_clock::now() + drain_exit_timeout;
    for (poll_exit(node); node.processes && std::chrono::steady_clock::now() < deadline; poll_exit(node))
      std::this_thread::sleep_for(5ms);
    if (!node.processes) return;
    node.processes->kill_and_wait();
    record_exit(node, *std::exchange(node.processes, nullptr));
  }

  void poll_exit(Node& node) {
    const std::optional<int> status = node.processes ? node.processes->poll_exit() : std::nullopt;
    if (!status) return;
    if (node.info.state != ProcessState::draining || *status != 0) {
      unexpected_exits.push_back(fmt::format("{} {}; its log ends:\n{}", node.info.name,
                                             describe_wait_status(*status),
                                             read_log_end(node.info.log_path)));
    }
    record_exit(node, *std::exchange(node.processes, nullptr));
  }

  void record_exit(Node& node, ProcessGroup& processes) {
    add_usage(exited_usage[node.info.role], processes.sample_usage());
    node.info.state = ProcessState::stopped;
  }

  static void add_usage(ResourceUsage& total, const ProcessUsage& usage) {
    total.cpu_time += usage.cpu_time;
    total.peak_rss_bytes = std::max(total.peak_rss_bytes, usage.peak_rss_bytes);
    total.rss_bytes += usage.rss_bytes;
    total.descriptor_count += usage.descriptor_count;
  }

  std::mutex mutex;
  ClusterOptions options;
  std::optional<TemporaryDirectory> temporary_directory;
  UniqueDescriptor directory_lock;
  std::shared_ptr<const TlsContext> tls;
  std::optional<PortAllocator> ports;
  std::deque<Node> nodes;
  std::map<Role, ResourceUsage> exited_usage;
  std::vector<std::string> unexpected_exits;
};

Cluster::Cluster(ClusterOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}

Cluster::~Cluster() = default;

bool Cluster::wait_until_ready(Duration timeout, const std::function<bool()>& is_cancelled) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(50ms)) {
    if (is_cancelled && is_cancelled()) return false;
    if (const std::vector<std::string> exits = take_unexpected_exits(); !exits.empty()) {
      throw std::runtime_error(exits.front());
    }
    std::vector<NodeInfo> nodes = get_nodes();
    std::erase_if(nodes, [](const NodeInfo& node) { return node.state != ProcessState::running; });
    const std::vector<nlohmann::json> statuses = query_statuses(nodes);
    const auto unready =
        std::ranges::find_if(statuses, [](const auto& status) { return !is_flag_set(status, "is_ready"); });
    const bool has_leader =
        std::ranges::any_of(statuses, [](const auto& status) { return is_flag_set(status, "is_leader"); });
    if (unready == statuses.end() && has_leader) return true;
    if (std::chrono::steady_clock::now() < deadline) continue;
    if (unready == statuses.end())
      throw std::runtime_error(fmt::format("no coordinator leads after {} s", timeout / 1s));
    const NodeInfo& node = nodes[unready - statuses.begin()];
    throw std::runtime_error(fmt::format("{} is not ready after {} s; its log ends:\n{}", node.name,
                                         timeout / 1s, read_log_end(node.log_path)));
  }
}

const std::filesystem::path& Cluster::get_directory() const { return impl_->options.directory; }

std::vector<NodeInfo> Cluster::get_nodes(std::optional<Role> role) const {
  const std::lock_guard lock(impl_->mutex);
  std::vector<NodeInfo> infos;
  for (Impl::Node& node : impl_->nodes) {
    if (role && node.info.role != *role) continue;
    impl_->poll_exit(node);
    infos.push_back(node.info);
  }
  return infos;
}

NodeInfo Cluster::get_node(const std::string& name) const {
  const std::lock_guard lock(impl_->mutex);
  return impl_->find(name).info;
}

std::vector<std::string> Cluster::get_peer_addresses(Role role) const {
  const std::lock_guard lock(impl_->mutex);
  return impl_->get_addresses(role, &NodeInfo::peer_address);
}

std::vector<std::string> Cluster::get_client_addresses(Role role) const {
  const std::lock_guard lock(impl_->mutex);
  return impl_->get_addresses(role, &NodeInfo::client_address);
}

std::vector<pid_t> Cluster::get_process_ids(const std::string& name) const {
  const std::lock_guard lock(impl_->mutex);
  const Impl::Node& node = impl_->find(name);
  return node.processes ? node.processes->get_process_ids() : std::vector<pid_t>{};
}

NodeInfo Cluster::add_node(Role role, std::optional<int> zone_index) {
  const std::lock_guard lock(impl_->mutex);
  Impl::Node& node = impl_->create_node(role, zone_index);
  impl_->start(node);
  return node.info;
}

void Cluster::start_node(const std::string& name) {
  const std::lock_guard lock(impl_->mutex);
  impl_->start(impl_->find(name));
}

void Cluster::kill_nodes(const std::vector<std::string>& names) {
  const std::lock_guard lock(impl_->mutex);
  std::vector<Impl::Node*> targets;
  for (const std::string& name : names) {
    Impl::Node& node = impl_->find(name);
    if (!node.processes || std::ranges::count(targets, &node) != 0) continue;
    node.processes->sample_usage();
    targets.push_back(&node);
  }
  for (const Impl::Node* node : targets) node->processes->signal_group(SIGKILL);
  for (Impl::Node* node : targets) {
    node->processes->kill_and_wait();
    impl_->record_exit(*node, *std::exchange(node->processes, nullptr));
  }
}

void Cluster::pause_node(const std::string& name) {
  const std::lock_guard lock(impl_->mutex);
  Impl::Node& node = impl_->find(name);
  if (!node.processes) return;
  node.processes->signal_group(SIGSTOP);
  if (node.info.state == ProcessState::running) node.info.state = ProcessState::paused;
}

void Cluster::resume_node(const std::string& name) {
  const std::lock_guard lock(impl_->mutex);
  Impl::Node& node = impl_->find(name);
  if (!node.processes) return;
  node.processes->signal_group(SIGCONT);
  if (node.info.state == ProcessState::paused) node.info.state = ProcessState::running;
}

void Cluster::drain_node(const std::string& name) {
  const std::lock_guard lock(impl_->mutex);
  Impl::Node& node = impl_->find(name);
  if (!node.processes) return;
  node.processes->sample_usage();
  node.processes->signal_leader(SIGTERM);
  node.info.state = ProcessState::draining;
  node.is_drained = true;
}

std::map<Role, ResourceUsage> Cluster::get_resource_usage() const {
  const std::lock_guard lock(impl_->mutex);
  std::map<Role, ResourceUsage> usage = impl_->exited_usage;
  for (const Impl::Node& node : impl_->nodes) {
    if (node.processes) Impl::add_usage(usage[node.info.role], node.processes->sample_usage());
  }
  return usage;
}

std::vector<std::string> Cluster::take_unexpected_exits() {
  const std::lock_guard lock(impl_->mutex);
  for (Impl::Node& node : impl_->nodes) impl_->poll_exit(node);
  return std::exchange(impl_->unexpected_exits, {});
}

}  // namespace tracksplit
