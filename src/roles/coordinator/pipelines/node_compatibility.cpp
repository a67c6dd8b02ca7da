#include "roles/coordinator/pipelines/node_compatibility.h"

#include <algorithm>

#include "adapters/stage/media_stage_configs.h"
#include "channel/lease/fallback_schedule.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

/// Earlier `translate` programs write no sentences, and earlier edges mislabel subtitles in HLS.
constexpr uint16_t min_subtitle_version = 3;
/// Earlier mergers would put the captions into other bundles.
constexpr uint16_t min_caption_wait_version = 4;
/// Earlier mergers cannot apply a log that repeats frames or keeps them through a pause.
constexpr uint16_t min_retained_frame_version = 4;

bool has_earlier_node(const std::map<NodeId, NodeEntry>& nodes, Role role, uint16_t version) {
  return std::ranges::any_of(nodes, [&](const auto& item) {
    const NodeEntry& node = item.second;
    return node.role == role && node.state != NodeState::lost && node.protocol_version < version;
  });
}

/// Its outputs then have the captions of `caption_output`.
void remove_bundled_subtitles(PipelineConfig& pipeline) {
  const PipelineStage* subtitles = find_stage(pipeline, pipeline.subtitle_output);
  const PipelineStage* input = subtitles == nullptr ? nullptr : find_stage(pipeline, subtitles->input);
  if (input == nullptr || input->config.kind != get_translate_config().kind) return;
  pipeline.stages.erase(pipeline.stages.begin() + (subtitles - pipeline.stages.data()));
  pipeline.subtitle_output.clear();
}

}  // namespace

bool may_lack_log_support(const NodeEntry& node, const std::map<NodeId, NodeEntry>& nodes) {
  return node.role == Role::merger && node.protocol_version < min_retained_frame_version &&
         !has_earlier_node(nodes, Role::merger, min_retained_frame_version) &&
         has_earlier_node(nodes, Role::merger, UINT16_MAX);
}

ChannelConfig expand_request_for_nodes(const ChannelRequest& request, std::vector<PipelineConfig> pipelines,
                                       Duration retention, const std::map<NodeId, NodeEntry>& nodes) {
  if (has_earlier_node(nodes, Role::audio_processor, min_subtitle_version) ||
      has_earlier_node(nodes, Role::edge, min_subtitle_version)) {
    std::ranges::for_each(pipelines, remove_bundled_subtitles);
  }
  ChannelConfig config = expand_request(request, pipelines, retention);
  if (has_earlier_node(nodes, Role::merger, min_caption_wait_version)) return config;
  for (OutputConfig& output : config.outputs)
    output.waits_for_captions = should_wait_for_captions(config, output);
  return config;
}

}  // namespace tracksplit
