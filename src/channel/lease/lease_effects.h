#pragma once

#include "channel/lease/processor_placement.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// What the lease state machines ask their caller to do. It must append and apply the records, and send the
/// messages, before the next call.
struct LeaseEffects {
  struct Message {
    ProcessorView* processor = nullptr;
    std::variant<Work, OfferLease, ResumeLease, ReserveLease, ProbeLease, FlushLease, PauseLease, DetachLease,
                 ReleaseLease>
        body;
  };

  std::vector<Record> records;
  std::vector<Message> messages;
};

/// Monotonic totals over all channels that a merger has led.
struct LeaseTotals {
  uint64_t fenced_result_count = 0;
  uint64_t fallback_count = 0;
  uint64_t failover_count = 0;
  /// The failovers from a processor that was slow, and those to a duplicate.
  uint64_t stall_count = 0;
  uint64_t duplicate_failover_count = 0;
  uint64_t hedge_count = 0;
  /// The hedges whose holder recovered and kept the lease.
  uint64_t cancelled_hedge_count = 0;
  uint64_t planned_move_count = 0;
};

}  // namespace tracksplit
