#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/history_table.h"
#include "bench/load_generator.h"

namespace tracksplit::bench {

inline constexpr std::string_view clients_role_name = "clients";

struct RoleUsage {
  Duration cpu_time{};
  /// Of the role's largest process; the other sizes are sums over the role.
  uint64_t peak_rss_bytes = 0;
  uint64_t rss_bytes = 0;
  uint64_t descriptor_count = 0;
  std::optional<uint64_t> disk_bytes;
};

/// The counters of the nodes that the report sums under the same names.
inline constexpr std::array node_counter_names{
    "false_alarm_count", "hedge_count",        "cancelled_hedge_count", "pre_vote_count",
    "leadership_count",  "planned_move_count", "substitution_count"};
inline constexpr const char* peer_bytes_name = "peer_bytes";
inline constexpr const char* cross_zone_bytes_name = "cross_zone_bytes";

/// To what a channel's leader attributes a late frame.
struct DelaySource {
  std::string hop;
  std::string node;

  auto operator<=>(const DelaySource&) const = default;
};

/// Sums over all nodes.
struct NodeTotals {
  /// A counter that no node reports is absent.
  std::map<std::string, uint64_t> counters;
  std::map<DelaySource, uint64_t> late_frame_counts;
};

struct UsageSample {
  Duration time{};
  /// By role name.
  std::map<std::string, RoleUsage, std::less<>> roles;
  /// Since the start of the run; empty if this process does not query the nodes.
  std::optional<Duration> stage_cpu_time;
  std::optional<uint64_t> fenced_result_count;
  NodeTotals totals;
};

/// The processor time and memory of a run, by role name.
struct UsageMetrics {
  std::map<std::string, double, std::less<>> cpu_cores;
  std::map<std::string, uint64_t, std::less<>> peak_rss_bytes;
  std::optional<double> stage_cores;
  std::optional<uint64_t> fenced_result_count;
  std::vector<UsageSample> samples;
  /// From the end of the warm-up until the publishers stop.
  NodeTotals totals;
};

/// The figures that show whether a load generator itself delayed the frames.
struct ShardSummary {
  uint32_t index = 0;
  std::optional<Duration> paused_time;
  std::optional<Duration> generator_lag_p99;
  uint64_t received_size = 0;
  std::optional<Duration> added_delay_p99;
  std::optional<Duration> added_delay_p999;
  std::optional<Duration> output_gap;
};

/// What became of one planned fault.
struct FaultOutcome {
  /// Empty if the fault was not applied.
  std::optional<Duration> time;
  std::vector<std::string> targets;
  std::string error;
  std::optional<uint64_t> moved_track_count;
};

/// Everything that a run, or one shard of it, leaves for the report.
struct RunRecord {
  std::string scenario_name;
  uint64_t seed = 0;
  Shard shard;
  Measurements measurements;
  /// Of the shard's own channels, and of the others that its audience watched.
  HistorySummaries verified_histories;
  std::map<HistoryKey, HistoryDigest> watched_histories;
  UsageMetrics usage;
  /// Indexed like RunPlan::faults.
  std::vector<FaultOutcome> faults;
  /// Problems that fail the run although no promise is broken, such as a crashed node.
  std::vector<std::string> failures;
  /// Acknowledged units that the log audit judged; empty without access to the mergers' disks.
  std::optional<uint64_t> audited_unit_count;
  /// A bound on the distance between this process's scenario clock and the reference clock.
  std::optional<Duration> clock_error;
  /// The node whose clock defines the start time.
  std::string reference_clock_address;
  /// Blocks of bundles that were compared between shards.
  uint64_t compared_block_count = 0;
  std::vector<MergerFailure> merger_failures;
  /// Only in a merged record.
  std::vector<ShardSummary> shard_summaries;
};

ShardSummary summarize_shard(const RunRecord& record);

/// Returns the outcomes that are known before the run: those of the publisher faults.
std::vector<FaultOutcome> plan_fault_outcomes(const RunPlan& plan);

/// Divides `histories` between the two history fields of `record`, by its shard.
void store_histories(const HistorySummaries& histories, RunRecord& record);

std::string encode_record(const RunRecord& record);
/// Throws std::runtime_error for anything but the output of encode_record.
RunRecord decode_record(std::string_view text);

/// Merges the records of all shards and compares their histories. A missing shard is a failure in the result.
/// Throws std::runtime_error if the records are not from one run of `plan`.
RunRecord merge_records(const RunPlan& plan, std::vector<RunRecord> records);

}  // namespace tracksplit::bench
