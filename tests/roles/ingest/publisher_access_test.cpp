#include "roles/ingest/publisher_access.h"

#include <gmock/gmock.h>

#include "app/config/config.h"
#include "base/core/channel_settings.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/ingest/fake_cluster.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using RequestEdit = void (*)(ChannelRequest&);

/// The first pipeline, and so the default without tokens, does not blur.
constexpr std::string_view config_text = R"(
[[pipelines]]
name = "studio"
format = "h264_aac"
languages = ["es", "fr", "de", "ja"]
audio_output = "audio"
caption_output = ""
stages = [{name = "video", source = "video", kind = "logo", cpu_us = 1, max_latency_ms = 1},
          {name = "audio", kind = "denoise", cpu_us = 1, max_latency_ms = 1}]
)";

class PublisherAccessTest : public FakeClusterTest {
 protected:
  /// Returns the refusal, or the empty string.
  std::string authorize_request(const std::optional<TokenVerdict>& verdict = TokenVerdict{}) {
    return access.authorize_request(request, verdict).value_or(Error{}).message;
  }
  std::string check_settings(const ChannelConfig& live_config) const {
    return access.check_settings(request.channel, live_config).value_or(Error{}).message;
  }
  ChannelConfig expand_channel() const {
    return expand_request(request.channel, config.policy.pipelines, 60s);
  }
  void reset_request() {
    request = {.channel = make_request()};
    request.channel.format = MediaFormat::h264_aac;
    request.channel.picture_size = {640, 360};
  }
  void SetUp() override { reset_request(); }

  const Config config = read_config(ConfigTable::parse_text(config_text, "test"));
  PublisherAccess access{directories[0], config.ingest.publish_policy};
  PublishRequest request;
};

TEST_F(PublisherAccessTest, OrdinaryTokenGetsThePipelineWithBlur) {
  ASSERT_EQ(authorize_request(), "");
  EXPECT_EQ(request.channel.to_client_format().pipeline, "media@640x360");
  EXPECT_EQ(expand_channel().tracks[video_track].stage.kind, "face_blur");
  EXPECT_EQ(authorize_request(), "") << "the request may repeat the defaults";
}

TEST_F(PublisherAccessTest, OrdinaryTokenChoosesNothing) {
  const std::pair<RequestEdit, const char*> cases[] = {
      {[](ChannelRequest& channel) { channel.format = MediaFormat::synthetic; }, "only H.264"},
      {[](ChannelRequest& channel) { channel.pipeline = "synthetic"; }, "pipeline=synthetic"},
      {[](ChannelRequest& channel) { channel.pipeline = "studio"; }, "pipeline=studio"},
      {[](ChannelRequest& channel) { channel.pipeline = "a?token=secret"; }, "pipeline=(invalid)"},
      {[](ChannelRequest& channel) { channel.languages = {"it"}; }, "languages=it"},
      {[](ChannelRequest& channel) { channel.playout_delay = 30s; }, "playout_delay_ms=30000"},
      {[](ChannelRequest& channel) { channel.rates.video.kbps = 8001; }, "max_video_kbps=8000"},
      {[](ChannelRequest& channel) { channel.rates.audio.kbps = 513; }, "max_audio_kbps=512"},
      {[](ChannelRequest& channel) { channel.rates.audio.unit_interval = 2ms; }, "unit_interval_us=2000"}};
  for (const auto& [edit, expected] : cases) {
    reset_request();
    edit(request.channel);
    EXPECT_THAT(authorize_request(), HasSubstr(expected));
    EXPECT_EQ(authorize_request({{.grant = {.is_unrestricted = true}}}), "");
  }
}

TEST_F(PublisherAccessTest, GrantSetsTheChannelsSettings) {
  request.channel.rates.video.kbps = 20'000;
  ASSERT_EQ(authorize_request({{.grant = {{"studio", {"it"}, 2s}, {.video = 20'000}}}}), "");
  const ChannelConfig channel = expand_channel();
  EXPECT_EQ(channel.tracks[video_track].stage.kind, "logo");
  EXPECT_EQ(channel.outputs.at(0).language, "it");
  EXPECT_EQ(channel.request.playout_delay, 2s);

  reset_request();
  ASSERT_EQ(authorize_request(), "");
  EXPECT_THAT(check_settings(channel), HasSubstr("pipeline=media cannot be applied"));
}

TEST_F(PublisherAccessTest, OrdinaryTokenGetsTheSettingsOfAnOperatorsChannel) {
  state.channels[ChannelId{1}] = {
      .id = ChannelId{1},
      .name = "news",
      .state = ChannelState::live,
      .config = ChannelConfig{
          .defaults = {"studio", {"it"}, 7s}, .is_created_by_operator = true, .operator_kbps = {9000}}};
  request.channel.rates.video.kbps = 9000;
  ASSERT_EQ(authorize_request(), "");
  EXPECT_EQ(request.channel.to_client_format().pipeline, "studio@640x360");
  EXPECT_EQ(request.channel.playout_delay, 7s);
}

class CreatedChannelTest : public PublisherAccessTest {
 protected:
  void SetUp() override {
    reset_request();
    const ChannelSettings settings{"studio", {"it"}, 7s};
    entry = {.id = ChannelId{1}, .name = "news", .state = ChannelState::live, .config = expand_channel()};
    entry.config->defaults = entry.config->operator_settings = settings;
    entry.config->is_created_by_operator = true;
    entry.config->tracks[video_track].stage.privacy = false;
  }

  ChannelSettings get_authorized_settings(ChannelId lost_incarnation = ChannelId::none) {
    // As the coordinator does.
    state.blocks.clear();
    if (get_lasting_settings(entry) != OperatorSettings{}) state.blocks = {make_settings_block(entry)};
    reset_request();
    request.lost_incarnation = lost_incarnation;
    EXPECT_EQ(authorize_request(), "");
    return get_requested_settings(request.channel);
  }

  ChannelEntry& entry = state.channels[ChannelId{1}];
};

TEST_F(CreatedChannelTest, LostIncarnationRevivesNoEndedSettings) {
  EXPECT_EQ(get_authorized_settings(entry.id).pipeline, "studio");
  entry.state = ChannelState::ended;
  for (const bool is_stopped : {false, true}) {
    entry.is_stopped = is_stopped;
    entry.is_ended_by_operator = !is_stopped;
    for (const ChannelId lost : {ChannelId::none, entry.id, ChannelId{99}})
      EXPECT_EQ(get_authorized_settings(lost), config.ingest.publish_policy.settings);
  }
}

TEST_F(CreatedChannelTest, PublishersEndKeepsAllSettingsButAPipelineWithoutPrivacy) {
  entry.state = ChannelState::ended;
  for (const ChannelId lost : {ChannelId::none, entry.id})
    EXPECT_EQ(get_authorized_settings(lost), (ChannelSettings{"media", {"it"}, 7s}));
  for (TrackConfig& track : entry.config->tracks) track.stage.privacy = track.source == Source::audio;
  EXPECT_EQ(get_authorized_settings().pipeline, "media");
  entry.config->tracks[video_track].stage.privacy = true;
  EXPECT_EQ(get_authorized_settings(), (ChannelSettings{"studio", {"it"}, 7s}));
  entry.is_privacy_exemption = true;
  EXPECT_EQ(get_authorized_settings().pipeline, "media");
}

TEST_F(CreatedChannelTest, DelayThatAnEarlierReleaseStoredOutlastsThePublishersEnd) {
  entry.state = ChannelState::ended;
  entry.config->operator_settings = {};
  ChannelSettings expected = config.ingest.publish_policy.settings;
  expected.playout_delay = 7s;
  EXPECT_EQ(get_authorized_settings(), expected);
}

TEST_F(CreatedChannelTest, RequestThatIsAdmittedAfterTheEndIsRefused) {
  ASSERT_EQ(authorize_request(), "");
  EXPECT_THAT(check_settings(expand_channel()), HasSubstr("has ended"));
}

TEST_F(CreatedChannelTest, ExplicitBitRateLimitsThePublisher) {
  entry.config->operator_kbps = entry.config->operator_max_kbps = {.video = 1000};
  request.channel.rates.video.kbps = 1001;
  EXPECT_THAT(authorize_request(), HasSubstr("max_video_kbps=1000"));
  EXPECT_EQ(authorize_request({{.grant = {.max_kbps = {.video = 2000}}}}), "");
}

TEST_F(PublisherAccessTest, RequestMayNameTheDefaultLanguagesOfAGrantedPipeline) {
  const TokenVerdict verdict{.grant = {.settings = {"studio"}}};
  request.channel.languages = {"ja", "es", "fr", "de"};
  EXPECT_EQ(authorize_request(verdict), "");
  request.channel.languages = {"es"};
  EXPECT_THAT(authorize_request(verdict), HasSubstr("the operator has set languages=es,fr,de,ja"));
}

TEST_F(PublisherAccessTest, EditedDefaultLanguagesApplyOnlyToLaterBroadcasts) {
  const TokenVerdict verdict{.grant = {{"studio"}}};
  ASSERT_EQ(authorize_request(verdict), "");
  ChannelConfig channel = expand_channel();
  channel.defaults.languages = {"it"};
  channel.outputs = {{.language = "it"}};
  ChannelEntry& entry = state.channels[ChannelId{1}];
  entry = {.id = ChannelId{1}, .name = "news", .state = ChannelState::live, .config = channel};
  request.channel.languages = {"it"};
  ASSERT_EQ(authorize_request(verdict), "");
  EXPECT_EQ(check_settings(channel), "");

  entry.state = ChannelState::ended;
  request.channel.languages = {"it"};
  EXPECT_THAT(authorize_request(verdict), HasSubstr("does not allow languages=it"));
}

TEST_F(PublisherAccessTest, IngestWithoutTheChannelsSettingsAsksForARetry) {
  const auto get_code = [&] {
    return access.authorize_request(request, TokenVerdict{}).value_or(Error{}).code;
  };
  const ChannelConfig channel = expand_channel();
  state.is_coordinator_reachable = false;
  state.nodes.clear();
  EXPECT_EQ(get_code(), ErrorCode::unavailable);
  state.nodes[NodeId{1}] = {.id = NodeId{1}};
  ChannelEntry& entry = state.channels[ChannelId{1}];
  entry = {.id = ChannelId{1}, .name = "news", .state = ChannelState::live};
  EXPECT_EQ(get_code(), ErrorCode::unavailable);
  entry.config = channel;
  EXPECT_EQ(authorize_request(), "");
}

TEST_F(PublisherAccessTest, UnrestrictedRequestIsRepeatedIfTheSettingsArriveAfterIt) {
  ChannelConfig channel = expand_channel();
  channel.request.playout_delay = channel.operator_settings.playout_delay = 1s;
  state.nodes.clear();
  ASSERT_EQ(authorize_request(std::nullopt), "");
  state.nodes[NodeId{1}] = {.id = NodeId{1}};
  state.channels[ChannelId{1}] = {
      .id = ChannelId{1}, .name = "news", .state = ChannelState::live, .config = channel};
  EXPECT_EQ(access.check_settings(request.channel, channel).value_or(Error{}).code, ErrorCode::unavailable);
  ASSERT_EQ(authorize_request(std::nullopt), "");
  EXPECT_EQ(check_settings(channel), "");
}

TEST_F(PublisherAccessTest, LoweredBitRateLimitAppliesOnlyToLaterBroadcasts) {
  ASSERT_EQ(authorize_request(), "");
  request.channel.rates.video.kbps = config.ingest.publish_policy.max_kbps.video + 1;
  ChannelEntry& entry = state.channels[ChannelId{1}];
  entry = {.id = ChannelId{1}, .name = "news", .state = ChannelState::live, .config = expand_channel()};
  EXPECT_EQ(authorize_request(), "");
  entry.state = ChannelState::ended;
  EXPECT_THAT(authorize_request(), HasSubstr("max_video_kbps"));
}

TEST_F(PublisherAccessTest, EditedPolicyAppliesOnlyToLaterBroadcasts) {
  for (const ChannelSettings& earlier : {ChannelSettings{"media", {"it"}}, {"studio", {"fr"}}}) {
    state.channels.clear();
    reset_request();
    const PublishPolicy earlier_policy{earlier};
    ASSERT_FALSE(PublisherAccess(directories[0], earlier_policy).authorize_request(request, TokenVerdict{}));
    const ChannelConfig channel = expand_channel();
    ChannelEntry& entry = state.channels[ChannelId{1}];
    entry = {.id = ChannelId{1}, .name = "news", .state = ChannelState::live, .config = channel};
    reset_request();
    ASSERT_EQ(authorize_request(), "");
    EXPECT_EQ(check_settings(channel), "");

    entry.state = ChannelState::ended;
    request.lost_incarnation = ChannelId{1};
    EXPECT_THAT(authorize_request(), HasSubstr("does not allow"));
  }
}

TEST_F(PublisherAccessTest, OrdinaryTokenDoesNotTakeOverAGrantsPipeline) {
  ASSERT_EQ(authorize_request({{.grant = {{"studio"}}}}), "");
  const ChannelConfig channel = expand_channel();
  state.channels[ChannelId{1}] = {
      .id = ChannelId{1}, .name = "news", .state = ChannelState::live, .config = channel};
  reset_request();
  request.channel.policy_settings = {"studio"};
  ASSERT_EQ(authorize_request(), "");
  EXPECT_THAT(check_settings(channel), HasSubstr("pipeline=media cannot be applied"));
}

TEST_F(PublisherAccessTest, ReconnectWithOtherSettingsIsRefused) {
  const std::pair<RequestEdit, const char*> cases[] = {
      {[](ChannelRequest& channel) { channel.pipeline = "media"; }, "pipeline=media"},
      {[](ChannelRequest& channel) { channel.languages = {"it"}; }, "languages=it"},
      {[](ChannelRequest& channel) { channel.playout_delay = 1s; }, "playout_delay_ms=1000"}};
  const ChannelConfig default_channel = expand_channel();
  for (const auto& [edit, expected] : cases) {
    edit(request.channel);
    EXPECT_THAT(check_settings(default_channel), HasSubstr(expected));
    const ChannelConfig edited_channel = expand_channel();
    EXPECT_EQ(check_settings(edited_channel), "");
    reset_request();
    EXPECT_THAT(check_settings(edited_channel), HasSubstr(expected));
  }
  request.channel.pipeline = "studio";
  request.channel.picture_size = {320, 180};
  request.channel.languages = {"ja", "es", "fr", "de"};
  EXPECT_EQ(check_settings(default_channel), "");
}

TEST_F(PublisherAccessTest, GrantContinuesASyntheticChannelWithoutStoredDefaults) {
  request = {.channel = make_request()};
  ChannelConfig channel = expand_channel();
  channel.defaults = {};
  ASSERT_EQ(authorize_request(TokenVerdict{.grant = {.settings = {"synthetic"}}}), "");
  EXPECT_EQ(check_settings(channel), "");
  channel.request.pipeline = "other";
  EXPECT_THAT(check_settings(channel), HasSubstr("pipeline=synthetic cannot be applied"));
}

TEST_F(PublisherAccessTest, AShowOverridesTheTokenButNeverShortensItsDelay) {
  ASSERT_EQ(authorize_request(), "");
  ChannelConfig show = expand_channel();
  set_requested_settings(show.request, {"studio", {"it"}, 2s});
  show.show_version = 1;
  EXPECT_EQ(check_settings(show), "");
  access.apply_show(show);
  EXPECT_TRUE(access.is_delay_enforced());

  reset_request();
  ASSERT_EQ(authorize_request(TokenVerdict{.grant = {{"studio", {"it"}, 5s}}}), "");
  EXPECT_THAT(check_settings(show), HasSubstr("playout_delay_ms=5000 cannot be applied"));
}

}  // namespace
}  // namespace tracksplit
