#include "protocol/peer/lease_messages.h"
#include "protocol/peer/stream_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Three zones with several nodes of each role. The parameter is the number of payload copies.
class LocalityTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t channel_count = 18;

  void SetUp() override {
    plan.cluster.node_counts = {{Role::coordinator, 1},     {Role::ingest, 6},          {Role::merger, 9},
                                {Role::video_processor, 6}, {Role::audio_processor, 6}, {Role::edge, 6}};
    plan.cluster.policy.payload_copy_count = GetParam();
    plan.cluster.policy.retention = 5s;
    plan.workloads.front().request.rates = {{100ms, 100}, {100ms, 16}};
    plan.workloads.front().request.languages = {"es"};
    plan.workloads.front().source.keyframe_interval = 4s;
    while (plan.workloads.size() < channel_count) {
      plan.workloads.push_back(plan.workloads.front());
      plan.workloads.back().request.name = fmt::format("channel{}", plan.workloads.size());
    }
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Frame& frame) {
      if (frame.type != InputUnit::type && frame.type != Work::type && frame.type != VideoPart::type) return;
      ++counts[frame.type].total;
      if (get_node_by_name(sender.get_name()).zone != get_node_by_name(receiver.get_name()).zone)
        ++counts[frame.type].cross_zone;
    });
  }

  void expect_local_traffic() {
    counts.clear();
    run_for(2s);
    for (const MessageType type : {InputUnit::type, Work::type, VideoPart::type}) {
      EXPECT_GT(counts[type].total, 0) << type;
      EXPECT_EQ(counts[type].cross_zone, 0) << type;
    }
  }
  /// Each frame of the last `duration` has gone to one edge.
  void expect_one_output_copy(Duration duration) {
    EXPECT_NEAR(counts[VideoPart::type].total, channel_count * (duration / 100ms), channel_count);
  }

  SimulatedNode& get_entry_edge(size_t rank) {
    return *get_cluster().find_node(get_cluster().find_entry("news")->entry_edges.at(rank));
  }

  struct Counts {
    int total = 0;
    int cross_zone = 0;
  };
  std::map<MessageType, Counts> counts;
};
INSTANTIATE_TEST_SUITE_P(Copies, LocalityTest, testing::Values(2, 3), testing::PrintToStringParamName());

TEST_P(LocalityTest, ChannelsComeTogetherAgainAfterTheLossOfAZone) {
  run_for(20s);
  expect_local_traffic();
  std::vector<SimulatedNode*> zone_nodes;
  for (SimulatedNode& node : get_cluster().get_nodes()) {
    if (node.zone_index == 1) zone_nodes.push_back(&node);
  }
  for (SimulatedNode* node : zone_nodes) SimulatedCluster::cut_power(*node);
  run_for(7s);
  counts.clear();
  run_for(2s);
  expect_one_output_copy(2s);

  for (SimulatedNode* node : zone_nodes) get_cluster().start_node(*node);
  run_for(80s);
  expect_local_traffic();
  expect_one_output_copy(2s);
  const auto is_led_in_zone = [&](ChannelWorkload& workload) {
    const NodeId leader = get_cluster().find_entry(workload.get_service().name)->replicas.front();
    return get_cluster().find_node(leader)->zone_index == 1;
  };
  EXPECT_TRUE(std::ranges::any_of(run->get_workloads(), is_led_in_zone));
  expect_live_viewer(1s);
  finish_run();
}

TEST_P(LocalityTest, SecondEntryEdgeStartsAtTheCursorAndStillServesANewViewerAtOnce) {
  // The last keyframe is about 30 frames old.
  run_for(2800ms);
  size_t part_count = 0;
  const ChannelId channel = get_workload().get_current_incarnation();
  get_network().add_frame_observer([&](const auto&, const SimulatedRuntime& receiver, const Frame& frame) {
    if (&receiver != &get_entry_edge(1).host) return;
    dispatch_frame<VideoPart>(frame,
                              [&](const VideoPart& part) { part_count += part.stream.channel == channel; });
  });
  SimulatedCluster::kill_node(get_entry_edge(0));
  run_for(300ms);
  EXPECT_GT(part_count, 0);
  EXPECT_LE(part_count, 8);

  std::vector<Bundle> bundles;
  const Viewer viewer(
      get_workload().get_viewer_host(),
      {.addresses = {get_entry_edge(1).get_client_address()}, .channel = "news", .language = "es"},
      {.on_bundle = [&](const Bundle& bundle) { bundles.push_back(bundle); },
       .on_finished = [](const std::optional<Error>&) {}});
  run_for(100ms);
  ASSERT_GT(bundles.size(), 25);
  EXPECT_TRUE(bundles.front().video.is_independent());
  expect_live_viewer(400ms);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
