#pragma once

#include <deque>

#include "client/unit_window.h"
#include "protocol/peer/handover_messages.h"

namespace tracksplit {

/// The acknowledged units of a stream that one of the replicas may lack. If that one alone survives, live
/// viewers get them from here; see CarriedUnits.
class RetainedUnits {
 public:
  /// A replica that lags further has been replaced by then, unless there is no spare merger.
  static constexpr Duration max_duration = 5s;
  static constexpr size_t max_size = 4 * 1024 * 1024;
  static constexpr size_t max_unit_count = 1024;
  static constexpr size_t max_rejected_range_count = 64;

  /// `unit` was in flight when its connection closed. The publisher does not resend it if the log has it.
  void add_unsettled_unit(Unit unit);
  /// Call it before add_unit for the units that `progress` has settled.
  void settle_units(const PublishProgress& progress);
  /// `progress` has settled `unit`. Call it in log order. A repeated unit is ignored.
  void add_unit(Unit unit, const PublishProgress& progress);
  /// Call it after add_unit for the units that `message` has settled.
  void apply_progress(const InputProgress& message);
  CarriedUnits create_message(ChannelId channel, uint64_t session_id) const {
    return {channel, session_id, {units_.begin(), units_.end()}, rejected_};
  }

 private:
  std::deque<Unit> units_;
  size_t payload_size_ = 0;
  PerSource<uint64_t> end_sequence_;
  UnitWindow unsettled_units_;
  PerSource<uint64_t> unsettled_end_;
  std::vector<RejectedRange> rejected_;
};

}  // namespace tracksplit
