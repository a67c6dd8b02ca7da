#include "roles/coordinator/cluster_monitor.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

const char* find_refusal_reason(ErrorCode code) {
  if (code == ErrorCode::capacity_exhausted) return "capacity_exhausted";
  if (code == ErrorCode::invalid_request) return "invalid_request";
  return code == ErrorCode::unauthorized ? "unauthorized" : nullptr;
}

}  // namespace

ClusterMonitor::ClusterMonitor(Runtime& runtime, ClusterState& state, const MonitorOptions& options,
                               const std::vector<StoreWrite>& stored_entries)
    : runtime_(runtime),
      state_(state),
      get_unix_time_(options.get_unix_time),
      log_(stored_entries),
      channels_(state, stored_entries) {
  if (options.send_events) webhook_.emplace(runtime, log_, options.send_events, stored_entries);
  state.on_event = [this](ClusterEvent event) {
    if (event.time == 0us) event.time = get_unix_time();
    log_.append_event(std::move(event));
  };
}

Duration ClusterMonitor::get_unix_time() const {
  return get_unix_time_ ? get_unix_time_() : runtime_.now().time_since_epoch();
}

void ClusterMonitor::add_report(NodeId node, const ReportActivity& report) {
  channels_.add_report(node, report, runtime_.get_observed_time());
  for (const TrackMove& move : report.moves) moves_.add_move(move, get_unix_time() - move.age);
}

void ClusterMonitor::record_refusal(const std::string& channel, const Error& error) {
  const char* reason = find_refusal_reason(error.code);
  if (reason == nullptr) return;
  ClusterEvent event{.time = get_unix_time(),
                     .type = event_types::channel_refused,
                     .channel = channel,
                     .reason = reason,
                     .text = fmt::format("channel {:?} was refused: {}", channel, error.message)};
  if (refusal_limiter_.admit_event(event, channel, state_.now())) state_.record_event(std::move(event));
}

void ClusterMonitor::check_cluster() {
  channels_.check_channels(runtime_.get_observed_time());
  moves_.record_events();
  if (std::optional<ClusterEvent> summary = refusal_limiter_.take_summary(state_.now())) {
    if (summary->count > 1)
      summary->text = fmt::format("{} more requests were refused; first, {}", summary->count, summary->text);
    state_.record_event(std::move(*summary));
  }
}

std::vector<StoreWrite> ClusterMonitor::add_writes(std::vector<StoreWrite> writes) {
  log_.take_writes(writes);
  channels_.take_writes(writes);
  if (webhook_) webhook_->take_writes(writes);
  return writes;
}

void ClusterMonitor::handle_commit() {
  log_.handle_commit();
  if (webhook_) webhook_->send_next_page();
}

}  // namespace tracksplit
