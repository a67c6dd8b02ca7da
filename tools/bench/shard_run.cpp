#include "bench/shard_run.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "bench/merger_watch.h"
#include "bench/report.h"
#include "bench/status_counters.h"
#include "bench/status_queries.h"

namespace tracksplit::bench {
namespace {

using nlohmann::json;

constexpr int clock_probe_count = 8;
constexpr int max_discovery_attempt_count = 5;
constexpr Duration discovery_retry_interval = 500ms;
/// Polls slow down with the size of the run, so that they cost the cluster a constant rate of status
/// requests.
constexpr Duration poll_interval_per_node = 10ms;
constexpr Duration poll_interval_per_shard = 200ms;

class ShardRun {
 public:
  ShardRun(const RunPlan& plan, const ShardRunOptions& options)
      : plan_(plan), options_(options), state_(plan, false) {
    if (options.run.credentials)
      loop_options_.tls = options.run.credentials->make_tls_context(TlsUsage::peer);
  }

  RunRecord run() {
    RunRecord record{
        .scenario_name = plan_.scenario.name, .seed = plan_.scenario.seed, .shard = options_.shard};
    discover_nodes();
    // An ingest's status is small, so hundreds of shards can probe it at once.
    record.reference_clock_address = find_first_ingest();
    const auto initial = estimate_clock(record.reference_clock_address);
    if (!initial)
      throw std::runtime_error("cannot read the clock of the ingest at " + record.reference_clock_address);
    clock_ = initial->clock;
    if (clock_.now() > 0us) {
      throw std::runtime_error(fmt::format("the start time passed {} ms ago", clock_.now() / 1ms));
    }
    options_.run.print_line(fmt::format(
        "shard {} of {} starts in {:.1f} s; its clock is within {} ms of the cluster's", options_.shard.index,
        options_.shard.count, -to_seconds(clock_.now()), to_milliseconds(initial->error)));
    load_.emplace(plan_, state_,
                  LoadOptions{.shard = options_.shard,
                              .clock = clock_,
                              .endpoints = endpoints_,
                              .credentials = options_.run.credentials,
                              .on_acknowledgement = options_.on_acknowledgement,
                              .timeline = options_.run.timeline});
    DriverHooks hooks{.poll_cluster = [this] { poll_cluster(); }};
    if (is_monitor()) hooks.sample_usage = [this](UsageSample& sample) { sample_usage(sample); };
    record.usage = drive_load(plan_, *load_, clock_, options_.run, hooks);
    record.measurements = load_->finish();
    for (GapLog* log : {&record.measurements.gaps, &record.measurements.joins}) {
      for (auto& [key, gap] : log->gaps) gap.shard_index = options_.shard.index;
    }
    record.merger_failures = merger_watch_.get_failures();
    store_histories(load_->get_history_summaries(), record);

    // The clocks drift apart during the run; if the reference is gone, the initial error is all that is
    // known.
    record.clock_error = initial->error;
    if (const auto last = estimate_clock(record.reference_clock_address)) {
      raise_maximum(record.clock_error, std::chrono::abs(last->clock.origin - clock_.origin) + last->error);
    }
    return record;
  }

 private:
  struct ClockEstimate {
    ScenarioClock clock;
    Duration error{};
  };

  bool is_monitor() const { return options_.shard.index == 0; }

  /// Many shards start at once, so the leader may need several attempts.
  void discover_nodes() {
    for (int attempt = 1; !refresh_nodes(); ++attempt) {
      if (options_.run.is_cancelled()) throw RunCancelled();
      if (attempt == max_discovery_attempt_count) {
        throw std::runtime_error(
            fmt::format("no leading coordinator answers at {}", fmt::join(options_.coordinators, ", ")));
      }
      std::this_thread::sleep_for(discovery_retry_interval);
    }
    if (plan_.scenario.has_browser_viewers() && endpoints_.http_edges.empty())
      throw std::runtime_error("browser viewers need --coordinators and an edge with --http-listen");
    if (endpoints_.ingests.empty() || endpoints_.edges.empty())
      throw std::runtime_error("the cluster has no ingest or no edge");
  }

  std::string find_first_ingest() const {
    for (const auto& [address, role] : node_roles_) {
      if (role == role_names[to_integer(Role::ingest)]) return address;
    }
    throw std::runtime_error("the coordinators list no ingest");
  }

  /// Cristian's algorithm: the node read its clock at some time during the fastest round trip.
  std::optional<ClockEstimate> estimate_clock(const std::string& address) const {
    std::optional<ClockEstimate> best;
    for (int probe = 0; probe < clock_probe_count; ++probe) {
      const Instant send_time = ScenarioClock::read_monotonic_clock();
      const json status = query_addresses(loop_options_, {address}).front();
      const Duration error = (ScenarioClock::read_monotonic_clock() - send_time) / 2;
      if (!status.contains("process")) return best;
      const Duration remote_time(status["process"].at("unix_time_us").get<int64_t>());
      if (!best || error < best->error)
        best = {{send_time + error + (options_.start_time - remote_time)}, error};
    }
    return best;
  }

  /// Returns false if no leader answers.
  bool refresh_nodes() {
    const std::vector<json> statuses =
        query_addresses(loop_options_, options_.coordinators, {.channel = is_monitor() ? "*" : ""});
    const auto leader = std::ranges::find_if(statuses, [](const json& status) {
      return status.contains("nodes") && status.value("is_leader", false);
    });
    if (leader == statuses.end()) return false;
    if (load_ && leader->contains("channels")) merger_watch_.update(*leader, clock_.now());
    Endpoints listed;
    node_roles_.clear();
    for (const std::string& address : options_.coordinators)
      node_roles_[address] = role_names[to_integer(Role::coordinator)];
    for (const json& node : leader->at("nodes")) {
      const std::string role = node.at("role");
      if (node.at("state") == "down" || node.at("state") == "lost" || role == "coordinator") continue;
      node_roles_[node.at("peer_address")] = role;
      counters_.set_zone(node.at("name"), node.at("zone"));
      if (node.at("state") != "up") continue;
      if (role == "ingest") listed.ingests.push_back(node.at("client_address"));
      if (role == "edge") listed.edges.push_back(node.at("client_address"));
      if (role == "edge" && !node.value("http_address", "").empty())
        listed.http_edges.push_back(node.at("http_address"));
    }
    update_shortage();
    for (const auto list : {&Endpoints::ingests, &Endpoints::edges, &Endpoints::http_edges}) {
      const auto& addresses = (options_.endpoints.*list).empty() ? listed.*list : options_.endpoints.*list;
      if (!addresses.empty()) endpoints_.*list = addresses;
    }
    return true;
  }

  /// A shortage may have begun at any time since the previous listing.
  void update_shortage() {
    if (!load_) return;
    const auto count_nodes = [this](Role role) {
      return std::ranges::count_if(
          node_roles_, [&](const auto& node) { return node.second == role_names[to_integer(role)]; });
    };
    const bool is_short =
        !can_carry_channel(count_nodes(Role::ingest), count_nodes(Role::merger), count_nodes(Role::edge));
    const Duration previous_time = std::exchange(listing_time_, clock_.now());
    state_.set_shortage(is_short, is_short ? previous_time : listing_time_);
  }

  void poll_cluster() {
    const Duration now = clock_.now();
    if (now >= next_refresh_time_) {
      next_refresh_time_ = now + poll_interval_per_shard * options_.shard.count;
      const Endpoints previous = endpoints_;
      if (refresh_nodes() && endpoints_ != previous) load_->set_endpoints(endpoints_);
    }
    if (is_monitor() && now >= next_usage_time_) query_usage();
  }

  void query_usage() {
    std::vector<std::string> addresses;
    addresses.reserve(node_roles_.size());
    for (const auto& [address, role] : node_roles_) addresses.push_back(address);
    const std::vector<json> statuses = query_addresses(loop_options_, addresses);
    counters_.update(statuses);
    for (auto& [role, usage] : role_usage_) usage.rss_bytes = usage.descriptor_count = 0;
    for (size_t index = 0; index < addresses.size(); ++index) {
      if (!statuses[index].contains("process")) continue;
      const json& process = statuses[index]["process"];
      const std::string& role = node_roles_[addresses[index]];
      cpu_sums_[role].update(addresses[index], process.at("cpu_us"));
      RoleUsage& usage = role_usage_[role];
      usage.cpu_time = Duration(cpu_sums_[role].get_sum());
      usage.peak_rss_bytes = std::max<uint64_t>(usage.peak_rss_bytes, process.at("peak_rss_bytes"));
      usage.rss_bytes += process.at("rss_bytes").get<uint64_t>();
      usage.descriptor_count += process.at("descriptor_count").get<uint64_t>();
    }
    next_usage_time_ = clock_.now() + poll_interval_per_node * std::ssize(addresses);
  }

  void sample_usage(UsageSample& sample) {
    query_usage();
    sample.roles = role_usage_;
    counters_.fill_sample(sample);
  }

  const RunPlan& plan_;
  const ShardRunOptions& options_;
  ClusterState state_;
  ScenarioClock clock_;
  EventLoopOptions loop_options_;
  Endpoints endpoints_;
  /// By peer address.
  std::map<std::string, std::string> node_roles_;
  Duration next_refresh_time_ = poll_interval_per_shard * options_.shard.index;
  Duration listing_time_{};
  Duration next_usage_time_{};
  StatusCounters counters_;
  MergerWatch merger_watch_;
  std::map<std::string, CounterSum> cpu_sums_;
  std::map<std::string, RoleUsage, std::less<>> role_usage_;
  std::optional<LoadGenerator> load_;
};

}  // namespace

RunRecord run_shard(const RunPlan& plan, const ShardRunOptions& options) {
  if (plan.scenario.cluster.has_tls && !options.run.credentials)
    throw ConfigError("the scenario has cluster.tls = true, so a shard needs the cluster's --credentials");
  check_descriptor_limit(plan, options.shard);
  return ShardRun(plan, options).run();
}

}  // namespace tracksplit::bench
