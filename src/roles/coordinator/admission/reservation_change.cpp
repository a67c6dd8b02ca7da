#include "roles/coordinator/admission/reservation_change.h"

#include <fmt/format.h>

#include "base/core/channel_settings.h"
#include "base/core/reservation.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/admission/video_cost.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

VideoCostModel find_cost_model(const ChannelConfig& config, const TrackConfig& track,
                               const std::vector<PipelineConfig>& pipelines) {
  const std::string name = track.get_name_without_lane();
  // A synthetic stage in lanes leaves its name to a renderer, whose cost is constant.
  if (!track.lane && get_lane_counts(config).contains(name)) return {};
  const auto model = std::ranges::find(config.video_cost_models, name, &VideoCostModel::name);
  if (model != config.video_cost_models.end()) return *model;
  // An earlier release admitted the broadcast, so the configured stage is the best estimate.
  const std::string pipeline_name = get_effective_settings(config).pipeline;
  for (const PipelineConfig& pipeline : pipelines) {
    if (pipeline_name.empty() ? pipeline.format != config.request.format : pipeline.name != pipeline_name)
      continue;
    const PipelineStage* stage = find_stage(pipeline, name);
    if (stage != nullptr && stage->config.kind == track.stage.kind) return get_cost_model(*stage);
  }
  return {};
}

}  // namespace

std::optional<ChannelConfig> change_reservation(ChannelConfig config, const ChannelRequest& request,
                                                const std::vector<PipelineConfig>& pipelines) {
  const PictureSize previous_size = config.request.get_picture_size();
  const bool has_same_size = previous_size == request.get_picture_size();
  const PerSource<SourceRate> previous_rates = std::exchange(config.request.rates, request.rates);
  config.request.picture_size = request.picture_size;
  validate_reservation(config.request);
  for (TrackConfig& track : config.tracks) {
    const SourceRate& rate = request.rates[track.source];
    const bool is_video = track.source == Source::video;
    if (rate.unit_interval == previous_rates[track.source].unit_interval && (has_same_size || !is_video))
      continue;
    if (is_video) {
      const VideoCostModel model = find_cost_model(config, track, pipelines);
      track.stage = scale_to_picture(track.stage, model, config.request, previous_size);
      if (track.lane && compute_min_lane_count(track.stage, model, rate) > track.lane->count)
        return std::nullopt;
    }
    track.cost_microcores = compute_cost_microcores(track.stage, rate, track.get_lane().count);
  }
  return config;
}

std::optional<Error> raise_reservation(ClusterState& state, ChannelId id, const ChannelRequest& request) {
  const ChannelEntry* entry = state.get_view().find_channel(id);
  if (entry == nullptr || entry->state != ChannelState::live || !entry->config)
    return make_unavailable_error(fmt::format("incarnation={} is not live", to_integer(id)));
  const ChannelConfig& reserved = *entry->config;
  const ChannelRequest combined = combine_reservations(reserved.request, request);
  if (combined == reserved.request || request.format != combined.format) return std::nullopt;

  std::optional<ChannelConfig> raised;
  try {
    raised = change_reservation(reserved, combined, state.get_policy().pipelines);
  } catch (const std::invalid_argument& error) {
    return Error{.code = ErrorCode::invalid_request, .message = error.what()};
  }
  if (!raised)
    return make_capacity_refusal("video lanes", "a live channel cannot get more lanes; restart it");
  if (auto refusal = check_processor_capacity(state, *raised, reserved.tracks)) return refusal;
  const ReplicaDemand demand = compute_replica_demand(*raised);
  for (const NodeId merger : entry->replicas) {
    const NodeEntry* node = state.get_view().find_node(merger);
    if (node == nullptr) continue;
    if (const char* resource =
            find_exhausted_resource(state, *node, demand, compute_replica_demand(reserved))) {
      return make_capacity_refusal(
          resource, fmt::format("merger {:?} has no capacity for a replica of kbps={} disk_bytes={}",
                                node->name, demand.kbps, demand.disk_bytes));
    }
  }
  state.record_event(fmt::format(
      "channel {:?} now reserves pipeline={:?} frame_interval_us={} video_kbps={} audio_kbps={}", entry->name,
      combined.to_client_format().pipeline, combined.rates.video.unit_interval.count(),
      combined.rates.video.kbps, combined.rates.audio.kbps));
  ChannelEntry changed = *entry;
  changed.config = std::move(raised);
  state.put_channel(std::move(changed));
  return std::nullopt;
}

void set_reservation_exceeded(ClusterState& state, ChannelId id, bool is_exceeded) {
  const ChannelEntry* entry = state.get_view().find_channel(id);
  if (entry == nullptr || entry->exceeds_reservation == is_exceeded) return;
  if (is_exceeded) {
    state.record_event(
        fmt::format("channel {:?} sends more than the cluster can reserve, and is the first to be suspended",
                    entry->name));
  }
  ChannelEntry changed = *entry;
  changed.exceeds_reservation = is_exceeded;
  state.put_channel(std::move(changed));
}

}  // namespace tracksplit
