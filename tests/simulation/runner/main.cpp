// Runs a range of simulation seeds in parallel, or replays one with logs. See tests/simulation/README.md.

#include <fmt/ranges.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "base/net/socket.h"
#include "simulation/cluster/scenario_plan.h"
#include "simulation/runner/replay_log.h"

namespace tracksplit {
namespace {

/// A seed that takes this much real time is in an endless loop.
constexpr unsigned seed_timeout_s = 300;

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  unsigned job_count = std::clamp(std::thread::hardware_concurrency(), 1U, 4U);
  uint64_t max_failure_count = 20;
  std::optional<uint64_t> replayed_seed;
  bool logs_frames = false;
  bool runs_only_disk_losses = false;
  std::optional<FaultProfile> profile;
  std::string scenario_path;
  uint32_t scale = 4;

  RunPlan create_plan(uint64_t seed) const {
    return scenario_path.empty() ? create_run_plan(seed, profile)
                                 : read_scenario_plan(scenario_path, seed, scale);
  }
};

struct SeedResult {
  std::vector<Violation> violations;
  std::vector<std::string> statistic_names;
  std::vector<uint64_t> statistic_values;
};

/// One seed in its own process, so that a failed assertion is reported like any other violation.
struct Job {
  uint64_t seed = 0;
  UniqueDescriptor result_pipe;
};

[[noreturn]] void run_seed_and_exit(const RunPlan& plan, int result_descriptor) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  alarm(seed_timeout_s);
  // A failed assertion logs its condition as critical, which then takes the place of the result.
  dup2(result_descriptor, STDERR_FILENO);
  spdlog::set_default_logger(spdlog::stderr_logger_st("seed"));
  spdlog::set_pattern("%v");
  spdlog::set_level(spdlog::level::critical);
  ClusterRun run(plan);
  run.run();
  SeedResult result{run.get_violations()};
  for (const auto& [name, value] : run.get_statistics()) {
    result.statistic_names.push_back(name);
    result.statistic_values.push_back(value);
  }
  // The result is far smaller than a pipe's capacity, so this does not wait for the parent.
  const Bytes bytes = encode_to_bytes(result);
  _exit(write(result_descriptor, bytes.data(), bytes.size()) == static_cast<ssize_t>(bytes.size()) ? 0 : 1);
}

std::pair<pid_t, Job> start_job(const RunPlan& plan) {
  std::array<int, 2> ends{};
  check_system_call(pipe(ends.data()), "pipe");
  const UniqueDescriptor write_end(ends[1]);
  const pid_t process = check_system_call(fork(), "fork");
  if (process == 0) run_seed_and_exit(plan, write_end.get());
  return {process, Job{plan.seed, UniqueDescriptor(ends[0])}};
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
  std::map<pid_t, Job> jobs;
  RunStatistics totals;
  std::map<std::string, uint64_t> failure_counts;
  uint64_t started_count = 0;
  uint64_t failure_count = 0;
  while (true) {
    while (jobs.size() < arguments.job_count && started_count < arguments.seed_count &&
           failure_count < arguments.max_failure_count) {
      const RunPlan plan = arguments.create_plan(arguments.first_seed + started_count++);
      if (!arguments.runs_only_disk_losses || plan.faults.exceeds_durability_promise)
        jobs.insert(start_job(plan));
    }
    if (jobs.empty()) break;
    int wait_status = 0;
    const auto job = jobs.extract(check_system_call(wait(&wait_status), "wait"));
    const SeedResult result = read_result(job.mapped(), wait_status);
    for (size_t index = 0; index < result.statistic_names.size(); ++index)
      totals[result.statistic_names[index]] += result.statistic_values[index];
    if (result.violations.empty()) continue;
    ++failure_count;
    const Violation& violation = result.violations.front();
    ++failure_counts[violation.kind];
    fmt::print("seed {} failed: {}: {} [{}]\n", job.mapped().seed, violation.kind, violation.detail,
               describe_run_plan(arguments.create_plan(job.mapped().seed)));
    std::fflush(stdout);
  }
  fmt::print("totals: {}\n{} seeds, {} failed {}\n", totals, started_count, failure_count, failure_counts);
  return failure_count == 0 ? 0 : 1;
}

int replay_plan(const RunPlan& plan, bool logs_frames) {
  ClusterRun run(plan);
  const ReplayLog log(run, logs_frames);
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
  auto* scenario = app.add_option("--scenario", arguments.scenario_path, "Simulate this benchmark scenario")
                       ->check(CLI::ExistingFile)
                       ->excludes("--profile");
  app.add_option("--scale", arguments.scale,
                 "How many of the scenario's channels one simulated channel stands for")
      ->check(CLI::PositiveNumber)
      ->needs(scenario)
      ->capture_default_str();
  auto* replay =
      app.add_option("--replay", arguments.replayed_seed, "Run only this seed, with the logs of all nodes");
  app.add_flag("--frames", arguments.logs_frames, "Also log every message")->needs(replay);
  CLI11_PARSE(app, argument_count, argument_values);
  return arguments.replayed_seed
             ? tracksplit::replay_plan(arguments.create_plan(*arguments.replayed_seed), arguments.logs_frames)
             : tracksplit::run_seeds(arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
