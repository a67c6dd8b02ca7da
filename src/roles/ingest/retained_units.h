#pragma once

#include <deque>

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

  /// Call it before the first progress.
  void set_session_change(const SessionChange& change) { session_change_ = change; }
  /// `progress` has settled `unit`. Call it in log order.
  void add_unit(Unit unit, const PublishProgress& progress, const ArrivalStamp& arrival = {});
  /// Call it after add_unit for the units that `message` has settled.
  void apply_progress(const InputProgress& message);
  CarriedUnits create_message(ChannelId channel, const PublisherSession& session) const;

 private:
  std::deque<Unit> units_;
  std::deque<ArrivalStamp> arrivals_;
  size_t payload_size_ = 0;
  std::vector<RejectedRange> rejected_;
  /// See CarriedUnits.
  std::optional<PerSource<uint64_t>> first_sequence_;
  PerSource<uint64_t> end_sequence_;
  std::optional<Duration> timestamp_offset_;
  std::optional<SessionChange> session_change_;
  bool is_ended_ = false;
};

}  // namespace tracksplit
