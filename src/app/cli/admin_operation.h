#pragma once

// What the commands that talk to the coordinators share.

#include <CLI/CLI.hpp>

#include "app/admin/cluster_client.h"

namespace tracksplit {

using Operation = std::function<void(ClusterClient&, const std::string& name, const ClusterClient::Handler&)>;
using Formatter = std::string (*)(const nlohmann::json&);

/// `name_help` describes the positional argument; null if the command has none.
CLI::App& add_operation(CLI::App& parent, const char* command_name, const char* description,
                        const char* name_help, Operation operation, Formatter format);
std::string format_message(const nlohmann::json& body);
/// Adds the flags that every list has. `query` must outlive the parsing of `command`.
void add_list_flags(CLI::App& command, ListQuery& query, const char* state_help);

/// Adds a flag that sets the key of the same name in `body`.
template <class Value>
CLI::Option* add_body_option(CLI::App& command, const std::shared_ptr<nlohmann::json>& body,
                             const std::string& flag, const char* description) {
  std::string key = flag.substr(2);
  std::ranges::replace(key, '-', '_');
  return command.add_option_function<Value>(
      flag, [body, key](const Value& value) { (*body)[key] = value; }, description);
}

}  // namespace tracksplit
