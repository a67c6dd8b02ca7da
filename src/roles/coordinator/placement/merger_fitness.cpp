#include "roles/coordinator/placement/merger_fitness.h"

#include <fmt/format.h>

#include "roles/coordinator/admission/admission.h"

namespace tracksplit {
namespace {

/// Long enough for a move to show in the load reports.
constexpr Duration decrease_interval = 4 * load_report_interval;

/// Its channels would be late before an overload counts as sustained.
bool is_starved(const NodeStatus& status) {
  return status.history.has_shortage(2) &&
         ((status.load.disk.lacks_bandwidth && !status.load.disk.is_copying_history) ||
          status.load.queueing_delay >= max_queueing_delay * 2 / 3);
}

}  // namespace

void MergerFitness::update_mergers() {
  std::erase_if(load_limits_, [this](const auto& item) {
    return !state_.is_available(item.first) ||
           !(state_.is_overloaded(item.first) || is_starved(state_.get_status(item.first)));
  });
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role != Role::merger) continue;
    const char* reason = find_ineligibility_reason(id);
    NodeStatus& status = state_.get_status(id);
    status.was_evacuated = status.history.has_recent_shortage() &&
                           (status.was_evacuated || (reason != nullptr && is_starved(status)));
    if (std::exchange(status.ineligibility_reason, reason) == nullptr && reason != nullptr) {
      state_.record_event(
          fmt::format("channels leave merger {:?} if others have capacity: {} exhausted", node.name, reason));
    }
  }
}

const char* MergerFitness::find_ineligibility_reason(NodeId merger) {
  const NodeStatus& status = state_.get_status(merger);
  // A small loss of space shortens nothing, because reservations include a margin.
  const int64_t needed_size = status.usage.demand.disk_bytes - status.usage.demand.disk_bytes / 8;
  if (status.load.disk.capacity && std::cmp_greater(needed_size, *status.load.disk.capacity))
    return "merger disk";
  if (status.history.has_disk_delay())
    return status.load.disk.is_congested ? "merger disk" : "merger disk speed";
  return exceeds_load_limit(merger) ? overloaded_merger_resource : nullptr;
}

// If all work left, the merger would look idle and get it back.
bool MergerFitness::exceeds_load_limit(NodeId merger) {
  const NodeStatus& status = state_.get_status(merger);
  const auto has_idle_time = [&](const auto& item) {
    const auto& [id, node] = item;
    const NodeStatus& other = state_.get_status(id);
    // A disk with the same limit and a little less load is not overloaded yet, but its syncs are long too.
    return node.role == Role::merger && state_.is_available(id) && !state_.is_overloaded(id) &&
           !other.history.has_shortage() && !other.history.has_recent_shortage() &&
           other.load.queueing_delay < max_queueing_delay / 3 &&
           (!status.load.disk.lacks_bandwidth || other.load.disk.sync_delay < max_queueing_delay / 2);
  };
  // A move costs both mergers time, so none starts among busy ones.
  if (!(state_.is_overloaded(merger) || is_starved(status)) ||
      std::ranges::none_of(state_.get_view().get_nodes(), has_idle_time))
    return false;
  // Leading a channel costs about three times as much as following it.
  const int64_t weight = status.usage.demand.weight + 2 * status.usage.leader_weight;
  LoadLimit& limit = load_limits_.try_emplace(merger, LoadLimit{weight, state_.now()}).first->second;
  if (state_.now() >= limit.next_decrease_time &&
      status.history.get_overload().has_lasted(load_report_interval))
    limit = {weight / 4 * (is_starved(status) ? 1 : 3), state_.now() + decrease_interval};
  return weight > limit.weight;
}

}  // namespace tracksplit
