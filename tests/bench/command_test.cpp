// Runs the bench commands against real clusters.

#include "cluster/command.h"

#include <csignal>
#include <fstream>

namespace tracksplit {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* small_scenario = R"(
name = "small"
duration_s = 6
warmup_s = 1
[cluster]
coordinators = 1
ingests = 1
mergers = 3
video_processors = 2
audio_processors = 2
edges = 1
[[channels]]
count = 2
ramp_s = 0
video_kbps = 200
[[viewers]]
count = 6
ramp_s = 0
)";

class BenchCommand : public testing::Test {
 protected:
  std::string get_path(const std::string& name) const { return directory_.get_path() / name; }
  std::string write_scenario(const std::string& tail) const {
    std::ofstream(get_path("scenario.toml")) << small_scenario << tail;
    return get_path("scenario.toml");
  }
  json read_json(const std::string& name) const { return json::parse(read_text_file(get_path(name))); }

 private:
  TemporaryDirectory directory_;
};

TEST_F(BenchCommand, InvalidInputIsRefusedBeforeTheClusterStarts) {
  expect_failure({"bench", write_scenario("zipf = 1")}, 2, "zipf");
  expect_failure({"bench", get_path("absent.toml")}, 2, "absent.toml");
  expect_failure({"bench", write_scenario(""), "--report", get_path("absent/report.json")}, 1,
                 "cannot write");
}

TEST_F(BenchCommand, LoadsTheShimFromAPathWithSpaces) {
  const std::filesystem::path directory = get_path("my programs");
  std::filesystem::create_directory(directory);
  for (const char* name : {"tracksplit", "tracksplit-bench", "libtracksplit_fault_shim.so"})
    std::filesystem::copy(get_built_program(name), directory);
  // Without the shim, the log audit sees no sync and reports every acknowledgement.
  Command bench({"bench", write_scenario("")}, {}, directory / "tracksplit");
  ASSERT_TRUE(bench.wait_for_output("violation_count="));
  bench.wait_for_exit();
  EXPECT_THAT(bench.get_output(), testing::Not(HasSubstr("under_replicated_ack")));
}

TEST_F(BenchCommand, ReadsNodeSettingsFromAPipe) {
  EXPECT_THAT(run_shell(R"(echo 'edge.relay_fanout = 5' | "$0" bench-config --node-config /dev/stdin ')" +
                            write_scenario("") + "'",
                        0),
              HasSubstr("relay_fanout = 5"));
}

TEST_F(BenchCommand, MissedLimitFailsRunThatKeepsEveryPromise) {
  const std::string scenario = write_scenario(
      "[[faults]]\nat_s = 3\naction = 'kill'\nrole = 'publisher'\nduration_s = 0.3\n"
      "[expect]\nmin_admitted_channel_count = 3");
  expect_failure(
      {"bench", scenario, "--report", get_path("report.json"), "--timeline", get_path("timeline.json")}, 1,
      "MISSED min_admitted_channel_count = 3: measured 2");
  const json report = read_json("report.json");
  EXPECT_EQ(report["violation_count"], 0) << report["violation_examples"];
  EXPECT_EQ(report["acked_unit_count"], 2 * 6 * (30 + 50));
  EXPECT_EQ(report["audited_unit_count"], report["acked_unit_count"]);
  EXPECT_GE(report["delay_p50_ms"], 150);
  EXPECT_FALSE(read_json("timeline.json")["points"].empty());
}

TEST_F(BenchCommand, CrashedNodeFailsRun) {
  Command bench({"bench", write_scenario(""), "--ignore-expect"});
  ASSERT_TRUE(bench.wait_for_output("channels=2"));
  const std::vector<pid_t> ids = bench.get_processes().get_process_ids();
  const auto merger = std::ranges::find_if(ids, [](pid_t id) {
    return read_text_file("/proc/" + std::to_string(id) + "/cmdline").find("merger-0") != std::string::npos;
  });
  ASSERT_NE(merger, ids.end());
  ASSERT_EQ(kill(*merger, SIGKILL), 0);
  EXPECT_EQ(bench.wait_for_exit(), 1);
  EXPECT_THAT(bench.get_output(), HasSubstr("failure: merger-0"));
}

TEST_F(BenchCommand, ShardsAttachToRunningClusterAndMerge) {
  const std::string scenario = write_scenario("");
  Cluster cluster({.executable = get_built_program("tracksplit"),
                   .config_text = expect_success({"bench-config", scenario}),
                   .node_counts = {{Role::coordinator, 1},
                                   {Role::ingest, 1},
                                   {Role::merger, 3},
                                   {Role::video_processor, 2},
                                   {Role::audio_processor, 2},
                                   {Role::edge, 2}}});
  cluster.wait_until_ready();
  const std::string start_time = std::to_string(std::time(nullptr) + 5);
  std::deque<Command> shards;
  std::vector<std::string> merge_arguments{"bench-merge", "--report", get_path("report.json"), scenario};
  for (const std::string index : {"0", "1", "2"}) {
    merge_arguments.push_back(get_path("shard-" + index));
    shards.emplace_back(std::vector<std::string>{
        "bench-shard", scenario, "--coordinators", cluster.get_peer_addresses(Role::coordinator).front(),
        "--start-time", start_time, "--shard-index", index, "--shard-count", "3", "--publisher-shard-count",
        "2", "--first-audience-shard", "2", "--record", merge_arguments.back()});
  }
  for (Command& shard : shards) ASSERT_EQ(shard.wait_for_exit(), 0) << shard.get_output();
  expect_success(merge_arguments);
  const json report = read_json("report.json");
  EXPECT_EQ(report["acked_unit_count"], 2 * 6 * (30 + 50));
  EXPECT_EQ(report["peak_viewer_count"], 2 * 4 + 6);
  EXPECT_GT(report["compared_block_count"], 0);
  EXPECT_GT(report["cpu_cores"]["merger"], 0);
  EXPECT_TRUE(report["clock_error_ms"].is_number());
  EXPECT_TRUE(report["audited_unit_count"].is_null());
}

}  // namespace
}  // namespace tracksplit
