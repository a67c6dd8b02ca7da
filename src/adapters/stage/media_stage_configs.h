#pragma once

// The stages of the default pipeline for MediaFormat::h264_aac. docs/integrating/stages.md gives the measured
// costs from which the reservations here come.

#include "adapters/stage/synthetic_work.h"
#include "base/core/channel_config.h"

namespace tracksplit {

inline constexpr std::string_view untranslated_stage_kind = "untranslated";
inline constexpr std::string_view transcribe_stage_kind = "transcribe";
inline constexpr std::string_view http_speech_stage_kind = "http_speech";

/// A bundled stage that has had no input for this long stops waiting for the units that it looks ahead to.
inline constexpr Duration media_stage_idle_timeout = 400ms;
inline constexpr Duration media_stage_max_latency = media_stage_idle_timeout + 100ms;

struct LowerRendition {
  /// In pixels.
  int short_side = 0;
  int max_kbps = 0;

  /// A rendition is omitted unless the picture is half as large again.
  bool applies_to(int width, int height) const { return 2 * std::min(width, height) >= 3 * short_side; }
};

/// Of `face_blur` and `render`. With audio, they fit in 80% of 1 Mbit/s and of 400 kbit/s.
inline constexpr std::array<LowerRendition, 2> lower_renditions{{{360, 520}, {180, 140}}};
/// A viewer starts or moves down at the lowest rendition's last keyframe, on a link of a few hundred kbit/s.
inline constexpr Duration lowest_keyframe_interval = 490ms;

inline constexpr Duration face_blur_cpu_per_megapixel = 14ms;
/// 1080p at 60 frames/s. Decoding and detection share one thread, which sets the limit.
inline constexpr uint32_t face_blur_max_megapixels_per_second = 126;

inline StageConfig get_face_blur_config() {
  return {
      .kind = "face_blur", .cpu_per_unit = 8500us, .max_latency = media_stage_max_latency, .privacy = true};
}

inline StageConfig get_denoise_config() {
  return {.kind = "denoise", .cpu_per_unit = 700us, .max_latency = media_stage_max_latency};
}

inline StageConfig get_transcribe_config() {
  return {.kind = std::string(transcribe_stage_kind),
          .cpu_per_unit = 4300us,
          .max_latency = media_stage_max_latency};
}

inline StageConfig get_captions_config() {
  return {.kind = "captions", .cpu_per_unit = 50us, .max_latency = media_stage_max_latency};
}

/// Translates English. Its input has not passed `denoise`, which would add recognition errors.
inline StageConfig get_translate_config() {
  return {.kind = "translate",
          .parameters = R"({"suppression_db":15})",
          .cpu_per_unit = 700us,
          .max_latency = media_stage_max_latency};
}

/// What the stage's results may have beyond the best rendition.
inline int get_lower_rendition_kbps(const StageConfig& stage, PictureSize size) {
  const bool is_synthetic = has_synthetic_renditions(stage);
  if (!is_synthetic && stage.kind != get_face_blur_config().kind && stage.kind != "render") return 0;
  int kbps = 0;
  for (const LowerRendition& rendition : lower_renditions)
    kbps += is_synthetic || rendition.applies_to(size.width, size.height) ? rendition.max_kbps : 0;
  return kbps;
}

inline bool reads_transcripts(const StageConfig& stage) {
  return stage.kind == get_captions_config().kind || stage.kind == get_translate_config().kind;
}

inline bool is_bundled_program(const StageConfig& stage) {
  return reads_transcripts(stage) || stage.kind == transcribe_stage_kind ||
         stage.kind == http_speech_stage_kind || stage.kind == get_denoise_config().kind ||
         stage.kind == get_face_blur_config().kind || stage.kind == "detect_faces" || stage.kind == "render";
}

/// For the source language, if a stage that runs per language does not support it.
inline StageConfig get_untranslated_config() {
  return {.kind = std::string(untranslated_stage_kind), .max_latency = 10ms};
}

}  // namespace tracksplit
