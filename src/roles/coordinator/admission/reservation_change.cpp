#include "roles/coordinator/admission/reservation_change.h"

#include <fmt/format.h>

#include "base/core/reservation.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {

std::optional<Error> raise_reservation(ClusterState& state, ChannelId id, const ChannelRequest& request) {
  const ChannelEntry* entry = state.get_view().find_channel(id);
  if (entry == nullptr || entry->state != ChannelState::live || !entry->config)
    return make_unavailable_error(fmt::format("incarnation={} is not live", to_integer(id)));
  const ChannelConfig& reserved = *entry->config;
  const ChannelRequest combined = combine_reservations(reserved.request, request);
  if (combined == reserved.request || request.format != combined.format) return std::nullopt;

  ChannelConfig raised = reserved;
  try {
    const LaneCounts lane_counts = get_lane_counts(reserved);
    const ChannelConfig needed = split_into_lanes(
        expand_request(combined, state.get_policy().pipelines, reserved.retention), lane_counts);
    if (get_lane_counts(needed) != lane_counts)
      return make_capacity_refusal("video lanes", "a live channel cannot get more lanes; restart it");
    adopt_reservation(raised, needed);
  } catch (const std::invalid_argument& error) {
    return Error{.code = ErrorCode::invalid_request, .message = error.what()};
  }
  if (auto refusal = check_processor_capacity(state, raised, reserved.tracks)) return refusal;
  const ReplicaDemand demand = compute_replica_demand(raised);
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
