// Runs a range of simulation seeds in parallel, or replays one with logs. See tests/simulation/README.md.

#include <fmt/ranges.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/net/socket.h"
#include "bench/report.h"
#include "simulation/cluster/replay_log.h"
#include "simulation/runner/seed_result.h"
#include "simulation/scenario/simulated_scenario.h"

namespace tracksplit {
namespace {

/// A seed that takes this much real time is in an endless loop.
constexpr unsigned seed_timeout_s = 300;
constexpr unsigned scenario_timeout_s = 1200;

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  unsigned job_count = std::clamp(std::thread::hardware_concurrency(), 1U, 4U);
  uint64_t max_failure_count = 20;
  std::optional<uint64_t> replayed_seed;
  bool logs_frames = false;
  bool runs_only_disk_losses = false;
  std::optional<FaultProfile> profile;
  std::optional<int> payload_copy_count;
  std::optional<uint32_t> early_release_viewer_count;
  double link_delay_ms = 0;
  std::string scenario_path;
  uint32_t scale = 1;
  bool has_noise = false;
  std::string report_path;
};

/// One seed in its own process, so that a failed assertion is reported like any other violation.
struct Job {
  uint64_t seed = 0;
  std::string description;
  UniqueDescriptor result_pipe;
};

using SeedFunction = std::function<SeedResult()>;

RunPlan create_plan(const Arguments& arguments, uint64_t seed) {
  RunPlan plan = create_run_plan(seed, arguments.profile);
  if (arguments.payload_copy_count) plan.cluster.policy.payload_copy_count = *arguments.payload_copy_count;
  if (const auto count = arguments.early_release_viewer_count)
    plan.cluster.edge.early_release_viewer_count = *count;
  return plan;
}

bench::Scenario read_scenario(const Arguments& arguments) {
  bench::Scenario scenario = read_simulated_scenario(arguments.scenario_path, arguments.scale);
  if (arguments.payload_copy_count) scenario.cluster.payload_copy_count = *arguments.payload_copy_count;
  if (const auto count = arguments.early_release_viewer_count)
    scenario.cluster.early_release_viewer_count = count;
  return scenario;
}

SimulatedScenarioOptions make_scenario_options(const Arguments& arguments, uint64_t seed) {
  return {.seed = seed,
          .scale = arguments.scale,
          .has_noise = arguments.has_noise,
          .link_delay = std::chrono::round<Duration>(arguments.link_delay_ms * 1ms)};
}

SeedResult run_plan(const RunPlan& plan) {
  ClusterRun run(plan);
  run.run();
  SeedResult result{run.get_violations()};
  for (const auto& [name, value] : run.get_statistics()) result.statistics.push_back({name, value});
  return result;
}

[[noreturn]] void run_seed_and_exit(const SeedFunction& run_seed, int result_descriptor) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  alarm(seed_timeout_s);
  // A failed assertion logs its condition as critical, which then takes the place of the result.
  dup2(result_descriptor, STDERR_FILENO);
  spdlog::set_default_logger(spdlog::stderr_logger_st("seed"));
  spdlog::set_pattern("%v");
  spdlog::set_level(spdlog::level::critical);
  const SeedResult result = run_seed();
  // The result is far smaller than a pipe's capacity, so this does not wait for the parent.
  const Bytes bytes = encode_to_bytes(result);
  _exit(write(result_descriptor, bytes.data(), bytes.size()) == static_cast<ssize_t>(bytes.size()) ? 0 : 1);
}

std::pair<pid_t, Job> start_job(Job job, const SeedFunction& run_seed) {
  std::array<int, 2> ends{};
  check_system_call(pipe(ends.data()), "pipe");
  const UniqueDescriptor write_end(ends[1]);
  const pid_t process = check_system_call(fork(), "fork");
  if (process == 0) run_seed_and_exit(run_seed, write_end.get());
  job.result_pipe = UniqueDescriptor(ends[0]);
  return {process, std::move(job)};
}

SeedResult read_result(const Job& job, int wait_status) {
  Bytes buffer = Bytes::allocate(64 * 1024);
  const int size =
      check_system_call(read(job.result_pipe.get(), buffer.get_writable_data(), buffer.size()), "read");
  const Bytes output = buffer.slice(0, size);
  if (wait_status == 0) return decode<SeedResult>(output);
  return {{{"abnormal_exit",
            fmt::format("wait_status={} output={:?}", wait_status, output.as_text().substr(0, 400))}}};
}

int run_seeds(const Arguments& arguments) {
  std::optional<bench::Scenario> scenario;
  if (!arguments.scenario_path.empty()) scenario = read_scenario(arguments);
  std::map<pid_t, Job> jobs;
  RunStatistics totals;
  std::map<std::string, uint64_t> failure_counts;
  uint64_t started_count = 0;
  uint64_t failure_count = 0;
  while (true) {
    while (jobs.size() < arguments.job_count && started_count < arguments.seed_count &&
           failure_count < arguments.max_failure_count) {
      const uint64_t seed = arguments.first_seed + started_count++;
      if (scenario) {
        jobs.insert(start_job({seed, "scenario=" + scenario->name}, [&] {
          alarm(scenario_timeout_s);
          return summarize_report(run_simulated_scenario(*scenario, make_scenario_options(arguments, seed)));
        }));
      } else if (const RunPlan plan = create_plan(arguments, seed);
                 !arguments.runs_only_disk_losses || plan.faults.exceeds_durability_promise) {
        jobs.insert(start_job({seed, describe_run_plan(plan)}, [&] { return run_plan(plan); }));
      }
    }
    if (jobs.empty()) break;
    int wait_status = 0;
    const auto job = jobs.extract(check_system_call(wait(&wait_status), "wait"));
    const SeedResult result = read_result(job.mapped(), wait_status);
    for (const auto& [name, value] : result.statistics)
      totals[name] = name.starts_with("max_") ? std::max(totals[name], value) : totals[name] + value;
    if (result.violations.empty()) continue;
    ++failure_count;
    // A scenario runs to its end, and has one violation for each kind and limit. In a profile, later ones are
    // usually consequences.
    for (const Violation& violation :
         std::span(result.violations).first(scenario ? result.violations.size() : 1)) {
      ++failure_counts[violation.kind];
      fmt::print("seed {} failed: {}: {} [{}]\n", job.mapped().seed, violation.kind, violation.detail,
                 job.mapped().description);
    }
    std::fflush(stdout);
  }
  fmt::print("totals: {}\n{} seeds, {} failed {}\n", totals, started_count, failure_count, failure_counts);
  return failure_count == 0 ? 0 : 1;
}

int replay_plan(const RunPlan& plan, bool logs_frames) {
  ClusterRun run(plan);
  const ReplayLog log(run.get_simulation(), run.get_cluster(), logs_frames);
  spdlog::info("seed {}: {}", plan.seed, describe_run_plan(plan));
  run.run();
  const std::vector<Violation> violations = run.get_violations();
  spdlog::info("trace_hash={:x} statistics: {}", run.get_simulation().get_network().get_trace_hash(),
               run.get_statistics());
  if (violations.empty()) return 0;
  log_node_statuses(run);
  for (const Violation& violation : violations) fmt::print("{}: {}\n", violation.kind, violation.detail);
  return 1;
}

int replay_scenario(const Arguments& arguments) {
  std::optional<ReplayLog> log;
  const auto start_log = [&](SimulatedTestbed& testbed) {
    log.emplace(testbed.get_simulation(), testbed.get_cluster(), arguments.logs_frames);
  };
  SimulatedScenarioOptions options = make_scenario_options(arguments, *arguments.replayed_seed);
  options.on_testbed = start_log;
  const nlohmann::ordered_json report = run_simulated_scenario(read_scenario(arguments), options);
  if (!arguments.report_path.empty()) std::ofstream(arguments.report_path) << report.dump(2) << '\n';
  bench::print_report_summary(report, std::cout);
  return report["passed"] == true ? 0 : 1;
}

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** argument_values) try {
  tracksplit::Arguments arguments;
  CLI::App app(
      "Runs the cluster in a deterministic simulation with seeded faults, and checks its invariants.");
  app.add_option("--first-seed", arguments.first_seed, "The first seed of the range")->capture_default_str();
  app.add_option("--seed-count", arguments.seed_count, "The length of the range")->capture_default_str();
  app.add_option("--jobs", arguments.job_count, "Seeds that run at once")
      ->check(CLI::Range(1, 512))
      ->capture_default_str();
  app.add_option("--max-failures", arguments.max_failure_count, "Start no seed after this many failures")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--disk-losses", arguments.runs_only_disk_losses, "Skip the seeds that lose at most one disk");
  std::map<std::string, tracksplit::FaultProfile> profiles;
  for (const std::string_view name : tracksplit::fault_profile_names)
    profiles.emplace(name, static_cast<tracksplit::FaultProfile>(profiles.size()));
  app.add_option_function<std::string>(
         "--profile", [&](const std::string& name) { arguments.profile = profiles.at(name); },
         "Use this fault profile instead of the seed's own")
      ->check(CLI::IsMember(profiles));
  app.add_option("--payload-copies", arguments.payload_copy_count, "Replaces cluster.payload_copies")
      ->check(CLI::Range(int{tracksplit::min_payload_copy_count}, int{tracksplit::max_payload_copy_count}));
  app.add_option("--early-release-viewers", arguments.early_release_viewer_count,
                 "Replaces edge.early_release_viewer_count");
  auto* scenario = app.add_option("--scenario", arguments.scenario_path, "Simulate this benchmark scenario")
                       ->check(CLI::ExistingFile)
                       ->excludes("--profile");
  app.add_option("--scale", arguments.scale,
                 "How many of the scenario's channels one simulated channel stands for")
      ->check(CLI::PositiveNumber)
      ->needs(scenario)
      ->capture_default_str();
  app.add_flag("--noise", arguments.has_noise, "Stall the nodes at random, as busy hosts do")
      ->needs(scenario);
  app.add_option("--link-delay-ms", arguments.link_delay_ms, "The mean one-way delay between any two nodes")
      ->check(CLI::Range(0.1, 100.0))
      ->needs(scenario);
  auto* replay =
      app.add_option("--replay", arguments.replayed_seed, "Run only this seed, with the logs of all nodes");
  app.add_flag("--frames", arguments.logs_frames, "Also log every message")->needs(replay);
  app.add_option("--report", arguments.report_path, "Write the benchmark's report to this file")
      ->needs(replay, scenario);
  CLI11_PARSE(app, argument_count, argument_values);
  if (!arguments.replayed_seed) return tracksplit::run_seeds(arguments);
  if (!arguments.scenario_path.empty()) return tracksplit::replay_scenario(arguments);
  return tracksplit::replay_plan(tracksplit::create_plan(arguments, *arguments.replayed_seed),
                                 arguments.logs_frames);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
