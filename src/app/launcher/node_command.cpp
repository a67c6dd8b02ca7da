#include "app/launcher/node_command.h"

#include <fmt/format.h>

#include "app/config/default_addresses.h"

namespace tracksplit {
namespace {

/// The distance between the default ports of two roles.
constexpr int default_port_count = 10;

struct ExtraListener {
  /// Empty for every role.
  std::optional<Role> role;
  const char* flag;
  bool is_gateway;
  std::optional<uint16_t> default_port;
};

constexpr ExtraListener extra_listeners[] = {
    {std::nullopt, "--metrics-listen", true, std::nullopt},
    {Role::coordinator, "--etcd-client-listen", false, std::nullopt},
    {Role::coordinator, "--etcd-peer-listen", false, std::nullopt},
    {Role::coordinator, "--admin-listen", true, default_ports::admin},
    {Role::edge, "--http-listen", true, default_ports::hls},
    {Role::ingest, "--rtmp-listen", true, default_ports::rtmp},
    {Role::ingest, "--srt-listen", true, default_ports::srt},
    {Role::ingest, "--whip-listen", true, default_ports::whip},
};

bool is_processor(Role role) { return role == Role::video_processor || role == Role::audio_processor; }

}  // namespace

std::string get_node_name_prefix(Role role) {
  constexpr const char* prefixes[] = {"coordinator",     "ingest",          "merger",
                                      "video-processor", "audio-processor", "edge"};
  return prefixes[to_integer(role)];
}

std::string get_node_name(Role role, int index) {
  return fmt::format("{}-{}", get_node_name_prefix(role), index);
}

NodeInfo plan_node(const ClusterOptions& options, Role role, int index, int zone_index,
                   PortAllocator& ports) {
  NodeInfo node{.name = get_node_name(role, index), .role = role, .zone_index = zone_index};
  node.data_directory = options.directory / node.name;
  node.log_path = options.directory / (node.name + ".log");

  const auto allocate_address = [&](std::string_view flag, std::optional<uint16_t> default_port, int count) {
    if (!options.use_default_ports || !default_port || index >= count) {
      return get_loopback_address(ports.get_port(fmt::format("{}{}", node.name, flag)));
    }
    const uint16_t port = *default_port + index;
    if (!ports.reserve_port(port)) {
      throw std::runtime_error(
          fmt::format("port {} for {} of {} is in use by another process; stop it, or pass --free-ports",
                      port, flag, node.name));
    }
    return get_loopback_address(port);
  };
  node.peer_address = allocate_address(
      "--listen", role == Role::coordinator ? std::optional(default_ports::coordinator) : std::nullopt,
      default_port_count);
  if (role == Role::ingest || role == Role::edge) {
    node.client_address = allocate_address("--client-listen",
                                           role == Role::ingest ? default_ports::ingest : default_ports::edge,
                                           default_port_count);
  }
  for (const ExtraListener& listener : extra_listeners) {
    if (listener.role.value_or(role) != role || (listener.is_gateway && !options.enable_gateways)) continue;
    node.other_addresses[listener.flag] = allocate_address(listener.flag, listener.default_port, 1);
  }
  return node;
}

std::vector<std::string> make_node_command(const ClusterOptions& options, const NodeInfo& node,
                                           const std::vector<std::string>& coordinator_addresses) {
  std::vector<std::string> command{options.executable,
                                   is_processor(node.role) ? "processor" : get_node_name_prefix(node.role)};
  const auto add_flag = [&](const std::string& flag, const std::string& value) {
    command.insert(command.end(), {flag, value});
  };
  add_flag("--name", node.name);
  add_flag("--zone", fmt::format("zone-{}", node.zone_index));
  add_flag("--listen", node.peer_address);
  add_flag("--data-directory", node.data_directory);
  add_flag("--coordinators", fmt::format("{}", fmt::join(coordinator_addresses, ",")));
  add_flag("--config", get_config_path(options));
  if (!node.client_address.empty()) add_flag("--client-listen", node.client_address);
  for (const auto& [flag, address] : node.other_addresses) add_flag(flag, address);
  if (is_processor(node.role)) {
    const bool is_video = node.role == Role::video_processor;
    add_flag("--pool", is_video ? "video" : "audio");
    if (options.processor_cores) add_flag("--cores", std::to_string(*options.processor_cores));
    const std::optional<int>& max_track_count =
        is_video ? options.video_tracks_per_node : options.audio_tracks_per_node;
    if (max_track_count) add_flag("--max-tracks", std::to_string(*max_track_count));
  }
  if (const auto extra = options.extra_arguments.find(node.role); extra != options.extra_arguments.end()) {
    command.insert(command.end(), extra->second.begin(), extra->second.end());
  }
  return command;
}

std::filesystem::path get_config_path(const ClusterOptions& options) {
  return options.directory / "generated-config.toml";
}

}  // namespace tracksplit
