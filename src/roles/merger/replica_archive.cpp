#include "roles/merger/replica_archive.h"

namespace tracksplit {
namespace {

/// The bits of an archive id above those of its channel are nonzero, and distinguish successive generations.
constexpr uint64_t channel_bit_count = 56;
constexpr uint64_t generation_tag_count = 255;

ChannelId get_channel(ChannelId archive_id) {
  return ChannelId{to_integer(archive_id) & ((uint64_t{1} << channel_bit_count) - 1)};
}

}  // namespace

bool ReplicaArchive::is_archive_id(ChannelId id) { return get_channel(id) != id; }

void ReplicaArchive::add_replica(ChannelId channel, uint32_t generation, Instant expiry_time) {
  const ChannelId archive_id{(generation % generation_tag_count + 1) << channel_bit_count |
                             to_integer(channel)};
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
