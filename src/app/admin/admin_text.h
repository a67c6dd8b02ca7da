#pragma once

// The results of ClusterClient as text for a terminal.

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace tracksplit {

std::string format_cluster(const nlohmann::json& cluster);
std::string format_nodes(const nlohmann::json& body);
std::string format_channels(const nlohmann::json& body);
std::string format_channel_detail(const nlohmann::json& channel);
std::string format_show_detail(const nlohmann::json& show);
std::string format_shows(const nlohmann::json& body);
std::string format_recording_detail(const nlohmann::json& recording);
std::string format_recordings(const nlohmann::json& body);
std::string format_pipeline_detail(const nlohmann::json& pipeline);
std::string format_pipelines(const nlohmann::json& body);

}  // namespace tracksplit
