#include "adapters/directory/copy_store.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/copy_batches.h"
#include "base/core/checksum.h"

namespace tracksplit {
namespace {

constexpr size_t min_compaction_size = size_t{1} << 20;
/// More than the removals of a merger that returns, which it acts on within one session.
constexpr size_t max_removed_id_count = 20'000;

struct StoredUpdate {
  uint32_t checksum = 0;
  Bytes body;
};

Bytes encode_stored_update(const CopyUpdate& update) {
  const Bytes body = encode_to_bytes(update);
  return encode_to_bytes(StoredUpdate{compute_checksum(body), body});
}

/// Removes the first update from `content`. Throws ProtocolError if it is incomplete or damaged.
CopyUpdate take_stored_update(Bytes& content) {
  StoredUpdate stored;
  Decoder(content).read(stored);
  if (stored.checksum != compute_checksum(stored.body)) throw ProtocolError("checksum mismatch");
  content.remove_prefix(get_encoded_size(stored));
  return decode<CopyUpdate>(stored.body);
}

template <class Item>
void move_items(std::vector<Item>& source, std::vector<Item>& target) {
  target.insert(target.end(), std::make_move_iterator(source.begin()), std::make_move_iterator(source.end()));
}

}  // namespace

CopyStore::CopyStore(const Bytes& stored, Writer write) : write_(std::move(write)) {
  Bytes rest = stored;
  try {
    while (!rest.empty()) apply_update(take_stored_update(rest));
  } catch (const ProtocolError& error) {
    spdlog::warn("ignoring the stored copies from offset={} on: {}", stored.size() - rest.size(),
                 error.what());
  }
}

CopyInventory CopyStore::make_inventory(const std::vector<ChannelId>& replica_ids) const {
  CopyInventory inventory{commit_, key_id_};
  for (const auto& [id, copy] : channels_) inventory.channels.push_back({id, copy.revision});
  for (const ChannelId id : replica_ids) {
    if (!channels_.contains(id)) inventory.channels.push_back({id, std::nullopt});
  }
  return inventory;
}

void CopyStore::send_report(std::vector<NodeId> mergers,
                            const std::function<void(const CopyReport&)>& send) const {
  CopyBatches<CopyReport> batches({.mergers = std::move(mergers)}, send);
  for (const auto& [key, record] : records_) batches.add_record(record);
  for (const auto& [id, copy] : channels_) batches.add_channel(copy);
  batches.finish();
}

std::vector<ChannelId> CopyStore::handle_update(CopyUpdate update) {
  move_items(update.records, incomplete_update_.records);
  move_items(update.channels, incomplete_update_.channels);
  if (update.has_more) return {};
  update.records = std::exchange(incomplete_update_.records, {});
  update.channels = std::exchange(incomplete_update_.channels, {});
  apply_update(update);
  store_update(update);
  for (const ChannelCopy& copy : update.channels) removed_ids_.erase(copy.id);
  for (const ChannelId id : update.removed_channels) {
    if (removed_ids_.insert(id).second) removal_order_.push_back(id);
  }
  for (; removal_order_.size() > max_removed_id_count; removal_order_.pop_front())
    removed_ids_.erase(removal_order_.front());
  return std::move(update.removed_channels);
}

void CopyStore::apply_update(const CopyUpdate& update) {
  commit_ = update.commit;
  key_id_ = update.key_id;
  if (update.replaces_records) records_.clear();
  for (const IntentRecord& record : update.records) records_[record.key] = record;
  for (const std::string& key : update.dropped_keys) records_.erase(key);
  for (const ChannelCopy& copy : update.channels) {
    // A slice would keep the whole receive buffer allocated.
    channels_[copy.id] = {copy.id, copy.revision, Bytes::copy_from(copy.value), copy.signature};
  }
  for (const ChannelId id : update.dropped_channels) channels_.erase(id);
  for (const ChannelId id : update.removed_channels) channels_.erase(id);
}

void CopyStore::store_update(const CopyUpdate& update) {
  if (!write_) return;
  if (stored_size_ < max_stored_size_ && !update.replaces_records) {
    const Bytes content = encode_stored_update(update);
    stored_size_ += content.size();
    return write_(content, /*is_replacement=*/false);
  }
  CopyUpdate snapshot{.commit = commit_, .key_id = key_id_};
  for (const auto& [key, record] : records_) snapshot.records.push_back(record);
  for (const auto& [id, copy] : channels_) snapshot.channels.push_back(copy);
  const Bytes content = encode_stored_update(snapshot);
  stored_size_ = content.size();
  max_stored_size_ = 2 * stored_size_ + min_compaction_size;
  write_(content, /*is_replacement=*/true);
}

}  // namespace tracksplit
