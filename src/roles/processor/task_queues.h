#pragma once

#include <map>
#include <vector>

#include "adapters/stage/work_executor.h"

namespace tracksplit {

/// Tasks that wait for a core, ordered by rank and then by arrival.
class RunQueue {
 public:
  void push(std::unique_ptr<Task> task);
  /// The task stays ahead of those of equal rank: round-robin scheduling would delay them all.
  void push_unfinished(std::unique_ptr<Task> task) {
    task->rank -= 1us;
    push(std::move(task));
  }
  /// The queue must not be empty.
  std::unique_ptr<Task> pop();
  const Task& front() const { return *heap_.front().task; }
  bool empty() const { return heap_.empty(); }

 private:
  struct Entry {
    Instant rank;
    uint64_t arrival_index = 0;
    std::unique_ptr<Task> task;

    bool operator>(const Entry& other) const {
      return rank != other.rank ? rank > other.rank : arrival_index > other.arrival_index;
    }
  };

  std::vector<Entry> heap_;
  uint64_t next_arrival_index_ = 0;
};

/// Tasks that have run and wait for their delay to end.
class DelayQueue {
 public:
  void push(Instant due_time, std::unique_ptr<Task> task) { tasks_[due_time].push_back(std::move(task)); }
  /// Completes and destroys the tasks that are due at `now`.
  void complete_due_tasks(Instant now);
  /// Instant::max() if the queue is empty.
  Instant get_next_due_time() const { return tasks_.empty() ? Instant::max() : tasks_.begin()->first; }

 private:
  std::map<Instant, std::vector<std::unique_ptr<Task>>> tasks_;
};

}  // namespace tracksplit
