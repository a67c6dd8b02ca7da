#pragma once

#include "base/core/timing.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

inline constexpr Duration unreachable_report_interval = 2 * default_timing.heartbeat_interval;

/// An ingest or an edge cannot reach a merger. It tells other mergers, which forward the message to that one,
/// and repeats it every unreachable_report_interval.
struct ReportUnreachable {
  static constexpr MessageType type = 350;
  NodeId merger = NodeId::none;
  NodeId reporter = NodeId::none;
};

}  // namespace tracksplit
