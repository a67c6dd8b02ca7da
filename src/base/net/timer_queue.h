#pragma once

#include <optional>
#include <vector>

#include "base/net/runtime.h"

namespace tracksplit {

/// The timers of one Runtime. Equal deadlines expire in start order. It must outlive its timers.
class TimerQueue {
 public:
  std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry);
  std::optional<Instant> get_next_deadline() const;
  /// Runs the timers that are due at `now`, including those that the callbacks start. A timer that keeps
  /// restarting itself is postponed to the next call, so that it cannot starve input and output.
  void run_expired(Instant now);

 private:
  class QueuedTimer;
  struct Entry {
    Instant deadline;
    uint64_t start_order = 0;
    QueuedTimer* timer = nullptr;

    bool operator<(const Entry& other) const {
      return deadline != other.deadline ? deadline < other.deadline : start_order < other.start_order;
    }
  };

  void schedule_timer(QueuedTimer& timer, Instant deadline);
  void remove(QueuedTimer& timer);
  /// Stores `entry` in the heap, starting from the vacant `index`.
  void sift_entry(size_t index, Entry entry);

  std::vector<Entry> heap_;
  uint64_t start_count_ = 0;
  uint64_t run_count_ = 0;
  QueuedTimer* expiring_timer_ = nullptr;
};

}  // namespace tracksplit
