#include "base/net/batch_pacer.h"

#include <utility>

namespace tracksplit {
namespace {

constexpr Duration min_window_length = 100ms;

}  // namespace

void BatchPacer::add_events(Instant now, size_t event_count) {
  window_event_count_ += static_cast<int64_t>(event_count);
  if (now - window_start_ < min_window_length) return;
  const Duration window_length = now - std::exchange(window_start_, now);
  is_batching_ = std::exchange(window_event_count_, 0) * interval_ >= min_event_count_ * window_length;
}

}  // namespace tracksplit
