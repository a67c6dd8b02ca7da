#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace tracksplit {

/// The key that elects and fences the active coordinator. Every transaction rewrites it.
struct LeaderRecord {
  /// Increases with each write; zero if the key has never been written.
  int64_t revision = 0;
  std::string value;
};

struct StoreWrite {
  std::string key;
  /// Empty deletes the key.
  std::string value;
};

/// Applied atomically, and only if nobody else has written the leader record since `expected_revision`.
struct StoreTransaction {
  int64_t expected_revision = 0;
  std::string leader_value;
  std::vector<StoreWrite> writes;
  /// The record's value at `expected_revision` if the caller wrote it, or empty. A store may renew a leader's
  /// record by writing the same value again, and then compares this instead of the revision.
  std::string expected_value;
};

inline constexpr size_t max_transaction_write_count = 1000;
/// Large values are written in batches of this many bytes, which is well below etcd's default limit of 1.5
/// MiB per request, and commits well within the timeout of the leader record.
inline constexpr size_t max_batch_size = size_t{512} << 10;

struct StoreContents {
  LeaderRecord leader;
  /// In key order.
  std::vector<StoreWrite> entries;
};

/// A linearizable key-value store. Each handler runs once, on the runtime's thread and never inside the call.
/// It receives no value if the store did not answer in time; a transaction may then still take effect.
class MetadataStore {
 public:
  using LeaderHandler = std::function<void(std::optional<LeaderRecord>)>;
  using ContentsHandler = std::function<void(std::optional<StoreContents>)>;

  virtual ~MetadataStore() = default;

  /// While the record is being renewed, the result may lack the latest write. It is never older than an
  /// earlier result, and `commit` compares the current record.
  virtual void read_leader(LeaderHandler on_done) = 0;
  /// Does not delay other requests.
  virtual void read_contents(ContentsHandler on_done) = 0;
  /// `on_done` receives the leader record after the transaction, whether or not it was applied.
  virtual void commit(StoreTransaction transaction, LeaderHandler on_done) = 0;
};

}  // namespace tracksplit
