#include "roles/coordinator/metadata/copy_publisher.h"

#include <fmt/format.h>

#include "adapters/directory/copy_batches.h"
#include "roles/coordinator/metadata/entry_merge.h"

namespace tracksplit {
namespace {

/// A merger that has missed fewer records cannot have missed a tombstone that has been dropped since.
constexpr size_t max_missed_record_count = IntentStore::max_tombstone_count / 2;

}  // namespace

std::string sign_channel_copy(const RecordSigner& signer, const ChannelCopy& copy) {
  return signer.sign_message("channel", fmt::format("{} {}", to_integer(copy.id), copy.value.as_text()));
}

CopyPublisher::CopyPublisher(LinkPool& links, const DirectoryView& view, const IntentStore& intents)
    : links_(links), view_(view), signer_(intents.get_signer()), records_(intents.get_records()) {
  for (const auto& [key, record] : records_)
    last_record_commit_ = std::max(last_record_commit_, record.commit_number);
  for (const auto& [id, channel] : view.get_channels()) {
    for (const NodeId merger : list_holders(channel)) held_channels_[merger].insert(id);
  }
}

void CopyPublisher::add_merger(Link& link, NodeId merger, const CopyInventory& inventory, bool is_included) {
  merger_links_[merger] = link.get_id();
  const bool is_valid =
      is_included && inventory.commit.number != 0 && inventory.key_id == signer_.get_key_id();
  CopyUpdate update{.commit = view_.get_version().get_commit(), .key_id = signer_.get_key_id()};
  std::vector<const IntentRecord*> records;
  if (!is_valid || inventory.commit.number < last_record_commit_) {
    const auto is_known = [&](const IntentRecord* record) {
      return record->commit_number <= inventory.commit.number;
    };
    for (const auto& [key, record] : records_) records.push_back(&record);
    update.replaces_records =
        !is_valid || records.size() - std::ranges::count_if(records, is_known) > max_missed_record_count;
    if (!update.replaces_records) std::erase_if(records, is_known);
  }

  const auto held = held_channels_.find(merger);
  std::set<ChannelId> missing_ids = held != held_channels_.end() ? held->second : std::set<ChannelId>();
  for (const auto& [id, revision] : inventory.channels) {
    const ChannelEntry* channel = view_.find_channel(id);
    if (!revision) continue;
    if (!missing_ids.contains(id)) {
      (channel == nullptr && is_included ? update.removed_channels : update.dropped_channels).push_back(id);
    } else if (is_valid && revision == channel->revision) {
      missing_ids.erase(id);
    }
  }
  CopyBatches<CopyUpdate> batches(std::move(update), [&](const CopyUpdate& batch) { link.send(batch); });
  for (const IntentRecord* record : records) batches.add_record(*record);
  for (const ChannelId id : missing_ids) batches.add_channel(make_copy(*view_.find_channel(id), {}));
  batches.finish();
}

void CopyPublisher::publish(const CommitChanges& changes) {
  const DirectoryUpdate& directory = changes.directory;
  std::map<NodeId, CopyUpdate> updates;
  for (const ChannelEntry& channel : directory.channels) {
    const std::vector<NodeId> holders = list_holders(channel);
    const ChannelCopy copy = make_copy(channel, directory.nodes);
    for (const NodeId merger : holders) {
      held_channels_[merger].insert(channel.id);
      updates[merger].channels.push_back(copy);
    }
    const ChannelEntry* previous = view_.find_channel(channel.id);
    for (const NodeId merger : previous != nullptr ? list_holders(*previous) : std::vector<NodeId>()) {
      if (std::ranges::count(holders, merger) != 0) continue;
      remove_holder(merger, channel.id);
      updates[merger].dropped_channels.push_back(channel.id);
    }
  }
  for (const ChannelId id : directory.removed_channels) {
    const ChannelEntry* previous = view_.find_channel(id);
    if (previous == nullptr) continue;
    for (const NodeId merger : list_holders(*previous)) {
      remove_holder(merger, id);
      CopyUpdate& update = updates[merger];
      (changes.forgotten_channels.contains(id) ? update.dropped_channels : update.removed_channels)
          .push_back(id);
    }
  }

  const IntentChanges& intents = changes.intents;
  for (const IntentRecord& record : intents.records) records_[record.key] = record;
  for (const std::string& key : intents.dropped_keys) records_.erase(key);
  if (!intents.empty()) {
    last_record_commit_ = directory.version.number;
    for (const auto& [merger, link] : merger_links_) updates.try_emplace(merger);
  }
  for (auto& [merger, update] : updates) {
    const auto link_id = merger_links_.find(merger);
    Link* link = link_id != merger_links_.end() ? links_.find(link_id->second) : nullptr;
    if (link == nullptr) continue;
    update.commit = directory.version.get_commit();
    update.key_id = signer_.get_key_id();
    update.records = intents.records;
    update.dropped_keys = intents.dropped_keys;
    link->send(std::exchange(update, {}));
  }
}

ChannelCopy CopyPublisher::make_copy(const ChannelEntry& channel,
                                     const std::vector<NodeEntry>& changed_nodes) const {
  CopiedEntry entry{channel};
  for (const NodeId merger : list_holders(channel)) {
    const auto changed = std::ranges::find(changed_nodes, merger, &NodeEntry::id);
    if (const NodeEntry* node = changed != changed_nodes.end() ? &*changed : view_.find_node(merger))
      entry.mergers.push_back(*node);
  }
  ChannelCopy copy{channel.id, channel.revision, encode_to_bytes(entry)};
  copy.signature = sign_channel_copy(signer_, copy);
  return copy;
}

void CopyPublisher::remove_holder(NodeId merger, ChannelId id) {
  const auto held = held_channels_.find(merger);
  held->second.erase(id);
  if (held->second.empty()) held_channels_.erase(held);
}

}  // namespace tracksplit
