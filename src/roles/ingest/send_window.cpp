#include "roles/ingest/send_window.h"

#include <algorithm>

namespace tracksplit {

void SendWindow::record_acknowledgement(size_t in_flight_count, Instant now) {
  for (; sends_.size() > in_flight_count; sends_.pop_front()) {
    const Send& send = sends_.front();
    const std::chrono::duration<double> delay = std::max(now - send.time, 1us);
    // can_send rounds this up, so no limit reaches zero and the limits of competing streams converge.
    unit_limit_ = static_cast<double>(send.in_flight_count) * (options_.target_delay / delay);
  }
}

}  // namespace tracksplit
