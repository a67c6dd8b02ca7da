#include <fmt/format.h>

#include <csignal>
#include <iostream>

#include "app/cli/commands.h"
#include "app/cli/standard_output.h"
#include "app/config/config.h"
#include "app/launcher/cluster.h"
#include "app/launcher/node_command.h"
#include "base/core/usable_cores.h"

namespace tracksplit {
namespace {

/// Each processor offers the whole machine, so that it can take over from any other. Together they may
/// reserve only this share; the rest is for failovers, the other roles, and the user's encoder and player.
constexpr double stage_core_share = 2.0 / 3;

struct LocalFlags {
  ClusterOptions cluster{.node_counts = {{Role::coordinator, 3},
                                         {Role::ingest, 1},
                                         {Role::merger, 3},
                                         {Role::video_processor, 2},
                                         {Role::audio_processor, 2},
                                         {Role::edge, 1}},
                         .enable_gateways = true};
  /// Only the counts that the command line sets.
  std::map<Role, std::optional<int>> node_counts;
  std::string config_path;
  std::vector<std::string> stage_directories;
  bool use_free_ports = false;
};

/// Takes over the signals that end the command, so that it can stop the cluster and delete temporary data.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals_, signal);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool wait_for_signal(Duration timeout) const {
    const timespec time{.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
    return sigtimedwait(&signals_, nullptr, &time) > 0;
  }

 private:
  sigset_t signals_{};
};

void print_addresses(const Cluster& cluster, std::string_view scheme) {
  constexpr const char* row_format = "{:<19} {:>8}  {:<16} {}\n";
  std::string text = fmt::format(row_format, "NODE", "PID", "PEER ADDRESS", "CLIENT ADDRESSES");
  for (const NodeInfo& node : cluster.get_nodes()) {
    std::string addresses = node.client_address;
    for (const auto& [flag, address] : node.other_addresses) {
      if (flag.starts_with("--etcd")) continue;
      addresses +=
          fmt::format("{}{}={}", addresses.empty() ? "" : " ", flag.substr(2, flag.rfind('-') - 2), address);
    }
    const std::vector<pid_t> ids = cluster.get_process_ids(node.name);
    text += fmt::format(row_format, node.name, ids.empty() ? 0 : ids.front(), node.peer_address, addresses);
  }
  const auto format_page_url = [&](Role role, const std::string& flag) {
    return fmt::format("{}://{}/?channel=show", scheme,
                       cluster.get_nodes(role).at(0).other_addresses.at(flag));
  };
  text += fmt::format("Go live: {}\nWatch:   {}\n", format_page_url(Role::ingest, "--whip-listen"),
                      format_page_url(Role::edge, "--http-listen"));
  print_output(fmt::format("{}Data and logs: {}\nThe cluster is ready. Ctrl-C stops it.\n", text,
                           cluster.get_directory().string()));
}

/// Raises the node counts to those of an earlier run, whose channels would otherwise lack their mergers.
void add_stored_nodes(ClusterOptions& options) {
  if (options.directory.empty()) return;
  for (auto& [role, count] : options.node_counts) {
    while (std::filesystem::exists(options.directory / get_node_name(role, count))) ++count;
  }
}

void run_local_cluster(LocalFlags flags) {
  if (!flags.config_path.empty()) flags.cluster.config_text = read_config_file(flags.config_path);
  const ConfigTable root = ConfigTable::parse_text(flags.cluster.config_text, flags.config_path);
  const Config config = read_config(root);
  const SecurityConfig& security = config.security;
  flags.cluster.has_default_store = config.stores.empty();
  // Without credentials, the only user of the admin API is the machine's own.
  if (flags.cluster.credentials_directory.empty() && std::ranges::count(root.get_keys(), "push") == 0)
    flags.cluster.config_text += "\n[push]\nallowed_hosts = [\"*\"]\n";
  add_stored_nodes(flags.cluster);
  for (const auto& [role, count] : flags.node_counts) {
    if (count) flags.cluster.node_counts[role] = *count;
  }
  for (const std::string& directory : flags.stage_directories) {
    for (const Role role : {Role::video_processor, Role::audio_processor}) {
      flags.cluster.extra_arguments[role].push_back("--stage-directory=" + directory);
    }
  }
  if (!flags.cluster.processor_cores) {
    flags.cluster.extra_arguments[Role::coordinator].push_back(
        fmt::format("--max-stage-cores={}", stage_core_share * get_usable_cores()));
  }
  flags.cluster.use_default_ports = !flags.use_free_ports;
  const StopSignals signals;
  Cluster cluster(flags.cluster);
  if (!cluster.wait_until_ready(120s, [&] { return signals.wait_for_signal(0s); })) return;
  const bool has_certificate =
      !flags.cluster.credentials_directory.empty() || !security.client_certificate.empty();
  print_addresses(cluster, security.is_client_tls_enabled && has_certificate ? "https" : "http");
  while (!signals.wait_for_signal(200ms)) {
    for (const std::string& exit : cluster.take_unexpected_exits()) std::cerr << exit << std::endl;
  }
}

}  // namespace

void add_local_command(CLI::App& app) {
  auto flags = std::make_shared<LocalFlags>();
  CLI::App* command = app.add_subcommand("local", "Run a whole cluster on this machine, on loopback");
  command->add_option("--data-directory", flags->cluster.directory,
                      "Keep data and logs here, and restart from them (default: temporary)");
  command->add_option("--config", flags->config_path, "TOML configuration file");
  command->add_option("--credentials", flags->cluster.credentials_directory,
                      "Directory from 'tracksplit credentials'; enables TLS and tokens");
  command->add_flag("--free-ports", flags->use_free_ports,
                    "Use free ports instead of the defaults, to run several clusters");
  const auto add_count_option = [&](const std::string& flag, Role role, int min_count) {
    command
        ->add_option(flag, flags->node_counts[role],
                     "Number of nodes; by default also all that --data-directory holds")
        ->default_str(std::to_string(flags->cluster.node_counts[role]))
        ->check(CLI::Range(min_count, 200));
  };
  add_count_option("--ingests", Role::ingest, 1);
  add_count_option("--mergers", Role::merger, 3);
  add_count_option("--video-processors", Role::video_processor, 2);
  add_count_option("--audio-processors", Role::audio_processor, 2);
  add_count_option("--edges", Role::edge, 1);
  command
      ->add_option("--processor-cores", flags->cluster.processor_cores,
                   "Work threads of each processor (default: all share two thirds of the cores)")
      ->check(CLI::Range(1, 1024));
  command
      ->add_option("--stage-directory", flags->stage_directories,
                   "A directory with your own tracksplit-stage-KIND programs")
      ->check(CLI::ExistingDirectory);
  command->callback([flags] { run_local_cluster(*flags); });
}

}  // namespace tracksplit
