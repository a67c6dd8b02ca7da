#include "bench/report.h"

#include <nlohmann/json.hpp>

#include "bench/run_record.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Returns the record of one of two shards that watch the same output, after encoding and decoding it.
RunRecord make_shard_record(uint32_t shard_index, const EpochSchedule& get_epoch) {
  VerifiedRun run;
  RunRecord record{.scenario_name = "test", .seed = 1, .shard = {.index = shard_index, .count = 2}};
  record.measurements = run.measure_bundles(run.make_bundles(get_epoch));
  store_histories(run.histories.get_summaries(), record);
  record.usage.cpu_cores["clients"] = 0.25;
  record.clock_error = (shard_index + 1) * 1ms;
  return decode_record(encode_record(record));
}

TEST(Report, LimitFailsOnExcessAndOnMissingFigureUnlessIgnored) {
  const std::vector<std::pair<std::string, bool>> cases{{"max_added_delay_p99_ms = 2", true},
                                                        {"max_added_delay_p99_ms = 1.9", false},
                                                        {"min_added_delay_p99_ms = 2.1", false},
                                                        {"max_recovery_ms = 1e9", false}};
  for (const auto& [limit, is_met] : cases) {
    VerifiedRun run("[expect]\n" + limit);
    const RunRecord record{.measurements = run.measure_bundles(run.make_bundles())};
    EXPECT_EQ(make_report(run.plan, record, true)["passed"], is_met) << limit;
    EXPECT_EQ(make_report(run.plan, record, false)["passed"], true) << limit;
  }
}

TEST(Report, ViolationOrCrashFailsRunAndIsPrintedBeforeHeadline) {
  const RunPlan plan(make_scenario());
  RunRecord record;
  record.failures = {"merger-1 was killed by SIGSEGV"};
  EXPECT_EQ(make_report(plan, record, false)["passed"], false);
  record.failures.clear();
  record.measurements.violations.add(Violation::skew, "channel-0/es", "bundle={}", 4);
  std::ostringstream output;
  print_report_summary(make_report(plan, record, false), output);
  EXPECT_THAT(output.str(), HasSubstr("channel-0/es: bundle=4\nFAIL \"test\" violation_count=1 "));
}

TEST(Report, EfficiencyExcludesEdgesClientsAndStageWork) {
  const RunPlan plan(make_scenario());
  RunRecord record;
  record.measurements.admitted_channel_count = 100;
  record.measurements.viewer_counts = {1000, 3000};
  record.usage = {.cpu_cores = {{"merger", 1}, {"video_processor", 4}, {"edge", 0.5}, {"clients", 9}},
                  .stage_cores = 3};
  const auto report = make_report(plan, record, true);
  EXPECT_EQ(report["channels_per_core"], 50);
  EXPECT_EQ(report["viewers_per_core"], 4000);
  EXPECT_EQ(report["peak_viewer_count"], 3000);
}

TEST(ShardRecords, MergeIntoOneReport) {
  const RunPlan plan(make_scenario());
  const auto report = make_report(plan,
                                  merge_records(plan, {make_shard_record(1, get_constant_epoch),
                                                       make_shard_record(0, get_constant_epoch)}),
                                  true);
  EXPECT_EQ(report["passed"], true);
  EXPECT_EQ(report["delivered_unit_count"], 2 * (180 + 2 * 300));
  EXPECT_EQ(report["added_delay_p99_ms"], 2);
  EXPECT_EQ(report["compared_block_count"], 16);
  EXPECT_EQ(report["clock_error_ms"], 2);
  EXPECT_EQ(report["cpu_cores"]["clients"], 0.5);
  EXPECT_TRUE(report["channels_per_core"].is_null());
  ASSERT_EQ(report["shards"].size(), 2);
  EXPECT_EQ(report["shards"][1]["index"], 1);
  EXPECT_EQ(report["shards"][1]["added_delay_p99_ms"], 2);
  EXPECT_GT(report["shards"][1]["received_mbit_s"], 0);
}

TEST(ShardRecords, DifferentHistoriesAreViolation) {
  const auto get_other_epoch = [](Stage, uint64_t sequence) {
    return Epoch{Term{1}, sequence < 100 ? 1U : 2U};
  };
  const RunRecord merged = merge_records(RunPlan(make_scenario()), {make_shard_record(0, get_constant_epoch),
                                                                    make_shard_record(1, get_other_epoch)});
  EXPECT_EQ(count_violations(merged.measurements.violations), (ViolationCounts{{"divergent_history", 1}}));
}

TEST(ShardRecords, MissingRepeatedForeignAndCorruptRecordsAreRejected) {
  const RunPlan plan(make_scenario());
  RunRecord record = make_shard_record(0, get_constant_epoch);
  EXPECT_THAT(merge_records(plan, {record}).failures, ElementsAre(HasSubstr("1 of 2 shards")));
  EXPECT_THROW(merge_records(plan, {record, record}), std::runtime_error);
  EXPECT_THROW(decode_record(encode_record(record).substr(0, 500)), std::runtime_error);
  record.seed = 2;
  EXPECT_THROW(merge_records(plan, {record}), std::runtime_error);
}

}  // namespace
}  // namespace tracksplit::bench
