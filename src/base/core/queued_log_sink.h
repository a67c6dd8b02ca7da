#pragma once

#include <spdlog/sinks/base_sink.h>

#include <mutex>

namespace tracksplit {

/// Writes log lines to a descriptor on a thread of its own, so that a reader that stops blocks no caller.
/// spdlog's asynchronous logger would block at exit, and cannot flush before an abort.
class QueuedLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  /// Lines that would make the queue exceed `max_queued_size` bytes are dropped; a later line counts them.
  explicit QueuedLogSink(int descriptor, size_t max_queued_size = size_t{4} << 20);
  ~QueuedLogSink() override;

 private:
  struct Queue;

  void sink_it_(const spdlog::details::log_msg& record) override;
  /// Waits at most a second.
  void flush_() override;

  size_t max_queued_size_;
  size_t dropped_count_ = 0;
  /// Shared with the thread, which may be blocked when this object is destroyed.
  std::shared_ptr<Queue> queue_;
};

}  // namespace tracksplit
