#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "bench/log_audit_checker.h"
#include "bench/synced_log_reader.h"

namespace tracksplit::bench {

/// Checks what clients cannot see: `under_replicated_ack` and `stale_epoch`. Its thread follows the mergers'
/// completed syncs, as the file-system shim reports them, and reads exactly the synced ranges of their logs.
/// Thread-safe.
class LogAudit {
 public:
  /// Has the contract of FaultInjector::take_sync_records.
  using SyncSource = std::function<std::vector<SyncRecord>(const std::string& node_name)>;

  explicit LogAudit(SyncSource take_sync_records);
  ~LogAudit();

  /// Call it once per name, before recording any acknowledgement that the merger may have contributed to. The
  /// directory need not exist yet. Restarts, wipes and rollbacks need no further call.
  void add_merger(const std::string& node_name, const std::filesystem::path& log_directory);
  /// Call it in sequence order for each source of a channel, leaving out rejected units.
  void record_ack(const AckedRange& ack);
  /// Blocks until all completed syncs are read. Call it before a fault that destroys a disk.
  void catch_up();
  /// Judges the remaining acknowledgements and stops. Rethrows an error of the audit's thread.
  LogAuditResult finish();

 private:
  struct Tailer {
    std::string node_name;
    SyncedLogReader reader;
  };

  /// The threads that read while the audit lags.
  static constexpr size_t max_reader_count = 4;

  void run_polls(const std::stop_token& stop_token);
  void poll_tailers();

  const SyncSource take_sync_records_;

  std::mutex ack_mutex_;
  std::vector<AckedRange> acks_;

  std::mutex mutex_;
  /// One per reader thread. A tailer has none, because it outlives its merger.
  std::vector<storage::AlignedBuffer> read_buffers_;
  bool is_lagging_ = false;
  std::deque<Tailer> tailers_;
  /// Orders the readers of one poll, which runs under `mutex_`.
  std::mutex checker_mutex_;
  LogAuditChecker checker_;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tracksplit::bench
