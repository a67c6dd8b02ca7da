#pragma once

#include <map>
#include <set>

#include "adapters/etcd/metadata_store.h"
#include "base/core/time.h"
#include "protocol/stored/intent_record.h"
#include "roles/coordinator/metadata/record_signer.h"

namespace tracksplit {

/// The operator's intent, including changes that are not committed yet: one signed record per key, of which
/// the newest wins. Copies therefore merge in any order, any number of times, to the same result.
class IntentStore {
 public:
  using Records = std::map<std::string, IntentRecord, std::less<>>;

  static constexpr size_t max_write_count = 128;
  /// A new active coordinator reads all records before it serves.
  static constexpr size_t max_value_count = 100'000;
  static constexpr size_t max_total_size = size_t{64} << 20;
  /// Beyond it the oldest are dropped.
  static constexpr size_t max_tombstone_count = 20'000;

  IntentStore() = default;
  /// `stored_entries` are trusted without their signatures, which may be those of an earlier key. Throws
  /// std::runtime_error if one is damaged.
  IntentStore(const std::vector<StoreWrite>& stored_entries, RecordSigner signer);

  /// Includes the tombstones.
  const Records& get_records() const { return records_; }
  /// Returns null for a tombstone too.
  const IntentRecord* find_value(std::string_view key) const;
  /// Whether `key` can get a value of `size` bytes within the limits.
  bool has_capacity(std::string_view key, size_t size) const;

  /// Supersedes every record of `key` that this store has seen, even if `unix_time` is behind. Without
  /// `value`, it writes a tombstone.
  void write_value(std::string key, std::optional<std::string> value, Duration unix_time);
  /// Adopts a copy from elsewhere. Returns false if its signature is invalid, or it is not the newest.
  bool merge_record(IntentRecord record);

  bool has_changes() const { return !changed_keys_.empty(); }
  /// Appends as many changes as fit into a transaction.
  void take_writes(std::vector<StoreWrite>& writes);

 private:
  std::string sign_record(const IntentRecord& record) const;
  void replace_record(IntentRecord record);
  void erase_record(Records::iterator record);

  RecordSigner signer_;
  Records records_;
  /// By timestamp and key.
  std::set<std::pair<uint64_t, std::string>> tombstones_;
  std::set<std::string> changed_keys_;
  uint64_t last_timestamp_ = 0;
  size_t total_size_ = 0;
};

}  // namespace tracksplit
