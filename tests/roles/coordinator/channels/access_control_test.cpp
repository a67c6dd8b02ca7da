#include "roles/coordinator/channels/access_control.h"

#include <fmt/format.h>

#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class AccessControlTest : public ControlPlaneTest {
 protected:
  void SetUp() override { start_cluster(4); }

  /// A new node has its view from the active coordinator alone.
  void expect_blocks(bool is_expected) {
    simulation_.run_for(8s);
    const Directory& view = *add_node({.role = Role::edge}).directory;
    wait_for_nodes();
    EXPECT_EQ(view.is_blocked(BlockKind::channel, "news"), is_expected);
    EXPECT_EQ(view.find_token_refusal({.key_id = "token-shop"}).has_value(), is_expected);
    EXPECT_EQ(view.find_token_refusal({.key_id = "token"}), std::nullopt);
    EXPECT_EQ(std::holds_alternative<Error>(open_channel(make_request("news"))), is_expected);
  }
};

TEST_F(AccessControlTest, BlocksSurviveAFailoverAndTheLossOfTheStore) {
  const ChannelId id = start_channel("news");
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "news"}), AdminOutcome::ok);
  ASSERT_EQ(execute_request({AdminAction::revoke_credential, "token-shop"}), AdminOutcome::ok);
  kill_coordinator(get_leader());
  expect_blocks(true);
  start_channel("sport");

  for (TestCoordinator& node : coordinators_) kill_coordinator(node);
  store_state_ = {};
  for (TestCoordinator& node : coordinators_) start_coordinator(node);
  expect_blocks(true);

  ASSERT_EQ(execute_request({AdminAction::allow_channel, "news"}), AdminOutcome::ok);
  ASSERT_EQ(execute_request({AdminAction::allow_credential, "token-shop"}), AdminOutcome::ok);
  kill_coordinator(get_leader());
  expect_blocks(false);
  EXPECT_TRUE(get_entry(id).is_stopped);
  EXPECT_FALSE(get_view().find_channel_by_name("news")->is_stopped);
}

TEST_F(AccessControlTest, RevokedTokensLeaveEntriesForStopsAndKeys) {
  DirectoryUpdate snapshot;
  snapshot.channels.push_back(get_entry(start_channel("news")));
  for (int index = 0; index < 50'000; ++index)
    snapshot.blocks.push_back({BlockKind::credential, fmt::format("{:032x}", index)});
  ClusterState state(policy_, snapshot);
  EXPECT_EQ(revoke_credential(state, std::string(32, 'f')).outcome, AdminOutcome::capacity_exhausted);
  EXPECT_EQ(revoke_credential(state, "token-shop").outcome, AdminOutcome::ok);
  EXPECT_EQ(stop_channel(state, "news").outcome, AdminOutcome::ok);
  EXPECT_TRUE(state.get_view().get_blocks().contains({BlockKind::channel, "news"}));
}

TEST_F(AccessControlTest, LostMergersDoNotCountTowardTheLimitOfRevocations) {
  DirectoryUpdate snapshot;
  for (uint64_t id = 1; id <= 50'000; ++id) snapshot.blocks.push_back(make_lost_merger_block(NodeId{id}));
  ClusterState state(policy_, snapshot);
  EXPECT_EQ(revoke_credential(state, std::string(32, 'f')).outcome, AdminOutcome::ok);
}

TEST_F(AccessControlTest, CreationForH264IsRefusedOnASyntheticChannel) {
  ChannelRequest request = make_request("news");
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
  request.format = MediaFormat::h264_aac;
  EXPECT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::conflict);
}

TEST_F(AccessControlTest, RepeatedCreationKeepsTheBitRateLimit) {
  AdminRequest creation{AdminAction::create_channel, "news", make_request("news")};
  creation.channel.rates.video.kbps = creation.max_kbps.video = 500;
  ASSERT_EQ(execute_request(creation), AdminOutcome::ok);
  creation.channel.rates.video.kbps = 2500;
  creation.max_kbps = {};
  ASSERT_EQ(execute_request(creation), AdminOutcome::ok);
  const ChannelConfig& config = get_view().find_channel_by_name("news")->config.value();
  EXPECT_EQ(config.operator_max_kbps.video, 500);
  EXPECT_EQ(config.request.rates.video.kbps, 500);
}

TEST_F(AccessControlTest, BitRateLimitBelowTheLivePublishersIsRefused) {
  edit_report_ = [](ChannelReport& report) {
    report.timeline_limit = SourceTime(timeline_reservation);
    report.session_id = 7;
  };
  const ChannelId id = start_channel("news");
  kill_coordinator(get_leader());
  simulation_.run_for(3s);
  ASSERT_EQ(get_entry(id).session_id, 7);
  AdminRequest creation{AdminAction::create_channel, "news", make_request("news")};
  creation.max_kbps.video = --creation.channel.rates.video.kbps;
  EXPECT_EQ(execute_request(creation), AdminOutcome::conflict);
  creation.max_kbps.video = ++creation.channel.rates.video.kbps;
  EXPECT_EQ(execute_request(creation), AdminOutcome::ok);
}

TEST_F(AccessControlTest, ChannelThatIsStoppedWhileItStartsNeverGoesLive) {
  edit_report_ = [](ChannelReport& report) { report.is_started = false; };
  ingest_->directory->open_channel(make_request("news"), {}, [](const OpenResult&) {});
  simulation_.run_for(100ms);
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "news"}), AdminOutcome::ok);
  edit_report_ = nullptr;
  refresh_reports();
  simulation_.run_for(100ms);
  EXPECT_GT(get_view().find_channel_by_name("news")->state, ChannelState::live);
}

TEST_F(AccessControlTest, BroadcastIsNotContinuedAfterALiftedStop) {
  const ChannelId id = start_channel("news");
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "news"}), AdminOutcome::ok);
  ASSERT_EQ(execute_request({AdminAction::allow_channel, "news"}), AdminOutcome::ok);
  const OpenResult result = open_channel(make_request("news"), id);
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_EQ(std::get<Error>(result).code, ErrorCode::channel_ended);
  EXPECT_GT(start_channel("news"), id);
}

TEST_F(AccessControlTest, BackupOfAnEndedBroadcastStartsNoIncarnation) {
  const ChannelId id = start_channel("news");
  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  OpenResult result;
  ingest_->directory->open_channel(make_request("news"), id,
                                   [&](const OpenResult& reply) { result = reply; });
  simulation_.run_for(1s);
  EXPECT_EQ(get_view().find_channel_by_name("news")->id, id);
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_EQ(std::get<Error>(result).code, ErrorCode::channel_ended);
}

TEST_F(AccessControlTest, OperatorsSettingsSurviveATakeover) {
  ChannelRequest request = make_request("news");
  request.languages = {"it"};
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
  ChannelRequest other_request = request;
  other_request.languages = {"es"};
  EXPECT_EQ(execute_request({AdminAction::create_channel, "news", other_request}), AdminOutcome::conflict);

  add_merger(0);
  wait_for_nodes();
  const ChannelEntry channel = take_over_channel(get_view().find_channel_by_name("news")->id);
  EXPECT_TRUE(channel.config.value().is_created_by_operator);
  EXPECT_EQ(channel.config.value().defaults, (ChannelSettings{"synthetic", {"it"}}));
}

}  // namespace
}  // namespace tracksplit
