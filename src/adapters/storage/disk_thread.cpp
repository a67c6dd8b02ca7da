#include "adapters/storage/disk_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/core/helper_thread.h"
#include "base/core/time_slice.h"

namespace tracksplit::storage {

std::jthread start_disk_thread(const char* name, std::function<void()> body) {
  return start_helper_thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    request_short_time_slices();
    try {
      body();
    } catch (const std::exception& error) {
      spdlog::critical("fatal write-ahead log error: {}", error.what());
      spdlog::default_logger()->flush();
      std::_Exit(EXIT_FAILURE);
    }
  });
}

DiskTaskQueue::DiskTaskQueue(const char* thread_name)
    : thread_(start_disk_thread(thread_name, [this] { run_tasks(); })) {}

DiskTaskQueue::~DiskTaskQueue() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_one();
}

void DiskTaskQueue::post(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
}

void DiskTaskQueue::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    const auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace tracksplit::storage
