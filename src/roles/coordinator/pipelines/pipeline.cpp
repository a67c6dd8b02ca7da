#include "roles/coordinator/pipelines/pipeline.h"
#include <algorithm>
#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_work.h"

namespace tracksplit {

const PipelineConfig* find_pipeline(const std::vector<PipelineConfig>& pipelines, const std::string& name) {
  const auto found = std::ranges::find(pipelines, name, &PipelineConfig::name);
  return found == pipelines.end() ? nullptr : &*found;
}

const PipelineStage* find_stage(const PipelineConfig& pipeline, const std::string& name) {
  const auto found = std::ranges::find(pipeline.stages, name, &PipelineStage::name);
  return found == pipeline.stages.end() ? nullptr : &*found;
}

bool is_analyser(const PipelineConfig& pipeline, const PipelineStage& stage) {
  return stage.source == Source::video &&
         std::ranges::count(pipeline.stages, stage.name, &PipelineStage::input) != 0;
}

bool reads_transcribe_stage(const PipelineConfig& pipeline, const PipelineStage& stage) {
  const PipelineStage* input = find_stage(pipeline, stage.input);
  return input != nullptr && input->config.kind == transcribe_stage_kind;
}

bool has_sentence_input(const PipelineConfig& pipeline, const PipelineStage& stage) {
  const PipelineStage* input = find_stage(pipeline, stage.input);
  if (input == nullptr) return false;
  const std::string& kind = input->config.kind;
  return kind == transcribe_stage_kind || kind == http_speech_stage_kind ||
         kind == get_translate_config().kind ||
         !(is_bundled_program(input->config) || kind == untranslated_stage_kind ||
           kind == synthetic_stage_kind);
}

// Untranslated audio needs no transcript, so a failure of that stage must not delay it.
const std::string& get_untranslated_input(const PipelineConfig& pipeline, const PipelineStage& stage) {
  if (!reads_transcribe_stage(pipeline, stage)) return stage.input;
  const std::string& input = find_stage(pipeline, stage.input)->input;
  // In place of the raw source it takes the original output, if that is an earlier stage.
  const PipelineStage* original = find_stage(pipeline, pipeline.original_output);
  return input.empty() && original != nullptr && original < &stage ? original->name : input;
}

bool supports_language(const PipelineStage& stage, const std::string& language) {
  return stage.supported_languages.empty() || std::ranges::count(stage.supported_languages, language) != 0;
}

bool is_private(const PipelineConfig& pipeline, const PipelineStage& stage) {
  const PipelineStage* input = find_stage(pipeline, stage.input);
  return stage.config.privacy || (input != nullptr && is_private(pipeline, *input));
}

bool has_track(const PipelineConfig& pipeline, const PipelineStage& stage, const std::string& language) {
  const bool is_supported = supports_language(stage, language);
  const PipelineStage* input =
      find_stage(pipeline, is_supported ? stage.input : get_untranslated_input(pipeline, stage));
  if (input != nullptr && !has_track(pipeline, *input, language)) return false;
  if (stage.name == pipeline.subtitle_output)
    return is_supported && (input == nullptr || supports_language(*input, language));
  if (is_supported) return true;
  if (language != pipeline.source_language || stage.name == pipeline.caption_output || stage.config.privacy)
    return false;
  // Viewers get the original output anyway.
  return !is_private(pipeline, stage) || (input != nullptr && input->name == pipeline.original_output);
}

bool can_run_without_units(const PipelineStage& stage) {
  return stage.is_checked_at_start || is_bundled_program(stage.config);
}

std::vector<TrackConfig> list_trial_tracks(const PipelineConfig& pipeline, const PipelineStage& stage) {
  const TrackConfig track{.name = stage.name, .source = stage.source, .stage = stage.config};
  if (!stage.is_per_language) return {track};
  std::vector<TrackConfig> tracks;
  for (const std::string& language :
       stage.supported_languages.empty() ? pipeline.languages : stage.supported_languages)
    tracks.emplace_back(track).name += '.' + language;
  return tracks;
}

}  // namespace tracksplit
