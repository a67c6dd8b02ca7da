#include "simulation/cluster/fault_schedule.h"

namespace tracksplit {
namespace {

constexpr size_t max_node_count_per_role = 7;
constexpr size_t max_disk_copy_count = 4;
constexpr Duration disk_copy_interval = 700ms;
constexpr Duration max_restore_interval = 8s;
/// As an operator would, the schedule kills a node whose drain takes longer.
constexpr Duration drain_timeout = 3s;

}  // namespace

FaultSchedule::FaultSchedule(Simulation& simulation, SimulatedCluster& cluster,
                             std::deque<ChannelWorkload>& workloads, FaultOptions options)
    : simulation_(simulation),
      cluster_(cluster),
      workloads_(workloads),
      options_(std::move(options)),
      random_(simulation.get_random().generate()),
      unreliable_merger_(
          *cluster.list_nodes(Role::merger).at(random_.draw_index(cluster.list_nodes(Role::merger).size()))) {
  cluster.add_entry_observer([this](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    const auto* term_start = std::get_if<TermStartRecord>(&entry.record);
    if (term_start != nullptr) latest_leader_ = term_start->leader;
    const bool is_transition = term_start != nullptr || std::holds_alternative<Membership>(entry.record);
    if (!is_transition || !random_.draw_boolean(options_.trigger_probability)) return;
    simulation_.schedule(random_.draw_duration(0us, 3ms), [this] { inject_fault(Role::merger); });
  });
}

void FaultSchedule::start() {
  is_running_ = true;
  schedule_next_fault();
  if (std::ranges::count(options_.kinds, FaultKind::rollback) > 0) save_disk_copy();
  if (std::ranges::count(options_.kinds, FaultKind::metadata_restore) > 0) save_metadata_backup();
}

void FaultSchedule::schedule_next_fault() {
  // Some faults come almost together, so that one lands in the recovery from another.
  const Duration max_delay = random_.draw_boolean(0.2) ? 20ms : options_.mean_interval * 2;
  simulation_.schedule(random_.draw_duration(0us, max_delay), [this] {
    inject_fault(random_.draw_element(options_.roles));
    if (is_running_) schedule_next_fault();
  });
}

void FaultSchedule::inject_fault(Role role) {
  if (!is_running_ || simulation_.get_time() < next_fault_times_[role]) return;
  if (options_.min_intervals.contains(role))
    next_fault_times_[role] = simulation_.get_time() + options_.min_intervals.at(role);
  switch (const FaultKind kind = random_.draw_element(options_.kinds)) {
    case FaultKind::wipe:
    case FaultKind::rollback:
      return inject_disk_loss(kind);
    case FaultKind::double_failure:
      return inject_double_failure();
    case FaultKind::majority_partition:
      return inject_majority_partition();
    case FaultKind::cluster_power_loss:
      return inject_cluster_power_loss();
    case FaultKind::metadata_restore:
      return inject_metadata_restore();
    case FaultKind::client_fault:
      return inject_client_fault();
    case FaultKind::publisher_restart:
      spdlog::info("fault publisher_restart");
      return random_.draw_element(workloads_).restart_publisher();
    case FaultKind::metadata_outage:
      cluster_.get_metadata().is_available = false;
      return hold_fault("metadata_outage", nullptr, [this] { cluster_.get_metadata().is_available = true; });
    case FaultKind::add_node:
      if (role == Role::coordinator || cluster_.list_nodes(role).size() >= max_node_count_per_role) return;
      return spdlog::info("fault add_node: {}", cluster_.add_node(role).host.get_name());
    default:
      const bool is_disk_fault = kind == FaultKind::slow_disk || kind == FaultKind::full_disk;
      if (is_disk_fault && role != Role::merger && options_.min_intervals.contains(Role::merger)) return;
      if (SimulatedNode* node = choose_node(is_disk_fault ? Role::merger : role))
        inject_node_fault(kind, *node);
  }
}

SimulatedNode* FaultSchedule::choose_node(Role role) {
  std::vector<SimulatedNode*> nodes = cluster_.list_nodes(role);
  std::erase_if(nodes, [](const SimulatedNode* node) { return node->is_retired; });
  SimulatedNode* node =
      role == Role::merger && random_.draw_boolean(0.4) ? cluster_.find_node(latest_leader_) : nullptr;
  if (node == nullptr) node = random_.draw_element(nodes);
  return busy_hosts_.contains(node->host.get_name()) ? nullptr : node;
}

Duration FaultSchedule::draw_fault_duration() {
  const std::array<Duration, 4> limits{10ms, 400ms, options_.max_duration / 2, options_.max_duration};
  return options_.min_duration + random_.draw_duration(0us, random_.draw_element(limits));
}

void FaultSchedule::hold_fault(const char* name, SimulatedNode* node, std::function<void()> undo) {
  const Duration duration = draw_fault_duration();
  const std::string target = node == nullptr ? "-" : node->host.get_name();
  spdlog::info("fault {}: node={} duration_ms={}", name, target, duration / 1ms);
  ++fault_count_;
  ++active_fault_count_;
  if (node != nullptr) busy_hosts_.insert(target);
  simulation_.schedule(duration, [this, name, node, target, undo = std::move(undo)] {
    spdlog::info("fault {} ends: node={}", name, target);
    release_node(node);
    undo();
  });
}

void FaultSchedule::release_node(SimulatedNode* node) {
  --active_fault_count_;
  if (node != nullptr) busy_hosts_.erase(node->host.get_name());
}

void FaultSchedule::inject_node_fault(FaultKind kind, SimulatedNode& node) {
  affected_hosts_.insert(node.host.get_name());
  std::vector<SimulatedRuntime*> peers;
  for (SimulatedNode& other : cluster_.get_nodes()) {
    if (&other != &node) peers.push_back(&other.host);
  }
  const auto restart = [this, &node] { cluster_.start_node(node); };
  const auto restore_disk = [this, &node] {
    node.process->log_store->get_options() = cluster_.get_options().disk;
  };
  switch (kind) {
    case FaultKind::kill:
      SimulatedCluster::kill_node(node);
      return hold_fault("kill", &node, restart);
    case FaultKind::power_loss:
      SimulatedCluster::cut_power(node);
      return hold_fault("power_loss", &node, restart);
    case FaultKind::pause:
      node.host.pause();
      return hold_fault("pause", &node, [&node] { node.host.resume(); });
    case FaultKind::replace:
      return replace_node(node);
    case FaultKind::isolate:
      return block_links("isolate", node.host, peers);
    case FaultKind::block_link: {
      // Every role talks to mergers, so these are the links that carry traffic.
      const std::vector<SimulatedNode*> mergers = cluster_.list_nodes(Role::merger);
      SimulatedRuntime* peer =
          random_.draw_boolean(0.7) ? &random_.draw_element(mergers)->host : random_.draw_element(peers);
      if (peer != &node.host) block_links("block_link", node.host, {peer});
      return;
    }
    case FaultKind::reset_connections:
      simulation_.get_network().reset_connections(node.host);
      return hold_fault("reset_connections", nullptr, [] {});
    case FaultKind::slow_disk:
      node.process->log_store->get_options().max_sync_latency = random_.draw_duration(20ms, 800ms);
      return hold_fault("slow_disk", &node, restore_disk);
    case FaultKind::full_disk:
      fill_disk(node);
      return hold_fault("full_disk", &node, restore_disk);
    default:
      return drain_node(node);
  }
}

void FaultSchedule::fill_disk(SimulatedNode& node) {
  DiskOptions& disk = node.process->log_store->get_options();
  // The other program either stops when the disk is full, or also takes whatever the log frees.
  if (disk.capacity != UINT64_MAX && random_.draw_boolean(0.5)) {
    disk.capacity = node.data.disk.get_used_size();
  } else {
    disk.is_congested = true;
  }
}

void FaultSchedule::replace_node(SimulatedNode& node) {
  SimulatedCluster::cut_power(node);
  cluster_.wipe_node(node);
  // A new node under the same name tells the coordinator that the old disk is lost. Without that, a log that
  // has lost its majority would wait for the lost timeout, far beyond the end of the run.
  node.is_retired =
      node.role == Role::merger && !options_.exceeds_durability_promise && random_.draw_boolean(0.7);
  hold_fault("replace", &node, [this, &node] {
    if (!node.is_retired) return cluster_.start_node(node);
    busy_hosts_.insert(node.host.get_name());
    cluster_.add_node(node.role);
  });
}

std::vector<SimulatedNode*> FaultSchedule::choose_replicas() {
  const ChannelId channel = random_.draw_element(workloads_).get_current_incarnation();
  std::vector<SimulatedNode*> mergers = cluster_.list_nodes(Role::merger);
  std::erase_if(mergers, [&](const SimulatedNode* node) {
    return busy_hosts_.contains(node->host.get_name()) || !node->data.disk.replicas.contains(channel);
  });
  random_.shuffle(mergers);
  mergers.resize(mergers.size() < options_.failed_replica_count ? 0 : options_.failed_replica_count);
  return mergers;
}

void FaultSchedule::inject_double_failure() {
  using enum FaultKind;
  constexpr std::array kinds{replace, replace, kill, power_loss, pause, slow_disk, full_disk};
  const FaultKind kind = random_.draw_element(kinds);
  for (SimulatedNode* node : choose_replicas()) inject_node_fault(kind, *node);
}

void FaultSchedule::inject_majority_partition() {
  std::vector<SimulatedNode*> side = choose_replicas();
  for (const Role role : {Role::edge, Role::video_processor, Role::audio_processor})
    side.push_back(choose_node(role));
  if (random_.draw_boolean(0.5)) side.push_back(choose_node(Role::ingest));
  std::erase(side, nullptr);
  std::vector<std::pair<SimulatedRuntime*, SimulatedRuntime*>> links;
  for (SimulatedNode* member : side) {
    spdlog::info("partitioning: host={}", member->host.get_name());
    for (SimulatedNode& other : cluster_.get_nodes()) {
      if (std::ranges::count(side, &other) == 0) links.emplace_back(&member->host, &other.host);
    }
  }
  for (const auto& [member, other] : links) simulation_.get_network().partition(*member, *other);
  hold_fault("majority_partition", nullptr, [this, links] {
    for (const auto& [member, other] : links) {
      simulation_.get_network().unblock(*member, *other);
      simulation_.get_network().unblock(*other, *member);
    }
  });
}

bool FaultSchedule::holds_last_copy(const SimulatedNode& node) const {
  return std::ranges::any_of(node.data.disk.replicas, [&](const auto& held) {
    return std::ranges::none_of(cluster_.get_nodes(), [&](const SimulatedNode& other) {
      const auto copy = other.data.disk.replicas.find(held.first);
      return &other != &node && copy != other.data.disk.replicas.end() && !copy->second.entries.empty();
    });
  });
}

void FaultSchedule::inject_disk_loss(FaultKind kind) {
  const std::vector<SimulatedNode*> mergers = cluster_.list_nodes(Role::merger);
  const bool is_any_merger = kind == FaultKind::wipe && options_.exceeds_durability_promise;
  SimulatedNode& node = is_any_merger ? *random_.draw_element(mergers) : unreliable_merger_;
  if (options_.exceeds_durability_promise && holds_last_copy(node)) return;
  if (busy_hosts_.contains(node.host.get_name()) || (kind == FaultKind::rollback && disk_copies_.empty()))
    return;
  random_.draw_boolean(0.5) ? SimulatedCluster::kill_node(node) : SimulatedCluster::cut_power(node);
  hold_fault(kind == FaultKind::wipe ? "wipe" : "rollback", &node,
             [this, &node] { cluster_.start_node(node); });
  if (kind == FaultKind::wipe) {
    cluster_.wipe_node(node);
    disk_copies_.clear();
  } else {
    cluster_.roll_back_node(node, random_.draw_element(disk_copies_));
  }
}

void FaultSchedule::inject_cluster_power_loss() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!busy_hosts_.contains(node.host.get_name())) inject_node_fault(FaultKind::power_loss, node);
  }
}

void FaultSchedule::inject_client_fault() {
  ChannelWorkload& workload = random_.draw_element(workloads_);
  SimulatedRuntime& host =
      random_.draw_boolean(0.5) ? workload.get_publisher_host() : workload.get_viewer_host();
  spdlog::info("client fault: host={}", host.get_name());
  if (random_.draw_boolean(0.5)) return simulation_.get_network().reset_connections(host);
  host.pause();
  hold_fault("client_pause", nullptr, [&host] { host.resume(); });
}

void FaultSchedule::block_links(const char* name, SimulatedRuntime& host,
                                const std::vector<SimulatedRuntime*>& peers) {
  const int mode = random_.draw_integer(0, 3);
  const bool blocks_output = mode != 0;
  const bool blocks_input = mode != 1;
  spdlog::info("blocking: host={} peer={} output={} input={}", host.get_name(),
               peers.size() == 1 ? peers[0]->get_name() : "all", blocks_output, blocks_input);
  const auto apply = [=, this, &host](auto operation) {
    for (const SimulatedRuntime* peer : peers) {
      if (blocks_output) (simulation_.get_network().*operation)(host, *peer);
      if (blocks_input) (simulation_.get_network().*operation)(*peer, host);
    }
  };
  apply(&SimulatedNetwork::block);
  hold_fault(name, nullptr, [apply] { apply(&SimulatedNetwork::unblock); });
}

void FaultSchedule::drain_node(SimulatedNode& node) {
  spdlog::info("fault drain: node={}", node.host.get_name());
  ++active_fault_count_;
  busy_hosts_.insert(node.host.get_name());
  const auto exit_once = [this, &node, has_exited = std::make_shared<bool>(false)](bool is_drained) {
    if (std::exchange(*has_exited, true)) return;
    is_drained ? SimulatedCluster::stop_node(node) : SimulatedCluster::kill_node(node);
    // A drained node's disk may be discarded, unless it still holds replicas.
    const bool is_replaced = is_drained && node.data.disk.replicas.empty() && random_.draw_boolean(0.5);
    release_node(&node);
    hold_fault(is_replaced ? "replace_after_drain" : "restart_after_drain", &node,
               [this, &node] { cluster_.start_node(node); });
    if (!is_replaced) return;
    cluster_.wipe_node(node);
    if (&node == &unreliable_merger_) disk_copies_.clear();
  };
  simulation_.schedule(drain_timeout, [exit_once] { exit_once(false); });
  node.host.post([this, &node, exit_once] {
    node.process->service->start_drain(
        [this, exit_once] { simulation_.schedule({}, [exit_once] { exit_once(true); }); });
  });
}

void FaultSchedule::inject_metadata_restore() {
  const std::vector<SimulatedNode*> coordinators = cluster_.list_nodes(Role::coordinator);
  const auto is_busy = [this](const SimulatedNode* node) {
    return busy_hosts_.contains(node->host.get_name());
  };
  if (simulation_.get_time() < next_restore_time_ || std::ranges::any_of(coordinators, is_busy)) return;
  next_restore_time_ = simulation_.get_time() + random_.draw_duration(0us, max_restore_interval);
  const size_t index = random_.draw_boolean(0.3) ? 0 : random_.draw_index(metadata_backups_.size());
  spdlog::info("fault metadata_restore: backup_index={}", index);
  for (SimulatedNode* node : coordinators) inject_node_fault(FaultKind::power_loss, *node);
  cluster_.get_metadata().leader = metadata_backups_[index].leader;
  cluster_.get_metadata().entries = metadata_backups_[index].entries;
}

void FaultSchedule::save_metadata_backup() {
  if (!is_running_) return;
  metadata_backups_.push_back(cluster_.get_metadata());
  simulation_.schedule(disk_copy_interval, [this] { save_metadata_backup(); });
}

void FaultSchedule::save_disk_copy() {
  if (!is_running_) return;
  disk_copies_.push_back(unreliable_merger_.data);
  if (disk_copies_.size() > max_disk_copy_count) disk_copies_.pop_front();
  simulation_.schedule(disk_copy_interval, [this] { save_disk_copy(); });
}

}  // namespace tracksplit
