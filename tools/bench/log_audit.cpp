#include "bench/log_audit.h"

#include <pthread.h>

#include <future>
#include <map>

#include "adapters/storage/segment_scanner.h"

namespace tracksplit::bench {
namespace {

/// Short, because one large read would delay the commits that share the disk.
constexpr Duration poll_interval = 5ms;
/// After a longer poll the audit reads several logs at once, so that it stays within the retention time.
constexpr Duration max_serial_poll_time = 250ms;

}  // namespace

/// Reads the synced records of one merger.
class LogAudit::Tailer {
 public:
  Tailer(LogAudit& audit, std::string node_name, size_t node_index, std::filesystem::path directory)
      : audit_(audit),
        node_name_(std::move(node_name)),
        node_index_(node_index),
        directory_(std::move(directory)) {}

  void poll(storage::AlignedBuffer& buffer) {
    const std::vector<SyncRecord> syncs = audit_.take_sync_records_(node_name_);
    for (auto first = syncs.begin(); first != syncs.end();) {
      const std::string name = first->file_name;
      const auto end =
          std::find_if(first, syncs.end(), [&](const auto& sync) { return sync.file_name != name; });
      const auto segment = storage::parse_segment_name(name);
      if (segment && !read_syncs(*segment, {first, end}, buffer)) {
        const std::lock_guard lock(audit_.checker_mutex_);
        audit_.checker_.count_unreadable_syncs(end - first);
      }
      first = end;
    }
  }

 private:
  /// Returns false if the data of `syncs` is gone.
  bool read_syncs(storage::SegmentId segment, std::span<const SyncRecord> syncs,
                  storage::AlignedBuffer& buffer) {
    if (segment != current_segment_) open_segments_from(segment);
    const auto scanner = scanners_.find(segment);
    if (scanner == scanners_.end()) return false;

    const size_t start_offset = scanner->second.get_offset();
    const uint64_t end_offset = std::ranges::max(syncs, {}, &SyncRecord::end_offset).end_offset;
    const std::vector<storage::RecordView> records = scanner->second.read_next(end_offset, buffer);
    // An open file that was recycled meanwhile holds another segment's records.
    if (records.empty() && scanner->second.get_offset() > start_offset) return false;

    auto sync = syncs.begin();
    for (const storage::RecordView& record : records) {
      if (record.header.kind != storage::RecordKind::append) continue;
      while (sync->end_offset <= storage::get_offset(record.address) && sync + 1 != syncs.end()) ++sync;
      const Instant sync_time(Duration(sync->completion_time_ns / 1000));
      const std::vector<LogEntry> entries =
          decode_entries(Bytes::copy_from(record.body), record.header.entry_count);
      const std::lock_guard lock(audit_.checker_mutex_);
      audit_.checker_.add_synced_entries(node_index_, record.header.channel, record.header.first_index,
                                         entries, sync_time);
    }
    return true;
  }

  /// Also opens the segments that the merger will write next, so that a wipe cannot take unread syncs away.
  void open_segments_from(storage::SegmentId first_segment) {
    current_segment_ = first_segment;
    std::erase_if(scanners_, [&](const auto& item) {
      return item.first.salt != first_segment.salt || item.first < first_segment;
    });
    for (auto segment = first_segment; segment.sequence < first_segment.sequence + max_open_count;
         ++segment.sequence) {
      try {
        scanners_.try_emplace(segment, directory_, segment);
      } catch (const std::system_error& error) {
        if (error.code() != std::errc::no_such_file_or_directory) throw;
        return;
      }
    }
  }

  static constexpr size_t max_open_count = 4;

  LogAudit& audit_;
  const std::string node_name_;
  const size_t node_index_;
  const std::filesystem::path directory_;
  storage::SegmentId current_segment_;
  std::map<storage::SegmentId, storage::SegmentScanner> scanners_;
};

LogAudit::LogAudit(SyncSource take_sync_records)
    : take_sync_records_(std::move(take_sync_records)),
      thread_([this](const std::stop_token& stop_token) { run_polls(stop_token); }) {}

LogAudit::~LogAudit() = default;

void LogAudit::add_merger(const std::string& node_name, const std::filesystem::path& log_directory) {
  const std::lock_guard lock(mutex_);
  tailers_.push_back(std::make_unique<Tailer>(*this, node_name, tailers_.size(), log_directory));
}

void LogAudit::record_ack(const AckedRange& ack) {
  const std::lock_guard lock(ack_mutex_);
  acks_.push_back(ack);
}

void LogAudit::catch_up() {
  const std::lock_guard lock(mutex_);
  // Taken first: every sync that preceded one of these acknowledgements is then available below.
  std::vector<AckedRange> acks;
  {
    const std::lock_guard ack_lock(ack_mutex_);
    acks.swap(acks_);
  }
  if (error_) return;
  try {
    poll_tailers();
    for (const AckedRange& ack : acks) checker_.check_ack(ack);
  } catch (...) {
    error_ = std::current_exception();
  }
}

void LogAudit::poll_tailers() {
  const size_t reader_count = is_lagging_ ? max_reader_count : 1;
  while (read_buffers_.size() < reader_count)
    read_buffers_.emplace_back(storage::AlignedBuffer::huge_page_size);
  const auto start_time = std::chrono::steady_clock::now();
  std::atomic<size_t> next_index = 0;
  const auto run_reader = [&](size_t reader_index) {
    for (size_t index = next_index++; index < tailers_.size(); index = next_index++) {
      tailers_[index]->poll(read_buffers_[reader_index]);
    }
  };
  std::vector<std::future<void>> readers;
  for (size_t index = 1; index < reader_count; ++index)
    readers.push_back(std::async(std::launch::async, run_reader, index));
  run_reader(0);
  for (std::future<void>& reader : readers) reader.get();
  is_lagging_ = std::chrono::steady_clock::now() - start_time > max_serial_poll_time;
}

LogAuditResult LogAudit::finish() {
  thread_ = {};
  catch_up();
  if (error_) std::rethrow_exception(error_);
  return checker_.get_result();
}

void LogAudit::run_polls(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "log-audit");
  while (!stop_token.stop_requested()) {
    catch_up();
    std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace tracksplit::bench
