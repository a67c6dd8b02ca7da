#include <nlohmann/json.hpp>

#include "bench/merger_watch.h"
#include "bench/report.h"
#include "bench/status_counters.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using nlohmann::json;

TEST(TailReport, NamesTheChannelTimeAndEdgeOfAGap) {
  VerifiedRun run;
  run.stall = {3s, 3500ms};
  const RunRecord record{.measurements = run.measure_bundles(run.make_bundles())};
  const auto report = make_report(run.plan, decode_record(encode_record(record)), false);
  ASSERT_EQ(report["longest_gaps"].size(), 1);
  const auto& gap = report["longest_gaps"][0];
  EXPECT_EQ(gap["channel"], "channel-0");
  EXPECT_EQ(gap["edge"], "edge");
  EXPECT_NEAR(gap["time_s"].get<double>(), 3, 0.04);
  EXPECT_EQ(gap["gap_ms"], report["output_gap_ms"]);
  EXPECT_EQ(report["single_failure_gap_ms"], report["output_gap_ms"]);
  EXPECT_TRUE(report["double_failure_gap_ms"].is_null());
  // The frames of 460 ms are over 40 ms late.
  EXPECT_NEAR(report["late_frames_by_edge"][0]["count"].get<double>(), 14, 1);
}

TEST(ViewerTrace, ListsEventsAndTheLastHeartbeatOfEachRun) {
  ViewerTrace trace;
  Duration now = 1s;
  size_t acceptance_count = 0;
  const Viewer::Handlers handlers = trace.wrap_handlers(
      {.on_accepted = [&](auto&&...) { ++acceptance_count; }}, [&] { return now += 10ms; });
  handlers.on_request("dropped:1");
  trace.clear();
  handlers.on_heartbeat();
  handlers.on_heartbeat();
  handlers.on_interrupted({.message = "this edge is draining"});
  handlers.on_request("b:1");
  handlers.on_accepted({}, "b:1");
  EXPECT_EQ(trace.format_events(1s),
            "+30 last heartbeat; +40 this edge is draining; +50 request b:1; +60 accepted b:1");
  EXPECT_EQ(acceptance_count, 1);
}

TEST(TailReport, PercentilesOfSingleFailuresLeaveOutTheStalledChannel) {
  VerifiedRun run;
  run.stall = {3s, 4s};
  RunRecord record{.measurements = run.measure_bundles(run.make_bundles()),
                   .merger_failures = {{"a", 3s, {"channel-0"}}, {"b", 3s, {"channel-0"}}}};
  // Another channel's frame.
  record.measurements.added_delay.add(7ms);
  const auto report = make_report(run.plan, decode_record(encode_record(record)), false);
  EXPECT_GT(report["added_delay_p999_ms"], 900);
  EXPECT_NEAR(report["single_failure_added_delay_p999_ms"].get<double>(), 7, 0.1);
  EXPECT_EQ(report["double_failure_gap_ms"], report["output_gap_ms"]);
  EXPECT_TRUE(report["longest_gaps"].empty());
}

TEST(TailReport, SeparatesOnlyTheGapsOfADoubleFailure) {
  struct Case {
    const char* name;
    MergerFailure second;
    Duration gap_start;
    bool is_double_failure;
  };
  const std::vector<Case> cases{{"both replicas", {"b", 12s, {"channel-0"}}, 12s, true},
                                {"too far apart", {"b", 13100ms, {"channel-0"}}, 13100ms, false},
                                {"another channel", {"b", 12s, {"channel-1"}}, 12s, false},
                                {"the same merger", {"a", 12s, {"channel-0"}}, 12s, false},
                                {"gap of the first failure", {"b", 12s, {"channel-0"}}, 10s, false},
                                {"later gap", {"b", 12s, {"channel-0"}}, 16s, false}};
  for (const Case& item : cases) {
    GapLog log;
    log.add(0, 1s, 40ms, "edge");
    log.add(0, item.gap_start, 900ms, "edge");
    const auto summary = summarize_double_failures(log, {{"a", 10s, {"channel-0"}}, item.second});
    EXPECT_EQ(summary.gap.has_value(), item.is_double_failure) << item.name;
    EXPECT_EQ(summary.other_gap, item.is_double_failure ? 40ms : 900ms) << item.name;
  }
}

TEST(MergerWatch, RecordsTheReplicasFromBeforeTheFailureOnce) {
  json status = json::parse(R"({"nodes": [{"name": "a", "role": "merger", "state": "up"}],
                                "channels": [{"name": "news", "state": "live", "replicas": ["a", "b"]}]})");
  MergerWatch watch;
  watch.update(status, 5s);
  status["nodes"][0].update({{"state", "down"}, {"disconnected_ms", 500}});
  status["channels"][0]["replicas"] = {"b", "c"};
  watch.update(status, 8s);
  watch.update(status, 11s);
  RunRecord record;
  record.merger_failures = watch.get_failures();
  record = decode_record(encode_record(record));
  ASSERT_EQ(record.merger_failures.size(), 1);
  EXPECT_EQ(record.merger_failures[0].time, 6s);
  EXPECT_EQ(record.merger_failures[0].channels, std::set<std::string>{"news"});
}

TEST(StatusCounters, SumsLateFramesAndTheBytesThatCrossZones) {
  StatusCounters counters;
  for (const auto& [name, zone] : {std::pair("a", "x"), {"b", "x"}, {"c", "y"}})
    counters.set_zone(name, zone);
  const json merger =
      json::parse(R"({"name": "a", "node_id": 1, "counters": {}, "process": {"unix_time_us": 2},
      "late_frames": [{"hop": "input", "node": "b", "count": 7}],
      "links": [{"link_id": 1, "peer_id": 2, "received_bytes": 100},
                {"link_id": 2, "peer_id": 3, "received_bytes": 20}]})");
  const std::vector<json> statuses{merger, json(),
                                   json::parse(R"({"name": "b", "node_id": 2, "counters": {}})"),
                                   json::parse(R"({"name": "c", "node_id": 3, "counters": {}})")};
  counters.update(statuses);
  counters.update(statuses);
  json older = merger;
  older["process"]["unix_time_us"] = 1;
  older["links"][0]["received_bytes"] = 90;
  counters.update({older});
  UsageSample sample;
  counters.fill_sample(sample);
  EXPECT_EQ(sample.totals.counters[peer_bytes_name], 120);
  EXPECT_EQ(sample.totals.counters[cross_zone_bytes_name], 20);
  EXPECT_EQ((sample.totals.late_frame_counts[{"input", "b"}]), 7);
}

}  // namespace
}  // namespace tracksplit::bench
