#include "simulation/scenario/simulated_scenario.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "bench/report.h"
#include "bench/scenario_run.h"

namespace tracksplit {
namespace {

bool measures_process(const bench::Expectation& expectation) {
  return expectation.key.ends_with("_per_core") || expectation.key.find("peak_rss") != std::string::npos;
}

void scale_scenario(bench::Scenario& scenario, uint32_t scale) {
  const auto divide_count = [scale](uint32_t& count) { count = (count + scale - 1) / scale; };
  for (bench::ChannelGroup& group : scenario.channels) divide_count(group.count);
  const uint32_t channel_count = scenario.get_channel_count();
  for (bench::ViewerGroup& group : scenario.viewers) {
    divide_count(group.count);
    if (group.channel) *group.channel %= channel_count;
  }
  scenario.cluster.merger_disk_size /= scale;
  for (const Source source : all_sources) {
    if (std::optional<uint32_t>& count = scenario.cluster.tracks_per_node[source]) divide_count(*count);
  }
  for (bench::ScenarioFault& fault : scenario.faults) {
    fault.free_size /= scale;
    if (fault.disk_bandwidth) *fault.disk_bandwidth /= scale;
    if (fault.network_bandwidth) *fault.network_bandwidth /= scale;
  }
  for (bench::Expectation& expectation : scenario.expectations) {
    if (expectation.key.ends_with("_count")) expectation.limit = std::floor(expectation.limit / scale);
  }
}

}  // namespace

bench::Scenario read_simulated_scenario(const std::string& path, uint32_t scale) {
  bench::Scenario scenario = bench::read_scenario(ConfigTable::parse_text(read_config_file(path), path));
  for (bench::ViewerGroup& group : scenario.viewers) {
    if (group.is_adaptive())
      throw std::invalid_argument(path + ": viewers with link_kbps need real sockets, and are not simulated");
    group.is_browser = false;
  }
  std::erase_if(scenario.expectations, measures_process);
  scale_scenario(scenario, scale);
  return scenario;
}

nlohmann::ordered_json run_simulated_scenario(bench::Scenario scenario,
                                              const SimulatedScenarioOptions& options) {
  const bench::RunPlan plan(std::move(scenario));
  SimulatedTestbed* current_testbed = nullptr;
  const bench::RunRecord record =
      bench::run_scenario(plan,
                          {.print_line = [](const std::string& line) { spdlog::info("{}", line); },
                           .is_cancelled = [] { return false; },
                           .sleep_for = [&](Duration duration) { current_testbed->sleep_for(duration); }},
                          [&](const bench::RunPlan& run_plan, bench::RunKind) {
                            auto testbed = std::make_unique<SimulatedTestbed>(
                                run_plan.scenario, options.seed, options.scale, options.link_delay);
                            current_testbed = testbed.get();
                            if (options.has_noise) testbed->start_noise();
                            if (options.on_testbed) options.on_testbed(*testbed);
                            return testbed;
                          });
  return bench::make_report(plan, record, true);
}

}  // namespace tracksplit
