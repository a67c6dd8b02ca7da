#include "channel/budget/work_budget.h"

#include "base/core/load_level.h"

namespace tracksplit {
namespace {

/// The reserved share of history is one chunk in this time.
constexpr Duration history_interval = default_timing.get_stall_timeout();
/// Other work protects live channels or has a viewer. Live units wait about as long as one piece of it takes,
/// so a pause of this many times their wait reserves a share of the node, however fast or contended it is.
constexpr int pause_per_delay = 4;
constexpr Duration max_pause = history_interval / 4;
/// A longer fetch waits for a slow peer or link. It shrinks the window, but does not block the other
/// channels.
constexpr Duration max_fetch_time = default_timing.silence_timeout;
/// A refused channel asks again within this time.
constexpr Duration contention_time = default_timing.get_retry_delay();

/// A network that was congested is likely to be near its limit still, and no move relieves it. The reserved
/// share of moves is one in this time.
constexpr Duration congestion_hold_time = default_timing.close_timeout;
/// Each head has one chunk under way, so this bounds what they add to the send queue, however many peers need
/// one.
constexpr int64_t max_sent_head_count = 4;

/// Above this delay of the network, `work` gets only its reserved share. The more urgent work yields later.
Duration get_max_network_delay(OptionalWork work) {
  constexpr Duration step = default_timing.get_min_jitter() / 2;
  switch (work) {
    case OptionalWork::head_chunk:
      // Its sender has already limited it to one head at a time.
      return Duration::max();
    case OptionalWork::hedge:
    case OptionalWork::replay_chunk:
      return 2 * step;
    case OptionalWork::sent_history_chunk:
    case OptionalWork::fetched_history_chunk:
    case OptionalWork::move:
      break;
  }
  return step;
}

}  // namespace

void WorkBudget::update_load(Instant now, const LiveLoad& load) {
  if (load.disk_delay == 0us || load_.disk_delay == 0us) last_timely_disk_time_ = now;
  if (const Duration duration = now - last_timely_disk_time_; duration > contention_time)
    disk_saturation_end_time_ = now + std::min(pause_per_delay * duration, congestion_hold_time);
  now_ = now;
  load_ = load;
  if (load.disk_delay > max_fetch_time / 2) slow_disk_end_time_ = now + history_interval;
  copy_limiter_.update_limit(now,
                             load.network_delay > get_max_network_delay(OptionalWork::sent_history_chunk));
  if (load.network_delay > get_max_network_delay(OptionalWork::move))
    congestion_end_time_ = now + congestion_hold_time;
  if (is_loop_busy(get_loop_pressure()) || load.disk_delay > 0us ||
      load.network_delay > get_max_network_delay(OptionalWork::fetched_history_chunk))
    window_ = 1;
}

Duration WorkBudget::get_start_interval(OptionalWork work) const {
  using enum OptionalWork;
  if (work == move && is_network_near_limit()) return congestion_hold_time;
  const bool uses_disk = work != hedge && work != move;
  const Duration delay =
      std::max({load_.loop_delay, uses_disk ? load_.disk_delay : 0us,
                load_.network_delay > get_max_network_delay(work) ? load_.network_delay : 0us});
  if (delay > 0us && (work == sent_history_chunk || work == fetched_history_chunk)) return history_interval;
  return std::min(pause_per_delay * delay, max_pause);
}

bool WorkBudget::may_start(OptionalWork work) const {
  using enum OptionalWork;
  const auto get_age = [this](OptionalWork kind) { return now_ - start_times_[to_integer(kind)]; };
  // On a slow disk, live units must not wait for a chunk of history in each direction at once.
  if (now_ < slow_disk_end_time_) {
    if (work == sent_history_chunk && !last_fetch_.expired()) return false;
    if (work == fetched_history_chunk && get_age(sent_history_chunk) < history_interval / 3 &&
        get_age(work) < 2 * history_interval)
      return false;
  }
  return get_age(work) >= get_start_interval(work);
}

bool WorkBudget::try_start(OptionalWork work) {
  if (!may_start(work)) return false;
  record_start(work);
  return true;
}

bool WorkBudget::try_acknowledge_head(ChannelId channel) {
  // A head grows while it is copied. Spread over many channels, the reserved share would complete none.
  const Duration interval = get_start_interval(OptionalWork::head_chunk);
  const Duration elapsed = now_ - start_times_[to_integer(OptionalWork::head_chunk)];
  if (channel != head_channel_ && elapsed < interval + std::min(interval / 2, contention_time)) return false;
  if (!try_start(OptionalWork::head_chunk)) return false;
  head_channel_ = channel;
  return true;
}

bool WorkBudget::try_restore_holder() {
  if (now_ < next_restore_time_ || get_start_interval(OptionalWork::move) > 0us) return false;
  next_restore_time_ = now_ + max_fetch_time;
  return true;
}

std::shared_ptr<Instant> WorkBudget::try_send_head() {
  std::erase_if(sent_heads_, [](const auto& head) { return head.expired(); });
  // A head that waits for a slow follower takes no bandwidth.
  const auto is_active = [this](const auto& head) { return now_ - *head.lock() <= 2 * max_fetch_time; };
  const int64_t max_count =
      load_.network_delay > get_max_network_delay(OptionalWork::sent_history_chunk) ? 1 : max_sent_head_count;
  if (std::ranges::count_if(sent_heads_, is_active) >= max_count || !has_copy_bandwidth()) return nullptr;
  auto head = std::make_shared<Instant>(now_);
  sent_heads_.push_back(head);
  return head;
}

bool WorkBudget::has_free_window() {
  std::erase_if(fetches_, [](const auto& fetch) { return fetch.expired(); });
  if (std::erase_if(fetches_, [this](const auto& fetch) { return now_ - *fetch.lock() > max_fetch_time; }) !=
      0)
    window_ = 1;
  return fetches_.size() < static_cast<size_t>(window_);
}

std::shared_ptr<void> WorkBudget::try_fetch_head_chunk(ChannelId channel) {
  return has_free_window() && try_acknowledge_head(channel) ? add_fetch() : nullptr;
}

std::shared_ptr<void> WorkBudget::try_fetch_chunk(bool is_needed) {
  if (!has_free_window() || (!is_needed && now_ < needed_contention_end_time_) ||
      !try_start(OptionalWork::fetched_history_chunk)) {
    contention_end_time_ = now_ + contention_time;
    if (is_needed) needed_contention_end_time_ = contention_end_time_;
    return nullptr;
  }
  return add_fetch();
}

std::shared_ptr<void> WorkBudget::add_fetch() {
  window_ = std::min(window_ + 1 / (window_ + 1), max_window);
  const auto fetch = std::make_shared<Instant>(now_);
  fetches_.push_back(fetch);
  last_fetch_ = fetch;
  return fetch;
}

}  // namespace tracksplit
