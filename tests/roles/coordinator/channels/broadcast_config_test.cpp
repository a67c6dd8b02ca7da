#include "base/core/channel_settings.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class BroadcastConfigTest : public ControlPlaneTest {
 protected:
  ChannelConfig open_config(ChannelId lost_incarnation = ChannelId::none) {
    const OpenResult result = open_channel(request, lost_incarnation);
    if (const Error* error = std::get_if<Error>(&result)) throw std::runtime_error(error->message);
    return get_entry(std::get<ChannelId>(result)).config.value();
  }

  ChannelId get_latest_id() const { return get_view().find_channel_by_name("news")->id; }

  void end_stream() {
    edit_report_ = [id = get_latest_id()](ChannelReport& report) { report.is_ended = report.channel <= id; };
    refresh_reports();
    simulation_.run_for(100ms);
  }

  void add_default_pipeline() {
    PipelineConfig pipeline = policy_.pipelines.front();
    pipeline.name = "added";
    pipeline.stages.front().name = "unblurred";
    policy_.pipelines.insert(policy_.pipelines.begin(), pipeline);
    restart_coordinators();
  }

  ChannelRequest request = make_request("news");
};

TEST_F(BroadcastConfigTest, SuccessorKeepsItsConfigAfterThePipelineIsEditedAndRenamed) {
  start_cluster(5);
  request.pipeline = "synthetic";
  const ChannelConfig original = open_config();
  policy_.pipelines.front().name = "renamed";
  policy_.pipelines.front().languages = {"es"};
  policy_.retention = 10s;
  restart_coordinators();
  const ChannelId first_id = get_latest_id();
  EXPECT_EQ(open_config(first_id), original);
  EXPECT_GT(get_latest_id(), first_id);
}

TEST_F(BroadcastConfigTest, SuccessorKeepsItsPipelineAfterAnotherBecomesTheDefault) {
  start_cluster(5);
  const SourceRate audio_rate = std::exchange(request.rates.audio, {});
  const ChannelConfig original = open_config();
  add_default_pipeline();
  EXPECT_EQ(open_config(get_latest_id()), original);
  request.rates.audio = audio_rate;
  EXPECT_EQ(open_config(get_latest_id()).tracks[video_track].name, "video");
}

TEST_F(BroadcastConfigTest, NewBroadcastReadsTheConfigurationEvenIfItNamesALostIncarnation) {
  start_cluster(5);
  open_config();
  add_default_pipeline();
  end_stream();
  EXPECT_EQ(open_config(get_latest_id()).tracks[video_track].name, "unblurred");
}

TEST_F(BroadcastConfigTest, SuccessorTakesOverTheReservationInAFullPool) {
  policy_.pipelines.front().stages.front().config.cpu_per_unit = 10ms;
  start_cluster(5, false);
  add_processors(Role::video_processor, 1, 1);
  add_processors(Role::audio_processor, 1, 64);
  wait_for_nodes();
  const ChannelConfig original = open_config();
  ASSERT_FALSE(open_channels(10).empty());
  policy_.pipelines.front().stages.front().config.cpu_per_unit = 9900us;
  restart_coordinators();
  EXPECT_EQ(open_config(get_latest_id()), original);
  request.languages = {"it"};
  EXPECT_EQ(open_config(get_latest_id()).outputs.size(), 1);
}

TEST_F(BroadcastConfigTest, OperatorsSettingsOutlastStreamsUntilTheOperatorEndsThem) {
  policy_.retention = 5s;
  start_cluster(3);
  ChannelRequest created = request;
  const ChannelSettings settings{"synthetic", {"it"}, 8s};
  set_requested_settings(created, settings);
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", created}), AdminOutcome::ok);
  for (const Duration pause : {0s, 50s}) {
    end_stream();
    simulation_.run_for(pause);
    EXPECT_EQ(get_effective_settings(open_config()), settings);
  }
  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  end_stream();
  const ChannelConfig config = open_config(ChannelId{99});
  EXPECT_EQ(config.request.playout_delay, 0s);
  EXPECT_FALSE(config.is_created_by_operator);
  EXPECT_EQ(config.operator_settings, ChannelSettings{});
}

TEST_F(BroadcastConfigTest, RepeatedCreateReachesTheLeader) {
  start_cluster(3);
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
  const uint32_t version = get_entry(get_latest_id()).hold_version;
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
  EXPECT_GT(get_entry(get_latest_id()).hold_version, version);
}

TEST_F(BroadcastConfigTest, CreateWithoutAPipelineGetsThePublishPipeline) {
  policy_.pipelines.front().format = request.format = MediaFormat::h264_aac;
  policy_.publish_pipeline = "";
  start_cluster(3);
  EXPECT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::invalid_request);
  policy_.publish_pipeline = "synthetic";
  add_default_pipeline();
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
  EXPECT_EQ(get_entry(get_latest_id()).config.value().defaults.pipeline, "synthetic");
}

TEST_F(BroadcastConfigTest, PriorityLastsForOneBroadcast) {
  start_cluster(5);
  open_config();
  const AdminRequest change{.action = AdminAction::set_priority, .name = "news", .priority = 7};
  ASSERT_EQ(execute_request(change), AdminOutcome::ok);
  open_config(get_latest_id());
  EXPECT_EQ(get_entry(get_latest_id()).priority, 7);
  end_stream();
  EXPECT_EQ(execute_request(change), AdminOutcome::conflict);
  open_config();
  EXPECT_EQ(get_entry(get_latest_id()).priority, 0);
}

}  // namespace
}  // namespace tracksplit
