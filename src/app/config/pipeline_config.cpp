#include "app/config/pipeline_config.h"

#include <algorithm>
#include "adapters/stage/media_stage_configs.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

constexpr Duration max_stage_time = 60s;

/// Reads the name of an enumerator; `names` are in the order of their values.
template <class Enum>
void read_enum(const ConfigTable& table, std::string_view key, Enum& value,
               const std::array<std::string, 2>& names) {
  std::string name;
  if (!table.read(key, name)) return;
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) table.reject_key(key, "expected \"" + names[0] + "\" or \"" + names[1] + '"');
  value = static_cast<Enum>(found - names.begin());
}

StageConfig read_synthetic_stage(const ConfigTable& table, Source source) {
  SyntheticWork work = source == Source::video ? default_video_work : default_audio_work;
  read_synthetic_work(table, source, work);
  return make_synthetic_stage_config(work);
}

/// Decoding is declared apart from the stage's own work, because every lane decodes every frame.
void read_analyser_costs(const ConfigTable& table, PipelineStage& stage) {
  table.read("decode_cpu_us", stage.config.decode_cpu_per_unit, 0us, max_stage_time);
  table.read("decode_cpu_per_megapixel_us", stage.decode_cpu_per_megapixel, 0us, max_stage_time);
  stage.config.cpu_per_unit += stage.config.decode_cpu_per_unit;
  stage.cpu_per_megapixel += stage.decode_cpu_per_megapixel;
  stage.thread_count = 1;
  table.read("thread_count", stage.thread_count, 1, 1024);
}

PipelineStage read_stage(const ConfigTable& table) {
  PipelineStage stage;
  if (!table.read("name", stage.name)) table.reject_key("name", "is required");
  read_enum(table, "source", stage.source, {"video", "audio"});
  table.read("input", stage.input);
  table.read("per_language", stage.is_per_language);
  table.read("supported_languages", stage.supported_languages);
  if (!table.read("kind", stage.config.kind)) table.reject_key("kind", "is required");
  if (stage.config.kind == synthetic_stage_kind) {
    stage.config = read_synthetic_stage(table.get_table("work"), stage.source);
  } else {
    if (!table.read("cpu_us", stage.config.cpu_per_unit, 0us, max_stage_time))
      table.reject_key("cpu_us", "is required");
    if (!table.read("max_latency_ms", stage.config.max_latency, 1ms, max_stage_time))
      table.reject_key("max_latency_ms", "is required");
    table.read("max_replay_ms", stage.config.max_replay_time, 0us, max_stage_time);
    table.read("cpu_per_megapixel_us", stage.cpu_per_megapixel, 0us, max_stage_time);
    table.read("max_megapixels_per_second", stage.max_megapixels_per_second);
    if (stage.source == Source::video) read_analyser_costs(table, stage);
    table.read_json("parameters", stage.config.parameters);
    stage.is_checked_at_start = is_bundled_program(stage.config) && !stage.config.parameters.empty();
    table.read("check_at_start", stage.is_checked_at_start);
    // Raw video is withheld unless the configuration says that it may be shown.
    stage.config.privacy = stage.source == Source::video;
  }
  table.read("min_lanes", stage.config.min_lane_count, 1, max_lane_count);
  table.read("privacy", stage.config.privacy);
  return stage;
}

PipelineConfig read_pipeline(const ConfigTable& table) {
  PipelineConfig pipeline;
  if (!table.read("name", pipeline.name)) table.reject_key("name", "is required");
  read_enum(table, "format", pipeline.format, {"synthetic", "h264_aac"});
  table.read("audio_output", pipeline.audio_output);
  table.read("caption_output", pipeline.caption_output);
  table.read("subtitle_output", pipeline.subtitle_output);
  for (const ConfigTable& stage : table.get_tables("stages")) pipeline.stages.push_back(read_stage(stage));
  add_default_original_output(pipeline);
  table.read("original_output", pipeline.original_output);
  table.read("source_language", pipeline.source_language);
  if (!table.read("languages", pipeline.languages)) set_default_languages(pipeline);
  table.reject_unknown_keys();
  try {
    validate_pipeline(pipeline);
  } catch (const std::invalid_argument& error) {
    table.reject_key("", error.what());
  }
  return pipeline;
}

PipelineConfig read_synthetic_pipeline(const ConfigTable& work) {
  PipelineConfig pipeline = make_synthetic_pipeline(
      {.video = read_synthetic_stage(work.get_table("video"), Source::video),
       .denoise = read_synthetic_stage(work.get_table("denoise"), Source::audio),
       .captions = read_synthetic_stage(work.get_table("captions"), Source::audio),
       .translate = read_synthetic_stage(work.get_table("translate"), Source::audio)});
  if (bool has_original = false; work.read("original_output", has_original) && has_original)
    pipeline.original_output = "denoise";
  return pipeline;
}

}  // namespace

void read_synthetic_work(const ConfigTable& table, Source source, SyntheticWork& work) {
  table.read("seed", work.seed);
  table.read("cpu_us", work.cpu, 0us, max_stage_time);
  table.read("delay_ms", work.delay, 0us, max_stage_time);
  table.read("jitter_ms", work.jitter, 0us, max_stage_time);
  table.read("burst_delay_ms", work.burst_delay, 0us, max_stage_time);
  table.read("burst_duration_ms", work.burst_duration);
  table.read("burst_mean_interval_s", work.burst_mean_interval);
  table.read("sentence_duration_ms", work.sentence_duration, 0us, max_stage_time);
  table.read("sentence_interval_ms", work.sentence_interval);
  if (source == Source::audio) table.read("sentence_latency_ms", work.sentence_latency, 0us, max_stage_time);
  table.read("startup_ms", work.startup, 0us, max_stage_time);
  if (source != Source::video) return;
  table.read("decode_cpu_us", work.decode_cpu, 0us, max_stage_time);
  table.read("lower_renditions", work.has_lower_renditions);
}

std::vector<PipelineConfig> read_pipelines(const ConfigTable& root) {
  std::vector<PipelineConfig> pipelines;
  const auto add_pipeline = [&](PipelineConfig pipeline) {
    if (std::ranges::count(pipelines, pipeline.name, &PipelineConfig::name) != 0) return false;
    pipelines.push_back(std::move(pipeline));
    return true;
  };
  for (const ConfigTable& table : root.get_tables("pipelines")) {
    if (!add_pipeline(read_pipeline(table))) table.reject_key("name", "an earlier pipeline has this name");
  }
  add_pipeline(read_synthetic_pipeline(root.get_table("work")));
  add_pipeline(make_media_pipeline());
  add_pipeline(make_dubbed_pipeline());
  const ConfigTable cluster = root.get_table("cluster");
  if (std::string name; cluster.read("default_pipeline", name)) {
    const auto pipeline = std::ranges::find(pipelines, name, &PipelineConfig::name);
    if (pipeline == pipelines.end()) cluster.reject_key("default_pipeline", "no pipeline has this name");
    std::rotate(pipelines.begin(), pipeline, pipeline + 1);
  }
  return pipelines;
}

PipelineConfig parse_pipeline(const std::string& text, const std::string& source_name) {
  try {
    const ConfigTable root = ConfigTable::parse_text(text, source_name);
    const std::vector<ConfigTable> tables = root.get_tables("pipelines");
    if (tables.size() != 1) root.reject_key("pipelines", "expected exactly one [[pipelines]] table");
    PipelineConfig pipeline = read_pipeline(tables.front());
    root.reject_unknown_keys();
    return pipeline;
  } catch (const ConfigError& error) {
    throw std::invalid_argument(error.what());
  }
}

}  // namespace tracksplit
