// The operator's commands: status, channel and node.

#include <fmt/format.h>

#include "app/admin/admin_text.h"
#include "app/admin/channel_creation.h"
#include "app/admin/cue_request.h"
#include "app/cli/admin_operation.h"
#include "app/cli/client_security.h"
#include "app/cli/commands.h"

namespace tracksplit {
namespace {

using nlohmann::json;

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

void add_create_command(CLI::App& parent) {
  const auto body = std::make_shared<json>();
  CLI::App& command = add_operation(
      parent, "create", "Admit a channel ahead of its publisher", "Channel name",
      [body](ClusterClient& client, const std::string& name, const auto& on_result) {
        (*body)["name"] = name;
        client.execute_request(parse_channel_creation(*body), on_result);
      },
      format_message);
  add_body_option<std::string>(
      command, body, "--format",
      "synthetic or h264_aac; default: that of --pipeline, else h264_aac with credentials");
  add_body_option<std::string>(command, body, "--pipeline", "A pipeline of the cluster configuration");
  add_body_option<std::vector<std::string>>(command, body, "--languages", "Output languages")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_body_option<double>(command, body, "--frame-rate", "Video frames per second; default 30");
  add_body_option<double>(command, body, "--video-kbps", "Reserved, by default 2500; if given, also a limit");
  add_body_option<double>(command, body, "--audio-packet-ms", "Default 20");
  add_body_option<double>(command, body, "--audio-kbps", "Reserved, by default 64; if given, also a limit");
  add_body_option<double>(command, body, "--playout-delay-ms", "Default 0");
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

void add_metadata_command(CLI::App& parent) {
  const auto body = std::make_shared<json>();
  CLI::App& command = add_operation(
      parent, "metadata", "Send viewers a cue, such as a product card, with the next frame", "Channel name",
      [body](ClusterClient& client, const std::string& name, const auto& on_result) {
        client.submit_cue(parse_cue_request(name, *body), on_result);
      },
      [](const json& cue) {
        return fmt::format("cue {} is logged at_us={}\n", cue.value("id", ""), cue.at("at_us").dump());
      });
  command
      .add_option_function<std::string>(
          "data", [body](const std::string& text) { (*body)["data"] = json::parse(text, nullptr, false); },
          "JSON object of at most 2048 bytes")
      ->required();
  add_body_option<int64_t>(command, body, "--at-us", "The frame's timestamp on the channel's timeline");
  add_body_option<int64_t>(command, body, "--delay-ms", "Choose the frame this long after the next one");
  add_body_option<std::string>(command, body, "--idempotency-key", "A repeated key logs no second cue");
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

void add_channel_list_command(CLI::App& parent) {
  const auto query = std::make_shared<ListQuery>(ListQuery{.max_count = 0});
  CLI::App& command = add_operation(
      parent, "list", "List the channels", nullptr,
      [query](ClusterClient& client, const std::string&, const auto& on_result) {
        *query == ListQuery{.max_count = 0} ? client.list_channels("*", on_result)
                                            : client.list_resources(ResourceKind::channel, *query, on_result);
      },
      format_channels);
  add_list_flags(command, *query, "Only starting, live, stopping or ended ones");
  command.add_option("--condition", query->condition, "Only those with this condition, such as fallback");
}

void add_channel_command(CLI::App& app) {
  CLI::App& channel =
      *app.add_subcommand("channel", "List, inspect, create and stop channels")->require_subcommand(1);
  add_channel_list_command(channel);
  add_operation(channel, "inspect", "Show what is wrong with a channel, its leases and its recent moves",
                "Channel name", &ClusterClient::inspect_channel, format_channel_detail);
  add_create_command(channel);
  add_set_command(channel);
  add_metadata_command(channel);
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
  add_show_command(app);
  add_recording_command(app);
  add_channel_command(app);
  add_pipeline_command(app);
  add_node_command(app);
}

}  // namespace tracksplit
