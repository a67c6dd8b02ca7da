#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using ChannelEndTest = ControlPlaneTest;

TEST_F(ChannelEndTest, BroadcastWithoutACopyDoesNotContinue) {
  start_cluster(3);
  const ChannelId id = start_channel("news");
  for (TestNode* merger : mergers_) kill_node(*merger);
  simulation_.run_for(5s);
  for (TestNode* merger : mergers_)
    ASSERT_EQ(execute_request({AdminAction::remove_node, merger->entry.name}), AdminOutcome::ok);
  simulation_.run_for(1s);
  ASSERT_EQ(get_entry(id).state, ChannelState::live);

  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  simulation_.run_for(1s);
  for (int zone = 0; zone < 3; ++zone) add_merger(zone);
  wait_for_nodes();
  EXPECT_FALSE(report_stall({id}));
  EXPECT_EQ(get_entry(id).state, ChannelState::ended);
  EXPECT_EQ(std::get<Error>(open_channel(make_request("news"), id)).code, ErrorCode::channel_ended);
  EXPECT_GT(start_channel("news"), id);
}

TEST_F(ChannelEndTest, EndDuringATakeoverSurvivesIt) {
  start_cluster(5);
  const ChannelId id = start_channel("news");
  const std::vector<NodeId> replicas = get_entry(id).replicas;
  edit_report_ = [](ChannelReport& report) { report.settled_placement_version = 0; };
  for (const size_t index : {0, 1}) kill_node(get_node(replicas[index]));
  ASSERT_TRUE(report_stall({id}));

  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  edit_report_ = nullptr;
  refresh_reports();
  simulation_.run_for(100ms);
  EXPECT_TRUE(get_entry(id).generations.at(0).is_established);
  EXPECT_EQ(std::get<Error>(open_channel(make_request("news"), id)).code, ErrorCode::channel_ended);
  EXPECT_EQ(get_view().find_channel_by_name("news")->id, id);
  EXPECT_EQ(get_entry(id).state, ChannelState::stopping);
}

}  // namespace
}  // namespace tracksplit
