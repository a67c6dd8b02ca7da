#include "roles/coordinator/pipeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <stdexcept>

#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/lanes.h"

namespace tracksplit {
namespace {

constexpr size_t max_channel_name_size = 128;
constexpr Duration min_unit_interval = 2ms;
constexpr PerSource<uint32_t> max_source_kbps{.video = 200'000, .audio = 10'000};
constexpr Duration max_playout_delay = 30s;
constexpr Duration max_stage_latency = 60s;

template <class... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw std::invalid_argument(fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Names become parts of URLs, file names and metric labels, so they are limited to a portable character set.
void validate_name(std::string_view field, std::string_view name, size_t max_size, std::string_view symbols) {
  require_condition(!name.empty() && name.size() <= max_size, "{} has {} bytes; expected 1 to {}", field,
                    name.size(), max_size);
  for (size_t index = 0; index < name.size(); ++index) {
    const char character = name[index];
    const bool is_alphanumeric = (character >= '0' && character <= '9') ||
                                 (character >= 'a' && character <= 'z') ||
                                 (character >= 'A' && character <= 'Z');
    require_condition(
        is_alphanumeric || (index > 0 && symbols.find(character) != std::string_view::npos),
        "{} has byte {:#04x} at index {}; expected an ASCII letter or digit, or after the first one of "
        "\"{}\"",
        field, static_cast<uint8_t>(character), index, symbols);
  }
}

void validate_languages(const std::vector<std::string>& languages) {
  require_condition(!languages.empty() && languages.size() <= max_language_count,
                    "language_count={} is not within 1 to {}", languages.size(), max_language_count);
  std::set<std::string_view> seen;
  for (const std::string& language : languages) {
    validate_name("language", language, max_identifier_size, "-_");
    require_condition(seen.insert(language).second, "language \"{}\" is listed twice", language);
  }
}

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

const PipelineStage* find_stage(const PipelineConfig& pipeline, const std::string& name) {
  const auto found = std::ranges::find(pipeline.stages, name, &PipelineStage::name);
  return found == pipeline.stages.end() ? nullptr : &*found;
}

bool supports_language(const PipelineStage& stage, const std::string& language) {
  return stage.supported_languages.empty() || std::ranges::count(stage.supported_languages, language) != 0;
}

bool is_analyser(const PipelineConfig& pipeline, const PipelineStage& stage) {
  return stage.source == Source::video &&
         std::ranges::count(pipeline.stages, stage.name, &PipelineStage::input) != 0;
}

bool reads_transcribe_stage(const PipelineConfig& pipeline, const PipelineStage& stage) {
  const PipelineStage* input = find_stage(pipeline, stage.input);
  return input != nullptr && input->config.kind == transcribe_stage_kind;
}

/// Untranslated audio needs no transcript, so a failure of that stage must not delay it.
const std::string& get_untranslated_input(const PipelineConfig& pipeline, const PipelineStage& stage) {
  if (!reads_transcribe_stage(pipeline, stage)) return stage.input;
  const std::string& input = find_stage(pipeline, stage.input)->input;
  // In place of the raw source it takes the original output, if that is an earlier stage.
  const PipelineStage* original = find_stage(pipeline, pipeline.original_output);
  return input.empty() && original != nullptr && original < &stage ? original->name : input;
}

size_t count_tracks(const PipelineConfig& pipeline, size_t language_count) {
  size_t track_count = 0;
  for (const PipelineStage& stage : pipeline.stages)
    track_count += stage.is_per_language ? language_count : 1;
  return track_count;
}

void validate_track_count(const PipelineConfig& pipeline, size_t language_count) {
  const size_t track_count = count_tracks(pipeline, language_count);
  require_condition(track_count <= max_track_count,
                    "language_count={} gives track_count={}, above max_track_count={}", language_count,
                    track_count, max_track_count);
}

void validate_stages(const PipelineConfig& pipeline) {
  std::map<std::string, size_t> depths;
  for (const PipelineStage& stage : pipeline.stages) {
    validate_name("stage name", stage.name, max_identifier_size, "-_");
    require_condition(!stage.config.kind.empty(), "stage \"{}\" has no kind", stage.name);
    require_condition(stage.config.cpu_per_unit >= 0us && stage.config.cpu_per_unit <= max_stage_latency &&
                          stage.config.max_latency >= 0us && stage.config.max_latency <= max_stage_latency,
                      "stage \"{}\": cpu_us={} and max_latency_us={} must be within 0 to {}", stage.name,
                      stage.config.cpu_per_unit.count(), stage.config.max_latency.count(),
                      max_stage_latency.count());
    require_condition(stage.source == Source::audio || !stage.is_per_language,
                      "video stage \"{}\" cannot run per language", stage.name);
    require_condition(stage.is_per_language || stage.supported_languages.empty(),
                      "stage \"{}\" has supported_languages but does not run per language", stage.name);
    require_condition(
        stage.source == Source::video ||
            (stage.cpu_per_megapixel == 0us && stage.max_megapixels_per_second == 0),
        "audio stage \"{}\" can have neither cpu_per_megapixel_us nor max_megapixels_per_second", stage.name);
    require_condition(!reads_transcripts(stage.config) || reads_transcribe_stage(pipeline, stage),
                      "stage \"{}\" of kind \"{}\" needs an input of kind \"{}\"", stage.name,
                      stage.config.kind, transcribe_stage_kind);
    require_condition(stage.config.min_lane_count == 1 || is_analyser(pipeline, stage) ||
                          (stage.source == Source::video && stage.input.empty() &&
                           stage.config.kind == synthetic_stage_kind),
                      "stage \"{}\" has min_lanes={}, but no video stage has it as its input", stage.name,
                      stage.config.min_lane_count);
    size_t depth = 1;
    if (!stage.input.empty()) {
      const PipelineStage* input = find_stage(pipeline, stage.input);
      require_condition(depths.contains(stage.input) && input->source == stage.source,
                        "stage \"{}\": input \"{}\" is not an earlier {} stage", stage.name, stage.input,
                        stage.source == Source::video ? "video" : "audio");
      require_condition(stage.is_per_language || !input->is_per_language,
                        "stage \"{}\" must run per language, because its input \"{}\" does", stage.name,
                        stage.input);
      require_condition(stage.input != pipeline.caption_output,
                        "stage \"{}\" reads the captions of stage \"{}\" as audio", stage.name, stage.input);
      depth += depths[stage.input];
    }
    require_condition(depth <= max_stage_depth, "stage \"{}\" has depth={}, above max_stage_depth={}",
                      stage.name, depth, max_stage_depth);
    require_condition(depths.emplace(stage.name, depth).second, "stage \"{}\" is defined twice", stage.name);
  }
  const auto video_stage_count = std::ranges::count(pipeline.stages, Source::video, &PipelineStage::source);
  const auto analyser_count = std::ranges::count_if(
      pipeline.stages, [&](const PipelineStage& stage) { return is_analyser(pipeline, stage); });
  require_condition(video_stage_count == analyser_count + 1,
                    "video_stage_count={}; expected 1, or a chain in which each is the input of the next",
                    video_stage_count);
}

void validate_output(const PipelineConfig& pipeline, std::string_view field, const std::string& stage_name) {
  const PipelineStage* stage = find_stage(pipeline, stage_name);
  require_condition(stage != nullptr && stage->source == Source::audio, "{} \"{}\" is not an audio stage",
                    field, stage_name);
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

/// Returns the stage with its costs for pictures of `size`. Refuses video that it cannot process in real
/// time.
StageConfig scale_to_picture(const PipelineStage& stage, PictureSize size, const SourceRate& rate) {
  const double megapixels = static_cast<double>(size.get_pixel_count()) / 1e6;
  const double frame_rate = rate.is_present() ? 1.0s / rate.unit_interval : 0;
  require_condition(
      stage.max_megapixels_per_second == 0 || megapixels * frame_rate <= stage.max_megapixels_per_second,
      "picture_size={} at frame_rate={:.0f} is {:.0f} megapixels per second, above "
      "max_megapixels_per_second={} of stage \"{}\": lower the resolution or the frame rate",
      size.format(), frame_rate, megapixels * frame_rate, stage.max_megapixels_per_second, stage.name);
  StageConfig config = stage.config;
  config.cpu_per_unit += duration_cast<Duration>(stage.cpu_per_megapixel * megapixels);
  config.decode_cpu_per_unit += duration_cast<Duration>(stage.decode_cpu_per_megapixel * megapixels);
  return config;
}

/// Sets the track at video_track, and appends one lane for each analyser.
void add_video_tracks(ChannelConfig& config, const PipelineConfig& pipeline, PictureSize size) {
  const SourceRate& rate = config.request.rates.video;
  std::optional<TrackIndex> analyser;
  size_t lane_count = 0;
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.source != Source::video) continue;
    TrackConfig track{.name = stage.name, .stage = scale_to_picture(stage, size, rate), .analyser = analyser};
    track.cost_microcores = compute_cost_microcores(track.stage, rate);
    if (analyser) track.stage.privacy |= config.tracks[*analyser].stage.privacy;
    if (!is_analyser(pipeline, stage)) {
      config.tracks[video_track] = std::move(track);
      continue;
    }
    // A new lane starts behind, by its program's start-up and its replay, and only its own threads can catch
    // up. At this load, each second of backlog takes three.
    constexpr uint64_t max_microcores_per_thread = 750'000;
    const uint64_t max_cost = stage.thread_count * max_microcores_per_thread;
    uint8_t& min_count = track.stage.min_lane_count;
    while (max_cost != 0 && min_count <= max_lane_count &&
           compute_cost_microcores(track.stage, rate, min_count) > max_cost)
      ++min_count;
    lane_count += min_count;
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

PipelineConfig make_media_pipeline() {
  PipelineConfig pipeline{
      .name = "media",
      .format = MediaFormat::h264_aac,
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
                  .supported_languages = {"es"}}}};
  pipeline.original_output = "denoise";
  pipeline.source_language = "en";
  return pipeline;
}

void add_default_original_output(PipelineConfig& pipeline) {
  const PipelineStage* translator = find_stage(pipeline, pipeline.audio_output);
  if (translator == nullptr || translator->config.kind != get_translate_config().kind ||
      translator->config.privacy)
    return;
  const PipelineStage* original = find_stage(pipeline, get_untranslated_input(pipeline, *translator));
  if (original == nullptr) original = find_stage(pipeline, translator->input);
  if (original != nullptr && !original->is_per_language) pipeline.original_output = original->name;
  pipeline.source_language = "en";
}

bool blurs_faces(const PipelineConfig& pipeline) {
  const auto has_kind = [&](std::string_view kind) {
    return std::ranges::any_of(pipeline.stages, [&](const PipelineStage& stage) {
      return stage.source == Source::video && stage.config.kind == kind;
    });
  };
  // One private stage makes its whole chain private.
  const bool is_private = std::ranges::any_of(pipeline.stages, [](const PipelineStage& stage) {
    return stage.source == Source::video && stage.config.privacy;
  });
  return is_private &&
         (has_kind(get_face_blur_config().kind) || (has_kind("detect_faces") && has_kind("render")));
}

void validate_pipeline(const PipelineConfig& pipeline) {
  validate_name("pipeline name", pipeline.name, max_identifier_size, "-_");
  try {
    validate_languages(pipeline.languages);
    validate_stages(pipeline);
    validate_track_count(pipeline, pipeline.languages.size());
    validate_output(pipeline, "audio_output", pipeline.audio_output);
    if (!pipeline.caption_output.empty())
      validate_output(pipeline, "caption_output", pipeline.caption_output);
    if (!pipeline.source_language.empty())
      validate_name("source_language", pipeline.source_language, max_identifier_size, "-_");
    if (const std::string& original = pipeline.original_output; !original.empty()) {
      validate_output(pipeline, "original_output", original);
      require_condition(
          !find_stage(pipeline, original)->is_per_language && original != pipeline.caption_output,
          "original_output \"{}\" can neither run per language nor be the caption_output", original);
    }
    require_condition(pipeline.audio_output != pipeline.caption_output,
                      "stage \"{}\" is both audio_output and caption_output", pipeline.audio_output);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("pipeline \"{}\": {}", pipeline.name, error.what()));
  }
}

ChannelConfig expand_request(const ChannelRequest& request, const std::vector<PipelineConfig>& pipelines,
                             Duration retention) {
  validate_name("channel name", request.name, max_channel_name_size, "-_.");
  validate_rates(request);
  require_condition(request.get_picture_size().get_pixel_count() > 0, "picture_size={} is empty",
                    request.get_picture_size().format());
  const PipelineConfig& pipeline = select_pipeline(request.pipeline, request.format, pipelines);
  std::vector<std::string> languages = request.languages.empty() ? pipeline.languages : request.languages;
  validate_languages(languages);
  if (!pipeline.original_output.empty()) std::erase(languages, original_language);
  validate_track_count(pipeline, languages.size());

  const PipelineConfig& default_pipeline = select_pipeline("", request.format, pipelines);
  // Viewers read a bundle only after the playout delay.
  ChannelConfig config{.request = request,
                       .retention = retention + request.playout_delay,
                       .source_language = pipeline.source_language,
                       .defaults = {default_pipeline.name, default_pipeline.languages}};
  std::map<std::string, TrackIndex> first_tracks;
  const auto get_track = [&](const std::string& stage_name, size_t language_index) {
    const size_t offset = find_stage(pipeline, stage_name)->is_per_language ? language_index : 0;
    return static_cast<TrackIndex>(first_tracks.at(stage_name) + offset);
  };
  config.tracks.resize(video_track + 1);
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.source != Source::audio) continue;
    first_tracks[stage.name] = static_cast<TrackIndex>(config.tracks.size());
    for (size_t index = 0; index < (stage.is_per_language ? languages.size() : 1); ++index) {
      TrackConfig& track = config.tracks.emplace_back();
      track.name = stage.is_per_language ? stage.name + "." + languages[index] : stage.name;
      track.source = Source::audio;
      const bool is_supported = supports_language(stage, languages[index]);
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
  }
  add_video_tracks(config, pipeline, request.get_picture_size());
  return config;
}

}  // namespace tracksplit
