#include "roles/coordinator/pipelines/pipeline_validation.h"
#include <algorithm>
#include <map>
#include <set>
#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_work.h"

namespace tracksplit {
namespace {

constexpr Duration max_stage_latency = 60s;

size_t count_tracks(const PipelineConfig& pipeline, size_t language_count) {
  size_t track_count = 0;
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.name == pipeline.subtitle_output && !stage.supported_languages.empty()) {
      track_count += std::min(language_count, stage.supported_languages.size());
    } else {
      track_count += stage.is_per_language ? language_count : 1;
    }
  }
  return track_count;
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
    require_condition(stage.source == Source::audio || !stage.config.has_sentences(),
                      "video stage \"{}\" cannot have max_replay_ms", stage.name);
    require_condition(stage.is_per_language || stage.supported_languages.empty(),
                      "stage \"{}\" has supported_languages but does not run per language", stage.name);
    require_condition(
        stage.source == Source::video ||
            (stage.cpu_per_megapixel == 0us && stage.max_megapixels_per_second == 0),
        "audio stage \"{}\" can have neither cpu_per_megapixel_us nor max_megapixels_per_second", stage.name);
    const bool reads_sentences = reads_transcripts(stage.config) ||
                                 (stage.config.kind == http_speech_stage_kind && stage.is_per_language);
    require_condition(
        !reads_sentences || has_sentence_input(pipeline, stage),
        "stage \"{}\" of kind \"{}\" needs an input of kind \"{}\", or a model that writes sentences",
        stage.name, stage.config.kind, transcribe_stage_kind);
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
      require_condition(stage.input != pipeline.caption_output && stage.input != pipeline.subtitle_output,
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

}  // namespace

// Names become parts of URLs, file names and metric labels, so they are limited to a portable character set.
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

void validate_track_count(const PipelineConfig& pipeline, size_t language_count) {
  const size_t track_count = count_tracks(pipeline, language_count);
  require_condition(track_count <= max_track_count,
                    "language_count={} gives track_count={}, above max_track_count={}", language_count,
                    track_count, max_track_count);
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
    if (const std::string& subtitles = pipeline.subtitle_output; !subtitles.empty()) {
      validate_output(pipeline, "subtitle_output", subtitles);
      require_condition(find_stage(pipeline, subtitles)->is_per_language &&
                            subtitles != pipeline.audio_output && subtitles != pipeline.caption_output,
                        "subtitle_output \"{}\" must run per language, and be no other output", subtitles);
    }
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

}  // namespace tracksplit
