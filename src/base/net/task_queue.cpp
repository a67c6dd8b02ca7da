#include "base/net/task_queue.h"

#include <sys/eventfd.h>

namespace tracksplit {

TaskQueue::TaskQueue() : event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void TaskQueue::post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  // Under the lock: once the task can run, it may cause this queue's destruction.
  if (tasks_.size() == 1) eventfd_write(event_.get(), 1);
}

void TaskQueue::run_tasks() {
  for (const auto& task : take_tasks()) task();
}

std::vector<std::function<void()>> TaskQueue::take_tasks() {
  eventfd_t count = 0;
  eventfd_read(event_.get(), &count);
  const std::lock_guard lock(mutex_);
  return std::exchange(tasks_, {});
}

}  // namespace tracksplit
