#include "faults/fault_injector.h"

#include <gmock/gmock.h>

#include "app/launcher/probe_cluster.h"
#include "faults/target_selection.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::vector<std::string> select_names(const FaultSpec& spec, uint64_t seed = 1) {
  const auto make_node = [](const char* name, Role role, int zone_index,
                            ProcessState state = ProcessState::running) {
    return NodeInfo{.name = name, .role = role, .zone_index = zone_index, .state = state};
  };
  const std::vector<NodeInfo> nodes{
      make_node("c0", Role::coordinator, 0),     make_node("c1", Role::coordinator, 1),
      make_node("m0", Role::merger, 0),          make_node("m1", Role::merger, 1),
      make_node("m2", Role::merger, 2),          make_node("m3", Role::merger, 0, ProcessState::stopped),
      make_node("p0", Role::audio_processor, 0), make_node("p1", Role::audio_processor, 2)};
  const auto statuses = nlohmann::json::parse(R"({
    "c0": {"is_leader": false}, "c1": {"is_leader": true}, "m3": {"item_count": 99}, "m2": {"item_count": 9},
    "m0": {"item_count": 5, "channels": [{"name": "news", "incarnation": 1, "state": "leader", "term": 3,
                                          "tracks": [{"name": "denoise", "processor": "p1"}]}]},
    "m1": {"item_count": 1, "channels": [{"name": "news", "incarnation": 1, "state": "leader", "term": 2,
                                          "tracks": [{"name": "denoise", "processor": "p0"}]}]}})");
  const StatusSource get_statuses = [&](const std::vector<NodeInfo>& queried, const std::string&) {
    std::vector<nlohmann::json> result(queried.size());
    std::ranges::transform(queried, result.begin(),
                           [&](const NodeInfo& node) { return statuses.value(node.name, nlohmann::json()); });
    return result;
  };
  std::mt19937_64 random(seed);
  std::vector<std::string> names;
  for (const NodeInfo& node : select_targets(spec, nodes, get_statuses, random)) names.push_back(node.name);
  return names;
}

TEST(TargetSelectionTest, AppliesEachSelector) {
  EXPECT_THAT(select_names({.role = Role::merger, .count = 2, .selector = FaultSelector::busiest}),
              ElementsAre("m2", "m0"));
  EXPECT_THAT(select_names({.role = Role::coordinator, .selector = FaultSelector::leader}),
              ElementsAre("c1"));
  EXPECT_THAT(select_names({.role = Role::merger, .selector = FaultSelector::all}),
              ElementsAre("m0", "m1", "m2"));
  EXPECT_THAT(select_names({.role = Role::merger, .count = 9}), UnorderedElementsAre("m0", "m1", "m2"));
  EXPECT_THAT(select_names({.role = Role::merger, .zone_index = 1}), ElementsAre("m1"));
  EXPECT_THAT(select_names({.zone_index = 0}), ElementsAre("c0", "m0", "p0"));
}

TEST(TargetSelectionTest, TakesHoldersFromTheLeaderWithTheHighestTerm) {
  EXPECT_THAT(select_names({.holder_of = HolderSelector{"news", ""}}), ElementsAre("m0"));
  EXPECT_THAT(select_names({.holder_of = HolderSelector{"news", "denoise"}}), ElementsAre("p1"));
  EXPECT_THAT(select_names({.holder_of = HolderSelector{"news", "video"}}), IsEmpty());
}

TEST(TargetSelectionTest, RandomSelectionDependsOnlyOnTheSeed) {
  std::set<std::vector<std::string>> selections;
  for (uint64_t seed = 0; seed < 32; ++seed) {
    EXPECT_EQ(select_names({.role = Role::merger}, seed), select_names({.role = Role::merger}, seed));
    selections.insert(select_names({.role = Role::merger}, seed));
  }
  EXPECT_EQ(selections.size(), 3);
}

TEST(FaultInjectorTest, RunsTheScheduleWithRepeatsAndEnds) {
  FaultInjector injector(
      {{.at = 10ms, .action = FaultAction::add, .role = Role::edge, .count = 2, .repeat_interval = 40ms},
       {.at = 20ms, .role = Role::video_processor, .duration = 200ms},
       {.at = 30ms, .role = Role::ingest}},
      1);
  ClusterOptions options = make_probe_options();
  injector.configure_cluster(options);
  Cluster cluster(options);
  ASSERT_TRUE(cluster.wait_until_ready());
  std::map<size_t, std::vector<FaultEvent>> events;
  const auto start_time = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  injector.start(cluster, start_time, 100ms,
                 {.on_event = [&](const FaultEvent& event) { events[event.spec_index].push_back(event); }});
  ASSERT_TRUE(wait_until([&] { return injector.is_finished(); }));
  injector.stop();

  EXPECT_EQ(events[0].size(), 3);
  EXPECT_EQ(cluster.get_nodes(Role::edge).size(), 7);
  ASSERT_EQ(events[1].size(), 2);
  EXPECT_GE(events[1][0].time, start_time + 20ms);
  EXPECT_GE(events[1][1].time, events[1][0].time + 200ms);
  EXPECT_EQ(cluster.get_node("video-processor-0").state, ProcessState::running);
  EXPECT_THAT(events[2].at(0).error, testing::HasSubstr("no running node matches"));
  EXPECT_THAT(injector.list_ineffective_specs(), testing::ElementsAre(2));
}

TEST(FaultInjectorTest, ReportsFaultsThatNoNodeNotices) {
  // An idle probe node neither syncs nor writes.
  FaultInjector injector({{.action = FaultAction::slow, .role = Role::merger, .duration = 10ms},
                          {.action = FaultAction::fill_disk, .role = Role::merger},
                          {.action = FaultAction::pause, .role = Role::edge, .duration = 10ms},
                          {.at = 1h, .action = FaultAction::slow, .role = Role::merger}},
                         1);
  ClusterOptions options = make_probe_options();
  injector.configure_cluster(options);
  Cluster cluster(options);
  ASSERT_TRUE(cluster.wait_until_ready());
  std::map<size_t, std::string> errors;
  injector.start(cluster, std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()), 1s,
                 {.on_event = [&](const FaultEvent& event) { errors[event.spec_index] = event.error; }});
  ASSERT_TRUE(wait_until([&] { return injector.is_finished(); }));
  injector.stop();
  EXPECT_THAT(errors[0], testing::HasSubstr("did nothing"));
  EXPECT_THAT(injector.list_ineffective_specs(), testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace tracksplit
