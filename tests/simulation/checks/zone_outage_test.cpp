#include "protocol/peer/replication_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Channels with 20 s of history on twelve mergers, whose second zone is then cut off.
class ZoneOutageTest : public ScriptedRunTest {
 protected:
  static constexpr size_t channel_count = 27;

  void cut_off_zone(Duration retention) {
    plan.cluster.node_counts = {{Role::coordinator, 1},     {Role::ingest, 3},          {Role::merger, 12},
                                {Role::video_processor, 3}, {Role::audio_processor, 3}, {Role::edge, 3}};
    plan.cluster.policy.payload_copy_count = 2;
    plan.cluster.policy.retention = retention;
    plan.workloads.front().request.rates = {{200ms, 400}, {200ms, 16}};
    plan.workloads.front().source.has_full_payloads = true;
    plan.workloads.front().source.keyframe_interval = 2s;
    plan.workloads.front().request.languages = {"es"};
    while (plan.workloads.size() < channel_count) {
      plan.workloads.push_back(plan.workloads.front());
      plan.workloads.back().request.name = fmt::format("channel{}", plan.workloads.size());
    }
    start_run([this](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
      if (frame.type == HistoryReply::type) copied_size += frame.body.size();
    });
    run_for(16s);
    copied_size = 0;
    for (const SimulatedNode& node : get_cluster().get_nodes()) {
      if (node.zone_index == 1) get_network().isolate_host(node.host);
    }
  }

  /// Counts the mergers outside the second zone that store the first entry of the channel.
  int64_t count_reachable_copies(ChannelWorkload& workload) {
    return std::ranges::count_if(get_cluster().get_nodes(), [&](const SimulatedNode& node) {
      const auto replica = node.data.disk.replicas.find(workload.get_current_incarnation());
      return node.zone_index != 1 && replica != node.data.disk.replicas.end() &&
             replica->second.find_entry(LogIndex{1}) != nullptr;
    });
  }

  /// expect_live_viewer() needs a higher frame rate.
  void expect_short_gaps() {
    EXPECT_GT(get_live_viewer().last_bundle_time, run->get_simulation().get_time() - 300ms);
    EXPECT_LT(get_live_viewer().longest_gap / 1ms, 1000);
  }

  /// What one log grows by in a second, with its sources and results.
  static constexpr size_t log_bytes_per_second = 2 * 416'000 / 8;
  size_t copied_size = 0;
};

TEST_F(ZoneOutageTest, HistoryIsCopiedOnlyForViewersThatAskForIt) {
  cut_off_zone(1min);
  // Two thirds of the logs get a new holder, so their whole histories would be 13 s for each channel.
  run_for(10s);
  EXPECT_LT(std::exchange(copied_size, 0), channel_count * 3 * log_bytes_per_second);
  get_network().heal_partitions();
  run_for(15s);
  EXPECT_LT(std::exchange(copied_size, 0), channel_count * 3 * log_bytes_per_second);
  // The leaders that have returned to the zone lack most of the log.
  for (ChannelWorkload& workload : run->get_workloads()) workload.add_recording_viewer();
  run_for(3s);
  EXPECT_GT(copied_size, 20 * log_bytes_per_second);
  expect_short_gaps();
  finish_run();
}

TEST_F(ZoneOutageTest, HistoryGetsItsSecondCopyOnceItsHolderIsReplaced) {
  cut_off_zone(1min);
  // The coordinator waits for 30 s, and then replaces the zone's replicas gradually.
  run_for(36s);
  const auto is_away = [this](NodeId id) { return get_cluster().find_node(id)->zone_index == 1; };
  int repaired_count = 0;
  for (ChannelWorkload& workload : run->get_workloads()) {
    const ChannelEntry& entry = *get_cluster().find_entry(workload.get_service().name);
    if (std::ranges::any_of(entry.replicas, is_away) || !entry.retiring.empty()) continue;
    ++repaired_count;
    EXPECT_GE(count_reachable_copies(workload), 2);
  }
  EXPECT_GE(repaired_count, 3);
  expect_short_gaps();
}

TEST_F(ZoneOutageTest, LongHistoryGetsItsSecondCopyAtOnce) {
  cut_off_zone(10min);
  run_for(5s);
  for (ChannelWorkload& workload : run->get_workloads()) EXPECT_GE(count_reachable_copies(workload), 2);
}

}  // namespace
}  // namespace tracksplit
