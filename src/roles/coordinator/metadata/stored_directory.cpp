#include "roles/coordinator/metadata/stored_directory.h"

#include <fmt/format.h>

#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr std::string_view cluster_key = "cluster";
constexpr std::string_view node_prefix = "node/";
constexpr std::string_view channel_prefix = "channel/";

struct ClusterRecord {
  static constexpr size_t base_field_count = 2;
  ViewVersion version;
  ChannelId next_channel_id = ChannelId::none;
  uint16_t cluster_version = 0;
  std::vector<ChannelIdRange> unknown_ids;
};

template <class Id>
std::string make_key(std::string_view prefix, Id id) {
  return fmt::format("{}{:016x}", prefix, to_integer(id));
}

}  // namespace

std::string make_channel_key(ChannelId id) { return make_key(channel_prefix, id); }

std::vector<StoreWrite> encode_store_writes(const DirectoryUpdate& update) {
  std::vector<StoreWrite> writes{
      {std::string(cluster_key), encode_value(ClusterRecord{update.version, update.next_channel_id,
                                                            update.cluster_version, update.unknown_ids})}};
  for (const NodeEntry& node : update.nodes)
    writes.push_back({make_key(node_prefix, node.id), encode_value(node)});
  for (const NodeId id : update.removed_nodes) writes.push_back({make_key(node_prefix, id), ""});
  for (const ChannelEntry& channel : update.channels) {
    writes.push_back({make_channel_key(channel.id), encode_value(channel)});
  }
  for (const ChannelId id : update.removed_channels) writes.push_back({make_channel_key(id), ""});
  return writes;
}

DirectoryUpdate decode_store_entries(const std::vector<StoreWrite>& entries) {
  DirectoryUpdate snapshot{.is_snapshot = true};
  snapshot.channels.reserve(std::ranges::count_if(
      entries, [](const StoreWrite& entry) { return entry.key.starts_with(channel_prefix); }));
  for (const StoreWrite& entry : entries) {
    if (entry.key == cluster_key) {
      const auto record = decode_value<ClusterRecord>(entry);
      snapshot.version = record.version;
      snapshot.next_channel_id = record.next_channel_id;
      snapshot.cluster_version = record.cluster_version;
      snapshot.unknown_ids = record.unknown_ids;
      if (record.cluster_version > peer_protocol_version) {
        throw std::runtime_error(
            fmt::format("this coordinator has protocol_version={}, below cluster_version={}; upgrade it",
                        peer_protocol_version, record.cluster_version));
      }
    } else if (entry.key.starts_with(node_prefix)) {
      snapshot.nodes.push_back(decode_value<NodeEntry>(entry));
    } else if (entry.key.starts_with(channel_prefix)) {
      snapshot.channels.push_back(decode_value<ChannelEntry>(entry));
    }
  }
  return snapshot;
}

}  // namespace tracksplit
