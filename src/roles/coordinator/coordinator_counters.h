#pragma once

#include <cstdint>

namespace tracksplit {

/// Counted over the life of the process, across its periods as the active coordinator.
struct CoordinatorCounters {
  uint64_t election_count = 0;
  uint64_t commit_count = 0;
  uint64_t restore_count = 0;
  uint64_t rejected_registration_count = 0;
  uint64_t admitted_channel_count = 0;
  uint64_t refused_channel_count = 0;
  uint64_t shed_channel_count = 0;
  uint64_t withdrawn_start_count = 0;
  uint64_t takeover_count = 0;
  /// The takeovers that have cut their log. Most of them lose nothing, because the ingest replays.
  uint64_t cut_takeover_count = 0;
  uint64_t lost_range_count = 0;
  uint64_t replica_move_count = 0;
  uint64_t leader_move_count = 0;
};

}  // namespace tracksplit
