#include "adapters/directory/incarnations.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using ChannelEndTest = ControlPlaneTest;

TEST_F(ChannelEndTest, InterruptedBroadcastDoesNotContinue) {
  start_cluster(3);
  const ChannelId id = start_channel("news");
  for (TestNode* merger : mergers_) kill_node(*merger);
  simulation_.run_for(5s);
  for (TestNode* merger : mergers_)
    ASSERT_EQ(execute_request({AdminAction::remove_node, merger->entry.name}), AdminOutcome::ok);
  simulation_.run_for(1s);
  ASSERT_TRUE(get_entry(id).is_interrupted);

  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  for (int zone = 0; zone < 3; ++zone) add_merger(zone);
  wait_for_nodes();
  EXPECT_FALSE(get_entry(id).is_interrupted);
  EXPECT_EQ(std::get<Error>(open_channel(make_request("news"), id)).code, ErrorCode::channel_ended);
  EXPECT_FALSE(get_entry(start_channel("news")).is_continuation_of(id));
}

TEST_F(ChannelEndTest, SalvageOfAnEndedShowPrecedesTheNextShow) {
  start_cluster(3);
  const ChannelId id = start_channel("news");
  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  const ChannelId next_id = start_channel("news");
  const ChannelId salvage_id = get_entry(id).salvage_incarnation;
  EXPECT_GT(salvage_id, id);
  EXPECT_LE(to_integer(salvage_id) + salvage_incarnation_count, to_integer(next_id));
}

TEST_F(ChannelEndTest, StartingSuccessorIsWithdrawn) {
  start_cluster(5);
  const ChannelId id = start_channel("news");
  edit_report_ = [id](ChannelReport& report) { report.is_started = report.channel == id; };
  std::optional<OpenResult> result;
  ingest_->directory->open_channel(make_request("news"), {id},
                                   [&](const OpenResult& outcome) { result = outcome; });
  simulation_.run_for(100ms);
  ASSERT_GT(get_view().find_channel_by_name("news")->id, id);

  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  EXPECT_EQ(std::get<Error>(result.value()).code, ErrorCode::channel_ended);
  EXPECT_EQ(get_view().find_channel_by_name("news")->id, id);
  EXPECT_EQ(get_entry(id).state, ChannelState::stopping);
}

}  // namespace
}  // namespace tracksplit
