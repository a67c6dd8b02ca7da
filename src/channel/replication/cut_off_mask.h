#pragma once

#include "protocol/peer/link_messages.h"
#include "protocol/peer/replication_messages.h"

namespace tracksplit {

inline CutOffMask make_cut_off_mask(Role role, int unreachable_count, int total_count) {
  if (2 * unreachable_count <= total_count) return 0;
  return (unreachable_count == total_count ? 0b11U : 0b01U) << (2 * to_integer(role));
}

/// A leader that reaches no ingest or no edge outputs nothing. Without processors, it outputs fallback.
inline bool blocks_output(CutOffMask mask) {
  const auto lacks_role = [mask](Role role) { return (make_cut_off_mask(role, 1, 1) & ~mask) == 0; };
  return lacks_role(Role::ingest) || lacks_role(Role::edge);
}

}  // namespace tracksplit
