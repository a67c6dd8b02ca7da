#include "channel/replication/repair_budget.h"

namespace tracksplit {
namespace {

constexpr float max_window = 8;
/// The reserved share is one chunk in this time.
constexpr Duration reserved_chunk_interval = default_timing.get_stall_timeout();
/// Heads restore quorums, so their share is larger.
constexpr Duration reserved_head_interval = reserved_chunk_interval / 4;
/// A longer fetch waits for a slow peer or link. It shrinks the window, but does not block the other
/// channels.
constexpr Duration max_fetch_time = default_timing.silence_timeout;
/// A refused channel asks again within this time.
constexpr Duration contention_time = default_timing.get_retry_delay();

}  // namespace

void RepairBudget::update_load(Instant now, LiveLoad load) {
  now_ = now;
  load_ = load;
  if (load != LiveLoad::light) window_ = 1;
}

bool RepairBudget::is_chunk_due(Instant last_chunk_time) const {
  return !is_live_work_delayed() || now_ - last_chunk_time >= reserved_chunk_interval;
}

bool RepairBudget::try_send_chunk() {
  if (!is_chunk_due(last_send_time_)) return false;
  last_send_time_ = now_;
  return true;
}

bool RepairBudget::try_acknowledge_head() {
  if (is_live_work_delayed() && now_ - last_head_time_ < reserved_head_interval) return false;
  last_head_time_ = now_;
  return true;
}

std::shared_ptr<void> RepairBudget::try_fetch_chunk(bool is_needed) {
  std::erase_if(fetches_, [](const auto& fetch) { return fetch.expired(); });
  if (std::erase_if(fetches_, [this](const auto& fetch) { return now_ - *fetch.lock() > max_fetch_time; }) !=
      0)
    window_ = 1;
  if (fetches_.size() >= static_cast<size_t>(window_) || !is_chunk_due(last_fetch_time_) ||
      (!is_needed && now_ < needed_contention_end_time_)) {
    contention_end_time_ = now_ + contention_time;
    if (is_needed) needed_contention_end_time_ = contention_end_time_;
    return nullptr;
  }
  last_fetch_time_ = now_;
  window_ = std::min(window_ + 1 / (window_ + 1), max_window);
  const auto fetch = std::make_shared<Instant>(now_);
  fetches_.push_back(fetch);
  return fetch;
}

}  // namespace tracksplit
