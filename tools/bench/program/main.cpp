#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <syncstream>

#include "app/cli/address_flags.h"
#include "app/cli/bench_commands.h"
#include "app/cli/run_command_line.h"
#include "app/cli/standard_output.h"
#include "base/core/frame_samples.h"
#include "bench/local_run.h"
#include "bench/node_config.h"
#include "bench/program/fleet_commands.h"
#include "bench/report.h"
#include "bench/shard_run.h"

namespace tracksplit {
namespace {

constexpr int failure_exit_status = 1;
constexpr int invalid_input_exit_status = 2;

struct BenchFlags {
  std::string scenario_path;
  std::optional<int64_t> seed;
  std::string node_config_path;
  std::string credentials_directory;
  std::string report_path;
  std::string timeline_path;
  bool ignores_expectations = false;
  bool keeps_data = false;

  bench::ShardRunOptions shard_options;
  std::optional<uint32_t> publisher_shard_count;
  double start_time_s = 0;
  std::string frames_path;
  bench::TraceOptions trace;
  std::vector<std::string> record_paths{1};
};

std::atomic<bool> is_interrupted = false;

/// Lets the run stop its cluster and delete its data. A second signal ends the process at once.
bench::RunOptions make_run_options(const BenchFlags& flags, bench::Timeline& timeline) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int received) {
      is_interrupted = true;
      std::signal(received, SIG_DFL);
    });
  }
  return {.print_line = [](const std::string& line) { std::osyncstream(std::cout) << line << std::endl; },
          .is_cancelled = [] { return is_interrupted.load(); },
          .timeline = flags.timeline_path.empty() ? nullptr : &timeline,
          .credentials = flags.credentials_directory.empty()
                             ? std::nullopt
                             : std::optional(Credentials(flags.credentials_directory))};
}

/// An empty `path` writes nothing.
void write_file(const std::string& path, std::string_view text, std::ios::openmode mode = std::ios::trunc) {
  if (path.empty()) return;
  std::ofstream file(path, mode);
  if (!file.write(text.data(), std::ssize(text)).flush())
    throw std::system_error(errno, std::generic_category(), "cannot write " + path);
}

/// Fails before a long run rather than after it, and leaves existing files as they are.
void check_output_paths(std::initializer_list<std::string> paths) {
  for (const std::string& path : paths) {
    const bool is_new = !path.empty() && !std::filesystem::exists(std::filesystem::symlink_status(path));
    write_file(path, "", std::ios::app);
    if (is_new) std::filesystem::remove(path);
  }
}

std::string format_json(const nlohmann::ordered_json& document, int indent) {
  return document.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

void write_timeline(const BenchFlags& flags, const bench::RunPlan& plan, bench::Timeline& timeline,
                    const nlohmann::ordered_json& faults) {
  write_file(
      flags.timeline_path,
      format_json({{"name", plan.scenario.name}, {"faults", faults}, {"points", timeline.get_points()}}, -1));
}

void write_frames(const std::string& path, const std::vector<bench::FrameDelivery>& frames) {
  nlohmann::ordered_json document{{"frame_samples", nlohmann::ordered_json::parse(format_frame_samples())},
                                  {"deliveries", nlohmann::ordered_json::array()}};
  for (const bench::FrameDelivery& frame : frames) {
    document["deliveries"].push_back({to_integer(frame.incarnation), frame.timestamp_us,
                                      frame.due_time.count(), frame.ideal_release_time.count(),
                                      frame.arrival_time.count(), frame.monotonic_time.count(),
                                      frame.edge_address});
  }
  write_file(path, format_json(document, -1));
}

void finish_with_report(const BenchFlags& flags, const nlohmann::ordered_json& report) {
  bench::print_report_summary(report, std::cout);
  write_file(flags.report_path, format_json(report, 2));
  if (report["passed"] != true) throw CLI::RuntimeError(failure_exit_status);
}

std::filesystem::path create_kept_directory() {
  std::string pattern = std::filesystem::temp_directory_path() / "tracksplit-bench-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr)
    throw std::system_error(errno, std::generic_category(), "cannot create " + pattern);
  return pattern;
}

void run_bench(const BenchFlags& flags, const bench::RunPlan& plan) {
  const std::string node_config = bench::make_node_config(plan.scenario, flags.node_config_path);
  check_output_paths({flags.report_path, flags.timeline_path});
  bench::Timeline timeline;
  const bench::RunRecord record = bench::run_local_scenario(
      plan,
      {make_run_options(flags, timeline), node_config, flags.keeps_data ? create_kept_directory() : ""});
  const auto report = bench::make_report(plan, record, !flags.ignores_expectations);
  write_timeline(flags, plan, timeline, report["faults"]);
  finish_with_report(flags, report);
}

void run_bench_shard(const BenchFlags& flags, const bench::RunPlan& plan) {
  bench::ShardRunOptions options = flags.shard_options;
  bench::Shard& shard = options.shard;
  shard.publisher_count = flags.publisher_shard_count.value_or(shard.count);
  if (shard.index >= shard.count) throw CLI::ValidationError("--shard-index must be below --shard-count");
  if (shard.publisher_count > shard.count)
    throw CLI::ValidationError("--publisher-shard-count must not exceed --shard-count");
  if (shard.first_audience_index >= shard.count)
    throw CLI::ValidationError("--first-audience-shard must be below --shard-count");
  check_output_paths({flags.record_paths.front(), flags.timeline_path, flags.frames_path});
  bench::Timeline timeline;
  options.run = make_run_options(flags, timeline);
  options.start_time = std::chrono::round<Duration>(flags.start_time_s * 1.0s);
  std::optional<bench::TraceWriter> trace;
  if (!flags.trace.directory.empty()) {
    trace.emplace(bench::TraceOptions{flags.trace.directory, fmt::format("shard-{}", shard.index),
                                      flags.trace.partition_count});
    options.on_acknowledgement = [&trace](const bench::Acknowledgement& ack) {
      trace->add_ack({ack.incarnation, ack.source, ack.sequence, ack.time.time_since_epoch()});
    };
  }
  bench::RunRecord record = bench::run_shard(plan, options);
  if (trace) trace->finish();
  write_frames(flags.frames_path, std::exchange(record.measurements.sampled_frames, {}));
  write_file(flags.record_paths.front(), bench::encode_record(record));
  write_timeline(flags, plan, timeline, nlohmann::ordered_json::array());
  const uint64_t violation_count = record.measurements.violations.get_total_count();
  std::cout << fmt::format("shard {} finished with violation_count={}\n", shard.index, violation_count);
  if (violation_count != 0) throw CLI::RuntimeError(failure_exit_status);
}

void run_bench_merge(const BenchFlags& flags, const bench::RunPlan& plan) {
  std::vector<bench::RunRecord> records;
  for (const std::string& path : flags.record_paths) {
    try {
      records.push_back(bench::decode_record((std::ostringstream() << std::ifstream(path).rdbuf()).str()));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
    }
  }
  finish_with_report(flags, bench::make_report(plan, bench::merge_records(plan, std::move(records)),
                                               !flags.ignores_expectations));
}

void run_bench_config(const BenchFlags& flags, const bench::RunPlan& plan) {
  print_output(bench::make_node_config(plan.scenario, flags.node_config_path));
}

CLI::App& add_scenario_command(CLI::App& app, const CommandSummary& summary,
                               const std::shared_ptr<BenchFlags>& flags,
                               void (*run)(const BenchFlags&, const bench::RunPlan&)) {
  CLI::App& command = *app.add_subcommand(summary.name, summary.description);
  command.add_option("scenario", flags->scenario_path, "Scenario file (docs/operating/benchmarking.md)")
      ->required();
  command.add_option("--seed", flags->seed, "Replaces the scenario's seed")->check(CLI::NonNegativeNumber);
  command.callback([flags, run] {
    try {
      bench::Scenario scenario = bench::read_scenario(ConfigTable::parse_file(flags->scenario_path));
      if (flags->seed) scenario.set_seed(*flags->seed);
      run(*flags, bench::RunPlan(std::move(scenario)));
    } catch (const ConfigError& error) {
      std::cerr << "tracksplit: " << error.what() << '\n';
      throw CLI::RuntimeError(invalid_input_exit_status);
    }
  });
  return command;
}

void add_report_options(CLI::App& command, BenchFlags& flags) {
  command.add_option("--report", flags.report_path, "Writes the report to this JSON file");
  command.add_flag("--ignore-expect", flags.ignores_expectations,
                   "Checks the promises only, not the [expect] limits");
}

void add_node_config_option(CLI::App& command, BenchFlags& flags) {
  command.add_option("--node-config", flags.node_config_path,
                     "Further node settings (docs/operating/configuration.md)");
}

void add_credentials_option(CLI::App& command, BenchFlags& flags) {
  command.add_option("--credentials", flags.credentials_directory,
                     "Uses TLS on every connection, and publish tokens (docs/operating/security.md)");
}

void add_timeline_option(CLI::App& command, BenchFlags& flags) {
  command.add_option("--timeline", flags.timeline_path,
                     "Writes delay percentiles per 100 ms to this JSON file");
}

void add_shard_options(CLI::App& command, BenchFlags& flags) {
  bench::ShardRunOptions& options = flags.shard_options;
  add_address_list_option(command, "--coordinators", options.coordinators,
                          "Peer addresses of the coordinators")
      ->required();
  command
      .add_option("--start-time", flags.start_time_s,
                  "Scenario time zero in Unix seconds, equal for all shards")
      ->check(CLI::Range(0.0, 1e11))
      ->required();
  command.add_option("--record", flags.record_paths.front(), "Writes the shard's record to this file")
      ->required();
  command.add_option("--shard-index", options.shard.index, "Zero-based index of this shard");
  command.add_option("--shard-count", options.shard.count, "Number of shards")->check(CLI::PositiveNumber);
  command
      .add_option("--publisher-shard-count", flags.publisher_shard_count,
                  "Only the first this many shards publish")
      ->check(CLI::PositiveNumber);
  command.add_option("--first-audience-shard", options.shard.first_audience_index,
                     "Earlier shards carry no audience");
  add_address_list_option(command, "--ingests", options.endpoints.ingests,
                          "Client addresses to use instead of all ingests");
  add_address_list_option(command, "--edges", options.endpoints.edges,
                          "Client addresses to use instead of all edges");
}

void add_commands(CLI::App& app) {
  const auto flags = std::make_shared<BenchFlags>();
  CLI::App& local = add_scenario_command(app, bench_command, flags, run_bench);
  add_report_options(local, *flags);
  add_node_config_option(local, *flags);
  add_credentials_option(local, *flags);
  add_timeline_option(local, *flags);
  local.add_flag("--keep-data", flags->keeps_data, "Keeps the nodes' data directories and logs");

  CLI::App& config = add_scenario_command(app, bench_config_command, flags, run_bench_config);
  add_node_config_option(config, *flags);

  CLI::App& shard = add_scenario_command(app, bench_shard_command, flags, run_bench_shard);
  add_shard_options(shard, *flags);
  add_credentials_option(shard, *flags);
  add_timeline_option(shard, *flags);
  shard.add_option("--frames", flags->frames_path, "Writes the times of sampled frames to this JSON file");
  add_trace_options(shard, flags->trace);

  CLI::App& merge = add_scenario_command(app, bench_merge_command, flags, run_bench_merge);
  merge.add_option("records", flags->record_paths, "One record per shard")
      ->check(CLI::ExistingFile)
      ->required();
  add_report_options(merge, *flags);

  add_fleet_commands(app);
}

}  // namespace
}  // namespace tracksplit

int main(int argc, char** argv) {
  return tracksplit::run_command_line(argc, argv, "Measures a cluster under load and faults.",
                                      tracksplit::add_commands);
}
