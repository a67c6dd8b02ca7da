#include "roles/coordinator/pipelines/node_compatibility.h"

#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"

namespace tracksplit {
namespace {

ChannelConfig expand_beside_node(const PipelineConfig& pipeline, Role role, uint16_t protocol_version) {
  ChannelRequest request = make_request("news");
  request.format = pipeline.format;
  return expand_request_for_nodes(request, {pipeline}, 30s,
                                  {{NodeId{1}, {.role = role, .protocol_version = protocol_version}}});
}

TEST(NodeCompatibilityTest, TranslationKeepsTheSharedCaptionsUntilEveryProcessorWritesSubtitles) {
  const auto get_caption_name = [](Role role, uint16_t protocol_version) {
    const ChannelConfig config = expand_beside_node(make_media_pipeline(), role, protocol_version);
    return config.tracks.at(config.outputs.at(1).caption_track.value()).name;
  };
  EXPECT_EQ(get_caption_name(Role::audio_processor, 2), "captions");
  EXPECT_EQ(get_caption_name(Role::edge, 2), "captions");
  EXPECT_EQ(get_caption_name(Role::audio_processor, 3), "subtitles.es");
  EXPECT_EQ(get_caption_name(Role::video_processor, 2), "subtitles.es");
}

TEST(NodeCompatibilityTest, DelayedOutputWaitsForCaptionsThatFitItsDelayOnceEveryMergerDoes) {
  PipelineConfig pipeline = make_media_pipeline();
  const auto waits_for_captions = [&](size_t output_index, uint16_t protocol_version) {
    return expand_beside_node(pipeline, Role::merger, protocol_version)
        .outputs.at(output_index)
        .waits_for_captions;
  };
  EXPECT_FALSE(waits_for_captions(1, 4));
  std::ranges::find(pipeline.stages, "translate", &PipelineStage::name)->config.max_replay_time = 1s;
  EXPECT_TRUE(waits_for_captions(1, 4));
  EXPECT_FALSE(waits_for_captions(0, 4));
  EXPECT_FALSE(waits_for_captions(1, 3));
  pipeline.stages.back().config.max_latency = 5s;
  EXPECT_FALSE(waits_for_captions(1, 4));
}

}  // namespace
}  // namespace tracksplit
