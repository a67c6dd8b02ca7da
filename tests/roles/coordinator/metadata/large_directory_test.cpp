#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using LargeDirectoryTest = ControlPlaneTest;

TEST_F(LargeDirectoryTest, OneStandbyTakesOverAlthoughTheLoadOutlastsTheTakeoverTimeout) {
  start_cluster(3);
  store_state_.load_time = 5s;
  TestCoordinator& old_leader = get_leader();
  kill_coordinator(old_leader);
  simulation_.run_for(1500ms);
  start_coordinator(old_leader);
  simulation_.run_for(4700ms);
  EXPECT_NE(&get_leader(), &old_leader);
  EXPECT_EQ(execute_request({AdminAction::revoke_credential, "token"}), AdminOutcome::ok);
  EXPECT_EQ(get_status()["counters"]["election_count"], 1);
}

TEST_F(LargeDirectoryTest, LoadOfADeposedCoordinatorIsDiscarded) {
  start_cluster(3);
  TestCoordinator& old_leader = get_leader();
  store_state_.load_time = 10s;
  kill_coordinator(old_leader);
  simulation_.run_for(2s);
  // One standby is loading. It loses the record to the restarted coordinator, and wins it back.
  for (TestCoordinator& node : coordinators_) {
    if (&node != &old_leader) node.host.pause();
  }
  store_state_.load_time = 0s;
  start_coordinator(old_leader);
  simulation_.run_for(3s);
  const ChannelId id = start_channel("news");
  kill_coordinator(old_leader);
  for (TestCoordinator& node : coordinators_) {
    if (&node != &old_leader) node.host.resume();
  }
  simulation_.run_for(15s);
  EXPECT_GT(start_channel("sport"), id);
  EXPECT_EQ(get_status()["counters"]["restore_count"], 0);
}

TEST_F(LargeDirectoryTest, ChannelsWithLargeParametersAreCommittedAndRestoredInBatches) {
  constexpr int channel_count = 100;
  for (auto& stage : policy_.pipelines.front().stages) stage.config.parameters += std::string(8000, ' ');
  start_cluster(4);
  for (const Error& error : open_channels(channel_count)) FAIL() << error.message;
  store_state_ = {};
  restart_coordinators();
  EXPECT_EQ(get_status()["pools"]["video"]["reserved_track_count"], channel_count);
}

}  // namespace
}  // namespace tracksplit
