#include "bench/log_audit.h"

#include <pthread.h>

#include <future>

namespace tracksplit::bench {
namespace {

/// After a longer poll the audit reads several logs at once, so that it stays within the retention time.
constexpr Duration max_serial_poll_time = 250ms;

}  // namespace

LogAudit::LogAudit(SyncSource take_sync_records)
    : take_sync_records_(std::move(take_sync_records)),
      thread_([this](const std::stop_token& stop_token) { run_polls(stop_token); }) {}

LogAudit::~LogAudit() = default;

void LogAudit::add_merger(const std::string& node_name, const std::filesystem::path& log_directory) {
  const std::lock_guard lock(mutex_);
  const auto add_entries = [this, node_index = tailers_.size()](ChannelId channel, LogIndex first_index,
                                                                std::span<const LogEntry> entries,
                                                                Instant sync_time) {
    const std::lock_guard checker_lock(checker_mutex_);
    checker_.add_synced_entries(node_index, channel, first_index, entries, sync_time);
  };
  tailers_.push_back({node_name, SyncedLogReader(log_directory, add_entries)});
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
      auto& [node_name, reader] = tailers_[index];
      const size_t unreadable_count =
          reader.read_syncs(take_sync_records_(node_name), read_buffers_[reader_index]);
      const std::lock_guard lock(checker_mutex_);
      checker_.count_unreadable_syncs(unreadable_count);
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
    std::this_thread::sleep_for(sync_poll_interval);
  }
}

}  // namespace tracksplit::bench
