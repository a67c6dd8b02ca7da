#include "roles/coordinator/pipelines/pipeline_catalog.h"

#include <ranges>

#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/stage_check.h"
#include "roles/coordinator/channels/stage_parameters.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/shows/show.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t max_pipeline_count = 256;
constexpr size_t max_text_size = size_t{192} << 10;
/// Each of them starts each of the pipeline's programs.
constexpr size_t max_checking_node_count = 16;

std::string make_key(const std::string& name) { return std::string(pipeline_key_prefix) + name; }

auto list_records(const IntentStore& intents, std::string_view prefix) {
  const IntentStore::Records& records = intents.get_records();
  return std::ranges::subrange(records.lower_bound(prefix),
                               records.lower_bound(std::string(prefix) + '\x7f'));
}

StageTrials::Trial make_trial(const PipelineConfig& pipeline) {
  StageTrials::Trial trial{.max_node_count = max_checking_node_count, .needs_processor = true};
  for (const PipelineStage& stage : pipeline.stages) {
    check_stage_position(stage.name, stage.config,
                         {stage.source, !stage.input.empty(), is_analyser(pipeline, stage)});
    for (TrackConfig& track : list_trial_tracks(pipeline, stage)) {
      trial.checks.push_back({.format = pipeline.format,
                              .track = std::move(track),
                              .runs_program = can_run_without_units(stage)});
    }
  }
  return trial;
}

}  // namespace

PipelineCatalog::PipelineCatalog(ClusterState& state, StageTrials& trials,
                                 std::function<Duration()> get_unix_time)
    : state_(state), trials_(trials), get_unix_time_(std::move(get_unix_time)) {
  load_pipelines();
}

void PipelineCatalog::load_pipelines() {
  std::vector<PipelineConfig> pipelines = configured_pipelines_;
  for (const auto& [key, record] : list_records(state_.get_intents(), pipeline_key_prefix)) {
    if (!record.value) continue;
    const std::string name = key.substr(pipeline_key_prefix.size());
    const auto configured = std::ranges::find(pipelines, name, &PipelineConfig::name);
    try {
      PipelineConfig pipeline = state_.get_policy().parse_pipeline(*record.value);
      require_condition(configured == pipelines.end() || configured->format == pipeline.format,
                        "the configured one has another format");
      (configured != pipelines.end() ? *configured : pipelines.emplace_back()) = std::move(pipeline);
    } catch (const std::invalid_argument& error) {
      state_.record_event(fmt::format("the stored pipeline {:?} is ignored: {}", name, error.what()));
    }
  }
  state_.set_pipelines(std::move(pipelines));
}

void PipelineCatalog::put_pipeline(const std::string& name, const std::string& text,
                                   const ReplyHandler& on_reply) {
  require_condition(text.size() <= max_text_size, "the pipeline has size={}, above max_size={}", text.size(),
                    max_text_size);
  const PipelineConfig pipeline = state_.get_policy().parse_pipeline(text);
  require_condition(pipeline.name == name, "the pipeline is named {:?}, not {:?}", pipeline.name, name);
  check_replacement(name, &pipeline);
  trials_.start_trial(make_trial(pipeline), [=, this](const AdminReply& result) {
    on_reply(result.outcome == AdminOutcome::ok ? store_pipeline(pipeline, text) : result);
  });
}

AdminReply PipelineCatalog::store_pipeline(const PipelineConfig& pipeline, const std::string& text) {
  const std::vector<PipelineConfig>& pipelines = state_.get_policy().pipelines;
  if ((pipelines.size() >= max_pipeline_count && find_pipeline(pipelines, pipeline.name) == nullptr) ||
      !state_.get_intents().has_capacity(make_key(pipeline.name), text.size())) {
    return {AdminOutcome::capacity_exhausted,
            fmt::format("the cluster has max_pipeline_count={}, or its store is full", max_pipeline_count)};
  }
  try {
    // A show may have changed during the trial.
    check_replacement(pipeline.name, &pipeline);
  } catch (const std::invalid_argument& error) {
    return {AdminOutcome::invalid_request, error.what()};
  }
  state_.get_intents().write_value(make_key(pipeline.name), text, get_unix_time_());
  state_.record_event(fmt::format("pipeline {:?} is stored", pipeline.name));
  load_pipelines();
  return {};
}

AdminReply PipelineCatalog::remove_pipeline(const std::string& name) {
  if (state_.get_intents().find_value(make_key(name)) == nullptr)
    return {AdminOutcome::not_found, fmt::format("no stored pipeline is named {:?}", name)};
  check_replacement(name, find_pipeline(configured_pipelines_, name));
  state_.get_intents().write_value(make_key(name), std::nullopt, get_unix_time_());
  const std::string message = fmt::format("the stored pipeline {:?} is deleted", name);
  state_.record_event(message);
  load_pipelines();
  return {AdminOutcome::ok, message};
}

void PipelineCatalog::check_replacement(const std::string& name, const PipelineConfig* replacement) const {
  if (const PipelineConfig* configured = find_pipeline(configured_pipelines_, name)) {
    require_condition(configured->format == replacement->format,
                      "pipeline {:?} must keep the format that the configuration gives it", name);
    // Publishers that name no pipeline rely on it.
    require_condition(!blurs_faces(*configured) || blurs_faces(*replacement),
                      "the configured pipeline {:?} blurs faces, so one without the blur needs another name",
                      name);
  }
  const std::string quoted_name = json(name).dump();
  for (const auto& [key, record] : list_records(state_.get_intents(), show_key_prefix)) {
    if (!record.value || record.value->find(quoted_name) == std::string::npos) continue;
    const Show show = decode_show(record);
    if (show.settings.pipeline != name) continue;
    try {
      require_condition(replacement != nullptr, "it uses the pipeline");
      check_parameters_apply(show, *replacement);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(
          fmt::format("show {:?} could not start: {}", key.substr(show_key_prefix.size()), error.what()));
    }
  }
}

json PipelineCatalog::describe_pipeline(const PipelineConfig& pipeline) const {
  const ClusterPolicy& policy = state_.get_policy();
  const IntentRecord* record = state_.get_intents().find_value(make_key(pipeline.name));
  const bool is_real = pipeline.format == MediaFormat::h264_aac;
  const std::string& first_name =
      std::ranges::find(policy.pipelines, pipeline.format, &PipelineConfig::format)->name;
  json document{
      {"name", pipeline.name},
      {"format", is_real ? "h264_aac" : "synthetic"},
      {"languages", pipeline.languages},
      {"is_default", pipeline.name == (is_real ? policy.publish_pipeline.value_or(first_name) : first_name)},
      {"is_stored", record != nullptr},
      {"stages", json::array()}};
  if (record != nullptr) document["toml"] = *record->value;
  for (const PipelineStage& stage : pipeline.stages) {
    document["stages"].push_back({{"name", stage.name},
                                  {"kind", stage.config.kind},
                                  {"source", stage.source == Source::video ? "video" : "audio"},
                                  {"input", stage.input},
                                  {"per_language", stage.is_per_language},
                                  {"cpu_us", stage.config.cpu_per_unit.count()},
                                  {"cpu_per_megapixel_us", stage.cpu_per_megapixel.count()},
                                  {"max_latency_ms", stage.config.max_latency / 1ms},
                                  {"parameters", parse_stage_parameters(stage.config)}});
  }
  return document;
}

}  // namespace tracksplit
