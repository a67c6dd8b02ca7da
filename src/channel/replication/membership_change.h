#pragma once

#include <functional>

#include "protocol/stored/directory_entries.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// The voters that the coordinator asks for; the first is the preferred leader.
struct Placement {
  uint32_t version = 0;
  std::vector<NodeId> replicas;
  std::vector<NodeId> retiring;
  /// See ChannelEntry::generations.
  std::vector<GenerationEntry> generations;
};

/// Returns the next step from the committed membership `current` toward `placement`, if one is possible now.
/// A new member first catches up as a learner, then replaces one voter through a joint membership, so the
/// number of voters, and of disks behind each acknowledgement, never drops. `leader` is never removed.
std::optional<Membership> plan_membership_change(const Membership& current, const Placement& placement,
                                                 NodeId leader,
                                                 const std::function<bool(NodeId)>& is_caught_up);

/// The members and every node that the directory lists: all that may hold a more current log.
std::vector<NodeId> list_possible_holders(const Membership& membership, const Placement& placement);

bool is_placement_reached(const Membership& membership, const Placement& placement);

}  // namespace tracksplit
