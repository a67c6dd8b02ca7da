#pragma once

#include <nlohmann/json.hpp>

#include "base/core/channel_config.h"

namespace tracksplit {

/// Of one stage. It leaves space for a logo as a data URL.
inline constexpr size_t max_stage_parameters_size = size_t{96} << 10;

/// Throws std::invalid_argument, which names `subject`, unless `text` is a JSON object of a limited depth.
nlohmann::json parse_json_object(std::string_view subject, const std::string& text);
/// Reads StageConfig::parameters.
nlohmann::json parse_stage_parameters(const StageConfig& stage);
/// Returns the tracks that use the parameters of the pipeline's stage `name`.
std::vector<TrackIndex> find_stage_tracks(const ChannelConfig& config, const std::string& name);
/// Throws std::invalid_argument if the parameters of `config`, after `change`, exceed a limit.
void check_parameters_size(const ChannelConfig& config, const ParameterChange& change = {});

}  // namespace tracksplit
