#include <gmock/gmock.h>

#include "coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(PipelineTest, DefaultGraphHasSevenTracksAndFourOutputs) {
  const ChannelConfig config = expand_request(make_request("news"), {make_synthetic_pipeline()}, 30s);
  std::vector<std::string> names;
  names.reserve(config.tracks.size());
  for (const TrackConfig& track : config.tracks) names.push_back(track.name);
  EXPECT_THAT(names, testing::ElementsAre("video", "denoise", "captions", "translate.es", "translate.fr",
                                          "translate.de", "translate.ja"));
  EXPECT_EQ(config.tracks[6].input, 1);
  EXPECT_EQ(config.tracks[0].cost_microcores, 1620);
  EXPECT_EQ(config.tracks[1].cost_microcores, 450);
  EXPECT_EQ(config.outputs.at(2), (OutputConfig{"de", 5, 2}));
  EXPECT_EQ(config.retention, 30s);
}

TEST(PipelineTest, PerLanguageStagesChainWithinTheirLanguage) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  pipeline.stages.push_back(
      {.name = "mix", .input = "translate", .is_per_language = true, .config = {.kind = "mix"}});
  pipeline.audio_output = "mix";
  validate_pipeline(pipeline);
  ChannelRequest request = make_request("news");
  request.languages = {"it", "pt-BR"};
  const ChannelConfig config = expand_request(request, {pipeline}, 30s);
  const TrackConfig& mix = config.tracks.at(config.outputs.at(1).audio_track);
  EXPECT_EQ(mix.name, "mix.pt-BR");
  EXPECT_EQ(config.tracks.at(mix.input.value()).name, "translate.pt-BR");
}

TEST(PipelineTest, InvalidRequestNamesItsField) {
  const std::pair<void (*)(ChannelRequest&), const char*> cases[] = {
      {[](ChannelRequest& request) { request.name = ""; }, "channel name has 0 bytes"},
      {[](ChannelRequest& request) { request.name = "a/b"; }, "byte 0x2f at index 1"},
      {[](ChannelRequest& request) { request.pipeline = "other"; }, "\"other\" is not configured"},
      {[](ChannelRequest& request) { request.format = MediaFormat{9}; }, "format=9"},
      {[](ChannelRequest& request) { request.languages.assign(2, "es"); }, "listed twice"},
      {[](ChannelRequest& request) { request.languages.assign(17, "es"); }, "language_count=17"},
      {[](ChannelRequest& request) { request.rates = {}; }, "neither a video nor an audio rate"},
      {[](ChannelRequest& request) { request.rates.audio.unit_interval = -1us; },
       "audio unit_interval_us=-1"},
      {[](ChannelRequest& request) { request.rates.video.kbps = 999'999; }, "video kbps=999999"},
      {[](ChannelRequest& request) { request.playout_delay = 1h; }, "playout_delay_ms=3600000"}};
  for (const auto& [edit, expected] : cases) {
    ChannelRequest request = make_request("news");
    edit(request);
    EXPECT_THAT([&] { expand_request(request, {make_synthetic_pipeline()}, 1s); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(expected)));
  }
}

TEST(PipelineTest, InvalidPipelineNamesItsStage) {
  const std::pair<void (*)(PipelineConfig&), const char*> cases[] = {
      {[](PipelineConfig& pipeline) { pipeline.stages[1].input = "translate"; },
       "not an earlier audio stage"},
      {[](PipelineConfig& pipeline) { pipeline.stages[1].input = "video"; }, "not an earlier audio stage"},
      {[](PipelineConfig& pipeline) { pipeline.stages[1].is_per_language = true; }, "must run per language"},
      {[](PipelineConfig& pipeline) { pipeline.stages[2].name = "denoise"; }, "defined twice"},
      {[](PipelineConfig& pipeline) { pipeline.stages[0].source = Source::audio; }, "video_stage_count=0"},
      {[](PipelineConfig& pipeline) { pipeline.stages[3].config.kind = ""; }, "\"translate\" has no kind"},
      {[](PipelineConfig& pipeline) { pipeline.audio_output = "video"; }, "audio_output \"video\""}};
  for (const auto& [edit, expected] : cases) {
    PipelineConfig pipeline = make_synthetic_pipeline();
    edit(pipeline);
    EXPECT_THAT([&] { validate_pipeline(pipeline); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(expected)));
  }
}

}  // namespace
}  // namespace tracksplit
