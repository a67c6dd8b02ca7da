#include "roles/merger/live_load_meter.h"

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

void LiveLoadMeter::record_write(Instant now, WriteTicket ticket) {
  if (ticket <= last_ticket_) return;
  if (unsynced_writes_.empty() || unsynced_writes_.back().time != now) unsynced_writes_.push_back({now});
  unsynced_writes_.back().ticket = last_ticket_ = ticket;
}

LiveLoad LiveLoadMeter::measure_load(const Runtime& runtime, WriteTicket synced_ticket,
                                     Duration network_delay) {
  const Instant now = runtime.get_observed_time();
  if (now >= period_end_time_) {
    min_latencies_ = {max_base_latency, min_latencies_[0]};
    period_end_time_ = now + default_timing.close_timeout;
  }
  for (; !unsynced_writes_.empty() && unsynced_writes_.front().ticket <= synced_ticket;
       unsynced_writes_.pop_front())
    min_latencies_[0] = std::min(min_latencies_[0], now - unsynced_writes_.front().time);
  // A write waits for the commit in progress, and then for its own.
  const Duration max_write_age = 2 * std::ranges::min(min_latencies_) + max_queueing_delay;
  const Duration write_age = unsynced_writes_.empty() ? 0us : now - unsynced_writes_.front().time;
  const Duration lag = runtime.get_lag();
  return {.loop_utilization = runtime.get_utilization(),
          .loop_delay = lag > max_queueing_delay / 2 ? lag : 0us,
          .disk_delay = write_age > max_write_age ? write_age : 0us,
          .network_delay = network_delay};
}

}  // namespace tracksplit
