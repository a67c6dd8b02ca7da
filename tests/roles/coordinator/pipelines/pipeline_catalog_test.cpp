#include <fmt/format.h>

#include "app/config/pipeline_config.h"
#include "base/core/channel_settings.h"
#include "roles/coordinator/shows/show_fixture.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

std::string make_pipeline_text(const std::string& name, const std::string& video_kind, int gain = 1) {
  return fmt::format(R"(
[[pipelines]]
name = "{}"
format = "h264_aac"
audio_output = "audio"
caption_output = ""
stages = [{{name = "video", source = "video", kind = "{}", cpu_us = 1, max_latency_ms = 100}},
          {{name = "audio", kind = "mixer", cpu_us = 1, max_latency_ms = 100, parameters = {{gain = {}}}}}])",
                     name, video_kind, gain);
}

class PipelineCatalogTest : public ShowTest {
 protected:
  void SetUp() override {
    policy_.parse_pipeline = [](const std::string& text) { return parse_pipeline(text, "pipeline"); };
    check_stage_ = [this](const CheckStage& check) -> std::optional<CheckStageReply> {
      ++check_count_;
      const StageConfig& stage = check.track.stage;
      if (stage.kind == "silent") return std::nullopt;
      if (stage.kind == "missing" || stage.parameters.find("rejected") != std::string::npos)
        return CheckStageReply{check.serial, StageVerdict::rejected, "cannot start"};
      return CheckStageReply{check.serial};
    };
    ShowTest::SetUp();
  }

  AdminResult put_pipeline(const std::string& name, const std::string& text) {
    return send_request({ResourceKind::pipeline, ResourceMethod::put, name, text});
  }
  AdminResult remove_pipeline(const std::string& name) {
    return send_request({ResourceKind::pipeline, ResourceMethod::remove, name});
  }

  int check_count_ = 0;
};

TEST_F(PipelineCatalogTest, StoredPipelineOutlastsTheLossOfTheStore) {
  ASSERT_EQ(put_pipeline("aaa", make_pipeline_text("aaa", "logo")).outcome, AdminOutcome::ok);
  store_state_ = {};
  restart_coordinators();
  ChannelRequest request = make_media_request("news");
  request.pipeline = "aaa";
  EXPECT_EQ(get_entry(start_broadcast(request)).config.value().tracks[video_track].stage.kind, "logo");
}

TEST_F(PipelineCatalogTest, StoredPipelineServesLaterBroadcastsAndNeverBecomesTheDefault) {
  ASSERT_EQ(put_pipeline("aaa", make_pipeline_text("aaa", "logo")).body["is_default"], false);
  put_show("shop", R"({"pipeline": "aaa"})");
  const ChannelId id = start_broadcast(make_media_request("shop"));
  ASSERT_EQ(put_pipeline("aaa", make_pipeline_text("aaa", "logo", 2)).outcome, AdminOutcome::ok);
  replace_leader();
  EXPECT_EQ(get_parameters(id, "audio")["gain"], 1);
  end_broadcast("shop");
  EXPECT_EQ(get_parameters(start_broadcast(make_media_request("shop")), "audio")["gain"], 2);
  const ChannelConfig other = get_entry(start_broadcast(make_media_request("news"))).config.value();
  EXPECT_EQ(get_effective_settings(other).pipeline, "media");
  EXPECT_EQ(put_show("sport", "{}").body["pipeline"], "media");
}

TEST_F(PipelineCatalogTest, DeletionRestoresTheConfiguredPipeline) {
  ASSERT_EQ(put_pipeline("media", make_pipeline_text("media", "face_blur")).body["is_default"], true);
  EXPECT_EQ(get_parameters(start_broadcast(make_media_request("first")), "audio")["gain"], 1);
  ASSERT_EQ(remove_pipeline("media").outcome, AdminOutcome::ok);
  EXPECT_TRUE(get_parameters(start_broadcast(make_media_request("second")), "denoise").is_object());
  EXPECT_EQ(remove_pipeline("media").outcome, AdminOutcome::not_found);
}

TEST_F(PipelineCatalogTest, DefectivePipelinesNameTheirCauseAndAreNotStored) {
  const std::tuple<const char*, std::string, const char*> cases[] = {
      {"studio", "[[pipelines", "pipeline:1"},
      {"studio", "[cluster]", "exactly one"},
      {"studio", make_pipeline_text("other", "logo"), "is named"},
      {"studio", make_pipeline_text("studio", "detect_faces"), "must be the input"},
      {"studio", make_pipeline_text("studio", "missing"), "cannot start"},
      {"studio", make_pipeline_text("studio", "silent"), "no answer"},
      {"media", make_pipeline_text("media", "logo"), "needs another name"},
      {"synthetic", make_pipeline_text("synthetic", "logo"), "keep the format"}};
  for (const auto& [name, text, cause] : cases) {
    EXPECT_THAT(put_pipeline(name, text).body.value("error", ""), HasSubstr(cause));
    EXPECT_EQ(remove_pipeline(name).outcome, AdminOutcome::not_found) << cause;
  }
}

TEST_F(PipelineCatalogTest, NoChangeLeavesAShowUnableToStart) {
  put_pipeline("studio", make_pipeline_text("studio", "face_blur"));
  put_show("shop", R"({"pipeline": "studio", "blur": "all"})");
  for (const AdminResult& result :
       {put_pipeline("studio", make_pipeline_text("studio", "logo")), remove_pipeline("studio")})
    EXPECT_THAT(result.body.value("error", ""), HasSubstr(R"(show "shop" could not start)"));
  put_show("shop", "{}");
  EXPECT_EQ(remove_pipeline("studio").outcome, AdminOutcome::ok);
}

TEST_F(PipelineCatalogTest, AProcessorChecksTheNewParametersOfAnIdleShowOnce) {
  const AdminResult result = put_show("shop", R"({"parameters": {"video": {"overlay_image": "rejected"}}})");
  EXPECT_EQ(result.outcome, AdminOutcome::invalid_request);
  EXPECT_EQ(get_show("shop").outcome, AdminOutcome::not_found);
  check_count_ = 0;
  for (const char* name : {"shop", "news"})
    EXPECT_EQ(put_show(name, R"({"parameters": {"video": {"overlay_text": "5"}}})").outcome,
              AdminOutcome::ok);
  EXPECT_EQ(check_count_, 1);
}

TEST_F(PipelineCatalogTest, WithoutProcessorsAShowIsStoredButAPipelineIsNot) {
  for (TestNode& node : nodes_) {
    if (node.entry.role == Role::video_processor) kill_node(node);
  }
  simulation_.run_for(3s);
  EXPECT_EQ(put_show("shop", R"({"blur": "off"})").outcome, AdminOutcome::ok);
  EXPECT_EQ(put_pipeline("studio", make_pipeline_text("studio", "logo")).outcome, AdminOutcome::unavailable);
}

}  // namespace
}  // namespace tracksplit
