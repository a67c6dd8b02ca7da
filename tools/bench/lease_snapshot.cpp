#include "bench/lease_snapshot.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tracksplit::bench {

LeaseSnapshot read_lease_snapshot(const std::vector<nlohmann::json>& statuses) {
  LeaseSnapshot snapshot;
  for (const nlohmann::json& status : statuses) {
    if (!status.contains("channels")) continue;
    for (const nlohmann::json& channel : status["channels"]) {
      if (channel.at("state") != "leader" || !channel.contains("tracks")) continue;
      ChannelLeases leases{status.at("name"), {channel.at("incarnation"), channel.at("term")}};
      for (const nlohmann::json& track : channel["tracks"]) {
        if (track.at("processor").is_null()) continue;
        leases.tracks[track.at("name")] = {track["processor"],
                                           {track.at("epoch").at(0), track.at("epoch").at(1)}};
      }
      for (const nlohmann::json& voter : channel.value("voters", nlohmann::json::array())) {
        if (voter.is_string()) leases.voters.insert(voter.get<std::string>());
      }
      ChannelLeases& known = snapshot[channel.at("name")];
      if (leases.leadership >= known.leadership) known = std::move(leases);
    }
  }
  return snapshot;
}

void collect_moved_tracks(const LeaseSnapshot& before, const LeaseSnapshot& after,
                          std::set<std::string>& moved_tracks) {
  for (const auto& [channel_name, old_leases] : before) {
    const auto new_leases = after.find(channel_name);
    if (new_leases == after.end()) continue;
    for (const auto& [track_name, lease] : new_leases->second.tracks) {
      const auto old_lease = old_leases.tracks.find(track_name);
      if (old_lease != old_leases.tracks.end() && old_lease->second.processor != lease.processor) {
        moved_tracks.insert(fmt::format("{}/{}", channel_name, track_name));
      }
    }
  }
}

}  // namespace tracksplit::bench
