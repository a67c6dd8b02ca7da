#pragma once

// An overlay change with `at_us` replaces the stage's parameters at once, like any other. The stage gets the
// replaced values in its parameter `overlay_history`, and draws those until the frame at that time. So every
// lease draws the same, also in a replay.

#include <nlohmann/json.hpp>

#include "base/core/channel_config.h"

namespace tracksplit {

inline constexpr const char* overlay_history_key = "overlay_history";

struct OverlayTiming {
  /// Empty for a change that applies at once.
  std::optional<SourceTime> change_time;
  /// How far the channel's slowest output has come, if that is known.
  std::optional<SourceTime> output_time;
};

/// Removes `at_us` from the merge `patch` of a stage's parameters. Throws std::invalid_argument.
OverlayTiming take_overlay_timing(nlohmann::json& patch, std::optional<SourceTime> output_time);
/// Returns the `parameters` that follow those of `stage`, with their history. Throws std::invalid_argument.
std::string add_overlay_history(const StageConfig& stage, const std::string& parameters,
                                const OverlayTiming& timing);

}  // namespace tracksplit
