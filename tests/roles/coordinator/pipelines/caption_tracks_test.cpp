#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

ChannelConfig expand_pipeline(const PipelineConfig& pipeline) {
  ChannelRequest request = make_request("news");
  request.format = pipeline.format;
  return expand_request(request, {pipeline}, 30s);
}

TEST(CaptionTracksTest, TranslationHasItsOwnSubtitles) {
  const ChannelConfig config = expand_pipeline(make_media_pipeline());
  EXPECT_EQ(config.tracks.at(config.outputs.at(1).caption_track.value()).name, "subtitles.es");
}

TEST(CaptionTracksTest, DelayedOutputWaitsForCaptionsThatFitItsDelay) {
  PipelineConfig pipeline = make_media_pipeline();
  const auto waits_for_captions = [&](size_t output_index) {
    return expand_pipeline(pipeline).outputs.at(output_index).waits_for_captions;
  };
  EXPECT_FALSE(waits_for_captions(1));
  std::ranges::find(pipeline.stages, "translate", &PipelineStage::name)->config.max_replay_time = 1s;
  EXPECT_TRUE(waits_for_captions(1));
  EXPECT_FALSE(waits_for_captions(0));
  pipeline.stages.back().config.max_latency = 5s;
  EXPECT_FALSE(waits_for_captions(1));
}

}  // namespace
}  // namespace tracksplit
