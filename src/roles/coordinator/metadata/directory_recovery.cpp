#include "roles/coordinator/metadata/directory_recovery.h"

#include "base/core/timing.h"

namespace tracksplit {
namespace {

constexpr Duration collection_time = 10 * control_timing.heartbeat_interval;

}  // namespace

DirectoryRecovery::DirectoryRecovery(uint64_t cluster_id, Instant now)
    : cluster_id_(cluster_id), deadline_(now + collection_time) {}

void DirectoryRecovery::add_view(NodeId node, DirectoryUpdate snapshot) {
  const bool has_empty_placement = std::ranges::any_of(
      snapshot.channels, [](const ChannelEntry& channel) { return channel.replicas.empty(); });
  if (!snapshot.is_snapshot || snapshot.version.cluster_id != cluster_id_ || has_empty_placement) return;
  contributors_.insert(node);
  for (const ChannelEntry& channel : snapshot.channels) {
    if (channel.config) configs_.try_emplace(channel.id, *channel.config);
  }
  if (!newest_ || snapshot.version.number > newest_->version.number) newest_ = std::move(snapshot);
}

std::optional<DirectoryUpdate> DirectoryRecovery::take_snapshot() {
  if (!newest_) return std::nullopt;
  for (ChannelEntry& channel : newest_->channels) {
    if (auto config = configs_.extract(channel.id)) channel.config = std::move(config.mapped());
  }
  return std::exchange(newest_, std::nullopt);
}

}  // namespace tracksplit
