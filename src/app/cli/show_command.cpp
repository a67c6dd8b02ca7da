#include <fmt/format.h>

#include "app/admin/admin_text.h"
#include "app/cli/admin_operation.h"
#include "app/cli/commands.h"
#include "app/config/config_table.h"

namespace tracksplit {
namespace {

using nlohmann::json;

/// `body` is read when the command runs.
Operation make_show_operation(ResourceMethod method, const std::shared_ptr<json>& body = nullptr) {
  return [method, body](ClusterClient& client, const std::string& name, const auto& on_result) {
    client.access_resource({ResourceKind::show, method, name, body ? body->dump() : ""}, on_result);
  };
}

/// The flag's value is JSON, "@FILE" with JSON, or else a text that `parse_text` converts.
void add_json_option(CLI::App& command, const std::shared_ptr<json>& body, const std::string& flag,
                     const char* description, json (*parse_text)(const std::string&) = nullptr) {
  const auto set_value = [=](const std::string& argument) {
    const std::string text = argument.starts_with('@') ? read_config_file(argument.substr(1)) : argument;
    const bool is_json = parse_text == nullptr || argument.find_first_of("@[{") == 0 || argument == "null";
    try {
      (*body)[flag.substr(2)] = is_json ? json::parse(text) : parse_text(text);
    } catch (const json::exception& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  command.add_option_function<std::string>(flag, set_value, description);
}

void add_edit_command(CLI::App& parent, const char* name, const char* description, ResourceMethod method) {
  const auto body = std::make_shared<json>(json::object());
  CLI::App& command = add_operation(parent, name, description, "Show name", make_show_operation(method, body),
                                    format_show_detail);
  add_body_option<std::string>(command, body, "--pipeline", "Default: the one for real video");
  add_body_option<std::vector<std::string>>(command, body, "--languages", "Output languages")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_body_option<int64_t>(command, body, "--playout-delay-ms", "Default 0");
  add_body_option<int64_t>(command, body, "--priority", "From -32768 to 32767; default 0");
  add_json_option(command, body, "--blur", R"(all, off, or {"except": {"x", "y", "width", "height"}})",
                  [](const std::string& text) { return json(text); });
  add_json_option(command, body, "--glossary", "Terms with commas between them, a JSON array, or @FILE",
                  [](const std::string& text) { return json(CLI::detail::split(text, ',')); });
  add_json_option(command, body, "--parameters", "A JSON object with an object for each stage, or @FILE");
  add_json_option(
      command, body, "--recording", R"(on, off, the name of a store, or {"destination", "replay"})",
      [](const std::string& text) {
        return text == "off" ? json() : text == "on" ? json::object() : json{{"destination", text}};
      });
  add_body_option<int64_t>(command, body, "--dvr-window-s", "How far viewers of a recorded show can rewind");
  add_json_option(command, body, "--outputs", R"(RTMP pushes, as {"NAME": {"url", "language"}} or @FILE)");
}

void add_list_command(CLI::App& parent) {
  const auto query = std::make_shared<ListQuery>(ListQuery{.max_count = 0});
  CLI::App& command = add_operation(
      parent, "list", "List the shows", nullptr,
      [query](ClusterClient& client, const std::string&, const auto& on_result) {
        client.list_resources(ResourceKind::show, *query, on_result);
      },
      format_shows);
  add_list_flags(command, *query, "Only idle, starting, live or stopped ones");
  command.add_option("--pipeline", query->pipeline, "Only those with this pipeline");
}

}  // namespace

void add_show_command(CLI::App& app) {
  CLI::App& show =
      *app.add_subcommand("show", "Store the settings of shows, and print their URLs")->require_subcommand(1);
  add_edit_command(show, "put", "Create or replace a show; it reserves nothing until its publisher connects",
                   ResourceMethod::put);
  add_edit_command(show, "set", "Change some settings of a show, also while it is live",
                   ResourceMethod::patch);
  add_operation(show, "get", "Print the settings, state and URLs of a show", "Show name",
                make_show_operation(ResourceMethod::get), format_show_detail);
  add_list_command(show);
  add_operation(show, "delete", "Delete a show; a running broadcast continues", "Show name",
                make_show_operation(ResourceMethod::remove), format_message);
}

}  // namespace tracksplit
