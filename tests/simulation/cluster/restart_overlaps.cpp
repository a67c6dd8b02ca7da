#include "simulation/cluster/restart_overlaps.h"

#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

/// A replica that receives entries has caught up this long after its start.
constexpr Duration recovery_duration = 3s;

const Membership& get_membership(const SimulatedDisk::Replica& replica) {
  for (auto entry = replica.entries.rbegin(); entry != replica.entries.rend(); ++entry) {
    if (const auto* membership = std::get_if<Membership>(&entry->record)) return *membership;
  }
  return replica.state.base.membership;
}

/// Returns the voters of the most current copy of `channel` that is not on the disk of `erased_merger`.
std::vector<NodeId> list_latest_voters(ChannelId channel, const RestartOverlaps::Disks& disks,
                                       NodeId erased_merger = NodeId::none) {
  std::pair<EntryId, std::vector<NodeId>> latest;
  for (const auto& [merger, disk] : disks) {
    const auto copy = disk->replicas.find(channel);
    if (merger != erased_merger && copy != disk->replicas.end())
      latest = std::max(latest, {copy->second.get_last_entry(), list_voters(get_membership(copy->second))});
  }
  return latest.second;
}

std::set<ChannelId> list_channels(const RestartOverlaps::Disks& disks) {
  std::set<ChannelId> channels;
  for (const auto& [merger, disk] : disks) {
    for (const auto& [channel, replica] : disk->replicas) channels.insert(channel);
  }
  return channels;
}

}  // namespace

void RestartOverlaps::record_start(NodeId merger, const Disks& disks, Duration time) {
  starts_[merger] = {time};
  if (erased_mergers_.empty()) return;
  const auto is_erased = [this](NodeId voter) { return erased_mergers_.contains(voter); };
  for (const ChannelId channel : list_channels(disks)) {
    const std::vector<NodeId> voters = list_latest_voters(channel, disks);
    if (contains_node(voters, merger) && std::ranges::any_of(voters, is_erased)) channels_.insert(channel);
  }
}

void RestartOverlaps::record_wipe(NodeId merger, const Disks& disks, Duration time) {
  erased_mergers_.insert(merger);
  for (const ChannelId channel : list_channels(disks)) {
    const auto is_recovering = [&](NodeId voter) {
      if (erased_mergers_.contains(voter)) return false;
      const Start& start = starts_.at(voter);
      return time - start.time < recovery_duration || !start.synced_channels.contains(channel);
    };
    const std::vector<NodeId> voters = list_latest_voters(channel, disks, merger);
    if (contains_node(voters, merger) && std::ranges::any_of(voters, is_recovering))
      channels_.insert(channel);
  }
}

}  // namespace tracksplit
