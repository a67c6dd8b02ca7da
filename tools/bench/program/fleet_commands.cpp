#include "bench/program/fleet_commands.h"

#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "app/cli/bench_commands.h"
#include "base/core/program_paths.h"
#include "base/security/credentials.h"
#include "bench/status_queries.h"

namespace tracksplit {
namespace {

using nlohmann::json;

struct FleetFlags {
  std::vector<std::string> addresses;
  std::string credentials_directory;
  bool omits_frame_samples = false;
  std::filesystem::path data_directory;
  bench::TraceOptions trace;
  std::vector<std::filesystem::path> trace_directories;
};

void print_statuses(const FleetFlags& flags) {
  EventLoopOptions loop_options;
  if (!flags.credentials_directory.empty())
    loop_options.tls = Credentials(flags.credentials_directory).make_tls_context(TlsUsage::peer);
  std::cout << json(bench::query_addresses(loop_options, flags.addresses,
                                           {.has_frame_samples = !flags.omits_frame_samples}))
            << '\n';
}

void print_audit_result(const bench::LogAuditResult& result) {
  json examples = json::array();
  for (const auto& details : result.violations.examples)
    std::ranges::copy(details, std::back_inserter(examples));
  std::cout << json{{"checked_unit_count", result.checked_unit_count},
                    {"checked_decision_count", result.checked_decision_count},
                    {"unverified_unit_count", result.unverified_unit_count},
                    {"violation_count", result.violations.get_total_count()},
                    {"examples", examples}}
            << '\n';
}

/// The shim attaches to the first program that loads it, so that must not be a bundle's wrapper script.
void print_launcher(const std::vector<std::string>& environment) {
  json command = environment;
  command.insert(command.begin(), "env");
  if (const char* library_path = std::getenv("LD_LIBRARY_PATH"))
    command.push_back(std::string("LD_LIBRARY_PATH=") + library_path);
  command.push_back(get_program_directory() / "tracksplit");
  std::cout << command << std::endl;
}

void trace_syncs(const FleetFlags& flags) {
  print_audit_result(bench::trace_merger(flags.data_directory, flags.trace, print_launcher, [] {
    pollfd input{STDIN_FILENO, POLLIN};
    return poll(&input, 1, 0) > 0;
  }));
}

}  // namespace

CLI::Option* add_trace_options(CLI::App& command, bench::TraceOptions& options) {
  command
      .add_option("--trace-partition-count", options.partition_count,
                  "Number of machines that check the traces")
      ->check(CLI::Range(1, 512));
  return command.add_option("--trace-directory", options.directory, "Writes a trace for bench-audit there");
}

void add_fleet_commands(CLI::App& app) {
  const auto flags = std::make_shared<FleetFlags>();
  const auto add_command = [&](const CommandSummary& summary, void (*run)(const FleetFlags&)) {
    return app.add_subcommand(summary.name, summary.description)->callback([flags, run] { run(*flags); });
  };
  CLI::App* status = add_command(bench_status_command, print_statuses);
  status->add_option("addresses", flags->addresses, "Peer addresses")->required();
  status->add_option("--credentials", flags->credentials_directory, "Uses TLS");
  status->add_flag("--no-frame-samples", flags->omits_frame_samples, "Omits the sampled frame times");

  CLI::App* trace = add_command(bench_trace_command, trace_syncs);
  trace->footer("Prints the command that must start the merger, and ends when its input is closed.");
  trace->add_option("--data-directory", flags->data_directory, "That of the merger")->required();
  trace->add_option("--name", flags->trace.name, "Of the trace files")->required();
  add_trace_options(*trace, flags->trace)->required();

  add_command(
      bench_audit_command,
      [](const FleetFlags& parsed) { print_audit_result(bench::check_traces(parsed.trace_directories)); })
      ->add_option("directories", flags->trace_directories, "One partition of each machine's traces")
      ->check(CLI::ExistingDirectory)
      ->required();
}

}  // namespace tracksplit
