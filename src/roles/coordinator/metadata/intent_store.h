#pragma once

#include <map>
#include <set>

#include "adapters/etcd/metadata_store.h"
#include "base/core/time.h"
#include "protocol/stored/intent_record.h"
#include "roles/coordinator/metadata/record_signer.h"

namespace tracksplit {

struct IntentChanges {
  std::vector<IntentRecord> records;
  /// Of tombstones that have been dropped.
  std::vector<std::string> dropped_keys;

  bool empty() const { return records.empty() && dropped_keys.empty(); }
};

/// The operator's intent, including changes that are not committed yet: one signed record per key, of which
/// the newest wins. Copies therefore merge in any order, any number of times, to the same result.
class IntentStore {
 public:
  using Records = std::map<std::string, IntentRecord, std::less<>>;

  static constexpr size_t max_write_count = 128;
  /// A new active coordinator reads all records before it serves. Blocks have limits of their own.
  static constexpr size_t max_value_count = 100'000;
  static constexpr size_t max_total_size = size_t{64} << 20;
  /// Beyond it the oldest are dropped.
  static constexpr size_t max_tombstone_count = 20'000;

  IntentStore() = default;
  /// `stored_entries` are trusted without their signatures, which may be those of an earlier key. Throws
  /// std::runtime_error if one is damaged.
  IntentStore(const std::vector<StoreWrite>& stored_entries, RecordSigner signer);

  const RecordSigner& get_signer() const { return signer_; }
  /// Includes the tombstones.
  const Records& get_records() const { return records_; }
  /// Returns null for a tombstone too.
  const IntentRecord* find_value(std::string_view key) const;
  /// Whether `key` can get a value of `size` bytes within the limits.
  bool has_capacity(std::string_view key, size_t size) const;

  /// Supersedes every record of `key` that this store has seen, even if `unix_time` is behind. Without
  /// `value`, it writes a tombstone.
  void write_value(std::string key, std::optional<std::string> value, Duration unix_time);
  /// `record` supersedes the one that this store has for its key, if any.
  bool is_newer(const IntentRecord& record) const;
  bool has_valid_signature(const IntentRecord& record) const;
  /// Adopts a copy from elsewhere if it is newer, and signs it anew. The caller must trust it.
  bool merge_record(IntentRecord record);
  /// Replaces the signatures of an earlier key.
  void renew_signatures();

  bool has_changes() const { return !changed_keys_.empty(); }
  /// Returns as many changes as fit into a transaction, and appends their writes.
  IntentChanges take_writes(std::vector<StoreWrite>& writes, uint64_t commit_number);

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
  /// Without the blocks.
  size_t value_count_ = 0;
  size_t total_size_ = 0;
};

}  // namespace tracksplit
