#include "adapters/directory/control_link.h"
#include "adapters/directory/operator_settings.h"
#include "base/core/channel_settings.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class BroadcastConfigTest : public ControlPlaneTest {
 protected:
  ChannelConfig open_config() {
    const OpenResult result = open_channel(request);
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

TEST_F(BroadcastConfigTest, TakeoverKeepsTheConfigAfterThePipelineIsEditedAndRenamed) {
  start_cluster(5);
  request.pipeline = "synthetic";
  const ChannelConfig original = open_config();
  policy_.pipelines.front().name = "renamed";
  policy_.pipelines.front().languages = {"es"};
  policy_.retention = 10s;
  restart_coordinators();
  EXPECT_EQ(take_over_channel(get_latest_id()).config, original);
  EXPECT_EQ(open_config(), original);
}

TEST_F(BroadcastConfigTest, TakeoverKeepsThePipelineAfterAnotherBecomesTheDefault) {
  start_cluster(5);
  const SourceRate audio_rate = std::exchange(request.rates.audio, {});
  const ChannelConfig original = open_config();
  add_default_pipeline();
  EXPECT_EQ(take_over_channel(get_latest_id()).config, original);
  request.rates.audio = audio_rate;
  EXPECT_EQ(open_config().tracks[video_track].name, "video");
}

TEST_F(BroadcastConfigTest, NewBroadcastReadsTheConfiguration) {
  start_cluster(5);
  open_config();
  add_default_pipeline();
  end_stream();
  EXPECT_EQ(open_config().tracks[video_track].name, "unblurred");
}

TEST_F(BroadcastConfigTest, TakeoverNeedsNoCapacityInAFullPool) {
  policy_.pipelines.front().stages.front().config.cpu_per_unit = 10ms;
  start_cluster(5, false);
  add_processors(Role::video_processor, 1, 1);
  add_processors(Role::audio_processor, 1, 64);
  wait_for_nodes();
  const ChannelConfig original = open_config();
  ASSERT_FALSE(open_channels(10).empty());
  policy_.pipelines.front().stages.front().config.cpu_per_unit = 9900us;
  restart_coordinators();
  EXPECT_EQ(take_over_channel(get_latest_id()).config, original);
}

TEST_F(BroadcastConfigTest, OperatorsSettingsOutlastStreamsUntilTheOperatorEndsThem) {
  policy_.retention = 5s;
  start_cluster(3);
  ChannelRequest created = request;
  const ChannelSettings settings{"synthetic", {"it"}, 8s};
  set_requested_settings(created, settings);
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", created}), AdminOutcome::ok);
  for (const Duration pause : {0s, 50s, 200s}) {
    end_stream();
    simulation_.run_for(pause);
    EXPECT_EQ(get_effective_settings(open_config()), settings);
  }
  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  end_stream();
  const ChannelConfig config = open_config();
  EXPECT_EQ(config.request.playout_delay, 0s);
  EXPECT_FALSE(config.is_created_by_operator);
  EXPECT_EQ(config.operator_settings, ChannelSettings{});
}

// An ingest of 0.3.0 does not apply inherited settings to a request.
TEST_F(BroadcastConfigTest, RequestWithoutSettingsMatchesTheShowThatHasInheritedThem) {
  policy_.pipelines.emplace_back(PipelineConfig(policy_.pipelines.front())).name = "studio";
  start_cluster(3);
  for (const char* pipeline : {"synthetic", "studio"}) {
    ChannelRequest created = request;
    const ChannelSettings settings{pipeline, {"it"}, 8s};
    set_requested_settings(created, settings);
    ASSERT_EQ(execute_request({AdminAction::create_channel, "news", created}), AdminOutcome::ok);
    end_stream();
    const ChannelConfig config = open_config();
    EXPECT_EQ(get_effective_settings(config), settings);
    EXPECT_EQ(describe_conflict(request, config), std::nullopt);
    end_stream();
  }
}

TEST_F(BroadcastConfigTest, OperatorsSettingsDoNotProlongTheRetention) {
  policy_.retention = 5s;
  start_cluster(3);
  const TestNode& edge = add_node({.role = Role::edge});
  ChannelRequest created = request;
  const ChannelSettings settings{"synthetic", {"it"}, 1s};
  set_requested_settings(created, settings);
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", created}), AdminOutcome::ok);
  const ChannelId first = get_latest_id();
  end_stream();
  EXPECT_FALSE(mergers_[0]->directory->is_channel_removed(first));
  simulation_.run_for(10s);
  for (const TestNode& node : nodes_) {
    if (!is_processor(node.entry.role)) {
      EXPECT_TRUE(node.directory->is_incarnation_removed("news", first));
    }
  }
  EXPECT_EQ(edge.directory->find_channel(first), nullptr);
  EXPECT_EQ(mergers_[0]->directory->find_channel(first), nullptr);
  restart_coordinators();
  EXPECT_EQ(get_effective_settings(open_config()), settings);
  end_stream();
  simulation_.run_for(publisher_timeout + 1s);
  ASSERT_TRUE(get_view().get_channels().empty());
  EXPECT_EQ(get_operator_settings(get_view(), "news", request.format).settings, settings);
  ASSERT_EQ(execute_request({AdminAction::end_channel, "news"}), AdminOutcome::ok);
  simulation_.run_for(1s);
  EXPECT_TRUE(get_view().get_blocks().empty());
}

TEST_F(BroadcastConfigTest, ReplacedSettingsDoNotReturnWhenTheirEntryOutlastsTheNextOne) {
  policy_.retention = 50s;
  start_cluster(3);
  ChannelRequest delayed = request;
  delayed.playout_delay = 30s;
  for (const ChannelRequest& created : {delayed, request}) {
    ASSERT_EQ(execute_request({AdminAction::create_channel, "news", created}), AdminOutcome::ok);
    end_stream();
  }
  simulation_.run_for(70s);
  EXPECT_EQ(get_operator_settings(get_view(), "news", request.format).settings.playout_delay, 0s);
  simulation_.run_for(20s);
  EXPECT_TRUE(get_view().get_channels().empty());
}

TEST_F(BroadcastConfigTest, CreatedChannelWithoutRestrictionsIsRemoved) {
  policy_.retention = 5s;
  start_cluster(3);
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
  end_stream();
  simulation_.run_for(publisher_timeout + 1s);
  EXPECT_TRUE(get_view().get_channels().empty());
  EXPECT_TRUE(get_view().get_blocks().empty());
}

TEST_F(BroadcastConfigTest, OperatorsSettingsOutlastAnExpiredBroadcastAndAFailedStart) {
  policy_.retention = 5s;
  start_cluster(3);
  ChannelRequest created = request;
  created.playout_delay = 8s;
  ASSERT_EQ(execute_request({AdminAction::create_channel, "news", created}), AdminOutcome::ok);
  edit_report_ = [](ChannelReport& report) { report.is_ended = true; };
  refresh_reports();
  simulation_.run_for(200s);
  ASSERT_TRUE(get_view().get_channels().empty());
  edit_report_ = [](ChannelReport& report) { report.is_started = false; };
  ASSERT_TRUE(std::holds_alternative<Error>(open_channel(request)));
  simulation_.run_for(10s);
  edit_report_ = [](ChannelReport&) {};
  EXPECT_EQ(open_config().request.playout_delay, 8s);
}

TEST_F(BroadcastConfigTest, OnlyAPipelineWithThePrivacyOfThePublishPipelineOutlastsItsBroadcast) {
  PipelineConfig pipeline = policy_.pipelines.front();
  pipeline.format = request.format = MediaFormat::h264_aac;
  for (PipelineStage& stage : pipeline.stages) stage.config.privacy = stage.source == Source::video;
  policy_.pipelines.clear();
  for (const char* name : {"default", "studio", "overlay"})
    policy_.pipelines.emplace_back(pipeline).name = name;
  policy_.pipelines.back().stages.front().config.parameters = "{}";
  policy_.publish_pipeline = "default";
  start_cluster(3);
  for (const auto& [name, expected] : {std::pair("studio", "studio"), std::pair("overlay", "")}) {
    request.pipeline = name;
    ASSERT_EQ(execute_request({AdminAction::create_channel, "news", request}), AdminOutcome::ok);
    end_stream();
    EXPECT_EQ(get_operator_settings(get_view(), "news", request.format).settings.pipeline, expected);
  }
}

TEST(VideoPrivacyTest, PipelineWithoutTheBundledBlurLacksIt) {
  std::vector pipelines(2, make_media_pipeline());
  pipelines[1].name = "sports";
  for (const bool has_blur : {true, false}) {
    if (!has_blur) pipelines[1].stages.front().config.kind = "untranslated";
    for (const char* required_name : {"media", ""})
      EXPECT_EQ(lacks_video_privacy(pipelines, "sports", required_name), !has_blur);
  }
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
  EXPECT_EQ(take_over_channel(get_latest_id()).priority, 7);
  end_stream();
  EXPECT_EQ(execute_request(change), AdminOutcome::conflict);
  open_config();
  EXPECT_EQ(get_entry(get_latest_id()).priority, 0);
}

}  // namespace
}  // namespace tracksplit
