#pragma once

#include "roles/coordinator/events/move_aggregator.h"
#include "roles/coordinator/events/report_serials.h"
#include "roles/coordinator/events/webhook_delivery.h"
#include "roles/coordinator/monitoring/channel_monitor.h"
#include "roles/coordinator/monitoring/delay_monitor.h"

namespace tracksplit {

struct MonitorOptions {
  /// The time since the Unix epoch. Null uses the runtime's clock.
  std::function<Duration()> get_unix_time;
  /// Null if no webhook is configured.
  EventSender send_events;
};

/// What the active coordinator tells operators: the condition of each channel, and the events with their
/// delivery. Only the share of late channels influences placement.
class ClusterMonitor {
 public:
  static constexpr size_t max_write_count = EventLog::max_write_count + ChannelMonitor::max_write_count + 2;

  /// Receives the events of `state` from now on.
  ClusterMonitor(Runtime& runtime, ClusterState& state, const MonitorOptions& options,
                 const std::vector<StoreWrite>& stored_entries);
  ClusterMonitor(const ClusterMonitor&) = delete;
  ClusterMonitor& operator=(const ClusterMonitor&) = delete;

  void add_report(NodeId node, const ReportActivity& report);
  /// Records the events of `report`, unless this coordinator or an earlier one has.
  void add_report(NodeId node, const RepeatActivity& report);
  void add_report(NodeId node, const ReportFrameTimes& report);
  /// Returns false for an error that only asks the publisher to retry, which has no event.
  bool record_refusal(const std::string& channel, const Error& error);
  /// Judges the channels, and records the events that are due.
  void check_cluster();
  /// Completes a transaction, so that an event is committed together with the change that it announces.
  std::vector<StoreWrite> add_writes(std::vector<StoreWrite> writes);
  void handle_commit();

  Instant now() const { return runtime_.now(); }
  Duration get_unix_time() const;
  const EventLog& get_log() const { return log_; }
  const ChannelMonitor& get_channels() const { return channels_; }
  const DelayMonitor& get_delays() const { return delays_; }
  const std::optional<WebhookDelivery>& get_webhook() const { return webhook_; }

 private:
  /// Omits `channel` unless it is a valid name.
  void record_refusals(const std::string& channel, const char* reason, std::string_view explanation,
                       uint32_t count);

  Runtime& runtime_;
  ClusterState& state_;
  std::function<Duration()> get_unix_time_;
  EventLog log_;
  ChannelMonitor channels_;
  DelayMonitor delays_{state_.get_view()};
  ReportSerials serials_;
  MoveAggregator moves_{state_};
  EventLimiter refusal_limiter_;
  std::optional<WebhookDelivery> webhook_;
};

}  // namespace tracksplit
