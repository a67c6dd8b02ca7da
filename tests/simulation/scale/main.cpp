// Measures the control plane and the viewers' gaps of a large simulated cluster under churn. See
// tests/simulation/README.md.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "client/publisher.h"
#include "client/viewer.h"
#include "roles/coordinator/coordinator.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/source_generator.h"
#include "simulation/scale/placement_meter.h"

namespace tracksplit {
namespace {

struct Arguments {
  size_t node_count = 1000;
  size_t channel_count = 10'000;
  size_t starts_per_s = 0;
  int unit_interval_ms = 500;
  size_t viewers_per_channel = 0;
  int network_delay_ms = 0;
  int step_duration_s = 8;
  uint64_t seed = 1;
  bool charges_coordinators = false;
  bool skips_start_cpu_time = false;
  bool prints_progress = false;
  std::vector<std::string> groups{"idle",    "video",    "audio", "merger", "merger-join",
                                  "control", "failover", "zone",  "silent"};
};

constexpr size_t channels_per_client_host = 100;
/// The coordinator moves replicas to a new merger only once the set of mergers has been stable.
constexpr Duration replica_rebalance_delay = 12s;
constexpr Duration leader_renewal_delay = 300ms;
constexpr Duration max_leader_renewal_time = 2s;

SimulatedClusterOptions create_cluster_options(const Arguments& arguments) {
  const size_t node_count = arguments.node_count;
  SimulatedClusterOptions options{.has_coordinator_cpu_costs = arguments.charges_coordinators};
  const auto take_percent = [&](size_t percent, size_t min_count) {
    return std::max(node_count * percent / 100, min_count);
  };
  options.node_counts = {{Role::coordinator, 3},
                         {Role::ingest, take_percent(3, 2)},
                         {Role::merger, take_percent(20, 6)},
                         {Role::video_processor, take_percent(20, 3)},
                         {Role::edge, take_percent(12, 2)}};
  size_t audio_processor_count = node_count;
  for (const auto& [role, count] : options.node_counts) audio_processor_count -= count;
  options.node_counts[Role::audio_processor] = audio_processor_count;
  options.policy.retention = 5s;
  options.host.max_wake_delay = 1ms;
  return options;
}

class ScaleRun {
 public:
  explicit ScaleRun(const Arguments& arguments)
      : arguments_(arguments),
        simulation_(arguments.seed),
        cluster_(simulation_, create_cluster_options(arguments)) {
    for (const SimulatedNode* node : cluster_.list_nodes(Role::coordinator)) {
      coordinator_hosts_.push_back(&node->host);
      if (!arguments.skips_start_cpu_time) node->host.start_measuring_cpu_time();
    }
    NetworkOptions& network = simulation_.get_network().get_options();
    network.min_delay += std::chrono::milliseconds(arguments.network_delay_ms);
    network.max_delay += std::chrono::milliseconds(arguments.network_delay_ms);
    simulation_.get_network().add_frame_observer(std::bind_front(&ScaleRun::count_frame, this));
    cluster_.add_entry_observer([this](NodeId, ChannelId channel, LogIndex index, const LogEntry& entry) {
      meter_.record_synced_entry(channel, index, entry);
    });
  }

  /// Returns true if every channel was admitted and no publisher failed.
  bool run() {
    fmt::print(
        "| step | seconds | held tracks / replicas / leaders | moved tracks / replicas / leaders | fallbacks "
        "| control messages / node / s | control bytes / node / s | heartbeats / node / s | busiest "
        "coordinator's cores | longest gap, ms |\n"
        "| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
    measure_step("start all nodes", {}, [this] { return cluster_.is_ready(); });
    change_size_ = 0;
    start_channels();
    measure_step("start all channels", {},
                 [this] { return accepted_count_ + failed_count_ >= arguments_.channel_count; });
    for (const SimulatedNode* node : cluster_.list_nodes(Role::coordinator))
      node->host.start_measuring_cpu_time();
    measure_step("settle", {});
    const uint64_t size_per_start = change_size_ / channels_.size();
    measure_events();
    fmt::print("\nchannels={} accepted={} failed={} acknowledged_units={} other_units={}\n", channels_.size(),
               accepted_count_, failed_count_, acknowledged_unit_count_, other_unit_count_);
    fmt::print("slowest_start_ms={} control_bytes_per_start={}\n", slowest_start_ / 1ms, size_per_start);
    return accepted_count_ == arguments_.channel_count && failed_count_ == 0 && other_unit_count_ == 0;
  }

 private:
  struct TimedViewer {
    std::optional<Viewer> viewer;
    std::optional<Duration> last_bundle_time;
  };
  struct Channel {
    std::optional<Publisher> publisher;
    std::optional<SourceGenerator> generator;
  };
  struct Traffic {
    uint64_t control_message_count = 0;
    uint64_t control_size = 0;
    uint64_t heartbeat_count = 0;
  };

  void measure_events() {
    const auto is_selected = [this](const char* group) {
      return std::ranges::count(arguments_.groups, group) > 0;
    };
    if (is_selected("idle")) measure_step("no fault", {});
    for (const auto& [role, name] :
         {std::pair(Role::video_processor, "video"), {Role::audio_processor, "audio"}}) {
      if (!is_selected(name)) continue;
      measure_failure(fmt::format("kill {} processor", name), {&choose_node(role)});
      measure_join(fmt::format("add {} processor", name), role, 0s);
      measure_drain(fmt::format("drain {} processor", name), choose_node(role));
    }
    if (is_selected("merger")) {
      measure_failure("kill merger", {&choose_node(Role::merger)});
      measure_drain("drain merger", choose_node(Role::merger));
    }
    if (is_selected("merger-join")) measure_join("add merger", Role::merger, replica_rebalance_delay);
    if (is_selected("control")) {
      measure_failure("kill ingest", {&choose_node(Role::ingest)});
      measure_failure("kill active coordinator", {&find_active_coordinator()});
    }
    if (is_selected("failover")) measure_failover();
    if (is_selected("zone"))
      measure_failure("kill 5% of the nodes, in one zone", choose_zone_nodes(arguments_.node_count / 20));
    if (is_selected("silent")) {
      measure_power_loss("cut the power of an edge", {&choose_node(Role::edge)});
      measure_power_loss("cut the power of 5% of the nodes, in one zone",
                         choose_zone_nodes(arguments_.node_count / 20));
    }
  }

  /// Control traffic is everything to or from a coordinator. Heartbeats are counted on all links.
  void count_frame(const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Frame& frame) {
    if (frame.type == Heartbeat::type || frame.type == IdleHeartbeat::type) ++traffic_.heartbeat_count;
    if (std::ranges::none_of(coordinator_hosts_,
                             [&](const auto* host) { return host == &sender || host == &receiver; }))
      return;
    if (frame.type == RegisterNode::type) registered_hosts_.insert(&sender);
    ++traffic_.control_message_count;
    traffic_.control_size += frame_header_size + frame.body.size();
    if (frame.type != Heartbeat::type && frame.type != Echo::type && frame.type != ReportLoad::type &&
        frame.type != ReportActivity::type)
      change_size_ += frame_header_size + frame.body.size();
  }

  void start_channels() {
    SimulatedRuntime* host = nullptr;
    for (size_t index = 0; index < arguments_.channel_count; ++index) {
      if (index % channels_per_client_host == 0) host = &simulation_.add_host(fmt::format("client{}", index));
      // Each second's starts arrive at once.
      const size_t delay_s = arguments_.starts_per_s == 0 ? 0 : index / arguments_.starts_per_s;
      simulation_.schedule(std::chrono::seconds(delay_s),
                           [this, host, index] { start_channel(*host, fmt::format("channel{}", index)); });
    }
  }

  void start_channel(SimulatedRuntime& host, const std::string& name) {
    const SourceRate rate{std::chrono::milliseconds(arguments_.unit_interval_ms), 16};
    Channel& channel = channels_.emplace_back();
    const auto start_sources = [this, &channel, &host, rate, name, start_time = simulation_.get_time()](
                                   ChannelId, const std::string&) {
      if (channel.generator) return;
      ++accepted_count_;
      slowest_start_ = std::max(slowest_start_, simulation_.get_time() - start_time);
      for (size_t count = 0; count < arguments_.viewers_per_channel; ++count) start_viewer(host, name);
      const Duration phase = simulation_.get_random().draw_duration(0us, rate.unit_interval);
      channel.generator.emplace(host, PerSource<SourceRate>{rate, rate},
                                SourceOptions{.keyframe_interval = 2s, .send_lag = {phase, phase}},
                                [this, &channel](Unit unit) {
                                  other_unit_count_ += channel.publisher->publish(std::move(unit)) ? 0 : 1;
                                });
    };
    channel.publisher.emplace(
        host,
        PublisherOptions{.addresses = cluster_.list_client_addresses(Role::ingest),
                         .channel = {.name = name, .rates = {rate, rate}}},
        Publisher::Handlers{.on_accepted = start_sources,
                            .on_outcome =
                                [this](const Unit&, UnitOutcome outcome, std::optional<RejectReason>) {
                                  ++(outcome == UnitOutcome::acknowledged ? acknowledged_unit_count_
                                                                          : other_unit_count_);
                                },
                            .on_finished =
                                [this](const std::optional<Error>& error) {
                                  if (failed_count_++ == 0)
                                    fmt::print("a publisher failed: {}\n", error.value_or(Error{}).message);
                                }});
  }

  void start_viewer(SimulatedRuntime& host, const std::string& channel_name) {
    TimedViewer& timed = viewers_.emplace_back();
    timed.viewer.emplace(host,
                         ViewerOptions{.addresses = cluster_.list_client_addresses(Role::edge),
                                       .channel = channel_name,
                                       .language = "es"},
                         Viewer::Handlers{.on_bundle = [this, &timed](const Bundle&) {
                           record_gap(timed);
                           timed.last_bundle_time = simulation_.get_time();
                         }});
  }

  void record_gap(const TimedViewer& timed) {
    if (timed.last_bundle_time)
      longest_gap_ = std::max(longest_gap_, simulation_.get_time() - *timed.last_bundle_time);
  }

  std::vector<SimulatedNode*> list_running_nodes(Role role) {
    std::vector<SimulatedNode*> nodes = cluster_.list_nodes(role);
    std::erase_if(nodes, [](const SimulatedNode* node) { return node->process == nullptr; });
    return nodes;
  }

  SimulatedNode& choose_node(Role role) {
    const std::vector<SimulatedNode*> nodes = list_running_nodes(role);
    return *simulation_.get_random().draw_element(nodes);
  }

  SimulatedNode& find_active_coordinator() {
    return *std::ranges::max(list_running_nodes(Role::coordinator), {}, [](const SimulatedNode* node) {
      return dynamic_cast<const Coordinator&>(*node->process->service).is_leader();
    });
  }

  std::vector<SimulatedNode*> choose_zone_nodes(size_t count) {
    std::vector<SimulatedNode*> nodes;
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (node.process != nullptr && node.role != Role::coordinator && node.zone == "zone0")
        nodes.push_back(&node);
    }
    simulation_.get_random().shuffle(nodes);
    nodes.resize(std::min(count, nodes.size()));
    return nodes;
  }

  PlacementMeter::Counts count_assignments(const std::vector<SimulatedNode*>& nodes) const {
    PlacementMeter::Counts total;
    for (const SimulatedNode* node : nodes) {
      const PlacementMeter::Counts counts = meter_.count_assignments(node->data.id);
      total.track_count += counts.track_count;
      total.leader_count += counts.leader_count;
      total.replica_count += node->data.disk.replicas.size();
    }
    return total;
  }

  void measure_failure(const std::string& name, const std::vector<SimulatedNode*>& nodes) {
    for (SimulatedNode* node : nodes) SimulatedCluster::kill_node(*node);
    measure_step(name, count_assignments(nodes));
  }

  void measure_power_loss(const std::string& name, const std::vector<SimulatedNode*>& nodes) {
    for (SimulatedNode* node : nodes) SimulatedCluster::cut_power(*node);
    measure_step(name, count_assignments(nodes));
  }

  /// The first row ends when every node has a session with the successor.
  void measure_failover() {
    SimulatedNode& coordinator = find_active_coordinator();
    SimulatedCluster::cut_power(coordinator);
    registered_hosts_.clear();
    measure_step("cut the power of the active coordinator", {}, [&] {
      const Service& successor = *find_active_coordinator().process->service;
      return dynamic_cast<const Coordinator&>(successor).is_leader() &&
             std::ranges::all_of(cluster_.get_nodes(), [&](const SimulatedNode& node) {
               return node.process == nullptr || !node.process->directory ||
                      (registered_hosts_.contains(&node.host) &&
                       node.process->directory->is_coordinator_reachable());
             });
    });
    measure_step("after the failover", {});
    cluster_.start_node(coordinator);
  }

  void measure_drain(const std::string& name, SimulatedNode& node) {
    const PlacementMeter::Counts held = count_assignments({&node});
    node.process->service->start_drain(
        [this, &node] { simulation_.schedule({}, [&node] { SimulatedCluster::stop_node(node); }); });
    measure_step(name, held, [&node] { return node.process == nullptr; });
  }

  /// The new node's fair share is the least that must move to balance the role.
  void measure_join(const std::string& name, Role role, Duration extra_time) {
    cluster_.add_node(role);
    const std::vector<SimulatedNode*> nodes = list_running_nodes(role);
    const PlacementMeter::Counts total = count_assignments(nodes);
    const Duration end_time =
        simulation_.get_time() + std::chrono::seconds(arguments_.step_duration_s) + extra_time;
    measure_step(name,
                 {total.track_count / nodes.size(), total.replica_count / nodes.size(),
                  total.leader_count / nodes.size()},
                 [&] { return simulation_.get_time() >= end_time; });
  }

  /// Runs for the step duration, or else until `is_done` but at most a minute, and prints one table row.
  void measure_step(const std::string& name, const PlacementMeter::Counts& held,
                    const std::function<bool()>& is_done = nullptr) {
    const Duration start_time = simulation_.get_time();
    const Duration end_time = start_time + (is_done ? 60s : std::chrono::seconds(arguments_.step_duration_s));
    const std::vector<double> start_cpu_seconds = list_coordinator_cpu_seconds();
    do {
      simulation_.run_for(100ms);
      renew_leader_record();
      if (arguments_.prints_progress && simulation_.get_time() % 1s < 100ms) print_progress();
    } while (simulation_.get_time() < end_time && !(is_done && is_done()));

    const double seconds = std::chrono::duration<double>(simulation_.get_time() - start_time).count();
    const double node_seconds = seconds * static_cast<double>(arguments_.node_count);
    std::vector<double> cpu_seconds = list_coordinator_cpu_seconds();
    std::ranges::transform(cpu_seconds, start_cpu_seconds, cpu_seconds.begin(), std::minus());
    const Traffic traffic = std::exchange(traffic_, {});
    const PlacementMeter::Counts moved = meter_.take_moves();
    for (const TimedViewer& timed : viewers_) record_gap(timed);
    fmt::print(
        "| {} | {:.1f} | {} / {} / {} | {} / {} / {} | {} | {:.1f} | {:.0f} | {:.0f} | {:.3f} | {} |\n", name,
        seconds, held.track_count, held.replica_count, held.leader_count, moved.track_count,
        moved.replica_count, moved.leader_count, moved.fallback_count,
        traffic.control_message_count / node_seconds, traffic.control_size / node_seconds,
        traffic.heartbeat_count / node_seconds, std::ranges::max(cpu_seconds) / seconds,
        std::exchange(longest_gap_, {}) / 1ms);
    std::fflush(stdout);
  }

  /// Does what the thread of EtcdStore does while the holder's event loop is late.
  void renew_leader_record() {
    LeaderRecord& record = cluster_.get_metadata().leader;
    if (std::exchange(leader_value_, record.value) != record.value) commit_time_ = simulation_.get_time();
    const Duration age = simulation_.get_time() - commit_time_;
    const auto is_holder = [&](const SimulatedNode* node) {
      return record.value.starts_with(node->get_peer_address() + ' ');
    };
    if (age >= leader_renewal_delay && age < max_leader_renewal_time &&
        std::ranges::any_of(list_running_nodes(Role::coordinator), is_holder))
      ++record.revision;
  }

  void print_progress() const {
    fmt::print(stderr, "time_s={} accepted={} failed={} coordinator_cpu_s={:.2f} simulator_cpu_s={}\n",
               simulation_.get_time() / 1s, accepted_count_, failed_count_,
               fmt::join(list_coordinator_cpu_seconds(), ","), std::clock() / CLOCKS_PER_SEC);
  }

  std::vector<double> list_coordinator_cpu_seconds() const {
    std::vector<double> seconds;
    for (const SimulatedRuntime* host : coordinator_hosts_) {
      const CpuTime time = host->has_cpu_costs() ? host->get_charged_cpu_time() : host->get_cpu_time();
      seconds.push_back(std::chrono::duration<double>(time).count());
    }
    return seconds;
  }

  const Arguments arguments_;
  Simulation simulation_;
  SimulatedCluster cluster_;
  std::vector<const SimulatedRuntime*> coordinator_hosts_;
  std::set<const SimulatedRuntime*> registered_hosts_;
  std::deque<Channel> channels_;
  std::deque<TimedViewer> viewers_;
  std::string leader_value_;
  Duration commit_time_{};
  Duration longest_gap_{};
  Duration slowest_start_{};
  PlacementMeter meter_;
  Traffic traffic_;
  /// The control traffic that is not periodic.
  uint64_t change_size_ = 0;
  size_t accepted_count_ = 0;
  size_t failed_count_ = 0;
  uint64_t acknowledged_unit_count_ = 0;
  uint64_t other_unit_count_ = 0;
};

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** argument_values) {
  tracksplit::Arguments arguments;
  CLI::App app(
      "Measures control traffic, coordinator CPU and placement moves in a simulated cluster under churn.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", arguments.node_count, "Nodes of all roles")->check(CLI::Range(30, 5000));
  app.add_option("--channels", arguments.channel_count, "Channels, of seven tracks each")
      ->check(CLI::Range(1, 50'000));
  app.add_option("--starts-per-s", arguments.starts_per_s,
                 "Channels that start each second; 0 is all at once");
  app.add_flag("--progress", arguments.prints_progress, "Prints a line for each simulated second to stderr");
  app.add_option("--unit-interval-ms", arguments.unit_interval_ms, "Time between the units of a source")
      ->check(CLI::Range(20, 1000));
  app.add_option("--viewers-per-channel", arguments.viewers_per_channel, "Viewers whose gaps are measured")
      ->check(CLI::Range(0, 1000));
  app.add_option("--network-delay-ms", arguments.network_delay_ms, "Added to each one-way delay")
      ->check(CLI::Range(0, 50));
  app.add_option("--step-duration-s", arguments.step_duration_s, "Simulated time after each event")
      ->check(CLI::Range(1, 600));
  app.add_option("--seed", arguments.seed, "Fixes all delays and choices");
  app.add_flag("--charge-coordinators", arguments.charges_coordinators,
               "Their code takes its measured CPU time, and their sockets a modelled one; not reproducible");
  app.add_flag("--skip-start-cpu-time", arguments.skips_start_cpu_time,
               "Measures and charges their code only once all channels have started");
  app.add_option("--events", arguments.groups, "Groups of events; separate runs of each finish sooner")
      ->check(CLI::IsMember(std::vector(arguments.groups)));
  CLI11_PARSE(app, argument_count, argument_values);
  spdlog::set_level(spdlog::level::off);
  return tracksplit::ScaleRun(arguments).run() ? 0 : 1;
}
