#pragma once

#include <deque>

#include "base/net/runtime.h"
#include "channel/budget/work_budget.h"
#include "channel/replication/log_store.h"

namespace tracksplit {

/// Tells how long a merger's live units wait, from the lag of its loop, the age of its oldest unsynced
/// write, and the delay of its network.
class LiveLoadMeter {
 public:
  /// The writes up to `ticket` were submitted no later than `now`, in observed time.
  void record_write(Instant now, WriteTicket ticket);
  LiveLoad measure_load(const Runtime& runtime, WriteTicket synced_ticket, Duration network_delay = {});

 private:
  /// A disk whose best writes take longer has a standing queue or a defect, and no spare capacity.
  static constexpr Duration max_base_latency = default_timing.heartbeat_interval;

  struct Write {
    Instant time;
    WriteTicket ticket = 0;
  };

  std::deque<Write> unsynced_writes_;
  WriteTicket last_ticket_ = 0;
  /// The shortest time to a sync in the current period and in the previous one: the latency without a queue.
  std::array<Duration, 2> min_latencies_{max_base_latency, max_base_latency};
  Instant period_end_time_;
};

}  // namespace tracksplit
