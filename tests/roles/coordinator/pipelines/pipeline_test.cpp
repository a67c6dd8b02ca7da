#include <gmock/gmock.h>

#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/pipelines/request_expansion.h"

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

TEST(PipelineTest, ParametersThatOneEtcdValueCannotHoldAreRefused) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  for (PipelineStage& stage : pipeline.stages) stage.config.parameters += std::string(40'000, ' ');
  EXPECT_THAT([&] { expand_request(make_request("news"), {pipeline}, 30s); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("above max_size=262144")));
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

ChannelConfig expand_media_request(const std::string& pipeline, int frame_rate) {
  PipelineConfig media = make_media_pipeline();
  media.stages[0].config.cpu_per_unit = 996us;
  media.stages[0].cpu_per_megapixel = 10ms;
  ChannelRequest request = make_request("news");
  request.pipeline = pipeline;
  request.finish_decoding();
  request.format = MediaFormat::h264_aac;
  request.rates.video.unit_interval = Duration(1s) / frame_rate;
  return expand_request(request, {media}, 30s);
}

TEST(PipelineTest, VideoCostFollowsPictureSizeAndFrameRate) {
  const std::tuple<const char*, int, double> cases[] = {
      {"@1000x500", 25, 0.15}, {"media@1000x500", 50, 0.3}, {"@2000x1000", 50, 1.05}, {"", 25, 0.2554}};
  for (const auto& [pipeline, frame_rate, expected_cores] : cases) {
    EXPECT_NEAR(expand_media_request(pipeline, frame_rate).tracks[0].cost_microcores, expected_cores * 1e6,
                100)
        << pipeline;
  }
}

TEST(PipelineTest, VideoBeyondRealTimeOrWithAMalformedSizeIsRefused) {
  EXPECT_NO_THROW(expand_media_request("@1920x1080", 60));
  EXPECT_THAT(
      [] { expand_media_request("@3840x2160", 30); },
      ThrowsMessage<std::invalid_argument>(HasSubstr("picture_size=3840x2160 at frame_rate=30 is 249")));
  for (const char* pipeline : {"@", "@1280", "@0x720", "@1280x", "@1280x720p", "@70000x1", "@-1x5"}) {
    EXPECT_THROW(expand_media_request(pipeline, 30), std::invalid_argument) << pipeline;
  }
  ChannelRequest request = make_request("news");
  request.picture_size = {0, 720};
  EXPECT_THAT([&] { expand_request(request, {}, 30s); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("picture_size=0x720 is empty")));
}

TEST(PipelineTest, OnlyCaptionsAndTranslatedLanguagesDependOnTheTranscript) {
  const ChannelConfig config = expand_media_request("", 30);
  const auto get_input_name = [&](TrackIndex track) {
    return config.tracks.at(config.tracks.at(track).input.value()).name;
  };
  EXPECT_EQ(std::ranges::find(config.tracks, "transcribe", &TrackConfig::name)->input, std::nullopt);
  EXPECT_EQ(config.tracks.at(config.outputs.at(0).audio_track).input, std::nullopt);
  EXPECT_EQ(get_input_name(config.outputs.at(0).caption_track.value()), "transcribe");
  std::vector<std::string> languages;
  for (const OutputConfig& output : std::span(config.outputs).subspan(1)) {
    languages.push_back(output.language);
    EXPECT_EQ(config.tracks.at(output.audio_track).stage.kind, "translate");
    EXPECT_EQ(get_input_name(output.audio_track), "transcribe");
    EXPECT_EQ(get_input_name(output.caption_track.value()), "translate." + output.language);
  }
  EXPECT_THAT(languages, testing::ElementsAre("es", "fr", "pt", "it"));
}

TEST(PipelineTest, NoOutputHasTheNameOfALanguageThatItIsNotIn) {
  ChannelRequest request = make_request("news");
  request.format = MediaFormat::h264_aac;
  request.languages = {"es", "de", "en", "ja"};
  const ChannelConfig config = expand_request(request, {make_media_pipeline()}, 30s);
  ASSERT_THAT(config.outputs, testing::ElementsAre(testing::Field(&OutputConfig::language, "original"),
                                                   testing::Field(&OutputConfig::language, "es"),
                                                   testing::Field(&OutputConfig::language, "en")));
  const TrackConfig& english = config.tracks.at(config.outputs[2].audio_track);
  EXPECT_EQ(english.stage.kind, "untranslated");
  EXPECT_EQ(config.tracks.at(english.input.value()).name, "denoise");
  request.languages = {"de"};
  EXPECT_THAT([&] { expand_request(request, {make_media_pipeline()}, 30s); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("which offers [es, fr, pt, it]")));
}

TEST(PipelineTest, OnlyTranslatedLanguagesGetASubtitleTrack) {
  PipelineConfig pipeline = make_media_pipeline();
  ChannelRequest request = make_request("news");
  request.format = MediaFormat::h264_aac;
  request.languages = {"en", "es", "de"};
  // Either its own languages or those of its input limit the stage.
  for (const auto& supported_languages : {std::vector<std::string>{"es"}, {}}) {
    pipeline.stages.back().supported_languages = supported_languages;
    validate_pipeline(pipeline);
    const ChannelConfig config = expand_request(request, {pipeline}, 30s);
    std::vector<std::string> names;
    names.reserve(config.outputs.size());
    for (const OutputConfig& output : config.outputs)
      names.push_back(config.tracks.at(*output.caption_track).name);
    EXPECT_THAT(names, testing::ElementsAre("captions", "captions", "subtitles.es"));
    EXPECT_EQ(config.tracks.back().input, config.outputs[2].audio_track);
    EXPECT_EQ(config.tracks.size(), 7);
  }
  pipeline.subtitle_output = "captions";
  EXPECT_THAT([&] { validate_pipeline(pipeline); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("must run per language")));
}

TEST(PipelineTest, OriginalLanguageIsTheFirstOutputOfRealChannels) {
  ChannelRequest request = make_request("news");
  request.format = MediaFormat::h264_aac;
  for (const auto& [languages, output_count] :
       {std::pair(std::vector<std::string>{}, 5), {{"es"}, 2}, {{"es", "original"}, 2}, {{"original"}, 1}}) {
    request.languages = languages;
    const ChannelConfig config = expand_request(request, {make_media_pipeline()}, 30s);
    ASSERT_EQ(config.outputs.size(), output_count);
    EXPECT_EQ(config.outputs[0].language, "original");
    EXPECT_EQ(config.tracks.at(config.outputs[0].audio_track).name, "denoise");
    EXPECT_EQ(config.tracks.at(config.outputs[0].caption_track.value()).name, "captions");
  }
}

TEST(PipelineTest, OriginalOutputGetsCaptionsOfTheSourceLanguage) {
  PipelineConfig pipeline = make_media_pipeline();
  pipeline.stages.pop_back();
  pipeline.subtitle_output = "";
  pipeline.stages.push_back(
      {.name = "listen", .input = "translate", .is_per_language = true, .config = {.kind = "listen"}});
  pipeline.stages.push_back(
      {.name = "subtitles", .input = "listen", .is_per_language = true, .config = {.kind = "subtitles"}});
  pipeline.caption_output = "subtitles";
  ChannelRequest request = make_request("news");
  request.format = MediaFormat::h264_aac;
  const ChannelConfig config = expand_request(request, {pipeline}, 30s);
  std::vector<std::string> chain;
  for (auto track = config.outputs[0].caption_track; track; track = config.tracks[*track].input)
    chain.push_back(config.tracks[*track].name);
  EXPECT_THAT(chain, testing::ElementsAre("subtitles.en", "listen.en", "denoise"));

  pipeline.stages.back().supported_languages = {"es"};
  EXPECT_FALSE(expand_request(request, {pipeline}, 30s).outputs[0].caption_track);
}

TEST(PipelineTest, PrivateChainFromDetectorToRendererBlursFaces) {
  PipelineConfig pipeline{
      .stages = {{.source = Source::video, .config = {.kind = "detect_faces", .privacy = true}},
                 {.source = Source::video, .config = {.kind = "own_renderer"}}}};
  EXPECT_FALSE(blurs_faces(pipeline));
  pipeline.stages[1].config.kind = "render";
  EXPECT_TRUE(blurs_faces(pipeline));
  pipeline.stages[1].config.parameters = R"({"blur":"off"})";
  EXPECT_FALSE(blurs_faces(pipeline));
  pipeline.stages[1].config.parameters = R"({"blur":"all"})";
  EXPECT_TRUE(blurs_faces(pipeline));
  pipeline.stages[0].config.privacy = false;
  EXPECT_FALSE(blurs_faces(pipeline));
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
      {[](PipelineConfig& pipeline) { pipeline.stages[3].config.kind = "translate"; },
       "needs an input of kind \"transcribe\""},
      {[](PipelineConfig& pipeline) { pipeline.stages[1].cpu_per_megapixel = 1ms; }, "cpu_per_megapixel_us"},
      {[](PipelineConfig& pipeline) { pipeline.original_output = "translate"; }, "neither run per language"},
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
