#pragma once

#include "base/core/channel_config.h"

namespace tracksplit {

/// One stage of a pipeline's graph.
struct PipelineStage {
  /// The track name; "<name>.<language>" for a stage that runs per language.
  std::string name;
  Source source = Source::audio;
  /// The name of an earlier stage of the same source, or empty. An audio stage reads its results instead of
  /// the source. A video stage reads them as annotations of the source frames, which makes that stage an
  /// analyser.
  std::string input;
  /// One track per language of the channel. Required if `input` runs per language.
  bool is_per_language = false;
  StageConfig config;
  /// Empty allows all. The track of the source language may pass its input on, marked as untranslated, if
  /// has_track() allows that.
  std::vector<std::string> supported_languages;
  /// Video only: added to `config.cpu_per_unit` for each million pixels of a picture.
  Duration cpu_per_megapixel{};
  /// Video only: the most that one track processes in real time, or zero for no limit.
  uint32_t max_megapixels_per_second = 0;
  /// Analysers only: the part of `cpu_per_megapixel` that is added to `config.decode_cpu_per_unit`.
  Duration decode_cpu_per_megapixel{};
  /// Analysers only: the cores that one lane can use, or zero for no limit.
  uint32_t thread_count = 0;
  /// Each processor runs an empty lease at its start, and exits if the program reports an error.
  bool is_checked_at_start = false;
};

struct PipelineConfig {
  std::string name;
  /// The first pipeline of each format is the default for requests that name none.
  MediaFormat format = MediaFormat::synthetic;
  /// The languages of a request that lists none.
  std::vector<std::string> languages{"es", "fr", "de", "ja"};
  /// One chain of video stages, and at least one audio stage.
  std::vector<PipelineStage> stages;
  /// The stage whose result is the audio of each output.
  std::string audio_output = "translate";
  /// The stage whose result is the captions of each output, or empty.
  std::string caption_output = "captions";
  /// A stage that runs per language, or empty. Its result replaces those captions in the languages that it
  /// supports, and it has no track for any other.
  std::string subtitle_output;
  /// The stage whose result is the audio of the output "original", or empty for no such output.
  std::string original_output;
  /// Labels the original output and shared captions; empty if unknown.
  std::string source_language;
};

const PipelineConfig* find_pipeline(const std::vector<PipelineConfig>& pipelines, const std::string& name);
/// Returns null if `pipeline` has no stage of that name.
const PipelineStage* find_stage(const PipelineConfig& pipeline, const std::string& name);
/// Whether `stage` is a video stage whose results another one reads.
bool is_analyser(const PipelineConfig& pipeline, const PipelineStage& stage);
bool reads_transcribe_stage(const PipelineConfig& pipeline, const PipelineStage& stage);
/// Whether the input of `stage` is a bundled stage that writes sentences, or a user's stage, which may.
bool has_sentence_input(const PipelineConfig& pipeline, const PipelineStage& stage);
/// Returns the name of the stage whose audio `stage` passes on for a language that it does not support.
const std::string& get_untranslated_input(const PipelineConfig& pipeline, const PipelineStage& stage);
bool supports_language(const PipelineStage& stage, const std::string& language);
/// Whether `stage` or one before it in its chain has `privacy`.
bool is_private(const PipelineConfig& pipeline, const PipelineStage& stage);
/// False if the track of `stage` for `language`, or one that it reads, would pass audio on as captions or as
/// another language, or would pass on the input of a private stage.
bool has_track(const PipelineConfig& pipeline, const PipelineStage& stage, const std::string& language);
/// The stage's program reports invalid parameters when it gets no unit, and then exits.
bool can_run_without_units(const PipelineStage& stage);
/// Returns a track of `stage` for each language that it supports, or one if it does not run per language.
std::vector<TrackConfig> list_trial_tracks(const PipelineConfig& pipeline, const PipelineStage& stage);

}  // namespace tracksplit
