#pragma once

#include "adapters/etcd/metadata_store.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Numbers the commits of one tenure, and knows which earlier ones the store includes. A node that has seen
/// any other commit shows that the store was erased or rolled back, whatever the clocks say.
class CommitHistory {
 public:
  /// `stored_version` is that of `stored_entries`. `configured_cluster_id` is the same after the store has
  /// been erased. Throws std::runtime_error if the stored history is damaged.
  CommitHistory(const std::vector<StoreWrite>& stored_entries, ViewVersion stored_version,
                uint64_t configured_cluster_id, uint64_t tenure_id);

  /// Returns what get_key_id() would for `stored_entries`.
  static std::string read_key_id(const std::vector<StoreWrite>& stored_entries) {
    return read_record(stored_entries).key_id;
  }

  uint64_t get_cluster_id() const { return version_.cluster_id; }
  /// Zero, for a node that has joined no cluster, is accepted too.
  bool accepts_cluster_id(uint64_t cluster_id) const;
  /// The store includes `commit`, and has forgotten no channel since.
  bool includes_commit(CommitId commit) const;
  /// The store includes `commit`, or has merged the copies of a merger that has seen a later one.
  bool has_records_of(CommitId commit) const;
  /// Identifies the key with which all copies on the mergers are signed; empty if that is unknown.
  const std::string& get_key_id() const { return record_.key_id; }

  /// Returns the version of the next commit that changes the directory.
  ViewVersion advance_version(Duration unix_time);
  /// Makes that commit the ViewVersion::intent_commit, and returns its version.
  ViewVersion mark_intent_commit();
  /// The copies of a merger have been merged as of its `commit`.
  void record_merge(CommitId commit);
  /// Makes every merger that has not registered in this tenure report its copies.
  void forget_earlier_tenures();
  void set_key_id(std::string key_id) { record_.key_id = std::move(key_id); }
  /// Appends at most one write.
  void take_writes(std::vector<StoreWrite>& writes);

 private:
  struct Record {
    static constexpr size_t base_field_count = 5;
    /// The last commit of each earlier tenure, the oldest first.
    std::vector<CommitId> last_commits;
    /// The copies of those up to this number must be reported, although the store includes them.
    uint64_t forgotten_number = 0;
    uint64_t merged_number = 0;
    std::string key_id;
    /// The random id of a cluster that formats 1 to 4 have stored.
    uint64_t former_cluster_id = 0;

    bool operator==(const Record&) const = default;
  };

  bool is_ancestor(CommitId commit) const;
  static Record read_record(const std::vector<StoreWrite>& stored_entries);

  Record record_;
  Record stored_record_ = record_;
  ViewVersion version_;
  uint64_t configured_cluster_id_;
};

}  // namespace tracksplit
