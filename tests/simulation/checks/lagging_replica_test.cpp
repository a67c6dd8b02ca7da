#include "simulation/checks/payload_copy_override.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The publisher changes while one replica lags, and then the other two fail. The parameters are the number
/// of ingests, and a delay in ms that moves the faults through the group of pictures.
class LaggingReplicaTest : public ScriptedRunTest, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  using UnitId = std::pair<Source, SourceTime>;

  void start_lag() {
    apply_payload_copy_override(plan);
    plan.cluster.node_counts[Role::merger] = 5;
    plan.cluster.node_counts[Role::ingest] = std::get<0>(GetParam());
    start_run();
    viewer.emplace(
        get_workload().get_viewer_host(),
        ViewerOptions{.addresses = get_cluster().list_client_addresses(Role::edge), .channel = "news"},
        Viewer::Handlers{.on_bundle = [this](const Bundle& bundle) {
          record_units(bundle.video.frames);
          record_units(bundle.audio.packets);
        }});
    run_for(1s + plan.workloads.front().request.playout_delay + std::get<1>(GetParam()) * 1ms);
    get_cluster().add_entry_observer([this](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
      const auto* record = std::get_if<UnitRecord>(&entry.record);
      if (record != nullptr && !record->unit.has_flag(unit_flags::decode_only))
        logged_units.emplace(UnitId(record->unit.source, record->unit.timestamp), record->unit);
    });
    majority = list_replicas();
    for (SimulatedNode* merger : majority | std::views::take(2))
      get_network().partition(merger->host, majority.back()->host);
    majority.pop_back();
    run_for(200ms);
  }

  void record_units(const std::vector<OutputUnit>& outputs) {
    for (const OutputUnit& output : outputs) {
      if (!output.unit.has_flag(unit_flags::decode_only))
        ++presentation_counts[{output.unit.source, output.unit.timestamp}];
    }
  }

  void reconnect_publisher() { get_network().reset_connections(get_workload().get_publisher_host()); }

  /// The viewer must present each acknowledged unit once, before the majority returns.
  void expect_every_unit_without_majority() {
    for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
    const auto old_units = logged_units;
    run_for(4s + plan.workloads.front().request.playout_delay);
    size_t acknowledged_count = 0;
    for (const auto& [id, unit] : old_units) {
      if (!get_workload().is_acknowledged(unit)) continue;
      ++acknowledged_count;
      EXPECT_EQ(presentation_counts[id], 1)
          << "source=" << int{to_integer(unit.source)} << " sequence=" << unit.sequence;
    }
    EXPECT_GT(acknowledged_count, 15);
  }

  void finish_with_majority() {
    get_network().heal_partitions();
    for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
    finish_run();
  }

  std::vector<SimulatedNode*> majority;
  std::map<UnitId, Unit> logged_units;
  std::map<UnitId, int> presentation_counts;
  std::optional<Viewer> viewer;
};
INSTANTIATE_TEST_SUITE_P(IngestCountAndDelayMs, LaggingReplicaTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(0, 310, 620)));

TEST_P(LaggingReplicaTest, LiveViewerGetsEveryUnitAfterTwoReconnects) {
  start_lag();
  for (int count = 0; count < 2; ++count) {
    reconnect_publisher();
    run_for(300ms);
  }
  expect_every_unit_without_majority();
  finish_with_majority();
}

TEST_P(LaggingReplicaTest, LiveViewerGetsEveryUnitAfterATakeover) {
  start_lag();
  get_workload().restart_publisher();
  run_for(600ms);
  expect_every_unit_without_majority();
  finish_with_majority();
}

TEST_P(LaggingReplicaTest, LiveViewerGetsEveryUnitAndTheEnd) {
  start_lag();
  reconnect_publisher();
  run_for(300ms);
  get_workload().end_stream();
  for (int count = 0; count < 100 && !get_workload().is_publisher_finished(); ++count) run_for(2ms);
  ASSERT_TRUE(get_workload().is_publisher_finished());
  expect_every_unit_without_majority();
  EXPECT_TRUE(get_live_viewer().is_finished);
  finish_with_majority();
}

TEST_P(LaggingReplicaTest, TakeoverAndReconnectKeepThePlayoutDelay) {
  plan.workloads.front().request.playout_delay = 3s;
  start_lag();
  get_workload().restart_publisher();
  run_for(400ms);
  reconnect_publisher();
  run_for(300ms);
  expect_every_unit_without_majority();
  finish_with_majority();
}

}  // namespace
}  // namespace tracksplit
