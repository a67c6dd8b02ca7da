#include <gmock/gmock.h>

#include <filesystem>

#include "bench/node_config.h"
#include "bench/scenario_text.h"

namespace tracksplit::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Scenario, EveryBundledScenarioYieldsValidNodeConfiguration) {
  size_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(TRACKSPLIT_SCENARIO_DIRECTORY)) {
    const Scenario scenario = read_scenario(ConfigTable::parse_file(entry.path()));
    EXPECT_EQ(scenario.name, entry.path().stem());
    EXPECT_THAT(make_node_config(scenario, ""), HasSubstr("seed = " + std::to_string(scenario.seed)));
    ++count;
  }
  EXPECT_GE(count, 15);
}

TEST(Scenario, AcceptsByteOrderMarkCarriageReturnsAndIntegersForFloats) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBFname = 'x'\r\nduration_s = 1.5\r\n[[channels]]\r\n[[viewers]]\r\nzipf_exponent = 2\r\n"
      "language_weights = [1, 0.5]\r\n[expect]\r\nmax_peak_rss_mb.merger = 512\r\nmin_violations.skew = "
      "0\r\n");
  EXPECT_EQ(scenario.duration, 1500ms);
  EXPECT_EQ(scenario.get_channel_count(), 10);
  EXPECT_EQ(scenario.viewers.at(0).zipf_exponent, 2);
  EXPECT_EQ(scenario.expectations.at(0).pointer, "/peak_rss_mb/merger");
  EXPECT_FALSE(scenario.expectations.at(1).is_maximum);
}

TEST(Scenario, DerivesRoleFromHolder) {
  const Scenario scenario =
      make_scenario("[[faults]]\nat_s = 1\naction = 'pause'\nholder_of = { channel = 0 }");
  EXPECT_EQ(scenario.faults.at(0).role, Role::merger);
  EXPECT_EQ(scenario.faults[0].holder_of->channel, "channel-0");
}

TEST(Scenario, ErrorNamesTheKey) {
  const std::string fault = "[[faults]]\nat_s = 1\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"video_kbs = 1", "video_kbs"},
      {"video_kbps = 'fast'", "video_kbps"},
      {"video_kbps = nan", "video_kbps"},
      {"frame_rate = '30/0'", "frame_rate"},
      {"frame_rate = '29.97'", "frame_rate"},
      {"declared_frame_rate = '0'", "declared_frame_rate"},
      {"restart_frame_rate = '60/1'", "restart_frame_rate"},
      {"[cluster]\nmerger_disk_mib = 0", "merger_disk_mib"},
      {fault + "action = 'starve'\nrole = 'edge'\ncores = 0", "cores"},
      {"languages = ['es', 'es']", "languages"},
      {"start_s = 3\nstop_s = 2", "stop_s"},
      {"[cluster]\nmergers = -1", "mergers"},
      {"[cluster]\npinned_cores.edges = 1", "edges"},
      {"[cluster]\npinned_cores.edge = 0", "edge"},
      {"[work.blur]\ncpu_us = 1", "blur"},
      {"[[viewers]]\nchannel = 1", "channel"},
      {"[[viewers]]\nlanguage_weights = [0]", "language_weights"},
      {fault + "action = 'explode'\nrole = 'edge'", "action"},
      {fault + "acton = 'kill'\nrole = 'edge'", "acton"},
      {fault + "action = 'kill'", "role"},
      {fault + "action = 'wipe'\nrole = 'publisher'", "action"},
      {fault + "action = 'kill'\nrole = 'edge'\nselect = 'leader'", "select"},
      {fault + "action = 'kill'\nzone = 3", "zone"},
      {fault + "action = 'kill'\nholder_of = { channel = 0, track = 'translate.xx' }", "track"},
      {"[[faults]]\naction = 'kill'\nrole = 'edge'", "at_s"},
      {"[expect]\nmax_delay_p98_ms = 1", "max_delay_p98_ms"},
      {"[expect]\ndelay_p99_ms = 1", "delay_p99_ms"},
      {"[expect]\nmax_peak_rss_mb = 1", "max_peak_rss_mb"},
      {"[expect]\nmax_peak_rss_mb.mergers = 1", "mergers"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { make_scenario(test_case.first); },
                ThrowsMessage<ConfigError>(HasSubstr(test_case.second + ":")))
        << test_case.first;
  }
  EXPECT_THAT([] { parse_scenario("[[channels]]"); }, ThrowsMessage<ConfigError>(HasSubstr("name:")));
  EXPECT_THAT([] { parse_scenario("name = 'x'"); }, ThrowsMessage<ConfigError>(HasSubstr("channels:")));
}

}  // namespace
}  // namespace tracksplit::bench
