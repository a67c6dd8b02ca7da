#include "base/core/queued_log_sink.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>

#include "base/core/helper_thread.h"

namespace tracksplit {
namespace {

void write_line(int descriptor, std::string_view line) {
  while (!line.empty()) {
    const ssize_t count = ::write(descriptor, line.data(), line.size());
    if (count >= 0) {
      line.remove_prefix(count);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      ::poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

struct QueuedLogSink::Queue {
  void write_lines(int descriptor) {
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_closed || !lines.empty(); });
      if (is_closed) return;
      const std::string line = std::move(lines.front());
      lines.pop_front();
      lock.unlock();
      // One write per line keeps the lines of processes that share a pipe apart.
      write_line(descriptor, line);
      lock.lock();
      size -= line.size();
      condition.notify_all();
    }
  }

  void wait_until_written(std::unique_lock<std::mutex>& lock) {
    condition.wait_for(lock, std::chrono::seconds(1), [this] { return size == 0; });
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::deque<std::string> lines;
  /// Includes the line that is being written.
  size_t size = 0;
  bool is_closed = false;
};

QueuedLogSink::QueuedLogSink(int descriptor, size_t max_queued_size)
    : max_queued_size_(max_queued_size), queue_(std::make_shared<Queue>()) {
  start_helper_thread([queue = queue_, descriptor] { queue->write_lines(descriptor); }).detach();
}

QueuedLogSink::~QueuedLogSink() {
  std::unique_lock lock(queue_->mutex);
  queue_->wait_until_written(lock);
  queue_->is_closed = true;
  queue_->condition.notify_all();
}

void QueuedLogSink::sink_it_(const spdlog::details::log_msg& record) {
  spdlog::memory_buf_t text;
  if (dropped_count_ != 0) {
    const std::string notice =
        fmt::format("the reader of the log was too slow: dropped_line_count={}", dropped_count_);
    formatter_->format({record.logger_name, spdlog::level::warn, notice}, text);
  }
  formatter_->format(record, text);
  const std::lock_guard lock(queue_->mutex);
  if (queue_->size + text.size() > max_queued_size_) {
    ++dropped_count_;
    return;
  }
  dropped_count_ = 0;
  queue_->size += text.size();
  queue_->lines.emplace_back(text.data(), text.size());
  queue_->condition.notify_all();
}

void QueuedLogSink::flush_() {
  std::unique_lock lock(queue_->mutex);
  queue_->wait_until_written(lock);
}

}  // namespace tracksplit
