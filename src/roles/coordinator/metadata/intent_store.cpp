#include "roles/coordinator/metadata/intent_store.h"

#include "roles/coordinator/metadata/block_records.h"
#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr std::string_view key_prefix = "intent/";
/// Leaves the rest of a request to the directory and the events.
constexpr size_t max_write_size = max_batch_size / 2;

/// No clock reaches it, and the timestamps after it do not overflow.
constexpr uint64_t max_timestamp = uint64_t{1} << 62;

bool counts_toward_limits(const IntentRecord& record) { return record.value && !parse_block(record); }

}  // namespace

IntentStore::IntentStore(const std::vector<StoreWrite>& stored_entries, RecordSigner signer)
    : signer_(std::move(signer)) {
  for (const StoreWrite& entry : stored_entries) {
    if (entry.key.starts_with(key_prefix)) replace_record(decode_value<IntentRecord>(entry));
  }
}

const IntentRecord* IntentStore::find_value(std::string_view key) const {
  const auto record = records_.find(key);
  return record != records_.end() && record->second.value ? &record->second : nullptr;
}

bool IntentStore::has_capacity(std::string_view key, size_t size) const {
  const IntentRecord* previous = find_value(key);
  return (previous != nullptr || value_count_ < max_value_count) &&
         total_size_ - (previous != nullptr ? previous->value->size() : 0) + size <= max_total_size;
}

void IntentStore::write_value(std::string key, std::optional<std::string> value, Duration unix_time) {
  IntentRecord record{std::move(key), std::max<uint64_t>(last_timestamp_ + 1, std::max(unix_time, 0us) / 1us),
                      std::move(value)};
  record.signature = sign_record(record);
  changed_keys_.insert(record.key);
  replace_record(std::move(record));
}

bool IntentStore::is_newer(const IntentRecord& record) const {
  const auto known = records_.find(record.key);
  // Writers that have not seen each other can choose the same timestamp.
  return record.timestamp <= max_timestamp &&
         (known == records_.end() ||
          std::tie(record.timestamp, record.value) > std::tie(known->second.timestamp, known->second.value));
}

bool IntentStore::has_valid_signature(const IntentRecord& record) const {
  return signer_.matches_signature(record.signature, sign_record(record));
}

bool IntentStore::merge_record(IntentRecord record) {
  if (!is_newer(record)) return false;
  record.signature = sign_record(record);
  changed_keys_.insert(record.key);
  replace_record(std::move(record));
  return true;
}

void IntentStore::renew_signatures() {
  for (auto& [key, record] : records_) {
    const std::string signature = sign_record(record);
    if (std::exchange(record.signature, signature) != signature) changed_keys_.insert(key);
  }
}

IntentChanges IntentStore::take_writes(std::vector<StoreWrite>& writes, uint64_t commit_number) {
  IntentChanges changes;
  for (size_t count = 0, size = 0; has_changes() && count < max_write_count && size < max_write_size;
       ++count) {
    std::string key = std::move(changed_keys_.extract(changed_keys_.begin()).value());
    StoreWrite& write = writes.emplace_back(StoreWrite{std::string(key_prefix) + key});
    if (const auto record = records_.find(key); record != records_.end()) {
      record->second.commit_number = commit_number;
      write.value = encode_value(record->second);
      changes.records.push_back(record->second);
    } else {
      changes.dropped_keys.push_back(std::move(key));
    }
    size += write.value.size();
  }
  return changes;
}

std::string IntentStore::sign_record(const IntentRecord& record) const {
  return signer_.sign_message(
      "intent", fmt::format("{} {} {} {}{}", record.timestamp, record.value.has_value(), record.key.size(),
                            record.key, record.value.value_or("")));
}

void IntentStore::replace_record(IntentRecord record) {
  if (const auto previous = records_.find(record.key); previous != records_.end()) erase_record(previous);
  last_timestamp_ = std::max(last_timestamp_, record.timestamp);
  if (counts_toward_limits(record)) {
    ++value_count_;
    total_size_ += record.value->size();
  }
  if (!record.value) tombstones_.emplace(record.timestamp, record.key);
  std::string key = record.key;
  records_.emplace_hint(records_.end(), std::move(key), std::move(record));
  if (tombstones_.size() <= max_tombstone_count) return;
  changed_keys_.insert(tombstones_.begin()->second);
  erase_record(records_.find(tombstones_.begin()->second));
}

void IntentStore::erase_record(Records::iterator record) {
  if (counts_toward_limits(record->second)) {
    --value_count_;
    total_size_ -= record->second.value->size();
  }
  tombstones_.erase({record->second.timestamp, record->first});
  records_.erase(record);
}

}  // namespace tracksplit
