#include "roles/merger/replica_archive.h"

namespace tracksplit {
namespace {

/// The bits of an archive id above those of its channel are a nonzero ordinal.
constexpr uint64_t channel_bit_count = 56;
constexpr uint64_t max_ordinal = 255;

ChannelId get_channel(ChannelId archive_id) {
  return ChannelId{to_integer(archive_id) & ((uint64_t{1} << channel_bit_count) - 1)};
}

}  // namespace

bool ReplicaArchive::is_archive_id(ChannelId id) { return get_channel(id) != id; }

void ReplicaArchive::add_replica(LogSummary log, Instant now) {
  const ChannelId channel = log.id;
  for (uint64_t ordinal = 1; ordinal <= max_ordinal; ++ordinal) {
    log.id = ChannelId{ordinal << channel_bit_count | to_integer(channel)};
    if (!replicas_.contains(log.id)) break;
  }
  store_.rename_replica(channel, log.id);
  restore_replica(std::move(log), now);
}

void ReplicaArchive::restore_replica(LogSummary log, Instant now) {
  Replica& replica = replicas_[log.id];
  replica.expiry_time = now + log.config.retention;
  replica.log = std::make_shared<const LogSummary>(std::move(log));
}

std::vector<std::weak_ptr<const LogSummary>> ReplicaArchive::list_replicas(ChannelId channel) const {
  std::vector<std::weak_ptr<const LogSummary>> logs;
  for (const auto& [archive_id, replica] : replicas_) {
    if (get_channel(archive_id) == channel) logs.emplace_back(replica.log);
  }
  return logs;
}

void ReplicaArchive::remove_expired_replicas(const Directory& directory, Instant now) {
  std::erase_if(replicas_, [&](const auto& item) {
    const auto& [archive_id, replica] = item;
    if (now < replica.expiry_time && !directory.is_channel_removed(get_channel(archive_id)) &&
        !store_.is_low_on_space())
      return false;
    store_.remove_replica(archive_id);
    return true;
  });
}

}  // namespace tracksplit
