#include "base/net/batch_pacer.h"

#include "base/core/load_level.h"

namespace tracksplit {
namespace {

constexpr Duration min_window_length = 100ms;

}  // namespace

void BatchPacer::add_iteration(Instant now, size_t ready_count) {
  // Without a ready descriptor, the event is a timer.
  window_event_count_ += std::max<int64_t>(static_cast<int64_t>(ready_count), 1);
  if (now - window_start_ < min_window_length) return;
  mean_event_interval_ = (now - std::exchange(window_start_, now)) / std::exchange(window_event_count_, 0);
}

Duration BatchPacer::get_interval(float utilization) const {
  // With less than one event per interval, the sleep would add more wake-ups than it saves.
  if (is_loop_idle(utilization) && mean_event_interval_ < options_.idle_batch_interval)
    return options_.idle_batch_interval;
  return options_.is_polling || utilization >= options_.min_batch_utilization ? options_.batch_interval : 0us;
}

}  // namespace tracksplit
