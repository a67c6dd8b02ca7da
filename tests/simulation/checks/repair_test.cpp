#include <nlohmann/json.hpp>

#include "adapters/links/status_query.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The disks are so slow that copying the history takes about ten seconds. The parameter is the number of
/// payload copies.
class RepairTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  RepairTest() {
    plan.cluster.node_counts[Role::merger] = 7;
    plan.cluster.policy.retention = 10min;
    plan.cluster.policy.payload_copy_count = GetParam();
    plan.cluster.disk.bytes_per_second = 1'000'000;
    plan.workloads.front().request.rates.video.kbps = 400;
    plan.workloads.front().source.has_full_payloads = true;
    start_run();
    run_for(60s);
  }

  /// The sum of the RECOVERING column.
  int count_recovering_replicas() {
    int count = 0;
    for (const SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
      if (merger->process == nullptr || merger->host.is_paused()) continue;
      std::optional<StatusResult> result;
      const auto query = query_status(get_workload().get_viewer_host(), merger->get_peer_address(), {}, 1s,
                                      [&](StatusResult outcome) { result = std::move(outcome); });
      EXPECT_TRUE(run->get_simulation().run_until([&] { return result.has_value(); }, 2s));
      count +=
          nlohmann::json::parse(result.value().json.value())["gauges"]["recovering_replica_count"].get<int>();
    }
    return count;
  }

  size_t count_copies_of_first_entry() {
    return std::ranges::count_if(get_cluster().list_nodes(Role::merger), [](const SimulatedNode* merger) {
      const auto& replicas = merger->data.disk.replicas;
      return !merger->host.is_paused() && !replicas.empty() &&
             replicas.begin()->second.find_entry(LogIndex{1}) != nullptr;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Copies, RepairTest, testing::Values(2, 3), testing::PrintToStringParamName());

TEST_P(RepairTest, SurvivesASilentMergerEveryThreeSecondsAndACursorWaitsForTheHistory) {
  const std::vector<SimulatedNode*> initial_members = list_replicas();
  for (SimulatedNode* merger : initial_members) {
    merger->host.pause();
    run_for(3s);
  }
  expect_live_viewer(1s);
  expect_takeovers(0);
  ASSERT_EQ(count_copies_of_first_entry(), 0);

  size_t bundle_count = 0;
  const Viewer viewer(
      get_workload().get_viewer_host(),
      {.addresses = get_cluster().list_client_addresses(Role::edge),
       .channel = "news",
       .language = get_workload().get_config().outputs.front().language,
       .cursor = Cursor{get_workload().get_current_incarnation()}},
      {.on_bundle = [&](const Bundle&) { ++bundle_count; },
       .on_finished = [](const std::optional<Error>& error) { EXPECT_FALSE(error) << error->message; }});
  run_for(10s);
  EXPECT_EQ(bundle_count, 0);
  EXPECT_GT(count_recovering_replicas(), 0);

  // This member has been replaced, yet keeps its copy.
  initial_members[GetParam() - 1]->host.resume();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const auto& first_viewer = get_workload().get_viewers().front();
  ASSERT_TRUE(first_viewer.is_pinned);
  EXPECT_TRUE(
      run->get_simulation().run_until([&] { return bundle_count == first_viewer.bundle_count; }, 80s));
  EXPECT_EQ(count_copies_of_first_entry(), GetParam());
  // The backfill has slowed their disks, which is no reason to replace them.
  EXPECT_TRUE(std::ranges::is_permutation(list_replicas(), replicas));
  finish_run();
}

TEST_P(RepairTest, StatusShowsRecoveryFromTheFailureUntilTheHistoryHasAllCopies) {
  EXPECT_EQ(count_recovering_replicas(), 0);
  list_replicas()[GetParam() - 1]->host.pause();
  run_for(300ms);
  int poll_count = 0;
  for (; count_recovering_replicas() != 0; run_for(100ms)) ASSERT_LT(++poll_count, 300);
  EXPECT_GT(poll_count, 50);
  EXPECT_EQ(count_copies_of_first_entry(), GetParam());
  finish_run();
}

TEST_P(RepairTest, HistoryKeepsTwoCopiesWhileAllItsMergersDrain) {
  const std::vector<SimulatedNode*> initial_members = list_replicas();
  // The copy then outlasts the timeout of a drain.
  run_for(3min);
  size_t drained_count = 0;
  for (SimulatedNode* merger : initial_members) {
    const auto exit = [&, merger] {
      ++drained_count;
      merger->host.pause();
    };
    merger->host.post([=, this] {
      merger->process->service->start_drain([=, this] { run->get_simulation().schedule({}, exit); });
    });
  }
  for (int poll_count = 0; drained_count < initial_members.size(); run_for(50ms)) {
    ASSERT_LT(++poll_count, 2000);
    ASSERT_GE(count_copies_of_first_entry(), 2);
  }
  EXPECT_GE(count_copies_of_first_entry(), 2);
  finish_run();
}

using ContendedRepairTest = ScriptedRunTest;

TEST_F(ContendedRepairTest, RestoresThreeVotersWithinThreeSecondsWhileLiveUnitsWaitForTheCpu) {
  plan.cluster.node_counts[Role::merger] = 4;
  plan.cluster.zone_count = 4;
  plan.workloads.clear();
  for (int index = 0; index < 12; ++index) {
    plan.workloads.push_back({.request = {.name = index == 0 ? "news" : fmt::format("channel{}", index),
                                          .languages = {"es"},
                                          .rates = {{33'333us, 2500}, {20ms, 16}}},
                              .source = {.keyframe_interval = 2s, .has_full_payloads = true}});
  }
  start_run();
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) merger->host.set_lag(15ms);
  SimulatedNode& failed = *list_replicas().back();
  std::set<ChannelId> affected_channels;
  for (const auto& [channel, replica] : failed.data.disk.replicas) affected_channels.insert(channel);
  ASSERT_GE(affected_channels.size(), 8);
  get_cluster().add_entry_observer([&](NodeId, ChannelId channel, LogIndex, const LogEntry& entry) {
    const auto* membership = std::get_if<Membership>(&entry.record);
    if (membership != nullptr && std::ranges::count(membership->voters, failed.data.id) == 0)
      affected_channels.erase(channel);
  });
  SimulatedCluster::kill_node(failed);
  run_for(3s);
  EXPECT_EQ(affected_channels.size(), 0);
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) merger->host.set_lag(0ms);
  finish_run();
}

TEST_F(ContendedRepairTest, ReplayOfThePastGetsOnlyItsShareWhileLiveUnitsWait) {
  plan.workloads.front().request.rates.video.kbps = 1000;
  plan.workloads.front().source.has_full_payloads = true;
  start_run();
  run_for(45s);
  const auto count_replayed_bundles = [&](Duration lag) {
    list_replicas().front()->host.set_lag(lag);
    size_t bundle_count = 0;
    const Viewer viewer(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "news",
                         .language = get_workload().get_config().outputs.front().language,
                         .cursor = Cursor{get_workload().get_current_incarnation()}},
                        {.on_bundle = [&](const Bundle&) { ++bundle_count; }});
    run_for(1s);
    return bundle_count;
  };
  const size_t delayed_count = count_replayed_bundles(15ms);
  EXPECT_GT(delayed_count, 60);
  EXPECT_LT(delayed_count, 600);
  EXPECT_GT(count_replayed_bundles(0ms), 1200);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
