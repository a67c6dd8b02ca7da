#pragma once

// The log audit on many machines. Beside each merger and each publisher, a trace records what was synced and
// what was acknowledged. The traces are partitioned by channel, so that many machines can check them after
// the run, and the run carries no traffic of the audit.

#include <filesystem>
#include <fstream>
#include <functional>
#include <mutex>

#include "bench/log_audit_checker.h"

namespace tracksplit::bench {

struct TraceOptions {
  /// Partition K of the trace is the file `directory`/K/`name`.trace.
  std::filesystem::path directory;
  std::string name;
  uint32_t partition_count = 1;
};

/// The unit of a trace file, which follows its u32 size. Times are on the machine's monotonic clock.
struct TraceBatch {
  struct Ack {
    ChannelId incarnation = ChannelId::none;
    Source source = Source::video;
    uint64_t sequence = 0;
    Duration receive_time{};
  };

  std::vector<SyncedRun> runs;
  std::vector<Ack> acks;
  uint64_t unreadable_sync_count = 0;
  /// Tells a complete trace from one whose writer was killed.
  bool is_last = false;
};

/// Thread-safe. Throws std::ios::failure if a file cannot be written.
class TraceWriter {
 public:
  explicit TraceWriter(const TraceOptions& options);

  void add_run(SyncedRun run);
  void add_ack(const TraceBatch::Ack& ack);
  void finish(uint64_t unreadable_sync_count = 0);

 private:
  struct Partition {
    void write_batch();

    std::ofstream file;
    TraceBatch batch;
  };

  template <class Row>
  void add_row(ChannelId channel, std::vector<Row> TraceBatch::*rows, Row row);

  std::mutex mutex_;
  std::vector<Partition> partitions_;
};

/// Traces the syncs of a merger until `is_finished`. It first passes the environment that the merger needs to
/// `on_ready`. Returns the result of the check of epochs, which needs only that merger's log.
LogAuditResult trace_merger(const std::filesystem::path& data_directory, const TraceOptions& options,
                            const std::function<void(const std::vector<std::string>&)>& on_ready,
                            const std::function<bool()>& is_finished);

/// Checks one partition. Each directory has one machine's trace files, and its clock.json: rows of
/// [monotonic_us, offset_us, error_us] by time, where the offset leads to a clock that all machines share.
/// A sync counts if it can have preceded the acknowledgement within those errors. Throws std::runtime_error
/// for an incomplete trace.
LogAuditResult check_traces(const std::vector<std::filesystem::path>& machine_directories);

}  // namespace tracksplit::bench
