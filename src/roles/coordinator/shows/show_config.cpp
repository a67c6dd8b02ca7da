#include "roles/coordinator/shows/show_config.h"

#include "adapters/stage/media_stage_configs.h"
#include "base/core/channel_settings.h"
#include "roles/coordinator/channels/stage_parameters.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/coordinator/shows/show.h"

namespace tracksplit {
namespace {

using nlohmann::json;

json compute_stage_parameters(const Show& show, const std::string& name, const StageConfig& configured) {
  json parameters = parse_stage_parameters(configured);
  if (show.parameters.contains(name)) parameters.merge_patch(show.parameters[name]);
  if (const char* field = find_parameter_field(configured.kind)) {
    const json& value = field == std::string_view("blur") ? show.blur : show.glossary;
    if (!value.is_null()) parameters[field] = value;
  }
  return parameters;
}

void set_stage_parameters(const ClusterState& state, const Show& show, ChannelConfig& config) {
  for (StageChange& stage : list_stage_changes(state, show, config)) {
    // They count as the first change, which a later incarnation of the broadcast inherits.
    const ParameterChange change{1, find_stage_tracks(config, stage.stage), std::move(stage.parameters)};
    check_parameters_size(config, change);
    for (const TrackIndex index : change.tracks) change.apply_to(config.tracks[index].stage);
    config.parameter_change.version = change.version;
  }
}

}  // namespace

void check_parameters_apply(const Show& show, const PipelineConfig& pipeline) {
  for (const auto& [name, parameters] : show.parameters.items()) {
    const PipelineStage* stage = find_stage(pipeline, name);
    require_condition(stage != nullptr, R"("parameters": pipeline {:?} has no stage {:?})", pipeline.name,
                      name.substr(0, max_identifier_size));
    if (const char* field = find_parameter_field(stage->config.kind)) {
      require_condition(!parameters.contains(field),
                        R"("parameters": set "{}" as a field of the show, not of stage {:?})", field, name);
    }
  }
  for (const auto& [field, value] :
       {std::pair<std::string_view, const json*>("blur", &show.blur), {"glossary", &show.glossary}}) {
    const auto has_field = [field = field](const PipelineStage& stage) {
      const char* stage_field = find_parameter_field(stage.config.kind);
      return stage_field != nullptr && stage_field == field;
    };
    require_condition(value->is_null() || std::ranges::any_of(pipeline.stages, has_field),
                      "{:?}: pipeline {:?} has no stage that reads it", field, pipeline.name);
  }
}

const char* find_parameter_field(std::string_view kind) {
  if (kind == get_face_blur_config().kind || kind == "render") return "blur";
  const bool has_glossary =
      kind == get_translate_config().kind || kind == transcribe_stage_kind || kind == http_speech_stage_kind;
  return has_glossary ? "glossary" : nullptr;
}

ChannelRequest apply_show_settings(const ClusterState& state, ChannelRequest request) {
  const ChannelEntry* latest = state.get_view().find_channel_by_name(request.name);
  ChannelSettings settings;
  if (latest != nullptr && latest->is_broadcast_running() && latest->config) {
    if (latest->config->show_version == 0) return request;
    settings = get_effective_settings(*latest->config);
  } else if (const std::optional<Show> show = find_show(state.get_intents(), request.name)) {
    settings = show->settings;
    if (settings.languages.empty() && (request.pipeline.empty() || request.pipeline == settings.pipeline))
      settings.languages = request.languages;
  } else {
    return request;
  }
  settings.playout_delay = std::max(settings.playout_delay, request.playout_delay);
  set_requested_settings(request, settings);
  return request;
}

void apply_show_parameters(const ClusterState& state, ChannelConfig& config) {
  const std::optional<Show> show = find_show(state.get_intents(), config.request.name);
  if (!show) return;
  // The pipeline may have been edited since the show was stored.
  check_parameters_apply(
      *show, *find_pipeline(state.get_policy().pipelines, get_effective_settings(config).pipeline));
  set_stage_parameters(state, *show, config);
  config.show_version = show->version;
  if (!show->exports.recording) return;
  config.recording_store = show->exports.recording->destination;
  // What is not yet recorded outlives the rings from which a takeover replays.
  config.payload_copy_count = max_payload_copy_count;
  const ClusterPolicy& policy = state.get_policy();
  config.retention += std::max(policy.exports.max_backlog - policy.retention, 0us);
}

int16_t get_show_priority(const ClusterState& state, const std::string& name) {
  const std::optional<Show> show = find_show(state.get_intents(), name);
  return show ? show->priority : int16_t{0};
}

void complete_show(const ClusterState& state, const std::string& name, Show& show) {
  const ClusterPolicy& policy = state.get_policy();
  if (show.settings.pipeline.empty())
    show.settings.pipeline = policy.publish_pipeline.value_or(make_media_pipeline().name);
  require_condition(!show.settings.pipeline.empty(),
                    "the show has no pipeline, and the cluster has no security.publish_pipeline");
  const PipelineConfig* pipeline = find_pipeline(state.get_policy().pipelines, show.settings.pipeline);
  // The lowest rates that an encoder is likely to have. Admission checks the real ones.
  ChannelRequest request{.name = name,
                         .format = pipeline != nullptr ? pipeline->format : MediaFormat::h264_aac,
                         .rates = {.video = {1s, 100}, .audio = {20ms, 16}},
                         .picture_size = PictureSize{320, 180}};
  set_requested_settings(request, show.settings);
  ChannelConfig config = expand_request(request, policy.pipelines, policy.retention);
  check_parameters_apply(show, *pipeline);
  require_condition(show.exports.count_exports() == 0 || request.format == MediaFormat::h264_aac,
                    "pipeline {:?} is synthetic, so it cannot be recorded or pushed", pipeline->name);
  complete_export_settings(show.exports, policy.exports, show.settings.languages);
  set_stage_parameters(state, show, config);
}

std::vector<StageChange> list_stage_changes(const ClusterState& state, const Show& show,
                                            const ChannelConfig& config) {
  const PipelineConfig* pipeline =
      find_pipeline(state.get_policy().pipelines, get_effective_settings(config).pipeline);
  std::vector<StageChange> changes;
  std::set<std::string> names;
  for (const TrackConfig& track : config.tracks) {
    const std::string name = track.name.substr(0, track.name.find_first_of({'.', lane_separator}));
    if (!names.insert(name).second) continue;
    const std::vector<TrackIndex> tracks = find_stage_tracks(config, name);
    if (tracks.empty()) continue;
    const StageConfig& current = config.tracks[tracks.front()].stage;
    // The pipeline may have lost the stage since the broadcast started.
    const PipelineStage* stage = pipeline != nullptr ? find_stage(*pipeline, name) : nullptr;
    const json parameters = compute_stage_parameters(
        show, name, stage != nullptr && stage->config.kind == current.kind ? stage->config : current);
    if (parameters != parse_stage_parameters(current)) changes.push_back({name, parameters.dump()});
  }
  return changes;
}

std::vector<CheckStage> list_stage_checks(const ClusterState& state, const Show& show, const Show* stored) {
  const PipelineConfig& pipeline = *find_pipeline(state.get_policy().pipelines, show.settings.pipeline);
  const bool has_same_pipeline = stored != nullptr && stored->settings.pipeline == pipeline.name;
  std::vector<CheckStage> checks;
  for (PipelineStage stage : pipeline.stages) {
    if (!can_run_without_units(stage) && stage.config.kind != synthetic_stage_kind) continue;
    const json parameters = compute_stage_parameters(show, stage.name, stage.config);
    if (parameters == parse_stage_parameters(stage.config) ||
        (has_same_pipeline && parameters == compute_stage_parameters(*stored, stage.name, stage.config)))
      continue;
    stage.config.parameters = parameters.dump();
    checks.push_back({.format = pipeline.format,
                      .track = list_trial_tracks(pipeline, stage).front(),
                      .runs_program = true});
  }
  return checks;
}

}  // namespace tracksplit
