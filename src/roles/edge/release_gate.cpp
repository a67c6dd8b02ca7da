#include "roles/edge/release_gate.h"

#include <algorithm>

namespace tracksplit {

// An acknowledgement to another leader may be about other entries at the same indexes.
bool ReleaseGate::is_met(const ReleaseCondition& condition) const {
  return condition.index <= commit_index_ || std::ranges::any_of(condition.followers, [&](NodeId follower) {
           const auto sync = last_syncs_.find(follower);
           return sync != last_syncs_.end() && sync->second.term == condition.term &&
                  sync->second.index >= condition.index;
         });
}

std::vector<ReleaseGate::Part> ReleaseGate::take_parts() {
  std::vector<Part> parts;
  for (; !items_.empty(); items_.pop_front()) {
    if (auto* part = std::get_if<Part>(&items_.front())) {
      parts.push_back(std::move(*part));
    } else if (!is_met(std::get<ReleaseCondition>(items_.front()))) {
      break;
    }
  }
  return parts;
}

}  // namespace tracksplit
