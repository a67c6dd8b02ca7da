#include "base/net/timer_queue.h"

namespace tracksplit {
namespace {

constexpr size_t not_queued = SIZE_MAX;
constexpr uint32_t max_expiries_per_run = 4;

}  // namespace

class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(TimerQueue& queue, std::function<void()> callback)
      : on_expiry(std::move(callback)), queue_(queue) {}
  ~QueuedTimer() override {
    queue_.remove(*this);
    if (queue_.expiring_timer_ == this) queue_.expiring_timer_ = nullptr;
  }

  void start_at(Instant deadline) override { queue_.schedule_timer(*this, deadline); }
  void cancel() override { queue_.remove(*this); }
  bool is_running() const override { return heap_index != not_queued; }

  std::function<void()> on_expiry;
  size_t heap_index = not_queued;
  uint64_t last_run = 0;
  uint32_t expiry_count_in_run = 0;

 private:
  TimerQueue& queue_;
};

std::unique_ptr<Timer> TimerQueue::create_timer(std::function<void()> on_expiry) {
  return std::make_unique<QueuedTimer>(*this, std::move(on_expiry));
}

std::optional<Instant> TimerQueue::get_next_deadline() const {
  if (heap_.empty()) return std::nullopt;
  return heap_.front().deadline;
}

void TimerQueue::run_expired(Instant now) {
  ++run_count_;
  while (!heap_.empty() && heap_.front().deadline <= now) {
    QueuedTimer& timer = *heap_.front().timer;
    if (std::exchange(timer.last_run, run_count_) != run_count_) timer.expiry_count_in_run = 0;
    if (++timer.expiry_count_in_run > max_expiries_per_run) {
      schedule_timer(timer, now + 1us);
      continue;
    }
    remove(timer);
    // The callback runs from the stack, because it may destroy its timer.
    auto on_expiry = std::move(timer.on_expiry);
    expiring_timer_ = &timer;
    on_expiry();
    if (expiring_timer_ != nullptr) timer.on_expiry = std::move(on_expiry);
    expiring_timer_ = nullptr;
  }
}

void TimerQueue::schedule_timer(QueuedTimer& timer, Instant deadline) {
  if (!timer.is_running()) {
    timer.heap_index = heap_.size();
    heap_.emplace_back();
  } else if (heap_[timer.heap_index].deadline == deadline) {
    return;
  }
  sift_entry(timer.heap_index, {deadline, ++start_count_, &timer});
}

void TimerQueue::remove(QueuedTimer& timer) {
  if (!timer.is_running()) return;
  const size_t index = std::exchange(timer.heap_index, not_queued);
  const Entry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) sift_entry(index, last);
}

void TimerQueue::sift_entry(size_t index, Entry entry) {
  const auto move_from = [&](size_t source) {
    heap_[index] = heap_[source];
    heap_[index].timer->heap_index = index;
    index = source;
  };
  while (index > 0 && entry < heap_[(index - 1) / 2]) move_from((index - 1) / 2);
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (!(heap_[child] < entry)) break;
    move_from(child);
  }
  heap_[index] = entry;
  entry.timer->heap_index = index;
}

}  // namespace tracksplit
