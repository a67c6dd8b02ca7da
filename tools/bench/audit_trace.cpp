#include "bench/audit_trace.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/hash.h"
#include "bench/synced_log_reader.h"
#include "faults/node_control.h"

namespace tracksplit::bench {
namespace {

constexpr size_t max_batch_row_count = 1024;
constexpr const char* trace_extension = ".trace";

/// Converts one machine's times to the shared clock, by linear interpolation between measured offsets.
class ClockMapping {
 public:
  explicit ClockMapping(const std::filesystem::path& path)
      : points_(nlohmann::json::parse(std::ifstream(path)).get<std::vector<Point>>()) {
    if (points_.empty()) throw std::runtime_error(fmt::format("{} has no clock offset", path.string()));
  }

  Duration compute_earliest_time(Duration time) const { return convert_time(time, -1); }
  Duration compute_latest_time(Duration time) const { return convert_time(time, 1); }

 private:
  using Point = std::array<int64_t, 3>;

  Duration convert_time(Duration time, int error_sign) const {
    const auto next =
        std::ranges::upper_bound(points_, time.count(), {}, [](const Point& point) { return point[0]; });
    const auto [start_time, start_offset, start_error] = next == points_.begin() ? *next : *std::prev(next);
    const auto [end_time, end_offset, end_error] = next == points_.end() ? points_.back() : *next;
    const int64_t drift = start_time == end_time ? 0
                                                 : (end_offset - start_offset) * (time.count() - start_time) /
                                                       (end_time - start_time);
    return time + Duration(start_offset + drift + error_sign * std::max(start_error, end_error));
  }

  std::vector<Point> points_;
};

void read_trace(const std::filesystem::path& path, const std::function<void(TraceBatch&)>& on_batch) {
  std::ifstream file(path, std::ios::binary);
  for (uint32_t size = 0; file.read(reinterpret_cast<char*>(&size), sizeof(size));) {
    Bytes bytes = Bytes::allocate(size);
    if (!file.read(reinterpret_cast<char*>(bytes.get_writable_data()), size)) break;
    auto batch = decode<TraceBatch>(bytes);
    on_batch(batch);
    if (batch.is_last) return;
  }
  throw std::runtime_error(fmt::format("the trace {} is incomplete", path.string()));
}

}  // namespace

TraceWriter::TraceWriter(const TraceOptions& options) : partitions_(options.partition_count) {
  for (size_t index = 0; Partition & partition : partitions_) {
    const std::filesystem::path directory = options.directory / std::to_string(index++);
    std::filesystem::create_directories(directory);
    partition.file.exceptions(std::ios::failbit | std::ios::badbit);
    partition.file.open(directory / (options.name + trace_extension), std::ios::binary);
  }
}

template <class Row>
void TraceWriter::add_row(ChannelId channel, std::vector<Row> TraceBatch::*rows, Row row) {
  const std::lock_guard lock(mutex_);
  Partition& partition = partitions_[combine_keys(to_integer(channel), 0) % partitions_.size()];
  (partition.batch.*rows).push_back(std::move(row));
  if ((partition.batch.*rows).size() == max_batch_row_count) partition.write_batch();
}

void TraceWriter::add_run(SyncedRun run) {
  const ChannelId channel = run.channel;
  add_row(channel, &TraceBatch::runs, std::move(run));
}

void TraceWriter::add_ack(const TraceBatch::Ack& ack) { add_row(ack.incarnation, &TraceBatch::acks, ack); }

void TraceWriter::finish(uint64_t unreadable_sync_count) {
  const std::lock_guard lock(mutex_);
  for (Partition& partition : partitions_) {
    partition.batch.unreadable_sync_count = unreadable_sync_count;
    partition.batch.is_last = true;
    partition.write_batch();
    partition.file.close();
  }
}

void TraceWriter::Partition::write_batch() {
  const Bytes bytes = encode_to_bytes(std::exchange(batch, {}));
  const auto size = static_cast<uint32_t>(bytes.size());
  file.write(reinterpret_cast<const char*>(&size), sizeof(size)) << bytes.as_text();
}

LogAuditResult trace_merger(const std::filesystem::path& data_directory, const TraceOptions& options,
                            const std::function<void(const std::vector<std::string>&)>& on_ready,
                            const std::function<bool()>& is_finished) {
  NodeControl control({.role = Role::merger, .peer_address = "0.0.0.0:0", .data_directory = data_directory},
                      {.use_shim = true});
  TraceWriter writer(options);
  LogAuditChecker checker;
  SyncedLogReader reader(data_directory / "log", [&](ChannelId channel, LogIndex first_index,
                                                     std::span<const LogEntry> entries, Instant sync_time) {
    checker.check_epochs(channel, first_index, entries);
    for (SyncedRun& run : summarize_entries(channel, first_index, entries, sync_time))
      writer.add_run(std::move(run));
  });
  storage::AlignedBuffer buffer(storage::AlignedBuffer::huge_page_size);
  on_ready(control.get_environment());
  for (bool is_last = false; !is_last; std::this_thread::sleep_for(10 * sync_poll_interval)) {
    is_last = is_finished();
    checker.count_unreadable_syncs(reader.read_syncs(control.take_sync_records(), buffer));
  }
  writer.finish(checker.get_result().unreadable_sync_count);
  return checker.get_result();
}

LogAuditResult check_traces(const std::vector<std::filesystem::path>& machine_directories) {
  LogAuditChecker checker;
  std::vector<AckedRange> acks;
  size_t node_index = 0;
  for (const std::filesystem::path& directory : machine_directories) {
    const ClockMapping clock(directory / "clock.json");
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
      if (path.extension() != trace_extension) continue;
      ++node_index;
      read_trace(path, [&](TraceBatch& batch) {
        checker.count_unreadable_syncs(batch.unreadable_sync_count);
        for (SyncedRun& run : batch.runs) {
          run.sync_time = clock.compute_earliest_time(run.sync_time);
          checker.add_synced_run(node_index, run);
        }
        for (const auto& [incarnation, source, sequence, time] : batch.acks)
          acks.push_back(
              {incarnation, source, sequence, sequence + 1, Instant(clock.compute_latest_time(time))});
      });
    }
  }
  for (const AckedRange& ack : acks) checker.check_ack(ack);
  return checker.get_result();
}

}  // namespace tracksplit::bench
