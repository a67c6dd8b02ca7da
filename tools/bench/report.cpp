#include "bench/report.h"

#include <nlohmann/json.hpp>
#include <numeric>
#include <ostream>

#include "bench/report_metrics.h"
#include "bench/tail_report.h"

namespace tracksplit::bench {
namespace {

double to_megabytes(uint64_t size) { return round_metric(static_cast<double>(size) / (1024 * 1024)); }

void add_violations(Json& report, const ViolationLog& violations) {
  report["violation_count"] = violations.get_total_count();
  report["violations"] = report["violation_examples"] = Json::object();
  for (size_t kind = 0; kind < violation_names.size(); ++kind) {
    const std::string name(violation_names[kind]);
    report["violations"][name] = violations.counts[kind];
    if (violations.counts[kind] != 0) report["violation_examples"][name] = violations.examples[kind];
  }
}

void add_client_metrics(Json& report, const Measurements& measured) {
  const bool has_bystanders =
      measured.bystander_delay.get_sample_count() != 0 || measured.bystander_fallback_count != 0;
  const Histogram& joins =
      measured.join_delay.get_sample_count() != 0 ? measured.join_delay : measured.warmup_join_delay;
  report.update(Json{
      {"acked_unit_count", measured.acked_unit_count},
      {"delivered_unit_count", measured.delivered_unit_count},
      {"confirmed_cue_count", measured.confirmed_cue_count},
      {"verified_cue_count", measured.verified_cue_count},
      {"admitted_channel_count", measured.admitted_channel_count},
      {"refused_channel_count", measured.refused_channel_count},
      {"ended_channel_count", measured.ended_channel_count},
      {"suspended_channel_count", measured.suspended_channel_count},
      {"suspended_s", to_seconds(measured.suspended_time)},
      {"admission_max_ms", to_metric(measured.admission_delay)},
      {"peak_viewer_count", measured.viewer_counts.empty() ? 0 : std::ranges::max(measured.viewer_counts)},
      {"delay_p50_ms", get_percentile(measured.delay, 0.5)},
      {"delay_p99_ms", get_percentile(measured.delay, 0.99)},
      {"delay_p999_ms", get_percentile(measured.delay, 0.999)},
      {"delay_max_ms", get_percentile(measured.delay, 1)},
      {"added_delay_p50_ms", get_percentile(measured.added_delay, 0.5)},
      {"added_delay_p99_ms", get_percentile(measured.added_delay, 0.99)},
      {"added_delay_p999_ms", get_percentile(measured.added_delay, 0.999)},
      {"worst_channel_added_delay_p99_ms", to_metric(measured.worst_channel_added_delay)},
      {"ack_p50_ms", get_percentile(measured.ack_delay, 0.5)},
      {"ack_p99_ms", get_percentile(measured.ack_delay, 0.99)},
      {"skew_ms", to_metric(measured.skew)},
      {"output_gap_ms", to_metric(measured.output_gap)},
      {"viewer_disconnect_count", measured.viewer_disconnect_count},
      {"viewer_refusal_count", measured.viewer_refusal_count},
      {"bystander_delay_p99_ms", get_percentile(measured.bystander_delay, 0.99)},
      {"bystander_added_delay_p99_ms", get_percentile(measured.bystander_added_delay, 0.99)},
      {"bystander_fallback_count", has_bystanders ? Json(measured.bystander_fallback_count) : Json()},
      {"bystander_sample_count", measured.bystander_delay.get_sample_count()},
      {"fallback_ratio", divide(measured.fallback_count, measured.verified_unit_count)},
      {"worst_track_fallback_ratio", to_metric(measured.worst_track_fallback_ratio)},
      {"join_p95_ms", get_percentile(joins, 0.95)},
      {"join_p99_ms", get_percentile(joins, 0.99)},
      {"generator_lag_p99_ms", get_percentile(measured.generator_lag, 0.99)},
  });
}

Json describe_adaptation(const AdaptationCounts& counts) {
  const auto& [best_count, middle_count, lowest_count, audio_only_count] = counts.bundle_counts;
  return {{"best_bundle_count", best_count},
          {"middle_bundle_count", middle_count},
          {"lowest_bundle_count", lowest_count},
          {"audio_only_bundle_count", audio_only_count},
          {"skipped_bundle_count", counts.skipped_bundle_count},
          {"change_count", counts.change_count},
          {"connection_count", counts.connection_count}};
}

Json describe_fault(const ScenarioFault& spec, const FaultOutcome& outcome,
                    const FaultMeasurements& measured) {
  Json role = spec.role ? Json(role_names[to_integer(*spec.role)]) : Json();
  Json fault{{"action", action_names[to_integer(spec.action)]},
             {"role", spec.targets_publishers ? Json("publisher") : role},
             {"nodes", outcome.targets},
             {"time_s", outcome.time ? Json(to_seconds(*outcome.time)) : Json()},
             {"duration_s", spec.duration ? Json(to_seconds(*spec.duration)) : Json()},
             {"output_gap_ms", to_metric(measured.output_gap)},
             {"recovery_ms", to_metric(measured.recovery)},
             {"fallback_count", measured.fallback_count},
             {"moved_track_count", to_metric(outcome.moved_track_count)}};
  if (!outcome.error.empty()) fault["error"] = outcome.error;
  return fault;
}

void add_fault_metrics(Json& report, const RunPlan& plan, const RunRecord& record) {
  std::optional<Duration> recovery;
  std::optional<uint64_t> moved_track_count;
  Json faults = Json::array();
  for (size_t index = 0; index < plan.faults.size(); ++index) {
    const ScenarioFault& spec = *plan.faults[index].spec;
    const FaultOutcome& outcome = record.faults.at(index);
    FaultMeasurements measured = record.measurements.faults.at(index);
    // A processor that held no track interrupted none.
    if (get_processor_pool(spec.role) && !outcome.targets.empty()) raise_maximum(measured.recovery, 0us);
    raise_maximum(recovery, measured.recovery);
    raise_maximum(moved_track_count, outcome.moved_track_count);
    faults.push_back(describe_fault(spec, outcome, measured));
  }
  report["recovery_ms"] = to_metric(recovery);
  report["moved_track_count"] = to_metric(moved_track_count);
  report["faults"] = std::move(faults);
}

double compute_mean_viewer_count(const RunPlan& plan, const std::vector<uint64_t>& counts) {
  const size_t first_index = plan.scenario.warmup / plan.get_sample_interval();
  if (first_index >= counts.size()) return 0;
  const auto measured_counts = std::span(counts).subspan(first_index);
  return std::accumulate(measured_counts.begin(), measured_counts.end(), 0.0) / measured_counts.size();
}

void add_usage_metrics(Json& report, const RunPlan& plan, const RunRecord& record) {
  const UsageMetrics& usage = record.usage;
  std::vector<std::string> roles(role_names.begin(), role_names.end());
  roles.emplace_back(clients_role_name);
  std::optional<double> edge_cores;
  double channel_cores = 0;
  for (const std::string& role : roles) {
    report["cpu_cores"][role] = nullptr;
    report["peak_rss_mb"][role] = nullptr;
  }
  for (const auto& [role, size] : usage.peak_rss_bytes) report["peak_rss_mb"][role] = to_megabytes(size);
  for (const auto& [role, core_count] : usage.cpu_cores) {
    report["cpu_cores"][role] = round_metric(core_count);
    if (role == role_names[to_integer(Role::edge)]) {
      edge_cores = core_count;
    } else if (role != clients_role_name) {
      channel_cores += core_count;
    }
  }
  report["stage_work_cores"] = to_metric(usage.stage_cores);
  report["channels_per_core"] = usage.stage_cores ? divide(record.measurements.admitted_channel_count,
                                                           channel_cores - *usage.stage_cores)
                                                  : Json();
  report["viewers_per_core"] =
      divide(compute_mean_viewer_count(plan, record.measurements.viewer_counts), edge_cores);
  report["fenced_result_count"] = to_metric(usage.fenced_result_count);
}

Json describe_usage_samples(const std::vector<UsageSample>& samples) {
  Json rows = Json::array();
  for (const UsageSample& sample : samples) {
    Json row{{"time_s", round_metric(to_seconds(sample.time))}};
    for (const auto& [role, usage] : sample.roles) {
      row["rss_mb"][role] = to_megabytes(usage.rss_bytes);
      row["descriptor_count"][role] = usage.descriptor_count;
      if (usage.disk_bytes) row["disk_mb"][role] = to_megabytes(*usage.disk_bytes);
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

Json check_expectations(const Json& report, const std::vector<Expectation>& expectations) {
  Json results = Json::array();
  for (const Expectation& expectation : expectations) {
    const Json::json_pointer pointer(expectation.pointer);
    const Json value = report.contains(pointer) ? report.at(pointer) : Json();
    const bool is_met =
        value.is_number() && (expectation.is_maximum ? value.get<double>() <= expectation.limit
                                                     : value.get<double>() >= expectation.limit);
    results.push_back(
        {{"key", expectation.key}, {"limit", expectation.limit}, {"value", value}, {"is_met", is_met}});
  }
  return results;
}

std::string format_metric(const Json& value) {
  return value.is_number_float() ? fmt::format("{:.5g}", value.get<double>()) : value.dump();
}

}  // namespace

Json make_report(const RunPlan& plan, const RunRecord& record, bool applies_expectations) {
  Json report{{"name", plan.scenario.name},
              {"seed", plan.scenario.seed},
              {"passed", false},
              {"failures", record.failures}};
  add_violations(report, record.measurements.violations);
  add_client_metrics(report, record.measurements);
  report["adaptation"] = describe_adaptation(record.measurements.adaptation);
  add_usage_metrics(report, plan, record);
  report["audited_unit_count"] = to_metric(record.audited_unit_count);
  report["shard_count"] = record.shard.count;
  report["clock_error_ms"] = to_metric(record.clock_error);
  report["compared_block_count"] = record.compared_block_count;
  add_tail_metrics(report, plan, record);
  add_fault_metrics(report, plan, record);
  const Json expectations = check_expectations(report, plan.scenario.expectations);
  const bool are_expectations_met = std::all_of(expectations.begin(), expectations.end(),
                                                [](const Json& result) { return result["is_met"] == true; });
  report["expectations"] = expectations;
  report["resources"] = describe_usage_samples(record.usage.samples);
  report["passed"] = report["violation_count"] == 0 && record.failures.empty() &&
                     (are_expectations_met || !applies_expectations);
  return report;
}

void print_report_summary(const Json& report, std::ostream& output) {
  for (const auto& [kind, examples] : report["violation_examples"].items()) {
    output << fmt::format("violation {}: {}\n", kind, report["violations"][kind].dump());
    for (const Json& example : examples) output << "  " << example.get<std::string>() << '\n';
  }
  for (const Json& failure : report["failures"]) output << "failure: " << failure.get<std::string>() << '\n';
  for (const Json& result : report["expectations"]) {
    output << fmt::format("limit {} {} = {}: measured {}\n", result["is_met"] == true ? "met   " : "MISSED",
                          result["key"].get<std::string>(), format_metric(result["limit"]),
                          format_metric(result["value"]));
  }
  output << (report["passed"] == true ? "PASS " : "FAIL ") << report["name"].dump();
  for (const char* key : {"violation_count", "admitted_channel_count", "peak_viewer_count",
                          "added_delay_p50_ms", "added_delay_p99_ms", "added_delay_p999_ms", "output_gap_ms",
                          "recovery_ms", "fallback_ratio", "channels_per_core", "viewers_per_core"}) {
    output << ' ' << key << '=' << format_metric(report[key]);
  }
  output << std::endl;
}

ReportEntry find_report_entry(const std::string& pointer) {
  static const Json empty_report = make_report(RunPlan(Scenario{}), RunRecord{}, false);
  // A tilde starts an escape sequence in a pointer, and no key has one.
  if (pointer.find('~') != std::string::npos || !empty_report.contains(Json::json_pointer(pointer)))
    return ReportEntry::none;
  const Json& entry = empty_report.at(Json::json_pointer(pointer));
  if (entry.is_object()) return ReportEntry::container;
  return entry.is_null() || entry.is_number() ? ReportEntry::number : ReportEntry::none;
}

}  // namespace tracksplit::bench
