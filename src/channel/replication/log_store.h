#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "protocol/peer/disk_load.h"
#include "protocol/stored/encoded_entries.h"

namespace tracksplit {

/// The consecutive entries after `base` up to `last_index`. A gap separates them from the rest of the log.
struct LogFragment {
  LogBase base;
  LogIndex last_index{};

  bool contains(LogIndex index) const { return base.last_removed.index < index && index <= last_index; }
};

/// Everything durable about a replica except its entries.
struct ReplicaState {
  static constexpr size_t base_field_count = 4;
  Term term{};
  NodeId voted_for = NodeId::none;
  /// Entries up to base.last_removed.index may be deleted once this state is synced, except `fragments`.
  LogBase base;
  /// The ChannelEntry::placement_version for which this node created the replica.
  uint32_t created_placement_version = 0;
  /// The replica skipped to `base`, and retention has not expired all the entries before it.
  bool is_history_missing = false;
  /// What it held before it skipped, in index order.
  std::vector<LogFragment> fragments;

  bool is_retained(LogIndex index) const {
    return index > base.last_removed.index ||
           std::ranges::any_of(fragments, [&](const LogFragment& item) { return item.contains(index); });
  }
};

/// The entries from `first_index` to `last_index`, inclusive.
struct LogRange {
  LogIndex first_index{};
  LogIndex last_index{};

  bool contains(LogIndex index) const { return first_index <= index && index <= last_index; }
  bool operator==(const LogRange&) const = default;
};

struct IndexedEntry {
  LogIndex index{};
  LogEntry entry;
};

/// A replica as found on disk. After a torn write or corruption it is an earlier state of that replica: its
/// entries are always a contiguous range that follows the base.
struct StoredReplica {
  ChannelId channel = ChannelId::none;
  ChannelConfig config;
  ReplicaState state;
  LogIndex last_index{};
  /// The retained entries for which is_structural() holds, in order.
  std::vector<IndexedEntry> structural_entries;
};

/// Orders the writes of one store: a write is durable once get_synced_ticket() has reached its ticket.
using WriteTicket = uint64_t;

enum class ReadPriority : uint8_t {
  /// Repairs a replica of a channel that is running. It reads only its own records, so commits keep the disk.
  background,
  /// A viewer or a channel waits for it.
  urgent,
};

/// The durable logs of all replicas on a node. Calls never block; callbacks run on the caller's Runtime and
/// never inside a call. Writes become durable in call order. A failed write or sync terminates the process.
class LogStore {
 public:
  /// Receives consecutive entries from the requested index, or none if they are gone or unreadable.
  using ReadHandler = std::function<void(std::vector<LogEntry>)>;

  virtual ~LogStore() = default;

  /// Returns the replicas that existed when the store was opened, all synced. Call it once.
  virtual std::vector<StoredReplica> take_stored_replicas() = 0;

  /// Creates the replica, or replaces it and discards all its entries.
  virtual WriteTicket reset_replica(ChannelId channel, const ChannelConfig& config,
                                    const ReplicaState& state) = 0;
  virtual WriteTicket write_state(ChannelId channel, const ReplicaState& state) = 0;
  /// Discards the entries at and after `first_index`, if any, and appends `entries` there.
  virtual WriteTicket append(ChannelId channel, LogIndex first_index, const EncodedEntries& entries) = 0;
  /// Writes `entries`, which end at the current base, and then `state`, whose base precedes them.
  virtual WriteTicket write_history(ChannelId channel, LogIndex first_index, const EncodedEntries& entries,
                                    const ReplicaState& state) = 0;
  /// Writes the stored entries from `first_index` on again. `entries` must equal them.
  virtual WriteTicket rewrite_entries(ChannelId channel, LogIndex first_index,
                                      const EncodedEntries& entries) = 0;
  virtual void remove_replica(ChannelId channel) = 0;
  /// Moves the replica to `new_id` without copying its entries. It replaces any replica there.
  virtual void rename_replica(ChannelId channel, ChannelId new_id) = 0;

  /// Reads synced entries from `first_index`: at least one, and about `max_size` bytes at most. The result
  /// reflects the log at the time of this call.
  virtual void read(ChannelId channel, LogIndex first_index, size_t max_size, ReadPriority priority,
                    ReadHandler on_read) = 0;
  /// Reads about the last `max_size` bytes of the retained entries from `first_index` to `last_index`, or
  /// none if those are not synced yet. It never delays a read().
  virtual void read_history(ChannelId channel, LogIndex first_index, LogIndex last_index, size_t max_size,
                            ReadHandler on_read) = 0;

  /// Returns the entries that were found unreadable since the last call. A read's damage is known before its
  /// handler runs.
  virtual std::vector<LogRange> take_damaged_ranges(ChannelId channel) = 0;

  /// A hint that a peer is missing the entries that are being written, and will read them later. It lasts
  /// for a second.
  virtual void expect_reads() {}

  virtual WriteTicket get_synced_ticket() const = 0;
  /// `on_synced` runs whenever get_synced_ticket() has advanced.
  virtual void set_sync_handler(std::function<void()> on_synced) = 0;
  /// True while the disk is nearly full or too many bytes await a sync. The caller then takes no new input.
  virtual bool is_congested() const = 0;
  /// True while the store, even if congested, can take the last entries of channels that end to free space.
  virtual bool has_reserve() const { return !is_congested(); }
  /// True while the store can hardly grow. Replicas then expire their oldest entries early.
  virtual bool is_low_on_space() const { return false; }
  /// True while commits are long because of their size, so that less input would shorten them.
  virtual bool lacks_bandwidth() const { return false; }
  /// Call it at regular intervals; each call starts the next measurement.
  virtual DiskLoad measure_load() { return {.is_congested = is_congested()}; }
};

}  // namespace tracksplit
