#include "roles/coordinator/active_coordinator.h"

#include "adapters/directory/awaited_broadcast.h"
#include "adapters/directory/control_link.h"
#include "base/core/check.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/reservation_change.h"
#include "roles/coordinator/channels/outdated_broadcasts.h"
#include "roles/coordinator/nodes/node_health.h"
#include "roles/coordinator/placement/connectivity.h"
#include "roles/coordinator/placement/evacuation.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

constexpr size_t max_batch_entry_count = 512;
static_assert(max_batch_entry_count + ClusterMonitor::max_write_count + IntentStore::max_write_count + 2 <
              max_transaction_write_count);
/// One commit advances the time by at most this much. A longer stall of the event loop is an outage.
constexpr Duration max_commit_gap = control_timing.heartbeat_interval * 7 / 2;
/// For how long a pass over the nodes' links serves new starts: 1 ms with 20 nodes, and 100 ms with 2,000.
constexpr Duration suspicion_age_per_node = 50us;

}  // namespace

ActiveCoordinator::ActiveCoordinator(Runtime& runtime, LinkPool& links, const CoordinatorOptions& options,
                                     CoordinatorCounters& counters,
                                     const std::vector<StoreWrite>& stored_entries)
    : ActiveCoordinator(
          runtime, links, options, counters, stored_entries,
          load_store(stored_entries, options.policy, RecordSigner(options.load_signing_key()))) {}

ActiveCoordinator::ActiveCoordinator(Runtime& runtime, LinkPool& links, const CoordinatorOptions& options,
                                     CoordinatorCounters& counters,
                                     const std::vector<StoreWrite>& stored_entries, LoadedStore store)
    : runtime_(runtime),
      links_(links),
      counters_(counters),
      state_(options.policy, store.snapshot, std::move(store.intents)),
      monitor_(runtime, state_, options.monitor, stored_entries),
      history_(stored_entries, store.snapshot.version, options.cluster_id, generate_nonzero_random(runtime)),
      publisher_(links, std::move(store.snapshot)),
      converted_keys_(std::move(store.converted_keys)),
      last_commit_time_(runtime.now()),
      last_commit_observed_time_(runtime.get_observed_time()) {
  state_.unix_clock = std::bind_front(&ClusterMonitor::get_unix_time, &monitor_);
  state_.skip_channel_ids(runtime.generate_random());
}

ActiveCoordinator::~ActiveCoordinator() {
  for (const LinkId link : std::exchange(admin_links_, {})) links_.close_link(link);
}

void ActiveCoordinator::handle_frame(Link& link, const Frame& frame) {
  const LinkId link_id = link.get_id();
  if (frame.type == AdminRequest::type) {
    const auto request = decode<AdminRequest>(frame.body);
    const auto send_reply = accept_admin_request(link);
    if (!resources_.handle_channel_command(request, send_reply))
      commands_.handle_request(request, send_reply);
    return;
  }
  if (frame.type == ResourceRequest::type)
    return resources_.handle_request(decode<ResourceRequest>(frame.body), accept_admin_request(link));
  if (frame.type == EventQuery::type) {
    admin_links_.insert(link_id);
    return link.send(monitor_.get_log().list_events(decode<EventQuery>(frame.body)));
  }
  if (frame.type == CopyReport::type) return sessions_.handle_report(link, decode<CopyReport>(frame.body));
  const auto subscriber = publisher_.get_subscribers().find(link_id);
  if (subscriber == publisher_.get_subscribers().end()) return;
  const NodeId node = subscriber->second.node;
  dispatch_frame<OpenChannel, ReportChannel, RequestTakeover, ReportLoad, ReportActivity, RepeatActivity,
                 ReportFrameTimes, CheckStageReply, WatchNames, ReportExports, FindRecording>(
      frame, [&](const auto& message) { handle_message(link_id, node, message); });
}

void ActiveCoordinator::end_session(LinkId link, LinkLoss loss) {
  admin_links_.erase(link);
  sessions_.end_session(link, loss);
}

void ActiveCoordinator::handle_merged_copies(const std::vector<IntentRecord>& adopted_records) {
  resources_.handle_adopted_records(adopted_records);
  for (const IntentRecord& record : adopted_records) {
    for (const ChannelId id : list_outdated_broadcasts(state_, record)) lifecycle_.end_outdated_broadcast(id);
  }
  lifecycle_.handle_merged_copies();
}

void ActiveCoordinator::handle_message(LinkId link, NodeId node, const OpenChannel& message) {
  const auto send_reply = [this, link, serial = message.serial, name = message.request.name,
                           is_start = message.raised_incarnation ==
                                      ChannelId::none](const ChannelLifecycle::OpenResult& result) {
    OpenChannelReply reply{serial, result};
    const Error* error = std::get_if<Error>(&result);
    // Without a reply, the ingest asks the next coordinator, so no failover loses the event.
    if (error != nullptr && is_start && monitor_.record_refusal(name, *error)) {
      refusals_.emplace_back(link, reply);
    } else if (!try_send_reply(link, reply)) {
      waiting_replies_.emplace_back(link, reply);
    }
  };
  if (message.raised_incarnation != ChannelId::none) {
    const auto refusal = raise_reservation(state_, message.raised_incarnation, message.request);
    set_reservation_exceeded(state_, message.raised_incarnation,
                             refusal && refusal->code == ErrorCode::capacity_exhausted);
    return refusal ? send_reply(*refusal) : send_reply(message.raised_incarnation);
  }
  // Only the committed view proves a removal, and only the other has a command that awaits its commit.
  for (const DirectoryView* view : {&get_committed_view(), &state_.get_view()}) {
    if (auto refusal = check_awaited_broadcast(*view, message.request, message.awaited_incarnation))
      return send_reply(*refusal);
  }
  if (auto refusal = resources_.get_exports().admit_broadcast(message.request.name))
    return send_reply(*refusal);
  // The starts of a burst share a pass over the nodes.
  if (runtime_.now() >= next_suspicion_time_) update_suspicions();
  lifecycle_.open_channel(apply_show_settings(state_, message.request), node, send_reply);
}

void ActiveCoordinator::update_suspicions() {
  next_suspicion_time_ = runtime_.now() + suspicion_age_per_node * std::ssize(sessions_.get_node_links());
  for (const auto& [node, link_id] : sessions_.get_node_links()) {
    const Link* link = links_.find(link_id);
    if (state_.get_view().find_node(node) != nullptr)
      state_.get_status(node).is_suspected =
          (link != nullptr && link->is_suspected()) || takeovers_.get_probe().is_silent(node);
  }
  update_connectivity(state_);
}

void ActiveCoordinator::handle_message(LinkId, NodeId node, const ReportChannel& message) {
  const ChannelReport& report = message.report;
  const ChannelEntry* channel = state_.get_view().find_channel(report.channel);
  if (channel == nullptr ||
      !(contains_node(channel->replicas, node) || contains_node(channel->retiring, node))) {
    return;
  }
  if (report.replica) {
    if (!sessions_.has_waiting_holder(*channel)) takeovers_.handle_replica_report(node, report);
    return;
  }
  ChannelStatus& status = state_.get_status(report.channel);
  if (report.term < std::max(status.term, channel->get_generation_term())) return;
  status.term = report.term;
  status.leader = node;
  takeovers_.handle_leader_report(report);
  lifecycle_.handle_report(report);
  parameter_changes_.handle_report(report);
  resources_.handle_report(report);
  if (state_.get_view().find_channel(report.channel) != nullptr) mover_.handle_report(node, report);
}

void ActiveCoordinator::handle_message(LinkId, NodeId node, const RequestTakeover& message) {
  const ChannelEntry* channel = state_.get_view().find_channel(message.channel);
  // A merger that waits for its subscription would count as failed.
  if (channel != nullptr && !sessions_.has_waiting_holder(*channel)) takeovers_.handle_request(node, message);
}

void ActiveCoordinator::handle_message(LinkId link_id, NodeId node, const ReportLoad& message) {
  registry_.handle_load(node, message.load);
  lifecycle_.handle_load(node);
  if (Link* link = links_.find(link_id)) {
    for (const MovePublisher& move : plan_publisher_moves(state_, node)) link->send(move);
  }
}

bool ActiveCoordinator::try_send_reply(LinkId link_id, OpenChannelReply& reply) {
  if (const ChannelId* id = std::get_if<ChannelId>(&reply.result)) {
    const ChannelEntry* committed = get_committed_view().find_channel(*id);
    const ChannelEntry* intended = state_.get_view().find_channel(*id);
    if (committed != nullptr && intended != nullptr && committed->config != intended->config) return false;
    if (committed == nullptr || committed->state == ChannelState::starting) {
      if (intended != nullptr) return false;
      reply.result = make_unavailable_error("the channel was removed while it started");
    }
  }
  if (Link* link = links_.find(link_id)) link->send(reply);
  return true;
}

AdminCommands::ReplyHandler ActiveCoordinator::accept_admin_request(Link& link) {
  admin_links_.insert(link.get_id());
  return [this, id = link.get_id()](AdminReply reply) { admin_replies_.emplace_back(id, std::move(reply)); };
}

std::vector<StoreWrite> ActiveCoordinator::take_writes() {
  TRACKSPLIT_CHECK(!changes_in_flight_ && committing_admin_replies_.empty());
  std::vector<StoreWrite> writes;
  const bool has_intent_change = state_.get_intents().has_changes();
  if (state_.has_changes() || !is_serving_) {
    const ViewVersion version = history_.advance_version(state_.get_unix_time());
    changes_in_flight_ = state_.take_changes(version, max_batch_entry_count, max_batch_size);
    if (std::ranges::any_of(changes_in_flight_->intents.records, governs_broadcasts))
      changes_in_flight_->directory.version = history_.mark_intent_commit();
    writes = encode_store_writes(changes_in_flight_->directory);
    std::ranges::move(changes_in_flight_->intent_writes, std::back_inserter(writes));
  }
  for (size_t count = 0;
       !has_intent_change && !converted_keys_.empty() && count < IntentStore::max_write_count; ++count) {
    writes.push_back({std::move(converted_keys_.back())});
    converted_keys_.pop_back();
  }
  history_.take_writes(writes);
  are_changes_in_flight_complete_ = !state_.has_changes();
  if (are_changes_in_flight_complete_) committing_admin_replies_ = std::exchange(admin_replies_, {});
  committing_refusals_ = std::exchange(refusals_, {});
  return monitor_.add_writes(std::move(writes));
}

void ActiveCoordinator::handle_commit() {
  ++counters_.commit_count;
  is_serving_ = true;
  monitor_.handle_commit();
  if (changes_in_flight_) {
    sessions_.publish(*std::exchange(changes_in_flight_, std::nullopt), are_changes_in_flight_complete_);
    std::erase_if(waiting_replies_,
                  [this](auto& waiting) { return try_send_reply(waiting.first, waiting.second); });
  }
  for (auto& [link_id, reply] : std::exchange(committing_refusals_, {})) try_send_reply(link_id, reply);
  for (const auto& [link_id, reply] : std::exchange(committing_admin_replies_, {})) {
    if (Link* link = links_.find(link_id)) link->send(reply);
  }
  advance_time();
}

void ActiveCoordinator::advance_time() {
  const Duration gap = runtime_.now() - last_commit_time_;
  // Bursts of commits share one pass over the nodes and channels.
  if (gap < 100ms) return;
  last_commit_time_ = runtime_.now();
  const Instant observed_time = runtime_.get_observed_time();
  const Duration stall = gap - (observed_time - std::exchange(last_commit_observed_time_, observed_time));
  // Only a stall of this event loop starts a grace period. While merely the store is slow, the nodes stay
  // connected, so a silent node has really failed.
  stall > max_commit_gap ? registry_.start_grace_period()
                         : state_.advance_time(std::min(gap, max_commit_gap));

  sessions_.check_sessions();
  state_.expire_unknown_ids();
  update_suspicions();
  registry_.check_timeouts();
  state_.network.update(state_);
  // During an outage, the delays that a node measures say little about the node.
  if (MoveBudget& budget = mover_.get_budget(); !budget.is_in_outage())
    update_avoided_nodes(state_, [&] { return budget.take_avoidance_token(); });
  monitor_.check_cluster();
  lifecycle_.check_timeouts(!registry_.is_in_grace_period());
  takeovers_.check_channels();
  parameter_changes_.check_timeouts();
  resources_.check_timeouts();
  mover_.plan_moves(monitor_.get_channels().compute_late_share(), !registry_.is_in_grace_period());
  free_disk_space();
}

void ActiveCoordinator::free_disk_space() {
  const DiskSpaceShedder::Actions disk_actions = disk_space_shedder_.plan_actions();
  for (const auto& [id, reason] : disk_actions.ended_channels) lifecycle_.shed_channel(id, reason);
  for (const ChannelId id : disk_actions.expired_channels) state_.remove_channel(id);
}

}  // namespace tracksplit
