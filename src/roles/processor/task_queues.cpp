#include "roles/processor/task_queues.h"

#include <algorithm>
#include <utility>

namespace tracksplit {

void RunQueue::push(std::unique_ptr<Task> task) {
  const Instant rank = task->rank;
  heap_.push_back({.rank = rank, .arrival_index = next_arrival_index_++, .task = std::move(task)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
}

std::unique_ptr<Task> RunQueue::pop() {
  std::pop_heap(heap_.begin(), heap_.end(), std::greater());
  std::unique_ptr<Task> task = std::move(heap_.back().task);
  heap_.pop_back();
  return task;
}

void DelayQueue::complete_due_tasks(Instant now) {
  while (get_next_due_time() <= now) {
    const auto due = tasks_.extract(tasks_.begin());
    for (auto& task : due.mapped()) std::exchange(task, nullptr)->complete();
  }
}

}  // namespace tracksplit
