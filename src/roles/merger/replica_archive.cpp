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

void ReplicaArchive::add_replica(ChannelId channel, Instant expiry_time) {
  ChannelId archive_id = ChannelId::none;
  for (uint64_t ordinal = 1; ordinal <= max_ordinal; ++ordinal) {
    archive_id = ChannelId{ordinal << channel_bit_count | to_integer(channel)};
    if (!expiry_times_.contains(archive_id)) break;
  }
  store_.rename_replica(channel, archive_id);
  expiry_times_[archive_id] = expiry_time;
}

void ReplicaArchive::remove_expired_replicas(const Directory& directory, Instant now) {
  std::erase_if(expiry_times_, [&](const auto& item) {
    const auto& [archive_id, expiry_time] = item;
    if (now < expiry_time && !directory.is_channel_removed(get_channel(archive_id)) &&
        !store_.is_low_on_space())
      return false;
    store_.remove_replica(archive_id);
    return true;
  });
}

}  // namespace tracksplit
