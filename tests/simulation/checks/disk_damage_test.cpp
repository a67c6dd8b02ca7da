#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Entries that have left the cache become unreadable on running mergers. The parameter is the number of
/// payload copies.
class DiskDamageTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  DiskDamageTest() {
    plan.cluster.policy.retention = 10min;
    plan.cluster.policy.payload_copy_count = GetParam();
    // The edges have to read old bundles from the leader.
    plan.cluster.edge.cache_duration = 1s;
    start_run();
    run_for(20s);
  }

  static std::set<LogIndex>& get_damage(SimulatedNode& merger) {
    return merger.data.disk.replicas.begin()->second.damaged_indexes;
  }

  static void damage_entries(SimulatedNode& merger, uint64_t first_index, uint64_t count) {
    for (uint64_t offset = 0; offset < count; ++offset)
      get_damage(merger).insert(LogIndex{first_index + offset});
  }

  void start_replay() {
    viewer.emplace(get_workload().get_viewer_host(),
                   ViewerOptions{.addresses = get_cluster().list_client_addresses(Role::edge),
                                 .channel = "news",
                                 .language = get_workload().get_config().outputs.front().language,
                                 .cursor = Cursor{get_workload().get_current_incarnation()}},
                   Viewer::Handlers{.on_bundle = [this](const Bundle&) { ++bundle_count; },
                                    .on_finished = [this](const std::optional<Error>& end) { error = end; }});
  }

  void expect_complete_replay() {
    const uint64_t expected_count = get_workload().get_viewers().front().bundle_count;
    run_for(5s);
    EXPECT_FALSE(error);
    EXPECT_GE(bundle_count, expected_count);
  }

  std::optional<Viewer> viewer;
  size_t bundle_count = 0;
  std::optional<Error> error;
};
INSTANTIATE_TEST_SUITE_P(Copies, DiskDamageTest, testing::Values(2, 3), testing::PrintToStringParamName());

TEST_P(DiskDamageTest, TheLeaderRepairsItsLogAndServesEveryBundle) {
  SimulatedNode& leader = *list_replicas().front();
  damage_entries(leader, 200, 3);
  damage_entries(leader, 2000, 1);
  start_replay();
  expect_complete_replay();
  EXPECT_TRUE(get_damage(leader).empty());
  expect_live_viewer(200ms);
  finish_run();
}

TEST_P(DiskDamageTest, AReadWaitsForTheOnlyIntactCopy) {
  std::vector<SimulatedNode*> damaged = list_replicas();
  SimulatedNode& intact = *damaged[GetParam() - 1];
  damaged.resize(GetParam() - 1);
  for (SimulatedNode* merger : damaged) damage_entries(*merger, 200, 1);
  intact.host.pause();
  start_replay();
  run_for(2s);
  intact.host.resume();
  expect_complete_replay();
  EXPECT_TRUE(get_damage(*damaged.back()).empty());
  finish_run();
}

TEST_P(DiskDamageTest, AViewerGetsAnErrorIfEveryCopyIsDamaged) {
  for (SimulatedNode* merger : list_replicas()) damage_entries(*merger, 200, 1);
  start_replay();
  run_for(5s);
  EXPECT_EQ(error.value_or(Error{}).code, ErrorCode::cursor_expired);
  expect_live_viewer(200ms);
}

}  // namespace
}  // namespace tracksplit
