#include "bench/tail_report.h"

#include <ranges>

#include "bench/report_metrics.h"

namespace tracksplit::bench {
namespace {

constexpr size_t max_row_count = 10;

/// Returns the first rows in descending order of `key`.
Json keep_largest(std::vector<Json> rows, const char* key) {
  std::ranges::stable_sort(rows, std::greater(), [key](const Json& row) { return row[key].get<double>(); });
  rows.resize(std::min(rows.size(), max_row_count));
  return rows;
}

Json compute_megabit_rate(std::optional<uint64_t> size, const Scenario& scenario) {
  const double duration_s = to_seconds(scenario.duration - scenario.warmup);
  return size && duration_s > 0 ? Json(round_metric(static_cast<double>(*size) * 8e-6 / duration_s)) : Json();
}

void add_late_frames(Json& report, const RunRecord& record) {
  std::map<std::string, uint64_t> hop_counts;
  std::vector<Json> rows;
  for (const auto& [source, count] : record.usage.totals.late_frame_counts) {
    if (count == 0) continue;
    hop_counts[source.hop] += count;
    rows.push_back({{"hop", source.hop}, {"node", source.node}, {"count", count}});
  }
  report["late_frames_by_hop"] = hop_counts;
  report["late_frames_by_node"] = keep_largest(std::exchange(rows, {}), "count");
  for (const auto& [edge, frames] : record.measurements.edge_frames) {
    if (frames.late_count == 0) continue;
    rows.push_back({{"edge", edge},
                    {"count", frames.late_count},
                    {"share", divide(frames.late_count, frames.total_count)}});
  }
  report["late_frames_by_edge"] = keep_largest(std::move(rows), "share");
}

Json describe_longest_gaps(const std::vector<Gap>& gaps) {
  std::vector<Json> rows;
  rows.reserve(gaps.size());
  for (const Gap& gap : gaps) {
    rows.push_back({{"channel", get_channel_name(gap.channel_index)},
                    {"time_s", round_metric(to_seconds(gap.start))},
                    {"gap_ms", to_metric(gap.length)},
                    {"shard", gap.shard_index},
                    {"previous_edge", gap.previous_edge},
                    {"edge", gap.edge},
                    {"events", gap.events}});
  }
  return keep_largest(std::move(rows), "gap_ms");
}

void add_gaps(Json& report, const RunRecord& record) {
  const GapLog& log = record.measurements.gaps;
  const DoubleFailureSummary summary = summarize_double_failures(log, record.merger_failures);
  report["merger_failure_count"] = record.merger_failures.size();
  report["double_failure_channel_count"] = summary.channels.size();
  report["double_failure_gap_ms"] = to_metric(summary.gap);
  report["single_failure_gap_ms"] = to_metric(summary.other_gap);
  Histogram delay = record.measurements.added_delay;
  for (const auto& [index, histogram] : record.measurements.stalled_channel_delays) {
    if (summary.channels.contains(get_channel_name(index))) delay.subtract(histogram);
  }
  report["single_failure_added_delay_p99_ms"] = get_percentile(delay, 0.99);
  report["single_failure_added_delay_p999_ms"] = get_percentile(delay, 0.999);
  report["longest_gaps"] = describe_longest_gaps(summary.other_gaps);
  const auto joins = std::views::values(record.measurements.joins.gaps);
  report["slowest_joins"] = describe_longest_gaps({joins.begin(), joins.end()});
}

Json describe_shard(const ShardSummary& shard, const Scenario& scenario) {
  return {{"index", shard.index},
          {"paused_ms", to_metric(shard.paused_time)},
          {"generator_lag_p99_ms", to_metric(shard.generator_lag_p99)},
          {"received_mbit_s", compute_megabit_rate(shard.received_size, scenario)},
          {"added_delay_p99_ms", to_metric(shard.added_delay_p99)},
          {"added_delay_p999_ms", to_metric(shard.added_delay_p999)},
          {"output_gap_ms", to_metric(shard.output_gap)}};
}

}  // namespace

void add_tail_metrics(Json& report, const RunPlan& plan, const RunRecord& record) {
  add_late_frames(report, record);
  add_gaps(report, record);
  const auto find_total = [&counters = record.usage.totals.counters](const char* name) {
    const auto found = counters.find(name);
    return found == counters.end() ? std::nullopt : std::optional(found->second);
  };
  for (const char* name : node_counter_names) report[name] = to_metric(find_total(name));
  report["peer_mbit_s"] = compute_megabit_rate(find_total(peer_bytes_name), plan.scenario);
  report["cross_zone_mbit_s"] = compute_megabit_rate(find_total(cross_zone_bytes_name), plan.scenario);
  Json& shards = report["shards"] = Json::array();
  for (const ShardSummary& shard : record.shard_summaries)
    shards.push_back(describe_shard(shard, plan.scenario));
  if (shards.empty()) shards.push_back(describe_shard(summarize_shard(record), plan.scenario));
}

}  // namespace tracksplit::bench
