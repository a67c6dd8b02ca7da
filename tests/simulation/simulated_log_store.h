#pragma once

#include <map>
#include <set>

#include "adapters/storage/bandwidth_detector.h"
#include "adapters/storage/bandwidth_estimator.h"
#include "base/net/runtime.h"
#include "channel/replication/log_store.h"
#include "simulation/random.h"
#include "simulation/shared_bandwidth.h"

namespace tracksplit {

/// What is durable on one node. It outlives its stores. While no store is open, assign {} to wipe it, or an
/// earlier copy to roll it back.
struct SimulatedDisk {
  struct Replica {
    ChannelConfig config;
    ReplicaState state;
    /// The entries after state.base.
    std::deque<LogEntry> entries;
    /// The entries of state.fragments.
    std::map<LogIndex, LogEntry> fragment_entries;
    /// Reads of these entries fail until they are rewritten.
    std::set<LogIndex> damaged_indexes;
    /// The encoded size of all these entries.
    uint64_t size = 0;

    LogIndex get_first_index() const { return state.base.last_removed.index + 1; }
    /// Returns null if the replica does not hold that entry.
    const LogEntry* find_entry(LogIndex index) const;
    /// Moves the base in either direction, and drops the entries that `new_state` does not retain.
    void set_state(const ReplicaState& new_state);
    EntryId get_last_entry() const {
      const EntryId base = state.base.last_removed;
      return entries.empty() ? base : EntryId{entries.back().term, base.index + entries.size()};
    }
  };

  uint64_t get_used_size() const;

  std::map<ChannelId, Replica> replicas;
};

struct DiskOptions {
  Duration min_sync_latency = 200us;
  Duration max_sync_latency = 2ms;
  Duration max_read_latency = 1ms;
  /// Shared by reads and writes; zero is unlimited.
  uint64_t bytes_per_second = 0;
  /// The store is congested while its entries take this much or more.
  uint64_t capacity = UINT64_MAX;
  bool is_congested = false;
  /// A defect, to prove that checkers find it: writes are reported as synced before they are.
  bool reports_sync_early = false;
};

/// A LogStore with group commit on a SimulatedDisk. Destroying it loses every unsynced write.
class SimulatedLogStore final : public LogStore {
 public:
  using EntryObserver = std::function<void(ChannelId, LogIndex, const LogEntry&)>;

  SimulatedLogStore(Runtime& runtime, SimulatedDisk& disk, DiskOptions options = {});

  /// Changes apply from the next sync.
  DiskOptions& get_options() { return options_; }
  /// Sees each entry when it becomes durable.
  void set_entry_observer(EntryObserver observer) { entry_observer_ = std::move(observer); }
  /// Call it before destruction to model a crash that a random prefix of the unsynced writes survives.
  void persist_random_prefix();

  std::vector<StoredReplica> take_stored_replicas() override;
  WriteTicket reset_replica(ChannelId channel, const ChannelConfig& config,
                            const ReplicaState& state) override;
  WriteTicket write_state(ChannelId channel, const ReplicaState& state) override;
  WriteTicket append(ChannelId channel, LogIndex first_index, const EncodedEntries& entries) override;
  WriteTicket write_history(ChannelId channel, LogIndex first_index, const EncodedEntries& entries,
                            const ReplicaState& state) override;
  WriteTicket rewrite_entries(ChannelId channel, LogIndex first_index,
                              const EncodedEntries& entries) override;
  std::vector<LogRange> take_damaged_ranges(ChannelId channel) override;
  void remove_replica(ChannelId channel) override;
  void rename_replica(ChannelId channel, ChannelId new_id) override;
  void read(ChannelId channel, LogIndex first_index, size_t max_size, ReadPriority priority,
            ReadHandler on_read) override;
  void read_history(ChannelId channel, LogIndex first_index, LogIndex last_index, size_t max_size,
                    ReadHandler on_read) override;
  WriteTicket get_synced_ticket() const override { return synced_ticket_; }
  void set_sync_handler(std::function<void()> on_synced) override { on_synced_ = std::move(on_synced); }
  bool is_congested() const override {
    return options_.is_congested || disk_.get_used_size() >= options_.capacity;
  }
  bool is_low_on_space() const override { return disk_.get_used_size() >= options_.capacity / 16 * 15; }
  bool lacks_bandwidth() const override {
    return (syncing_count_ > 0 ? sync_start_time_ : runtime_.now()) < bandwidth_shortage_end_time_;
  }
  DiskLoad measure_load() override;

 private:
  enum class Transfer : uint8_t { read, write };
  struct Write {
    enum class Kind : uint8_t { reset, state, append, rewrite, remove, rename };

    Kind kind = Kind::append;
    ChannelId channel = ChannelId::none;
    std::optional<ChannelConfig> config;
    ReplicaState state;
    LogIndex first_index{};
    /// With a state, the history that it needs.
    std::vector<LogEntry> entries;
    ChannelId new_id = ChannelId::none;
  };
  struct PendingRead {
    ReadHandler on_read;
    std::vector<LogEntry> entries;
  };

  /// Records the damage if the entry at `index` is damaged, and no rewrite of it is pending.
  bool detect_damage(ChannelId channel, LogIndex index);
  WriteTicket enqueue_write(Write write);
  void advance_sync();
  void report_sync(WriteTicket ticket);
  void persist_writes(size_t count);
  void apply_write(Write& write);
  void enqueue_read(ReadHandler on_read, std::vector<LogEntry> entries);
  void start_read();
  void finish_read();
  /// Queues a transfer of `entries`, and returns the time until it ends.
  Duration add_transfer(Transfer kind, const std::vector<LogEntry>& entries);

  Runtime& runtime_;
  SimulatedDisk& disk_;
  DiskOptions options_;
  Random random_;
  SharedBandwidth bandwidth_;
  EntryObserver entry_observer_;
  std::function<void()> on_synced_;

  /// The first `syncing_count_` belong to the sync in progress.
  std::deque<Write> unsynced_writes_;
  size_t syncing_count_ = 0;
  size_t syncing_size_ = 0;
  storage::BandwidthDetector bandwidth_detector_;
  storage::BandwidthEstimator bandwidth_estimator_;
  Instant bandwidth_shortage_end_time_;
  Instant sync_start_time_;
  Duration planned_sync_time_{};
  Duration last_sync_time_{};
  std::optional<Duration> min_sync_time_;
  WriteTicket last_ticket_ = 0;
  WriteTicket synced_ticket_ = 0;
  std::deque<PendingRead> reads_;
  std::map<ChannelId, std::vector<LogRange>> damaged_ranges_;
  std::unique_ptr<Timer> sync_timer_;
  std::unique_ptr<Timer> early_report_timer_;
  std::unique_ptr<Timer> read_timer_;
};

}  // namespace tracksplit
