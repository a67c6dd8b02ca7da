#include "roles/coordinator/channels/channel_lifecycle.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/control_link.h"
#include "adapters/directory/holders.h"
#include "base/core/channel_settings.h"
#include "base/core/timing.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/reservation_change.h"
#include "roles/coordinator/channels/access_control.h"
#include "roles/coordinator/channels/broadcast_config.h"
#include "roles/coordinator/placement/connectivity.h"
#include "roles/coordinator/placement/placement.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

/// Further starts queue, so that a burst cannot push every start past its timeout.
constexpr size_t max_concurrent_start_count = 256;
/// Each message admits a few starts, and each check or awaited load report more.
constexpr size_t max_admission_count_per_message = 4;
constexpr size_t max_admission_count_per_check = 128;
constexpr size_t max_queued_start_count = 20'000;
constexpr size_t max_handler_count = 64;
constexpr size_t max_channel_count = 100'000;
constexpr Duration start_timeout = default_timing.get_operation_timeout();
constexpr int max_attempt_count = 2;

/// Whether the output of the ended `channel` is on a disk, but has no quorum to serve it.
bool is_output_unavailable(const ClusterState& state, const ChannelEntry& channel) {
  const std::vector<NodeId> holders = list_remaining_holders(channel, state.get_view().get_nodes());
  const auto is_running = [&](NodeId merger) { return state.get_status(merger).is_connected; };
  return std::ranges::count_if(holders, is_running) < std::min<ptrdiff_t>(std::ssize(holders), 2);
}

/// A new leader starts at the limit unless it can confirm the session, so no timestamp goes back.
void extend_timeline(ClusterState& state, ChannelEntry channel, const ChannelReport& report) {
  if (report.timeline_limit <= channel.timeline_limit && report.session_id == channel.session_id &&
      report.timestamp_offset == channel.timestamp_offset && report.backup_ingests == channel.backup_ingests)
    return;
  channel.timeline_limit = std::max(channel.timeline_limit, report.timeline_limit);
  channel.previous_end.add_replaced_session(std::exchange(channel.session_id, report.session_id));
  std::erase(channel.previous_end.replaced_session_ids, report.session_id);
  channel.timestamp_offset = report.timestamp_offset;
  channel.backup_ingests = report.backup_ingests;
  state.put_channel(std::move(channel));
}

void log_awaited_node(const ClusterState& state, NodeId id) {
  const NodeEntry& node = *state.get_view().find_node(id);
  const NodeLoad& load = state.get_status(id).load;
  spdlog::debug(
      "starts wait for node {:?}: channel_count={} pressure={:.2f} queueing_delay_us={} paused_share={:.2f}",
      node.name, state.count_channels(node), load.pressure, load.queueing_delay.count(), load.paused_share);
}

}  // namespace

ChannelLifecycle::ChannelLifecycle(ClusterState& state, CoordinatorCounters& counters)
    : state_(state), counters_(counters) {
  std::vector<ChannelId> stored_forks;
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    if (channel.state != ChannelState::starting) continue;
    if (channel.timeline_start != id) {
      stored_forks.push_back(id);
    } else if (channel.config) {
      starts_[channel.name] = {.config = *channel.config, .attempt_count = 1};
    }
  }
  for (const ChannelId id : stored_forks)
    withdraw_start(id, "an earlier release has forked the broadcast, which continues in its previous log");
}

void ChannelLifecycle::open_channel(const ChannelRequest& request, NodeId ingest, OpenHandler on_open) {
  if (state_.get_view().get_blocks().contains({BlockKind::channel, request.name}))
    return on_open(Error{.code = ErrorCode::unauthorized, .message = stopped_channel_message});
  const ChannelEntry* latest = state_.get_view().find_channel_by_name(request.name);
  if (const auto start = starts_.find(request.name); start != starts_.end()) {
    if (start->second.handlers.size() >= max_handler_count) {
      return on_open(make_unavailable_error(
          fmt::format("max_waiting_request_count={} requests wait for this channel", max_handler_count)));
    }
    // A publisher whose request has timed out retries elsewhere, and its load follows the latest request.
    if (ingest != NodeId::none) start->second.ingest = ingest;
    return start->second.handlers.push_back(std::move(on_open));
  }
  if (latest != nullptr && latest->state == ChannelState::live) {
    const ChannelId id = latest->id;
    // The ingest refuses a request with other settings, or waits for the end of this stream.
    const bool is_takeover = latest->config && !describe_conflict(request, *latest->config);
    const auto refusal = is_takeover ? raise_reservation(state_, id, request) : std::nullopt;
    return refusal ? on_open(*refusal) : on_open(id);
  }
  if (queued_names_.size() >= max_queued_start_count) {
    return on_open(
        make_unavailable_error(fmt::format("max_queued_start_count={} reached", max_queued_start_count)));
  }

  Start start{.ingest = ingest, .request_time = state_.now()};
  try {
    start.unsplit_config = make_broadcast_config(state_, request, ingest == NodeId::none);
    start.config = take_batch_turn().choose_usual_lanes(*start.unsplit_config);
  } catch (const std::invalid_argument& error) {
    return on_open(Error{.code = ErrorCode::invalid_request, .message = error.what()});
  }
  start.handlers.push_back(std::move(on_open));
  queued_names_.push_back(request.name);
  starts_.emplace(request.name, std::move(start));
  admit_queued_starts(max_admission_count_per_message);
}

void ChannelLifecycle::handle_report(const ChannelReport& report) {
  const ChannelEntry& channel = *state_.get_view().find_channel(report.channel);
  const std::string name = channel.name;
  if (channel.state != ChannelState::starting) {
    if (report.timeline_limit && !channel.timeline_limit)
      state_.record_event(make_channel_event(event_types::stream_live, channel, "has its first frame"));
    if (report.timeline_limit) extend_timeline(state_, channel, report);
    if (report.is_ended && channel.state != ChannelState::ended) {
      if (!report.end_reason.empty() && channel.shed_reason.empty())
        shed_channel(channel.id, report.end_reason);
      state_.set_channel_state(channel.id, ChannelState::ended);
    }
    return;
  }
  if (report.is_started) {
    state_.set_channel_state(report.channel, report.is_ended ? ChannelState::ended : ChannelState::live);
    ++counters_.admitted_channel_count;
    for (const NodeId merger : channel.replicas) state_.count_start(merger);
    if (channel.is_stopped) stop_channel(channel.id, stopped_channel_message);
    finish_start(name, report.channel);
  } else if (report.exhausted_pool) {
    withdraw_start(report.channel, "no processor accepts one of its tracks");
    finish_start(
        name, make_capacity_refusal(fmt::format("{} processor pool", get_pool_name(*report.exhausted_pool)),
                                    "no processor accepts a track of the channel"));
  }
  admit_queued_starts(max_admission_count_per_message);
}

AdminReply ChannelLifecycle::end_channel(const std::string& name) {
  const DirectoryView& view = state_.get_view();
  const ChannelEntry* latest = view.find_channel_by_name(name);
  if (latest == nullptr && !has_stored_settings(state_, name))
    return {AdminOutcome::not_found, fmt::format("no channel is named {:?}", name)};
  if (starts_.contains(name)) return {AdminOutcome::conflict, "the channel is still starting"};
  // An earlier entry of the name can outlast the latest one.
  for (const ChannelId id : view.list_incarnations(name)) {
    ChannelEntry channel = *view.find_channel(id);
    channel.is_ended_by_operator = true;
    state_.put_channel(std::move(channel));
    stop_channel(id, "an operator requested it");
  }
  clear_settings(state_, name);
  return {AdminOutcome::ok, fmt::format("channel {:?} is stopping", name)};
}

void ChannelLifecycle::end_outdated_broadcast(ChannelId id) {
  constexpr std::string_view reason =
      "it has started without the operator's settings, which are restored now";
  const ChannelEntry& channel = *state_.get_view().find_channel(id);
  if (channel.state != ChannelState::starting) return stop_channel(id, reason);
  const std::string name = channel.name;
  withdraw_start(id, reason);
  finish_start(name, make_unavailable_error(std::string(reason)));
}

void ChannelLifecycle::handle_merged_copies() {
  queued_names_.clear();
  batch_.reset();
  std::vector<std::string> names;
  for (const auto& [name, start] : starts_) {
    const ChannelEntry* latest = state_.get_view().find_channel_by_name(name);
    if (latest == nullptr || latest->state != ChannelState::starting) names.push_back(name);
  }
  for (const std::string& name : names)
    finish_start(name, make_unavailable_error("the channel's settings may only now have been restored"));
}

void ChannelLifecycle::stop_channel(ChannelId id, std::string_view reason) {
  const ChannelEntry* channel = state_.get_view().find_channel(id);
  if (channel == nullptr || channel->state != ChannelState::live) return;
  state_.record_event(
      make_channel_event(event_types::channel_stopping, *channel, fmt::format("is stopping: {}", reason)));
  state_.set_channel_state(id, ChannelState::stopping);
}

void ChannelLifecycle::shed_channel(ChannelId id, const std::string& reason) {
  ++counters_.shed_channel_count;
  ChannelEntry channel = *state_.get_view().find_channel(id);
  channel.shed_reason = reason;
  state_.put_channel(std::move(channel));
  stop_channel(id, reason);
}

void ChannelLifecycle::check_timeouts(bool is_link_state_known) {
  const auto is_lost = [&](NodeId merger) { return state_.get_node_state(merger) == NodeState::lost; };
  const auto is_disconnected = [&](NodeId merger) {
    return is_lost(merger) || !state_.get_status(merger).is_connected;
  };
  std::vector<std::pair<ChannelId, std::string_view>> failed_starts;
  std::vector<ChannelId> expired;
  const Duration elapsed = state_.now() - std::exchange(last_check_time_, state_.now());
  std::vector<ChannelId> ids;
  std::ranges::merge(state_.get_index().get_ids(ChannelState::starting),
                     state_.get_index().get_ids(ChannelState::ended), std::back_inserter(ids));
  for (const ChannelId id : ids) {
    const ChannelEntry& channel = *state_.get_view().find_channel(id);
    const Duration age = state_.now() - state_.get_status(id).state_time;
    if (channel.state == ChannelState::starting) {
      if (is_link_state_known && std::ranges::any_of(channel.replicas, is_disconnected)) {
        failed_starts.emplace_back(id, "one of its mergers is unreachable");
      } else if (age >= start_timeout / 4 && has_broken_link(state_, channel.replicas)) {
        failed_starts.emplace_back(id, "two of its mergers cannot reach each other");
      } else if (age >= start_timeout) {
        for (const NodeId merger : channel.replicas) {
          if (!is_lost(merger)) state_.get_status(merger).failed_start_time = state_.now();
        }
        failed_starts.emplace_back(id, "its leader reported no start in time");
      }
    } else if (channel.state == ChannelState::ended) {
      const Duration retention = channel.config ? channel.config->retention : state_.get_policy().retention;
      Duration& unavailable_time = state_.get_status(id).unavailable_time;
      if (is_output_unavailable(state_, channel)) unavailable_time += elapsed;
      if (age - unavailable_time >= retention) expired.push_back(id);
    }
  }
  for (const ChannelId id : expired) state_.remove_channel(id);
  for (const auto& [id, reason] : failed_starts) retry_start(id, reason);
  batch_.reset();
  is_pacing_ = false;
  admit_queued_starts(max_admission_count_per_check);
}

void ChannelLifecycle::handle_load(NodeId node) {
  if (!is_pacing_ || !awaited_nodes_.contains(node)) return;
  batch_.reset();
  is_pacing_ = false;
  admit_queued_starts(max_admission_count_per_check);
}

StartBatch& ChannelLifecycle::take_batch_turn() {
  return batch_ && batch_->take_turn() ? *batch_ : batch_.emplace(state_);
}

void ChannelLifecycle::admit_queued_starts(size_t max_count) {
  if (is_pacing_) return;
  awaited_nodes_.clear();
  size_t index = 0;
  while (max_count != 0 && index < queued_names_.size() &&
         starts_.size() - queued_names_.size() < max_concurrent_start_count) {
    const std::string name = queued_names_[index];
    Start& start = starts_.at(name);
    StartBatch& batch = take_batch_turn();
    const NodeId unmeasured_node = batch.find_unmeasured_node(start.config, start.ingest);
    if (unmeasured_node != NodeId::none) {
      is_pacing_ = true;
      if (awaited_nodes_.insert(unmeasured_node).second) log_awaited_node(state_, unmeasured_node);
      state_.get_status(unmeasured_node).signal.record_start_delay(state_.now() - start.request_time);
      // Only the publishers of another ingest may pass.
      if (unmeasured_node != start.ingest) return;
      ++index;
      continue;
    }
    const auto refusal = admit_start(start, batch);
    // The capacity may only be on its way to this coordinator.
    if (refusal && state_.is_awaiting_nodes) return;
    queued_names_.erase(queued_names_.begin() + static_cast<ptrdiff_t>(index));
    if (refusal) {
      finish_start(name, *refusal);
    } else {
      --max_count;
    }
  }
}

std::optional<Error> ChannelLifecycle::admit_start(Start& start, StartBatch& batch) {
  if (state_.get_view().get_channels().size() >= max_channel_count) {
    return make_capacity_refusal("directory", fmt::format("max_channel_count={}", max_channel_count));
  }
  if (auto refusal = check_ingest_capacity(state_, start.ingest)) return refusal;
  if (start.unsplit_config) start.config.tracks = batch.choose_fitting_tracks(*start.unsplit_config);
  if (auto refusal = batch.check_processor_capacity(start.config)) return refusal;
  auto placement = batch.choose_replicas(compute_replica_demand(start.config), start.ingest);
  if (const Error* refusal = std::get_if<Error>(&placement)) return *refusal;
  const ChannelId id = state_.add_channel(start.config, std::get<std::vector<NodeId>>(std::move(placement)));
  ChannelEntry channel = *state_.get_view().find_channel(id);
  channel.priority = get_show_priority(state_, channel.name);
  batch.record_start(channel, start.ingest);
  state_.put_channel(std::move(channel));
  ++start.attempt_count;
  return std::nullopt;
}

void ChannelLifecycle::withdraw_start(ChannelId id, std::string_view reason) {
  spdlog::warn("withdrew the start of channel {:?} incarnation={}: {}",
               state_.get_view().find_channel(id)->name, to_integer(id), reason);
  ++counters_.withdrawn_start_count;
  state_.remove_channel(id);
}

void ChannelLifecycle::retry_start(ChannelId id, std::string_view reason) {
  const std::string name = state_.get_view().find_channel(id)->name;
  withdraw_start(id, reason);
  const auto start = starts_.find(name);
  if (start == starts_.end()) return;
  if (start->second.handlers.empty() || start->second.attempt_count >= max_attempt_count) {
    return finish_start(name, make_unavailable_error(fmt::format("the channel did not start: {}", reason)));
  }
  queued_names_.push_front(name);
}

void ChannelLifecycle::finish_start(const std::string& name, const OpenResult& result) {
  const auto start = starts_.extract(name);
  if (start.empty()) return;
  const Error* error = std::get_if<Error>(&result);
  if (error != nullptr && error->code == ErrorCode::capacity_exhausted) ++counters_.refused_channel_count;
  for (const OpenHandler& handler : start.mapped().handlers) handler(result);
}

}  // namespace tracksplit
