#include "roles/coordinator/pipelines/request_expansion.h"
#include <algorithm>
#include <map>
#include "adapters/stage/media_stage_configs.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/admission/video_cost.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

constexpr size_t max_channel_name_size = 128;
constexpr Duration min_unit_interval = 2ms;
constexpr PerSource<uint32_t> max_source_kbps{.video = 200'000, .audio = 10'000};
constexpr Duration max_playout_delay = 30s;

void validate_rates(const ChannelRequest& request) {
  require_condition(request.rates.video.is_present() || request.rates.audio.is_present(),
                    "the channel declares neither a video nor an audio rate");
  for (const Source source : all_sources) {
    const SourceRate& rate = request.rates[source];
    const std::string_view name = source == Source::video ? "video" : "audio";
    require_condition(rate.unit_interval == 0us || (rate.unit_interval >= min_unit_interval &&
                                                    rate.unit_interval <= max_unit_duration),
                      "{} unit_interval_us={} is neither 0 nor within {} to {}", name,
                      rate.unit_interval.count(), min_unit_interval.count(), max_unit_duration.count());
    require_condition(rate.kbps <= max_source_kbps[source], "{} kbps={} exceeds max_kbps={}", name, rate.kbps,
                      max_source_kbps[source]);
  }
  require_condition(request.playout_delay >= 0us && request.playout_delay <= max_playout_delay,
                    "playout_delay_ms={} is not within 0 to {}", request.playout_delay / 1ms,
                    max_playout_delay / 1ms);
}

bool supports_language(const PipelineStage& stage, const std::string& language) {
  return stage.supported_languages.empty() || std::ranges::count(stage.supported_languages, language) != 0;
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
    if (analyser) track.stage.privacy |= config.tracks[*analyser].stage.privacy;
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

/// Returns the track of `stage` for the original output. A stage that runs per language gets one more track,
/// if it supports the source language.
std::optional<TrackIndex> add_source_language_track(ChannelConfig& config, const PipelineConfig& pipeline,
                                                    const PipelineStage& stage) {
  if (stage.is_per_language && stage.name == pipeline.audio_output)
    return add_source_language_track(config, pipeline, *find_stage(pipeline, pipeline.original_output));
  const std::string& language = pipeline.source_language;
  TrackConfig track{.name = stage.is_per_language ? stage.name + "." + language : stage.name,
                    .source = Source::audio,
                    .stage = stage.config};
  const auto found = std::ranges::find(config.tracks, track.name, &TrackConfig::name);
  if (found != config.tracks.end()) return found - config.tracks.begin();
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
  std::vector<std::string> languages = request.languages.empty() ? pipeline.languages : request.languages;
  validate_languages(languages);
  if (!pipeline.original_output.empty()) std::erase(languages, original_language);
  validate_track_count(pipeline, languages.size());

  const PipelineConfig& default_pipeline = select_pipeline("", request.format, pipelines);
  ChannelConfig config{.request = request,
                       .source_language = pipeline.source_language,
                       .defaults = {default_pipeline.name, default_pipeline.languages}};
  std::map<std::string, TrackIndex> first_tracks;
  const auto get_track = [&](const std::string& stage_name, size_t language_index) {
    const size_t offset = find_stage(pipeline, stage_name)->is_per_language ? language_index : 0;
    return static_cast<TrackIndex>(first_tracks.at(stage_name) + offset);
  };
  std::map<size_t, TrackIndex> subtitle_tracks;
  config.tracks.resize(video_track + 1);
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.source != Source::audio) continue;
    first_tracks[stage.name] = static_cast<TrackIndex>(config.tracks.size());
    for (size_t index = 0; index < (stage.is_per_language ? languages.size() : 1); ++index) {
      const bool is_supported = !stage.is_per_language || supports_language(stage, languages[index]);
      if (stage.name == pipeline.subtitle_output) {
        const PipelineStage* input = find_stage(pipeline, stage.input);
        if (!is_supported || (input != nullptr && !supports_language(*input, languages[index]))) continue;
        subtitle_tracks[index] = static_cast<TrackIndex>(config.tracks.size());
      }
      TrackConfig& track = config.tracks.emplace_back();
      track.name = stage.is_per_language ? stage.name + "." + languages[index] : stage.name;
      track.source = Source::audio;
      track.stage = is_supported ? stage.config : get_untranslated_config();
      const std::string& input = is_supported ? stage.input : get_untranslated_input(pipeline, stage);
      if (!input.empty()) track.input = get_track(input, index);
      track.cost_microcores = compute_cost_microcores(track.stage, request.rates.audio);
    }
  }
  if (!pipeline.original_output.empty()) {
    OutputConfig& output = config.outputs.emplace_back();
    output.language = original_language;
    output.audio_track = get_track(pipeline.original_output, 0);
    if (const PipelineStage* captions = find_stage(pipeline, pipeline.caption_output))
      output.caption_track = add_source_language_track(config, pipeline, *captions);
  }
  for (size_t index = 0; index < languages.size(); ++index) {
    OutputConfig& output = config.outputs.emplace_back();
    output.language = languages[index];
    output.audio_track = get_track(pipeline.audio_output, index);
    if (!pipeline.caption_output.empty()) output.caption_track = get_track(pipeline.caption_output, index);
    if (subtitle_tracks.contains(index)) output.caption_track = subtitle_tracks[index];
  }
  add_video_tracks(config, pipeline);
  // Viewers read a bundle only after their output's delay.
  config.retention = retention + compute_max_viewer_delay(config);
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
