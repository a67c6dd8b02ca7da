#pragma once

#include <map>
#include <memory>

#include "adapters/storage/batch_writer.h"
#include "adapters/storage/extent_reader.h"
#include "adapters/storage/reclamation_policy.h"
#include "adapters/storage/recovery.h"
#include "base/core/lifetime.h"
#include "base/net/runtime.h"

namespace tracksplit {

struct WriteAheadLogStatistics {
  // Counters since the log was opened.
  uint64_t sync_count = 0;
  uint64_t synced_size = 0;
  Duration commit_time{};
  uint64_t relocated_size = 0;
  /// Torn or corrupt ranges found at start, and unreadable extents found since.
  uint64_t damaged_range_count = 0;

  // Gauges; sizes are in bytes.
  /// The longest commit since the log was opened.
  Duration max_commit_time{};
  uint64_t unsynced_size = 0;
  uint64_t live_size = 0;
  uint64_t disk_size = 0;
};

/// The logs of all replicas of a node in one sequence of segment files; see docs/internals/storage.md.
class WriteAheadLog : public LogStore {
 public:
  /// Blocks while it recovers the directory. Throws std::invalid_argument for bad options,
  /// storage::FormatError for another format version, and std::system_error for an unusable directory.
  WriteAheadLog(Runtime& runtime, WriteAheadLogOptions options);
  /// Blocks until all writes are synced. No callback runs afterwards.
  ~WriteAheadLog() override;

  std::vector<StoredReplica> take_stored_replicas() override { return std::move(recovered_.stored_replicas); }
  WriteTicket reset_replica(ChannelId channel, const ChannelConfig& config,
                            const ReplicaState& state) override;
  WriteTicket write_state(ChannelId channel, const ReplicaState& state) override;
  WriteTicket append(ChannelId channel, LogIndex first_index, const EncodedEntries& entries) override;
  WriteTicket write_history(ChannelId channel, LogIndex first_index, const EncodedEntries& entries,
                            const ReplicaState& state) override;
  WriteTicket rewrite_entries(ChannelId channel, LogIndex first_index,
                              const EncodedEntries& entries) override;
  void remove_replica(ChannelId channel) override;
  void rename_replica(ChannelId channel, ChannelId new_id) override;
  void read(ChannelId channel, LogIndex first_index, size_t max_size, ReadPriority priority,
            ReadHandler on_read) override;
  void read_history(ChannelId channel, LogIndex first_index, LogIndex last_index, size_t max_size,
                    ReadHandler on_read) override;
  std::vector<LogRange> take_damaged_ranges(ChannelId channel) override;
  void expect_reads() override { writer_.extend_buffered_writes(); }
  WriteTicket get_synced_ticket() const override { return synced_ticket_; }
  void set_sync_handler(std::function<void()> on_synced) override { on_synced_ = std::move(on_synced); }
  bool is_congested() const override;
  bool has_reserve() const override;
  bool is_low_on_space() const override { return policy_.is_low_on_space(pool_.count_spare_segments()); }
  bool lacks_bandwidth() const override { return writer_.lacks_bandwidth(runtime_.now()); }
  DiskLoad measure_load() override;

  WriteAheadLogStatistics get_statistics() const;

 private:
  struct ExtentRead {
    ChannelId channel = ChannelId::none;
    storage::SegmentId segment;
    storage::Extent extent;
    std::vector<LogEntry> entries;
  };

  storage::ReplicaIndex& get_replica(ChannelId channel);
  storage::LogAddress write_record(const storage::RecordHeader& header, std::span<const Bytes> body);
  void write_descriptor(ChannelId channel, storage::ReplicaIndex& replica,
                        storage::ReplicaDescriptor descriptor);
  void write_entries(ChannelId channel, storage::RecordKind kind, LogIndex first_index,
                     const EncodedEntries& entries);
  void write_removal(ChannelId channel);
  void write_empty_record() { write_removal(ChannelId::none); }

  void record_damage(ChannelId channel, const storage::Extent& extent);
  /// Runs on a read thread. Returns the entries before the first unreadable extent.
  std::vector<LogEntry> read_extents(
      ChannelId channel, const std::vector<std::pair<storage::SegmentId, storage::Extent>>& extents,
      ReadPriority priority);
  /// Queues `task` for the read thread once everything that was written so far is synced.
  void post_read_task_after_sync(std::function<void()> task);
  /// Thread-safe. The task is dropped if the log is destroyed first.
  void post_to_runtime(std::function<void()> task);
  void handle_sync();

  /// Releases the oldest segments if nothing in them is needed, and relocates if the policy says so.
  void reclaim_segments();
  void close_segment_if_due();
  void start_relocation();
  void finish_relocation(const std::vector<ExtentRead>& reads);

  Runtime& runtime_;
  const WriteAheadLogOptions options_;
  Lifetime lifetime_;
  storage::SegmentTable segments_;
  storage::ReclamationPolicy policy_{options_, segments_};
  storage::RecoveredLog recovered_;
  storage::ReplicaIndexMap replicas_;
  const storage::SegmentId first_new_segment_;

  WriteTicket synced_ticket_;
  std::function<void()> on_synced_;
  std::deque<std::pair<WriteTicket, std::function<void()>>> tasks_awaiting_sync_;
  bool has_entries_in_open_segment_ = false;
  bool is_relocating_ = false;
  uint64_t relocated_size_ = 0;
  uint64_t damaged_range_count_;
  std::map<ChannelId, std::vector<LogRange>> damaged_ranges_;
  std::unique_ptr<Timer> commit_timer_;
  PeriodicTimer reclaim_timer_;

  /// Used only by the read threads. Its background reads share no state.
  storage::ExtentReader extent_reader_{options_.directory};

  // These own threads that use the members above, and each uses those before it.
  storage::SegmentPool pool_;
  storage::BatchWriter writer_;
  storage::DiskTaskQueue history_tasks_{"wal-history"};
  storage::DiskTaskQueue read_tasks_{"wal-read"};
};

}  // namespace tracksplit
