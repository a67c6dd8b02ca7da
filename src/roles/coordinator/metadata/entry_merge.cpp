#include "roles/coordinator/metadata/entry_merge.h"

#include "base/core/reservation.h"

namespace tracksplit {
namespace {

auto get_placement_order(const ChannelEntry& channel) {
  return std::pair(channel.get_generation_term(), channel.placement_version);
}

/// Coordinators before peer protocol 4 do not count `revision`, so the parameters come first.
std::pair<uint64_t, uint32_t> get_config_order(const ChannelConfig& config) {
  return {get_parameters_revision(config), config.revision};
}

void merge_config(std::optional<ChannelConfig>& config, ChannelConfig other) {
  if (!config) {
    config = std::move(other);
    return;
  }
  if (get_config_order(other) > get_config_order(*config)) std::swap(*config, other);
  adopt_reservation(*config, other);
}

}  // namespace

ChannelEntry merge_entries(const ChannelEntry& left, const ChannelEntry& right) {
  const bool is_left_later = std::pair(get_placement_order(left), left.revision) >=
                             std::pair(get_placement_order(right), right.revision);
  ChannelEntry merged = is_left_later ? left : right;
  const ChannelEntry& other = is_left_later ? right : left;
  // The mergers follow a placement only if its version is above the one that they know.
  if (other.placement_version >= merged.placement_version &&
      (other.replicas != merged.replicas || other.retiring != merged.retiring))
    merged.placement_version = other.placement_version + 1;
  // The other copy may have given up a log whose later holders it did not know.
  if (!other.is_log_lost)
    merged.state = std::max(merged.state, std::min(other.state, ChannelState::stopping));
  merged.is_stopped |= other.is_stopped;
  merged.is_ended_by_operator |= other.is_ended_by_operator;
  if (other.priority_timestamp > merged.priority_timestamp) {
    merged.priority = other.priority;
    merged.priority_timestamp = other.priority_timestamp;
  }
  merged.timeline_floor = std::max(merged.timeline_floor, other.timeline_floor);
  merged.timeline_limit = std::max(merged.timeline_limit, other.timeline_limit);
  for (const uint64_t session_id : other.previous_end.replaced_session_ids) {
    if (session_id != merged.session_id) merged.previous_end.add_replaced_session(session_id);
  }
  merged.hold_version = std::max(merged.hold_version, other.hold_version);
  merged.announced_loss_end = std::max(merged.announced_loss_end, other.announced_loss_end);
  if (other.config) merge_config(merged.config, *other.config);
  return merged;
}

}  // namespace tracksplit
