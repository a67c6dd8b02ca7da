#include "app/cli/admin_operation.h"

#include "app/cli/address_flags.h"
#include "app/cli/client_security.h"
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

}  // namespace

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

std::string format_message(const json& body) { return body["message"].get<std::string>() + '\n'; }

void add_list_flags(CLI::App& command, ListQuery& query, const char* state_help) {
  command.add_option("--prefix", query.prefix, "Only names that start with this");
  command.add_option("--state", query.state, state_help);
  command.add_option("--limit", query.max_count, "Print one page of this size")
      ->check(CLI::Range(1U, max_list_page_size));
  command.add_option("--cursor", query.cursor, "Start after this name");
}

}  // namespace tracksplit
