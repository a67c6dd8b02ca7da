#include <nlohmann/json.hpp>

#include "adapters/links/status_query.h"
#include "adapters/status/status_document.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/stream_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class NodeHealthTest : public ScriptedRunTest, public testing::WithParamInterface<Role> {
 protected:
  /// Also finds the node of each role that works for the channel.
  void SetUp() override {
    plan.cluster.node_counts[GetParam()] = 3;
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
      if (frame.type == PublishAck::type || frame.type == Bundle::type || frame.type == WorkResult::type ||
          frame.type == VideoPart::type)
        ++work_counts[&sender];
    });
    // The simulated cluster makes some mergers busy at random.
    for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) merger->host.set_utilization(0.1F);
  }

  SimulatedNode& find_busiest_node() {
    return *std::ranges::max(get_cluster().list_nodes(GetParam()), {},
                             [this](const SimulatedNode* node) { return work_counts[&node->host]; });
  }

  void run_with_stutter(const std::vector<SimulatedNode*>& nodes, Duration duration) {
    for (; duration > 0us; duration -= 180ms) {
      pause_nodes(nodes, 60ms);
      run_for(120ms);
    }
  }

  std::vector<std::string> list_avoided_nodes() {
    std::vector<std::string> names;
    for (const auto& [id, node] : list_replicas().front()->process->directory->get_nodes()) {
      if (node.is_avoided) names.push_back(node.name);
    }
    return names;
  }

  nlohmann::json query_channel_status() {
    nlohmann::json status;
    const auto query = query_status(
        get_workload().get_viewer_host(), list_replicas().front()->get_peer_address(), {"news"}, 1s,
        [&](const StatusResult& result) { status = nlohmann::json::parse(result.json.value()); });
    run_for(100ms);
    return status.at("channels").at(0);
  }

  /// Returns the leader's recent late frames as "hop node".
  std::set<std::string> list_delay_causes() {
    std::set<std::string> causes;
    const nlohmann::json status = query_channel_status();
    for (const auto& span : status.at("late_frames"))
      causes.insert(span.at("hop").get<std::string>() + ' ' + span.at("node").get<std::string>());
    return causes;
  }

  void pause_nodes(const std::vector<SimulatedNode*>& nodes, Duration duration) {
    for (SimulatedNode* node : nodes) node->host.pause();
    run_for(duration);
    for (SimulatedNode* node : nodes) node->host.resume();
  }

  std::map<const SimulatedRuntime*, size_t> work_counts;
};

INSTANTIATE_TEST_SUITE_P(Roles, NodeHealthTest,
                         testing::Values(Role::ingest, Role::merger, Role::audio_processor, Role::edge),
                         [](const auto& test) { return std::string(get_role_name(test.param)); });

TEST_P(NodeHealthTest, OutlierLosesItsWorkUntilItRecovers) {
  SimulatedNode& node = find_busiest_node();
  ASSERT_GT(work_counts[&node.host], 0);
  run_with_stutter({&node}, 10s);
  EXPECT_EQ(list_avoided_nodes(), std::vector{node.host.get_name()});
  work_counts.clear();
  run_with_stutter({&node}, 2s);
  EXPECT_EQ(work_counts[&node.host], 0);
  run_for(70s);
  EXPECT_TRUE(list_avoided_nodes().empty());
  expect_live_viewer(200ms);
  finish_run();
}

TEST_P(NodeHealthTest, UniformNoiseAvoidsNoNode) {
  run_with_stutter(get_cluster().list_nodes(GetParam()), 15s);
  EXPECT_TRUE(list_avoided_nodes().empty());
  finish_run();
}

TEST_P(NodeHealthTest, SinglePauseAvoidsNoNode) {
  pause_nodes({&find_busiest_node()}, 1s);
  run_for(5s);
  EXPECT_TRUE(list_avoided_nodes().empty());
  finish_run();
}

class DelayAttributionTest : public NodeHealthTest {
 protected:
  /// The six audio tracks fill their pool, because a hedge would hide the pause of a processor.
  DelayAttributionTest() {
    plan.cluster.max_track_counts.audio = 2;
    plan.cluster.policy.headroom = {0, 0, 0};
  }

  /// The translators on the other processors wait for this one.
  SimulatedNode& find_denoiser() {
    const nlohmann::json tracks = query_channel_status().at("tracks");
    const auto track = std::find_if(tracks.begin(), tracks.end(),
                                    [](const auto& item) { return item.at("name") == "denoise"; });
    return get_node_by_name(track->at("processor").get<std::string>());
  }
};

INSTANTIATE_TEST_SUITE_P(Roles, DelayAttributionTest,
                         testing::Values(Role::ingest, Role::merger, Role::video_processor,
                                         Role::audio_processor),
                         [](const auto& test) { return std::string(get_role_name(test.param)); });

TEST_P(DelayAttributionTest, LateFramesNameThePausedNode) {
  const std::map<Role, std::pair<std::string, Duration>> hops_and_pauses{
      {Role::ingest, {"input", 200ms}},
      // A longer pause would end its leadership.
      {Role::merger, {"leader", 65ms}},
      {Role::video_processor, {"processing", 200ms}},
      {Role::audio_processor, {"processing", 240ms}}};
  const auto& [hop, pause] = hops_and_pauses.at(GetParam());
  EXPECT_EQ(list_delay_causes(), std::set<std::string>{});
  SimulatedNode& node = GetParam() == Role::audio_processor ? find_denoiser() : find_busiest_node();
  // The followers' timeout runs from the leader's last message, so its pause starts just after a release.
  if (GetParam() == Role::merger) {
    const size_t count = work_counts[&node.host];
    ASSERT_TRUE(run->get_simulation().run_until([&] { return work_counts[&node.host] != count; }, 1s));
  }
  pause_nodes({&node}, pause);
  run_for(1s);
  EXPECT_EQ(list_delay_causes(), std::set{hop + ' ' + node.host.get_name()});
}

using VideoDelayAttributionTest = DelayAttributionTest;
INSTANTIATE_TEST_SUITE_P(Video, VideoDelayAttributionTest, testing::Values(Role::video_processor));

TEST_P(VideoDelayAttributionTest, PauseRightAfterLateAudioNamesTheVideoProcessor) {
  SimulatedRuntime& video_host = find_busiest_node().host;
  SimulatedRuntime& audio_host = find_denoiser().host;
  audio_host.pause();
  run_for(200ms);
  video_host.pause();
  run_for(40ms);
  audio_host.resume();
  run_for(260ms);
  video_host.resume();
  run_for(1s);
  EXPECT_EQ(list_delay_causes(),
            (std::set{"processing " + audio_host.get_name(), "processing " + video_host.get_name()}));
}

using MergerHealthTest = NodeHealthTest;
INSTANTIATE_TEST_SUITE_P(Mergers, MergerHealthTest, testing::Values(Role::merger));

TEST_P(MergerHealthTest, OutlierKeepsItsWorkIfTheOthersAreBusy) {
  for (SimulatedNode* merger : list_replicas()) merger->host.set_utilization(0.5F);
  run_with_stutter({&find_busiest_node()}, 15s);
  EXPECT_TRUE(list_avoided_nodes().empty());
}

TEST_P(MergerHealthTest, LateFramesOnSlowDisksNameTheCommit) {
  for (SimulatedNode* merger : list_replicas()) {
    DiskOptions& disk = merger->process->log_store->get_options();
    disk.min_sync_latency = disk.max_sync_latency = 60ms;
  }
  run_for(1s);
  EXPECT_EQ(list_delay_causes(), std::set{"commit " + list_replicas().front()->host.get_name()});
}

}  // namespace
}  // namespace tracksplit
