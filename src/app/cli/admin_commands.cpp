// The operator's commands: status, channel and node.

#include "app/admin/admin_text.h"
#include "app/admin/channel_creation.h"
#include "app/admin/cluster_client.h"
#include "app/cli/address_flags.h"
#include "app/cli/client_security.h"
#include "app/cli/commands.h"
#include "app/cli/standard_output.h"
#include "app/config/default_addresses.h"

namespace tracksplit {
namespace {

using nlohmann::json;

struct AdminFlags {
  std::vector<std::string> coordinators{get_loopback_address(default_ports::coordinator),
                                        get_loopback_address(default_ports::coordinator + 1),
                                        get_loopback_address(default_ports::coordinator + 2)};
  EventLoopOptions loop;
  bool prints_json = false;
  std::string name;
};

using Operation = std::function<void(ClusterClient&, const std::string& name, const ClusterClient::Handler&)>;
using Formatter = std::string (*)(const json&);

void run_operation(const AdminFlags& flags, const Operation& operation, Formatter format) {
  EventLoop loop(flags.loop);
  ClusterClient client(loop, flags.coordinators);
  AdminResult result;
  operation(client, flags.name, [&](AdminResult outcome) {
    result = std::move(outcome);
    loop.stop();
  });
  loop.run();
  if (flags.prints_json) print_output(result.body.dump(2, ' ', false, json::error_handler_t::replace) + '\n');
  if (result.outcome != AdminOutcome::ok) {
    throw std::runtime_error(add_tls_hint(result.body["error"], flags.loop, "--credentials"));
  }
  if (!flags.prints_json) print_output(format(result.body));
}

/// `name_help` describes the positional argument; null if the command has none.
CLI::App& add_operation(CLI::App& parent, const char* command_name, const char* description,
                        const char* name_help, Operation operation, Formatter format) {
  const auto flags = std::make_shared<AdminFlags>();
  CLI::App& command = *parent.add_subcommand(command_name, description);
  if (name_help != nullptr) command.add_option("name", flags->name, name_help)->required();
  add_address_list_option(command, "--coordinators", flags->coordinators, "HOST:PORT of coordinators")
      ->envname("TRACKSPLIT_COORDINATORS")
      ->capture_default_str();
  add_peer_tls_flags(command, flags->loop);
  command.add_flag("--json", flags->prints_json, "Print JSON");
  command.callback(
      [flags, operation = std::move(operation), format] { run_operation(*flags, operation, format); });
  return command;
}

Operation make_query(void (ClusterClient::*query)(const ClusterClient::Handler&)) {
  return [query](ClusterClient& client, const std::string&, const auto& on_result) {
    (client.*query)(on_result);
  };
}

Operation make_action(AdminAction action) {
  return [action](ClusterClient& client, const std::string& name, const auto& on_result) {
    client.execute_request({action, name}, on_result);
  };
}

/// The command's options fill in the other fields of `request`.
Operation make_request_action(const std::shared_ptr<AdminRequest>& request) {
  return [request](ClusterClient& client, const std::string& name, const auto& on_result) {
    request->name = name;
    client.execute_request(*request, on_result);
  };
}

Operation make_revocation_action(AdminAction action) {
  return [action](ClusterClient& client, const std::string& text, const auto& on_result) {
    client.execute_request({action, get_revocation_id(trim_line_ending(text))}, on_result);
  };
}

std::string format_message(const json& body) { return body["message"].get<std::string>() + '\n'; }

/// Adds a flag that sets the key of the same name in `body`.
template <class Value>
CLI::Option* add_creation_option(CLI::App& command, const std::shared_ptr<json>& body,
                                 const std::string& flag, const char* description) {
  std::string key = flag.substr(2);
  std::ranges::replace(key, '-', '_');
  return command.add_option_function<Value>(
      flag, [body, key](const Value& value) { (*body)[key] = value; }, description);
}

void add_create_command(CLI::App& parent) {
  const auto body = std::make_shared<json>();
  CLI::App& command = add_operation(
      parent, "create", "Admit a channel ahead of its publisher", "Channel name",
      [body](ClusterClient& client, const std::string& name, const auto& on_result) {
        (*body)["name"] = name;
        client.execute_request(parse_channel_creation(*body), on_result);
      },
      format_message);
  add_creation_option<std::string>(
      command, body, "--format",
      "synthetic or h264_aac; default: that of --pipeline, else h264_aac with credentials");
  add_creation_option<std::string>(command, body, "--pipeline", "A pipeline of the cluster configuration");
  add_creation_option<std::vector<std::string>>(command, body, "--languages", "Output languages")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_creation_option<double>(command, body, "--frame-rate", "Video frames per second; default 30");
  add_creation_option<double>(command, body, "--video-kbps",
                              "Reserved, by default 2500; if given, also a limit");
  add_creation_option<double>(command, body, "--audio-packet-ms", "Default 20");
  add_creation_option<double>(command, body, "--audio-kbps",
                              "Reserved, by default 64; if given, also a limit");
  add_creation_option<double>(command, body, "--playout-delay-ms", "Default 0");
}

void add_set_command(CLI::App& parent) {
  const auto request = std::make_shared<AdminRequest>(AdminRequest{AdminAction::set_parameters});
  CLI::App& command =
      add_operation(parent, "set", "Change the parameters of a live channel's stage, without a gap",
                    "Channel name", make_request_action(request), format_message);
  command.add_option("stage", request->stage, "Stage name, such as video")->required();
  command
      .add_option("parameters", request->parameters, "JSON object of the keys to change; null removes one")
      ->required();
}

void add_priority_command(CLI::App& parent) {
  const auto request = std::make_shared<AdminRequest>(AdminRequest{AdminAction::set_priority});
  CLI::App& command = add_operation(
      parent, "priority", "Set a channel's priority; under overload the lowest channels are suspended first",
      "Channel name", make_request_action(request), format_message);
  command.add_option("priority", request->priority, "From -32768 to 32767; a channel starts with 0")
      ->required();
}

void add_status_command(CLI::App& app) {
  add_operation(app, "status", "Show the disturbed channels, capacity and nodes of a cluster", nullptr,
                make_query(&ClusterClient::get_cluster), format_cluster);
}

void add_channel_command(CLI::App& app) {
  CLI::App& channel =
      *app.add_subcommand("channel", "List, inspect, create and stop channels")->require_subcommand(1);
  add_operation(
      channel, "list", "List the channels", nullptr,
      [](ClusterClient& client, const std::string&, const auto& on_result) {
        client.list_channels("*", on_result);
      },
      format_channels);
  add_operation(channel, "inspect", "Show what is wrong with a channel, its leases and its recent moves",
                "Channel name", &ClusterClient::inspect_channel, format_channel_detail);
  add_create_command(channel);
  add_set_command(channel);
  add_priority_command(channel);
  add_operation(channel, "end", "End a channel's stream; viewers watch it to its end, and it may start again",
                "Channel name", make_action(AdminAction::end_channel), format_message);
  add_operation(channel, "stop",
                "Cut a channel's viewers off at once, and refuse its publishers until 'allow'",
                "Channel name", make_action(AdminAction::stop_channel), format_message);
  add_operation(channel, "allow", "Accept publishers for a stopped channel again", "Channel name",
                make_action(AdminAction::allow_channel), format_message);
}

void add_node_command(CLI::App& app) {
  CLI::App& node = *app.add_subcommand("node", "List, drain and remove nodes")->require_subcommand(1);
  add_operation(node, "list", "List the nodes", nullptr, make_query(&ClusterClient::list_nodes),
                format_nodes);
  const auto is_forced = std::make_shared<bool>(false);
  add_operation(
      node, "drain", "Make a node move its work elsewhere and exit", "Node name",
      [is_forced](ClusterClient& client, const std::string& name, const auto& on_result) {
        client.drain_node(name, *is_forced, on_result);
      },
      format_message)
      .add_flag("--force", *is_forced, "Drain even if that takes every channel off air");
  add_operation(node, "remove",
                "Remove a node that is down; a merger is declared lost, which cannot be undone", "Node name",
                make_action(AdminAction::remove_node), format_message);
}

}  // namespace

void add_revocation_commands(CLI::App& token_command) {
  const char* const name_help = "A token, its id, or a key id";
  add_operation(token_command, "revoke", "Refuse one token, or all tokens of one key", name_help,
                make_revocation_action(AdminAction::revoke_credential), format_message);
  add_operation(token_command, "allow", "Undo a revocation", name_help,
                make_revocation_action(AdminAction::allow_credential), format_message);
}

void add_admin_commands(CLI::App& app) {
  add_status_command(app);
  add_channel_command(app);
  add_node_command(app);
}

}  // namespace tracksplit
