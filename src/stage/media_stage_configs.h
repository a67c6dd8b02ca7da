#pragma once

// The stages of the default pipeline for MediaFormat::h264_aac. docs/stages.md gives the measured costs from
// which the reservations here come.

#include "core/channel_config.h"

namespace tracksplit {

inline constexpr std::string_view untranslated_stage_kind = "untranslated";

/// A bundled stage that has had no input for this long stops waiting for the units that it looks ahead to.
inline constexpr Duration media_stage_idle_timeout = 400ms;
inline constexpr Duration media_stage_max_latency = media_stage_idle_timeout + 100ms;

/// Reserves for 720p; larger pictures need a larger `cpu_per_unit`.
inline StageConfig get_face_blur_config() {
  return {.kind = "face_blur", .cpu_per_unit = 26ms, .max_latency = media_stage_max_latency, .privacy = true};
}

inline StageConfig get_denoise_config() {
  return {.kind = "denoise", .cpu_per_unit = 900us, .max_latency = media_stage_max_latency};
}

inline StageConfig get_captions_config() {
  return {.kind = "captions", .cpu_per_unit = 5ms, .max_latency = media_stage_max_latency};
}

/// Translates English into Spanish.
inline StageConfig get_translate_config() {
  return {.kind = "translate", .cpu_per_unit = 7500us, .max_latency = media_stage_max_latency};
}

/// For a language that has no translator.
inline StageConfig get_untranslated_config() {
  return {.kind = std::string(untranslated_stage_kind), .max_latency = 10ms};
}

}  // namespace tracksplit
