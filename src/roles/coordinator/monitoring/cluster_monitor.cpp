#include "roles/coordinator/monitoring/cluster_monitor.h"

#include <fmt/format.h>

#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

const char* find_refusal_reason(ErrorCode code) {
  if (code == ErrorCode::capacity_exhausted) return "capacity_exhausted";
  if (code == ErrorCode::invalid_request) return "invalid_request";
  return code == ErrorCode::unauthorized ? "unauthorized" : nullptr;
}

/// The reason and the explanation of each RefusalCause.
constexpr std::pair<const char*, const char*> refusal_texts[] = {
    {"invalid_token", "its token is missing, invalid, expired or not encrypted"},
    {"unauthorized", "its token is revoked or does not allow the request, or the channel is stopped"},
    {"invalid_request", "its settings differ from those of the live channel"},
    {"unusable_stream", "its encoder's stream is unusable; the ingest's log has the cause"}};

bool is_valid_channel_name(const std::string& name) {
  try {
    validate_channel_name(name);
    return true;
  } catch (const std::invalid_argument&) {
    return false;
  }
}

void describe_refusal_summary(ClusterEvent& summary) {
  if (summary.count > 1)
    summary.text = fmt::format("{} more requests were refused; first, {}", summary.count, summary.text);
}

}  // namespace

ClusterMonitor::ClusterMonitor(Runtime& runtime, ClusterState& state, const MonitorOptions& options,
                               const std::vector<StoreWrite>& stored_entries)
    : runtime_(runtime),
      state_(state),
      get_unix_time_(options.get_unix_time),
      log_(stored_entries),
      channels_(state, stored_entries),
      serials_(state, stored_entries) {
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
  add_report(node, RepeatActivity{report.serial, report.moves, report.refusals});
}

void ClusterMonitor::add_report(NodeId node, const RepeatActivity& report) {
  if (!serials_.record_serial(node, report.serial)) return;
  for (const TrackMove& move : report.moves) moves_.add_move(move, get_unix_time() - move.age);
  for (const PublisherRefusal& refusal : report.refusals) {
    if (to_integer(refusal.cause) >= std::size(refusal_texts)) continue;
    const auto [reason, explanation] = refusal_texts[to_integer(refusal.cause)];
    record_refusals(refusal.channel, reason, explanation, refusal.count);
  }
}

void ClusterMonitor::add_report(NodeId node, const ReportFrameTimes& report) {
  delays_.add_report(node, report, runtime_.now());
}

bool ClusterMonitor::record_refusal(const std::string& channel, const Error& error) {
  const char* reason = find_refusal_reason(error.code);
  if (reason != nullptr) record_refusals(channel, reason, error.message, 1);
  return reason != nullptr;
}

void ClusterMonitor::record_refusals(const std::string& channel, const char* reason,
                                     std::string_view explanation, uint32_t count) {
  const bool has_name = is_valid_channel_name(channel);
  ClusterEvent event{
      .time = get_unix_time(),
      .type = event_types::channel_refused,
      .channel = has_name ? channel : "",
      .reason = reason,
      .text = fmt::format("{} was refused: {}",
                          has_name ? fmt::format("channel {:?}", channel) : "a publisher", explanation)};
  event.count = count;
  if (refusal_limiter_.admit_event(event, fmt::format("{} {}", event.channel, reason), state_.now(), reason))
    state_.record_event(std::move(event));
}

void ClusterMonitor::check_cluster() {
  channels_.check_channels(runtime_.get_observed_time());
  moves_.record_events();
  for (ClusterEvent& summary : refusal_limiter_.take_summaries(state_.now())) {
    describe_refusal_summary(summary);
    state_.record_event(std::move(summary));
  }
}

std::vector<StoreWrite> ClusterMonitor::add_writes(std::vector<StoreWrite> writes) {
  std::vector<ClusterEvent> pending_events = refusal_limiter_.list_summaries();
  std::ranges::for_each(pending_events, describe_refusal_summary);
  std::ranges::move(moves_.list_pending_events(), std::back_inserter(pending_events));
  log_.take_writes(writes, std::move(pending_events));
  channels_.take_writes(writes);
  serials_.take_writes(writes);
  if (webhook_) webhook_->take_writes(writes);
  return writes;
}

void ClusterMonitor::handle_commit() {
  log_.handle_commit();
  if (webhook_) webhook_->send_next_page();
}

}  // namespace tracksplit
