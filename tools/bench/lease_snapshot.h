#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/core/identifiers.h"

namespace tracksplit::bench {

struct TrackLease {
  std::string processor;
  Epoch epoch;
};

struct ChannelLeases {
  std::string leader;
  std::pair<ChannelId, Term> leadership;
  /// By track name; a track without a processor is left out.
  std::map<std::string, TrackLease> tracks;
  std::set<std::string> voters;
};

/// By channel name.
using LeaseSnapshot = std::map<std::string, ChannelLeases>;

/// Reads the mergers' status with channel detail. Of two leaders of a channel, the newer one counts.
LeaseSnapshot read_lease_snapshot(const std::vector<nlohmann::json>& statuses);

/// Adds "channel/track" for each track that is on another processor in `after` than in `before`.
void collect_moved_tracks(const LeaseSnapshot& before, const LeaseSnapshot& after,
                          std::set<std::string>& moved_tracks);

}  // namespace tracksplit::bench
