#include "roles/coordinator/pipelines/request_expansion.h"
#include <algorithm>
#include "adapters/stage/media_stage_configs.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/admission/video_cost.h"
#include "roles/coordinator/channels/stage_parameters.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

#include "base/core/output_delay.h"
#include "base/core/reservation.h"
#include "channel/lease/fallback_schedule.h"

namespace tracksplit {
namespace {

constexpr size_t max_channel_name_size = 128;
constexpr Duration max_playout_delay = 30s;

void validate_rates(const ChannelRequest& request) {
  if (const auto cause = describe_invalid_rates(request.rates)) throw std::invalid_argument(*cause);
  require_condition(request.playout_delay >= 0us && request.playout_delay <= max_playout_delay,
                    "playout_delay_ms={} is not within 0 to {}", request.playout_delay / 1ms,
                    max_playout_delay / 1ms);
}

const PipelineConfig& select_pipeline(const std::string& name, MediaFormat format,
                                      const std::vector<PipelineConfig>& pipelines) {
  if (name.empty()) {
    const auto found = std::ranges::find(pipelines, format, &PipelineConfig::format);
    require_condition(found != pipelines.end(), "no pipeline is configured for format={}",
                      to_integer(format));
    return *found;
  }
  validate_name("pipeline name", name, max_identifier_size, "-_");
  const auto found = std::ranges::find(pipelines, name, &PipelineConfig::name);
  require_condition(found != pipelines.end(), "pipeline \"{}\" is not configured", name);
  require_condition(found->format == format, "pipeline \"{}\" takes format={}, not format={}", name,
                    to_integer(found->format), to_integer(format));
  return *found;
}

/// Sets the track at video_track, and appends one lane for each analyser.
void add_video_tracks(ChannelConfig& config, const PipelineConfig& pipeline) {
  const SourceRate& rate = config.request.rates.video;
  std::optional<TrackIndex> analyser;
  size_t lane_count = 0;
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.source != Source::video) continue;
    const VideoCostModel& model = config.video_cost_models.emplace_back(get_cost_model(stage));
    TrackConfig track{.name = stage.name,
                      .stage = scale_to_picture(stage.config, model, config.request),
                      .analyser = analyser};
    track.cost_microcores = compute_cost_microcores(track.stage, rate);
    if (!is_analyser(pipeline, stage)) {
      config.tracks[video_track] = std::move(track);
      continue;
    }
    track.stage.min_lane_count = compute_min_lane_count(track.stage, model, rate);
    lane_count += track.stage.min_lane_count;
    require_condition(
        lane_count <= max_lane_count,
        "stage \"{}\" with cpu_us={} thread_count={} at frame_interval_us={} exceeds the channel's "
        "max_lane_count={}: lower the resolution or the frame rate",
        stage.name, track.stage.cpu_per_unit.count(), stage.thread_count, rate.unit_interval.count(),
        max_lane_count);
    track.lane = Lane{};
    analyser = config.tracks.size();
    config.tracks.push_back(std::move(track));
  }
}

std::string get_track_name(const PipelineStage& stage, const std::string& language) {
  return stage.is_per_language ? stage.name + "." + language : stage.name;
}

/// Empty if `stage` is null or has no track for `language`.
std::optional<TrackIndex> find_track(const ChannelConfig& config, const PipelineStage* stage,
                                     const std::string& language) {
  if (stage == nullptr) return std::nullopt;
  const auto found = std::ranges::find(config.tracks, get_track_name(*stage, language), &TrackConfig::name);
  if (found == config.tracks.end()) return std::nullopt;
  return found - config.tracks.begin();
}

/// Returns the track of `stage` for the original output. A stage that runs per language gets one more track,
/// if it supports the source language.
std::optional<TrackIndex> add_source_language_track(ChannelConfig& config, const PipelineConfig& pipeline,
                                                    const PipelineStage& stage) {
  if (stage.is_per_language && stage.name == pipeline.audio_output)
    return add_source_language_track(config, pipeline, *find_stage(pipeline, pipeline.original_output));
  const std::string& language = pipeline.source_language;
  if (const std::optional<TrackIndex> found = find_track(config, &stage, language)) return found;
  TrackConfig track{.name = get_track_name(stage, language), .source = Source::audio, .stage = stage.config};
  if (language.empty() || !supports_language(stage, language)) return std::nullopt;
  if (!stage.input.empty()) {
    track.input = add_source_language_track(config, pipeline, *find_stage(pipeline, stage.input));
    if (!track.input) return std::nullopt;
  }
  const auto analyser_count = std::ranges::count(pipeline.stages, Source::video, &PipelineStage::source) - 1;
  if (config.tracks.size() + analyser_count == max_track_count) return std::nullopt;
  track.cost_microcores = compute_cost_microcores(track.stage, config.request.rates.audio);
  config.tracks.push_back(std::move(track));
  return config.tracks.size() - 1;
}

/// Leaves out the languages that the pipeline cannot produce, because a token or a stored request may list
/// those of an earlier pipeline. The request is refused if none remains, or if it adds one that a private
/// stage does not support.
std::vector<std::string> select_languages(const ChannelRequest& request, const PipelineConfig& pipeline) {
  std::vector<std::string> languages = request.languages.empty() ? pipeline.languages : request.languages;
  validate_languages(languages);
  const bool has_original = !pipeline.original_output.empty();
  const bool requests_original = has_original && std::erase(languages, original_language) != 0;
  const PipelineStage& output = *find_stage(pipeline, pipeline.audio_output);
  const auto is_supported = [&](const std::string& language) {
    return has_track(pipeline, output, language);
  };
  std::vector<std::string> selected;
  std::ranges::copy_if(languages, std::back_inserter(selected), is_supported);
  for (const std::string& language : languages) {
    const bool is_listed = std::ranges::count(pipeline.languages, language) != 0;
    const bool has_other_output = !selected.empty() || requests_original || (has_original && is_listed);
    if (is_supported(language) || (has_other_output && (is_listed || !is_private(pipeline, output))))
      continue;
    std::vector<std::string> supported;
    std::ranges::copy_if(pipeline.languages, std::back_inserter(supported), is_supported);
    throw std::invalid_argument(
        fmt::format("language \"{}\" is not in the supported_languages of pipeline \"{}\", which offers [{}]",
                    language, pipeline.name, fmt::join(supported, ", ")));
  }
  return selected;
}

void add_audio_track(ChannelConfig& config, const PipelineConfig& pipeline, const PipelineStage& stage,
                     const std::string& language) {
  const bool is_supported = supports_language(stage, language);
  const std::string& input = is_supported ? stage.input : get_untranslated_input(pipeline, stage);
  TrackConfig track{.name = get_track_name(stage, language),
                    .source = Source::audio,
                    .input = find_track(config, find_stage(pipeline, input), language),
                    .stage = is_supported ? stage.config : get_untranslated_config()};
  track.cost_microcores = compute_cost_microcores(track.stage, config.request.rates.audio);
  config.tracks.push_back(std::move(track));
}

/// Makes each track private that derives from a private one.
void propagate_privacy(std::vector<TrackConfig>& tracks) {
  for (TrackConfig& track : tracks) {
    const auto upstream = track.source == Source::video ? &TrackConfig::analyser : &TrackConfig::input;
    for (std::optional earlier = track.*upstream; earlier; earlier = tracks[*earlier].*upstream)
      track.stage.privacy |= tracks[*earlier].stage.privacy;
  }
}

}  // namespace

void validate_channel_name(std::string_view name) {
  validate_name("channel name", name, max_channel_name_size, "-_.");
}

void validate_reservation(const ChannelRequest& request) {
  validate_rates(request);
  require_condition(request.get_picture_size().get_pixel_count() > 0, "picture_size={} is empty",
                    request.get_picture_size().format());
}

ChannelConfig expand_request(const ChannelRequest& request, const std::vector<PipelineConfig>& pipelines,
                             Duration retention) {
  validate_channel_name(request.name);
  validate_reservation(request);
  const PipelineConfig& pipeline = select_pipeline(request.pipeline, request.format, pipelines);
  const std::vector<std::string> languages = select_languages(request, pipeline);
  validate_track_count(pipeline, languages.size());

  const PipelineConfig& default_pipeline = select_pipeline("", request.format, pipelines);
  ChannelConfig config{.request = request,
                       .source_language = pipeline.source_language,
                       .defaults = {default_pipeline.name, default_pipeline.languages}};
  config.tracks.resize(video_track + 1);
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.source != Source::audio) continue;
    for (const std::string& language : stage.is_per_language ? languages : std::vector<std::string>(1)) {
      if (has_track(pipeline, stage, language)) add_audio_track(config, pipeline, stage, language);
    }
  }
  const PipelineStage* captions = find_stage(pipeline, pipeline.caption_output);
  if (const PipelineStage* original = find_stage(pipeline, pipeline.original_output)) {
    OutputConfig& output = config.outputs.emplace_back();
    output.language = original_language;
    output.audio_track = find_track(config, original, "").value();
    if (captions != nullptr) output.caption_track = add_source_language_track(config, pipeline, *captions);
  }
  for (const std::string& language : languages) {
    OutputConfig& output = config.outputs.emplace_back();
    output.language = language;
    output.audio_track = find_track(config, find_stage(pipeline, pipeline.audio_output), language).value();
    output.caption_track = find_track(config, find_stage(pipeline, pipeline.subtitle_output), language);
    if (!output.caption_track && captions != nullptr && has_track(pipeline, *captions, language))
      output.caption_track = find_track(config, captions, language);
  }
  add_video_tracks(config, pipeline);
  propagate_privacy(config.tracks);
  check_parameters_size(config);
  // Viewers read a bundle only after their output's delay.
  config.retention = retention + compute_max_viewer_delay(config);
  for (OutputConfig& output : config.outputs)
    output.waits_for_captions = should_wait_for_captions(config, output);
  return config;
}

uint32_t find_max_megapixels_per_second(const ChannelRequest& request,
                                        const std::vector<PipelineConfig>& pipelines) {
  try {
    uint32_t lowest_limit = 0;
    for (const PipelineStage& stage : select_pipeline(request.pipeline, request.format, pipelines).stages) {
      const uint32_t limit = stage.max_megapixels_per_second;
      if (limit != 0 && (lowest_limit == 0 || limit < lowest_limit)) lowest_limit = limit;
    }
    return lowest_limit;
  } catch (const std::invalid_argument&) {
    return 0;
  }
}

}  // namespace tracksplit
