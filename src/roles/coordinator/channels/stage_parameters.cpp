#include "roles/coordinator/channels/stage_parameters.h"

#include "adapters/stage/media_stage_configs.h"
#include "roles/coordinator/channels/overlay_schedule.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

using nlohmann::json;

/// A channel's entry is one value in etcd. Even with the most lanes, it then fits into one request.
constexpr size_t max_channel_parameters_size = size_t{256} << 10;
/// Copying, merging and printing JSON are recursive.
constexpr int max_json_depth = 32;

}  // namespace

json parse_json_object(std::string_view subject, const std::string& text) {
  const auto check_depth = [&](int depth, json::parse_event_t, json&) {
    require_condition(depth <= max_json_depth, "{}: the JSON exceeds max_depth={}", subject, max_json_depth);
    return true;
  };
  json object = json::parse(text, check_depth, false);
  require_condition(object.is_object(), "{}: not a JSON object in UTF-8", subject);
  return object;
}

json parse_stage_parameters(const StageConfig& stage) {
  json parameters = stage.parameters.empty() ? json::object() : json::parse(stage.parameters);
  parameters.erase(overlay_history_key);
  return parameters;
}

std::vector<TrackIndex> find_stage_tracks(const ChannelConfig& config, const std::string& name) {
  std::vector<TrackIndex> tracks;
  for (size_t index = 0; index < config.tracks.size(); ++index) {
    const TrackConfig& track = config.tracks[index];
    const std::string track_name = track.get_name_without_lane();
    if (track_name.substr(0, track_name.find('.')) == name && track.stage.kind != untranslated_stage_kind)
      tracks.push_back(static_cast<TrackIndex>(index));
  }
  // A synthetic stage in lanes leaves its name to a renderer, which has parameters of its own.
  if (!tracks.empty() && config.tracks[tracks.back()].lane) std::erase(tracks, video_track);
  return tracks;
}

void check_parameters_size(const ChannelConfig& config, const ParameterChange& change) {
  require_condition(change.parameters.size() <= max_stage_parameters_size,
                    "the parameters have size={}, above max_size={}", change.parameters.size(),
                    max_stage_parameters_size);
  size_t size = change.tracks.size() * change.parameters.size();
  for (size_t index = 0; index < config.tracks.size(); ++index) {
    if (std::ranges::count(change.tracks, index) == 0) size += config.tracks[index].stage.parameters.size();
  }
  require_condition(size <= max_channel_parameters_size,
                    "the stage parameters of all tracks have size={}, above max_size={}", size,
                    max_channel_parameters_size);
}

}  // namespace tracksplit
