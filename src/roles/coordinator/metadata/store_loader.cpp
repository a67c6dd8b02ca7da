#include "roles/coordinator/metadata/store_loader.h"

#include "adapters/directory/operator_settings.h"
#include "roles/coordinator/channels/access_control.h"
#include "roles/coordinator/metadata/block_records.h"
#include "roles/coordinator/metadata/commit_history.h"
#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

/// Every record that an operator has written is newer.
constexpr uint64_t converted_timestamp = 1;

void convert_block(IntentStore& intents, const AccessBlock& block) {
  const std::string key = make_block_key(block);
  if (!key.empty() && !intents.get_records().contains(key))
    intents.merge_record({key, converted_timestamp, block.value});
}

/// Formats 1 to 4 have kept the settings of `channel create` in the latest entry of a name.
void convert_settings(LoadedStore& store, const ClusterPolicy& policy) {
  std::map<std::string_view, const ChannelEntry*> latest_entries;
  for (const ChannelEntry& channel : store.snapshot.channels) latest_entries[channel.name] = &channel;
  for (const auto& [name, channel] : latest_entries) {
    if (channel->revision == 0 && has_restricting_settings(policy, *channel))
      convert_block(store.intents, make_settings_block(*channel));
  }
  std::erase_if(store.snapshot.channels, [&](const ChannelEntry& channel) {
    if (channel.is_expired) store.converted_keys.push_back(make_channel_key(channel.id));
    return channel.is_expired;
  });
}

}  // namespace

LoadedStore load_store(const std::vector<StoreWrite>& entries, const ClusterPolicy& policy,
                       RecordSigner signer) {
  LoadedStore store{decode_store_entries(entries), IntentStore(entries, std::move(signer))};
  for (const StoreWrite& entry : entries) {
    const bool is_block = entry.key.starts_with("block/");
    if (is_block) convert_block(store.intents, decode_value<AccessBlock>(entry));
    if (is_block || entry.key == "verification") store.converted_keys.push_back(entry.key);
  }
  for (const NodeEntry& node : store.snapshot.nodes) {
    if (node.state == NodeState::lost) convert_block(store.intents, make_lost_merger_block(node.id));
  }
  convert_settings(store, policy);
  if (CommitHistory::read_key_id(entries) != store.intents.get_signer().get_key_id())
    store.intents.renew_signatures();
  for (const auto& [key, record] : store.intents.get_records()) {
    if (auto block = record.value ? parse_block(record) : std::nullopt)
      store.snapshot.blocks.push_back(std::move(*block));
  }
  return store;
}

}  // namespace tracksplit
