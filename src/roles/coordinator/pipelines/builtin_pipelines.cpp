#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include <algorithm>
#include <nlohmann/json.hpp>
#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_work.h"

namespace tracksplit {

PipelineConfig make_synthetic_pipeline(const DefaultStages& stages) {
  return {
      .name = "synthetic",
      .format = MediaFormat::synthetic,
      .stages = {
          {.name = "video", .source = Source::video, .config = stages.video},
          {.name = "denoise", .config = stages.denoise},
          {.name = "captions", .input = "denoise", .config = stages.captions},
          {.name = "translate", .input = "denoise", .is_per_language = true, .config = stages.translate}}};
}

PipelineConfig make_synthetic_pipeline() {
  const StageConfig audio = make_synthetic_stage_config(default_audio_work);
  return make_synthetic_pipeline({make_synthetic_stage_config(default_video_work), audio, audio, audio});
}

std::vector<std::string> list_bundled_languages() { return {"es", "fr", "pt", "it"}; }

PipelineConfig make_media_pipeline() {
  PipelineConfig pipeline{
      .name = "media",
      .format = MediaFormat::h264_aac,
      .languages = list_bundled_languages(),
      .stages = {{.name = "video",
                  .source = Source::video,
                  .config = get_face_blur_config(),
                  .cpu_per_megapixel = face_blur_cpu_per_megapixel,
                  .max_megapixels_per_second = face_blur_max_megapixels_per_second},
                 {.name = "denoise", .config = get_denoise_config()},
                 {.name = "transcribe", .config = get_transcribe_config()},
                 {.name = "captions", .input = "transcribe", .config = get_captions_config()},
                 {.name = "translate",
                  .input = "transcribe",
                  .is_per_language = true,
                  .config = get_translate_config(),
                  .supported_languages = list_bundled_languages()},
                 {.name = "subtitles",
                  .input = "translate",
                  .is_per_language = true,
                  .config = get_captions_config(),
                  .supported_languages = list_bundled_languages()}}};
  pipeline.subtitle_output = "subtitles";
  pipeline.original_output = "denoise";
  pipeline.source_language = "en";
  return pipeline;
}

PipelineConfig make_dubbed_pipeline() {
  PipelineConfig pipeline = make_media_pipeline();
  pipeline.name = "dubbed";
  StageConfig& translator =
      std::ranges::find(pipeline.stages, pipeline.audio_output, &PipelineStage::name)->config;
  // The recognizer ends an utterance after 8 s.
  translator.max_latency = 10s;
  translator.max_replay_time = 1s;
  return pipeline;
}

void add_default_original_output(PipelineConfig& pipeline) {
  const PipelineStage* translator = find_stage(pipeline, pipeline.audio_output);
  if (translator == nullptr || translator->config.kind != get_translate_config().kind ||
      translator->config.privacy)
    return;
  const PipelineStage* original = find_stage(pipeline, get_untranslated_input(pipeline, *translator));
  pipeline.source_language = "en";
  // A recognizer passes its audio on unchanged, so only a private stage before it protects that audio.
  const PipelineStage* recognizer = find_stage(pipeline, translator->input);
  if (recognizer == nullptr || recognizer->config.privacy ||
      (original == recognizer && is_private(pipeline, *recognizer)))
    return;
  if (original == nullptr) original = recognizer;
  if (!original->is_per_language) pipeline.original_output = original->name;
}

void set_default_languages(PipelineConfig& pipeline) {
  const PipelineStage* output = find_stage(pipeline, pipeline.audio_output);
  if (pipeline.format != MediaFormat::h264_aac || output == nullptr) return;
  if (!output->supported_languages.empty()) {
    pipeline.languages = output->supported_languages;
  } else if (output->config.kind == get_translate_config().kind) {
    pipeline.languages = list_bundled_languages();
  } else if (!output->is_per_language) {
    pipeline.languages = {pipeline.source_language.empty() ? std::string(original_language)
                                                           : pipeline.source_language};
  }
}

bool blurs_faces(const PipelineConfig& pipeline) {
  const auto has_kind = [&](std::string_view kind) {
    return std::ranges::any_of(pipeline.stages, [&](const PipelineStage& stage) {
      const auto parameters = nlohmann::json::parse(stage.config.parameters, nullptr, false);
      const bool has_exception = parameters.contains("blur") && parameters["blur"] != "all";
      return stage.source == Source::video && stage.config.kind == kind && !has_exception;
    });
  };
  // One private stage makes its whole chain private.
  const bool is_private = std::ranges::any_of(pipeline.stages, [](const PipelineStage& stage) {
    return stage.source == Source::video && stage.config.privacy;
  });
  return is_private &&
         (has_kind(get_face_blur_config().kind) || (has_kind("detect_faces") && has_kind("render")));
}

bool lacks_video_privacy(const std::vector<PipelineConfig>& pipelines, const std::string& name,
                         const std::string& required_name) {
  const auto pipeline = std::ranges::find(pipelines, name, &PipelineConfig::name);
  const auto required = std::ranges::find(pipelines, required_name, &PipelineConfig::name);
  if (pipeline == pipelines.end()) return true;
  if (required == pipelines.end() || blurs_faces(*required)) return !blurs_faces(*pipeline);
  // The parameters of a user's stage select its program.
  return std::ranges::any_of(required->stages, [&](const PipelineStage& expected) {
    return expected.source == Source::video && is_private(*required, expected) &&
           std::ranges::none_of(pipeline->stages, [&](const PipelineStage& stage) {
             return stage.source == Source::video && stage.config.kind == expected.config.kind &&
                    stage.config.parameters == expected.config.parameters;
           });
  });
}

}  // namespace tracksplit
