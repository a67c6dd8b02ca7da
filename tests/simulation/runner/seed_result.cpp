#include "simulation/runner/seed_result.h"

#include <nlohmann/json.hpp>

#include "bench/run_record.h"

namespace tracksplit {

SeedResult summarize_report(const nlohmann::ordered_json& report) {
  SeedResult result;
  for (const auto& [kind, examples] : report.at("violation_examples").items())
    result.violations.push_back({kind, examples.at(0)});
  for (const nlohmann::ordered_json& failure : report.at("failures"))
    result.violations.push_back({"failure", failure});
  for (const nlohmann::ordered_json& limit : report.at("expectations")) {
    if (limit.at("is_met") == true) continue;
    result.violations.push_back(
        {"missed_limit", fmt::format("{} = {}: measured {}", limit.at("key").get<std::string>(),
                                     limit.at("limit").dump(), limit.at("value").dump())});
  }
  const auto add_statistic = [&](const std::string& prefix, const char* key) {
    if (report.contains(key) && report[key].is_number())
      result.statistics.push_back({prefix + key, report[key]});
  };
  for (const char* key : {"violation_count", "admitted_channel_count", "refused_channel_count",
                          "suspended_channel_count", "ended_channel_count"})
    add_statistic("", key);
  for (const char* key : bench::node_counter_names) add_statistic("", key);
  for (const char* key : {"output_gap_ms", "added_delay_p99_ms", "added_delay_p999_ms"})
    add_statistic("max_", key);
  return result;
}

}  // namespace tracksplit
