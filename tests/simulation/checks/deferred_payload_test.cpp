// The replay of a log without a survivor, whose earlier frames get their payloads after the live ones.

#include "protocol/peer/lease_messages.h"
#include "protocol/peer/replay_messages.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

class DeferredPayloadTest : public UnitLossTest {
 protected:
  DeferredPayloadTest() {
    plan.cluster.node_counts[Role::merger] = 6;
    plan.network.bytes_per_second = 25'000'000;
    plan.workloads.front().request.rates.video.kbps = 2400;
    plan.workloads.front().source.has_full_payloads = true;
  }

  /// Runs until `lag` after the position of a viewer that has left its edge.
  void fill_log(Duration lag) {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    get_network().add_frame_observer(
        [this](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
          if (frame.type == PayloadReply::type) ++reply_count;
          dispatch_frame<Work>(frame, [&](const Work& work) { EXPECT_FALSE(work.unit.payload.empty()); });
        });
    run_for(4s + plan.workloads.front().request.playout_delay);
    cursor = get_live_viewer().viewer->get_cursor().value();
    timestamps = get_live_viewer().viewer->get_last_timestamps();
    run_for(lag);
  }

  void erase_log(Duration lag) {
    ASSERT_NO_FATAL_FAILURE(fill_log(lag));
    erase_disks(replicas);
  }

  void wait_for_first_payloads() {
    ASSERT_TRUE(run->get_simulation().run_until([this] { return reply_count > 0; }, 2s));
    run_for(50ms);
  }

  /// Resumes that viewer at an edge without a cache.
  const Recording& resume_viewer() {
    restart_nodes(Role::edge);
    const Recording& recording = add_viewer(cursor, false, timestamps);
    run_for(8s);
    expect_live_recording(recording);
    return recording;
  }

  /// It has had one frame in each bundle.
  std::vector<uint64_t> list_missing_frames(const Recording& recording) const {
    std::vector<uint64_t> sequences;
    for (uint64_t sequence = cursor.next_bundle; sequence < cursor.next_bundle + 200; ++sequence) {
      if (!recording.units.contains({Source::video, sequence})) sequences.push_back(sequence);
    }
    return sequences;
  }

  void expect_complete_replay() {
    const Recording& recording = resume_viewer();
    EXPECT_THAT(list_missing_frames(recording), IsEmpty());
    EXPECT_THAT(recording.losses, IsEmpty());
    finish_run();
  }

  Cursor cursor;
  TrackTimestamps timestamps;
  size_t reply_count = 0;
};

TEST_F(DeferredPayloadTest, LiveViewerDoesNotWaitForTheFramesOfALaggingOne) {
  ASSERT_NO_FATAL_FAILURE(erase_log(4500ms));
  ASSERT_NO_FATAL_FAILURE(wait_for_first_payloads());
  run_for(500ms);
  expect_live_viewer(500ms);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  expect_complete_replay();
}

TEST_F(DeferredPayloadTest, LiveViewerOfAChannelWithoutAudioDoesNotSearchForCaptions) {
  plan.workloads.front().request.rates.audio = {};
  ASSERT_NO_FATAL_FAILURE(erase_log(4500ms));
  run_for(3s);
  expect_live_viewer(500ms);
  finish_run();
}

TEST_F(DeferredPayloadTest, ReplayCoversAPlayoutDelay) {
  plan.workloads.front().request.playout_delay = 12s;
  ASSERT_NO_FATAL_FAILURE(erase_log(1s));
  expect_complete_replay();
}

TEST_F(DeferredPayloadTest, NextLeaderFetchesTheRemainingPayloads) {
  ASSERT_NO_FATAL_FAILURE(erase_log(4500ms));
  ASSERT_NO_FATAL_FAILURE(wait_for_first_payloads());
  const Directory& directory = *get_cluster().list_nodes(Role::ingest).front()->process->directory;
  SimulatedCluster::kill_node(*get_cluster().find_node(
      directory.find_channel(first_incarnation)->generations.back().get_recovery_leader()));
  expect_complete_replay();
}

TEST_F(DeferredPayloadTest, NextLeaderDoesNotAwaitTheLatencyOfAStageThatIsStillStarting) {
  const StageConfig fast_stage = make_synthetic_stage_config({.delay = 20ms, .startup = 1500ms});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline(
      {fast_stage, fast_stage, fast_stage, make_synthetic_stage_config({.delay = 2500ms, .startup = 3s})})};
  ASSERT_NO_FATAL_FAILURE(erase_log(4s));
  ASSERT_TRUE(run->get_simulation().run_until([this] { return get_workload().count_takeovers() > 0; }, 2s));
  run_for(80ms);
  const Directory& directory = *get_cluster().list_nodes(Role::ingest).front()->process->directory;
  SimulatedCluster::kill_node(*get_cluster().find_node(
      directory.find_channel(first_incarnation)->generations.back().get_recovery_leader()));
  run_for(10s);
  expect_live_viewer(2s);
  finish_run();
}

TEST_F(DeferredPayloadTest, ReaderLeavesAnArchiveAtAFrameThatOnlyTheLiveLogHas) {
  plan.cluster.node_counts[Role::merger] = 9;
  ASSERT_NO_FATAL_FAILURE(fill_log(3s));
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  ASSERT_NO_FATAL_FAILURE(wait_for_first_payloads());
  run_for(300ms);
  const std::vector<SimulatedNode*> holders = list_replicas();
  for (SimulatedNode* merger : holders) merger->host.pause();
  run_for(4s);
  expect_takeovers(2);
  for (SimulatedNode* merger : holders) merger->host.resume();
  run_for(3s);

  restart_nodes(Role::edge);
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(8s);
  expect_live_recording(recording);
  EXPECT_GT(recording.accepted_cursors.size(), 1);
  EXPECT_THAT(list_missing_frames(recording), IsEmpty());
  finish_run();
}

TEST_F(DeferredPayloadTest, RemainingFramesAreNamedAsLostIfTheIngestFailsToo) {
  ASSERT_NO_FATAL_FAILURE(erase_log(4500ms));
  ASSERT_NO_FATAL_FAILURE(wait_for_first_payloads());
  restart_nodes(Role::ingest);
  const Recording& recording = resume_viewer();
  const std::vector<uint64_t> missing_frames = list_missing_frames(recording);
  ASSERT_FALSE(missing_frames.empty());
  // One range for each frame, and the whole range in the live output.
  EXPECT_EQ(recording.losses.size(), missing_frames.size() + 1);
  EXPECT_EQ(missing_frames.back() + 1 - missing_frames.front(), missing_frames.size());
  finish_run();
}

}  // namespace
}  // namespace tracksplit
