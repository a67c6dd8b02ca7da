#include "roles/coordinator/active_coordinator.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/awaited_broadcast.h"
#include "adapters/directory/control_link.h"
#include "base/core/check.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/reservation_change.h"
#include "roles/coordinator/channels/access_control.h"
#include "roles/coordinator/metadata/unverified_edits.h"
#include "roles/coordinator/metadata/view_merge.h"
#include "roles/coordinator/nodes/node_health.h"
#include "roles/coordinator/placement/connectivity.h"
#include "roles/coordinator/placement/evacuation.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

constexpr size_t max_batch_entry_count = 512;
static_assert(max_batch_entry_count + ClusterMonitor::max_write_count + IntentStore::max_write_count + 1 <
              max_transaction_write_count);
/// One commit advances the time by at most this much. A longer stall of the event loop is an outage.
constexpr Duration max_commit_gap = control_timing.heartbeat_interval * 7 / 2;
/// For how long a pass over the nodes' links serves new starts: 1 ms with 20 nodes, and 100 ms with 2,000.
constexpr Duration suspicion_age_per_node = 50us;
/// No channel name or credential id is longer.
constexpr size_t max_block_name_size = 255;

AdminReply make_creation_reply(ClusterState& state, const AdminRequest& request,
                               const ChannelLifecycle::OpenResult& result) {
  const Error* error = std::get_if<Error>(&result);
  if (error == nullptr) return adopt_channel(state, std::get<ChannelId>(result), request);
  if (error->code == ErrorCode::unauthorized) return {AdminOutcome::conflict, error->message};
  if (error->code == ErrorCode::invalid_request) return {AdminOutcome::invalid_request, error->message};
  const bool is_refusal = error->code == ErrorCode::capacity_exhausted;
  return {is_refusal ? AdminOutcome::capacity_exhausted : AdminOutcome::unavailable, error->message};
}

/// Applies the stops that the entries of a restored directory lack.
void stop_blocked_channels(ClusterState& state) {
  for (const AccessBlock& block : state.get_view().get_blocks()) {
    if (block.kind != BlockKind::channel) continue;
    const ChannelEntry* channel = state.get_view().find_channel_by_name(block.name);
    if (channel != nullptr && !channel->is_stopped) stop_channel(state, block.name);
  }
}

AdminReply make_drain_reply(const std::string& name) {
  return {AdminOutcome::ok, fmt::format("node {:?} is draining, and exits when its work has moved", name)};
}

AdminReply set_priority(ClusterState& state, const std::string& name, int16_t priority) {
  const ChannelEntry* entry = state.get_view().find_channel_by_name(name);
  if (entry == nullptr) return {AdminOutcome::not_found, fmt::format("no channel is named {:?}", name)};
  if (!entry->is_broadcast_running())
    return {AdminOutcome::conflict, fmt::format("the broadcast of channel {:?} has ended", name)};
  ChannelEntry channel = *entry;
  channel.priority = priority;
  state.put_channel(std::move(channel));
  return {AdminOutcome::ok, fmt::format("channel {:?} has priority={}", name, priority)};
}

}  // namespace

ActiveCoordinator::ActiveCoordinator(Runtime& runtime, LinkPool& links, const ClusterPolicy& policy,
                                     CoordinatorCounters& counters, const DirectoryUpdate& stored_snapshot,
                                     const MonitorOptions& monitor_options,
                                     const std::vector<StoreWrite>& stored_entries, ViewSigner signer,
                                     bool is_first_leader)
    : runtime_(runtime),
      links_(links),
      counters_(counters),
      state_(policy, stored_snapshot, IntentStore(stored_entries, signer.get_record_signer())),
      monitor_(runtime, state_, monitor_options, stored_entries),
      registry_(state_),
      lifecycle_(std::in_place, state_, counters),
      mover_(state_, counters),
      publisher_(links, stored_snapshot, std::move(signer)),
      is_serving_(stored_snapshot.version.cluster_id != 0),
      base_version_(stored_snapshot.version),
      stored_verification_(decode_verification_record(stored_entries)),
      last_commit_time_(runtime.now()),
      last_commit_observed_time_(runtime.get_observed_time()),
      is_first_leader_(is_first_leader),
      may_need_branch_(std::ranges::count(stored_snapshot.nodes, Role::merger, &NodeEntry::role) != 0) {
  state_.min_revision = std::max<int64_t>(monitor_.get_unix_time().count(), 0);
  if (!is_serving_) base_version_.cluster_id = generate_nonzero_random(runtime);
}

ActiveCoordinator::~ActiveCoordinator() { close_admin_links(); }

void ActiveCoordinator::handle_registration(Link& link, const RegisterNode& registration) {
  const auto subscriber = publisher_.get_subscribers().find(link.get_id());
  const bool is_subscribed = subscriber != publisher_.get_subscribers().end();
  if (is_subscribed && subscriber->second.node != registration.node.id) {
    throw ProtocolError("a link cannot register a second node id");
  }
  if (registration.node.role == Role::merger) record_merger_contact(registration);
  if (!check_version(link, registration)) return;
  if (!is_serving_ || recovery_) return reject_link(link, "");

  const NodeEntry* known = get_committed_view().find_node(registration.node.id);
  if ((known != nullptr && known->state == NodeState::lost) ||
      get_committed_view().get_blocks().contains(make_lost_merger_block(registration.node.id))) {
    ++counters_.rejected_registration_count;
    return dismiss_node(link.get_id(), {.rejection = "it was declared lost", .is_lost = true});
  }

  if (!is_subscribed && may_have_missing_config(registration)) {
    view_requests_[link.get_id()] = registration.node;
    return link.send(FetchView{{base_version_.cluster_id}});
  }

  // The node has restarted or reconnected before its old link timed out.
  const auto old_link = node_links_.find(registration.node.id);
  if (!is_subscribed && old_link != node_links_.end()) dismiss_node(old_link->second);
  if (auto rejection = registry_.register_node(registration.node, registration.start_time))
    return reject_link(link, std::move(*rejection));
  if (registration.node.role == Role::merger) state_.reserve_channel_id(registration.highest_channel_id);
  if (registration.node.state == NodeState::draining)
    answer_drain_requests(registration.node.id, make_drain_reply(registration.node.name));
  if (is_subscribed) return;
  node_links_[registration.node.id] = link.get_id();
  publisher_.add_subscriber(link, registration);
}

void ActiveCoordinator::record_merger_contact(const RegisterNode& registration) {
  // A later registration may have its view from this coordinator.
  if (!contacted_mergers_.insert(registration.node.id).second) return;
  has_running_merger_ |= registration.has_configs;
  // An unlisted merger without a later view knows nothing of the time after this store's version. It was
  // removed before, or an earlier coordinator has failed before it committed the entry.
  const ViewVersion committed = get_committed_view().get_version();
  const bool is_joining =
      state_.get_view().find_node(registration.node.id) == nullptr &&
      registration.version.cluster_id == committed.cluster_id &&
      std::max(registration.version.number, registration.stored_view_number) <= committed.number;
  if ((registration.version.cluster_id == 0 || is_joining) && !was_store_verified_)
    empty_mergers_.insert(registration.node.id);
  // If every merger has restarted, nothing shows whether the store is a backup that lacks the latest
  // channels.
  if (contacted_mergers_.size() == 1 && !has_running_merger_ && registry_.count_mergers() != 0)
    state_.skip_channel_ids(monitor_.get_unix_time());
}

bool ActiveCoordinator::is_store_verified() const {
  return registry_.has_merger_majority() &&
         (registry_.count_mergers(empty_mergers_) == 0 || registry_.has_merger_majority(empty_mergers_));
}

void ActiveCoordinator::record_verification() {
  remove_unverified_edits(state_);
  was_store_verified_ = true;
  empty_mergers_.clear();
  // A node of another release may drop the signature, or fields that it covers.
  const bool keeps_signatures = std::ranges::all_of(state_.get_view().get_nodes(), [](const auto& item) {
    return item.second.protocol_version == peer_protocol_version || item.second.state == NodeState::lost;
  });
  required_key_id_ = keeps_signatures ? publisher_.get_signer().get_key_id() : "";
}

bool ActiveCoordinator::check_version(Link& link, const RegisterNode& registration) {
  const ViewVersion seen = registration.version;
  const ViewVersion committed = get_committed_view().get_version();
  const bool is_same_cluster = seen.cluster_id == committed.cluster_id;
  // Once most mergers have accepted the store, no single node replaces it.
  const bool is_verified = !recovery_ && is_store_verified();
  const bool has_newer_stored_view =
      is_same_cluster && registration.stored_view_number > committed.number && !is_verified;
  // A view with a higher version replaces a store that is not verified. Any other diverged view is merged.
  if (is_same_cluster && is_serving_ && !recovery_ && has_diverged_view(registration)) {
    if (merged_history_) {
      reject_link(link, "");
      return false;
    }
    if (is_verified || std::max(seen.number, registration.stored_view_number) <= committed.number) {
      view_requests_[link.get_id()] = registration.node;
      merge_requests_[link.get_id()] = {};
      link.send(FetchView{{seen.cluster_id}});
      return false;
    }
  }
  if (seen.cluster_id == 0 || (is_same_cluster && seen.number <= committed.number && !has_newer_stored_view))
    return true;
  if (get_committed_view().get_blocks().contains(make_superseded_cluster_block(seen.cluster_id))) {
    dismiss_node(link.get_id(), {.superseded_cluster_id = seen.cluster_id});
    return false;
  }

  const bool can_contribute = has_newer_stored_view ||
                              (!is_same_cluster && registration.stored_view_number != 0) ||
                              (registration.has_view && !is_processor(registration.node.role));
  if (!recovery_ && is_serving_ && can_contribute &&
      (is_same_cluster ? !is_verified : check_foreign_node(registration))) {
    // A coordinator that has lost the leadership also gets here. It cannot commit, so state_.now() does not
    // advance and the recovery never completes.
    recovery_.emplace(seen.cluster_id, state_.now(), publisher_.get_signer(),
                      is_same_cluster && requires_signature());
  }
  if (recovery_ && recovery_->get_cluster_id() == seen.cluster_id) {
    if (!can_contribute || recovery_->has_view_from(registration.node.id)) {
      reject_link(link, "");
    } else {
      view_requests_[link.get_id()] = registration.node;
      link.send(FetchView{seen});
    }
  } else if (!is_serving_ || recovery_) {
    reject_link(link, "");
  } else if (is_same_cluster && is_verified && seen.number <= max_reported_version) {
    // The version rises until this node accepts the directory.
    base_version_.number = std::max(base_version_.number, seen.number);
    reject_link(link, "");
  } else if (is_same_cluster) {
    reject_link(link,
                fmt::format("the node has seen directory version={}, but the metadata store has version={}",
                            seen.number, committed.number));
  } else {
    reject_link(
        link, fmt::format("the node belongs to cluster_id={:x}, but the metadata store has cluster_id={:x}; "
                          "to join this cluster, restart the node with an empty data directory",
                          seen.cluster_id, committed.cluster_id));
  }
  return false;
}

bool ActiveCoordinator::requires_signature() const {
  return !required_key_id_.empty() && required_key_id_ == publisher_.get_signer().get_key_id();
}

bool ActiveCoordinator::has_diverged_view(const RegisterNode& registration) const {
  const uint64_t number =
      std::max(registration.has_view ? registration.version.number : 0, registration.stored_view_number);
  return registration.node.role == Role::merger &&
         !ViewHistory(get_committed_view()).includes_version(registration.branch_id, number);
}

void ActiveCoordinator::merge_view(Link& link, DirectoryUpdate snapshot) {
  const ViewHistory own_history(get_committed_view());
  const ViewHistory history(snapshot);
  if (!is_serving_ || merged_history_ || !snapshot.is_snapshot ||
      snapshot.version.cluster_id != base_version_.cluster_id ||
      snapshot.version.number > max_reported_version || own_history.includes_view(history))
    return reject_link(link, "");
  const bool is_signed = !requires_signature() || publisher_.get_signer().has_valid_signature(snapshot);
  if (!is_signed || has_reused_id(state_.get_view(), snapshot)) {
    return reject_link(
        link,
        fmt::format("the node has directory version={} with changes that the metadata store lacks, but {}; "
                    "to discard its logs, restart the node with an empty data directory",
                    snapshot.version.number,
                    is_signed ? "the store has reused its incarnation ids" : "admin.key has not signed it"));
  }
  for (ChannelEntry& channel : snapshot.channels) merge_requests_.at(link.get_id()).update_entry(channel);
  merge_diverged_view(state_, own_history, snapshot);
  stop_blocked_channels(state_);
  missing_configs_ = MissingConfigs(state_);
  registry_.start_grace_period();
  base_version_.number = std::max(base_version_.number, snapshot.version.number);
  merged_history_ = history;
  are_merged_entries_taken_ = false;
  state_.record_event(fmt::format("the metadata store lacked changes that merger {:?} has; merged version={}",
                                  view_requests_.at(link.get_id()).name, snapshot.version.number));
  reject_link(link, "");
}

void ActiveCoordinator::start_branch(std::optional<ViewHistory> other) {
  std::vector<ViewHistory> parents{ViewHistory(get_committed_view())};
  if (other) parents.push_back(std::move(*other));
  for (const AccessBlock& block : ViewHistory::make_branch_blocks(parents, runtime_.generate_random()))
    state_.set_blocked(block, true);
  may_need_branch_ = false;
}

bool ActiveCoordinator::check_foreign_node(const RegisterNode& registration) {
  // A store without a channel may be a replacement that new nodes have reached before the old ones.
  if (state_.has_had_channels()) return false;
  // `has_configs` shows that the node's own cluster has served it at these coordinators' addresses. A node
  // that was restarted with other addresses can only have fetched its view from a merger.
  if (registration.has_configs || state_.get_view().get_nodes().empty()) return true;
  if (registration.node.role != Role::merger || registration.merger_count == 0) return false;
  std::set<NodeId>& mergers = foreign_mergers_[registration.version.cluster_id];
  mergers.insert(registration.node.id);
  return 2 * mergers.size() > registration.merger_count;
}

bool ActiveCoordinator::may_have_missing_config(const RegisterNode& registration) const {
  return (registration.has_view || registration.stored_view_number != 0) &&
         missing_configs_.awaits_merger(state_, registration.node.id);
}

void ActiveCoordinator::handle_view_frame(Link& link, const Frame& frame) {
  const NodeEntry& node = view_requests_.at(link.get_id());
  const auto merge_request = merge_requests_.find(link.get_id());
  const bool is_merge = merge_request != merge_requests_.end();
  // A recovery that has started meanwhile must not take a view of a branch that this store has overtaken.
  if (is_merge && recovery_) return reject_link(link, "");
  if (is_merge && frame.type == DirectoryUpdate::type)
    return merge_view(link, decode<DirectoryUpdate>(frame.body));
  if (frame.type == ChannelConfigNotice::type) {
    auto notice = decode<ChannelConfigNotice>(frame.body);
    if (is_merge) return merge_request->second.add_copy(notice.channel, std::move(notice.config));
    return recovery_ ? recovery_->add_config(std::move(notice))
                     : missing_configs_.add_copy(state_, node.id, std::move(notice));
  }
  if (frame.type == DirectoryUpdate::type) {
    recovery_ ? recovery_->add_view(node, decode<DirectoryUpdate>(frame.body), state_.now())
              : missing_configs_.record_answer(node.id);
  }
  reject_link(link, "");
}

void ActiveCoordinator::reject_link(Link& link, std::string rejection) {
  if (!rejection.empty()) ++counters_.rejected_registration_count;
  dismiss_node(link.get_id(), {.rejection = std::move(rejection)});
}

void ActiveCoordinator::handle_frame(Link& link, const Frame& frame) {
  const LinkId link_id = link.get_id();
  if (frame.type == AdminRequest::type) return handle_admin_request(link, decode<AdminRequest>(frame.body));
  if (frame.type == ResourceRequest::type) {
    if (const auto send_reply = accept_admin_request(link))
      resources_.handle_request(decode<ResourceRequest>(frame.body), send_reply);
    return;
  }
  if (frame.type == EventQuery::type) {
    admin_links_.insert(link_id);
    return link.send(monitor_.get_log().list_events(decode<EventQuery>(frame.body)));
  }
  if (view_requests_.contains(link_id)) return handle_view_frame(link, frame);
  const auto subscriber = publisher_.get_subscribers().find(link_id);
  if (subscriber == publisher_.get_subscribers().end()) return;
  const NodeId node = subscriber->second.node;
  dispatch_frame<OpenChannel, ReportChannel, RequestTakeover, ReportLoad, ReportActivity, RepeatActivity,
                 ReportFrameTimes, CheckStageReply, WatchNames, ReportExports, FindRecording>(
      frame, [&](const auto& message) { handle_message(link_id, node, message); });
}

void ActiveCoordinator::end_session(LinkId link, LinkLoss loss) {
  view_requests_.erase(link);
  merge_requests_.erase(link);
  admin_links_.erase(link);
  const auto subscriber = publisher_.get_subscribers().find(link);
  if (subscriber == publisher_.get_subscribers().end()) return;
  registry_.handle_disconnect(subscriber->second.node,
                              loss == LinkLoss::silent ? control_timing.silence_timeout : 0us);
  answer_drain_requests(subscriber->second.node, {AdminOutcome::conflict,
                                                  "the node was disconnected before it confirmed the drain; "
                                                  "it drains only if it has received the request"});
  node_links_.erase(subscriber->second.node);
  publisher_.remove_subscriber(link);
}

void ActiveCoordinator::dismiss_node(LinkId link_id, const RedirectNode& message) {
  end_session(link_id, LinkLoss::closed);
  if (Link* link = links_.find(link_id)) link->send(message);
}

void ActiveCoordinator::close_admin_links() {
  for (const LinkId link : std::exchange(admin_links_, {})) links_.close_link(link);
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
  lifecycle_->open_channel(apply_show_settings(state_, message.request), node, send_reply);
}

void ActiveCoordinator::update_suspicions() {
  next_suspicion_time_ = runtime_.now() + suspicion_age_per_node * std::ssize(node_links_);
  for (const auto& [node, link_id] : node_links_) {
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
  if (report.replica) return takeovers_.handle_replica_report(node, report);
  ChannelStatus& status = state_.get_status(report.channel);
  if (report.term < std::max(status.term, channel->get_generation_term())) return;
  status.term = report.term;
  status.leader = node;
  takeovers_.handle_leader_report(report);
  lifecycle_->handle_report(report);
  parameter_changes_.handle_report(report);
  resources_.handle_report(report);
  if (state_.get_view().find_channel(report.channel) != nullptr) mover_.handle_report(node, report);
}

void ActiveCoordinator::handle_message(LinkId, NodeId node, const RequestTakeover& message) {
  if (is_serving_ && !recovery_) takeovers_.handle_request(node, message);
}

void ActiveCoordinator::handle_message(LinkId link_id, NodeId node, const ReportLoad& message) {
  registry_.handle_load(node, message.load);
  if (is_serving_ && !recovery_) lifecycle_->handle_load(node);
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

ParameterChanges::ReplyHandler ActiveCoordinator::accept_admin_request(Link& link) {
  admin_links_.insert(link.get_id());
  if (is_serving_ && !recovery_)
    return
        [this, id = link.get_id()](AdminReply reply) { admin_replies_.emplace_back(id, std::move(reply)); };
  link.send(AdminReply{AdminOutcome::unavailable, "the directory is being restored"});
  return nullptr;
}

void ActiveCoordinator::handle_admin_request(Link& link, const AdminRequest& request) {
  const auto send_reply = accept_admin_request(link);
  if (!send_reply || resources_.handle_channel_command(request, send_reply)) return;
  const auto record_edit = [&](const AccessBlock& block) {
    if (is_store_verified()) return;
    if (edit_epoch_ == 0) edit_epoch_ = generate_nonzero_random(runtime_);
    record_unverified_edit(state_, edit_epoch_, block);
  };
  const auto confirm_edit = [&](const AccessBlock& block, AdminReply reply) {
    if (reply.outcome == AdminOutcome::ok) record_edit(block);
    send_reply(std::move(reply));
  };
  // The nodes may have a block that an outdated store lacks. "Is not blocked" must hold after the restore.
  const auto confirm_allow = [&](const AccessBlock& block) {
    AdminReply reply = remove_block(state_, block);
    if (reply.outcome == AdminOutcome::ok || block.name.size() <= max_block_name_size) record_edit(block);
    send_reply(std::move(reply));
  };
  switch (request.action) {
    case AdminAction::create_channel:
      return create_channel(request, send_reply);
    case AdminAction::stop_channel:
      return confirm_edit({BlockKind::channel, request.name}, stop_channel(state_, request.name));
    case AdminAction::end_channel:
      return confirm_edit(make_entry_edit(request.name), lifecycle_->end_channel(request.name));
    case AdminAction::set_priority:
      return confirm_edit(make_entry_edit(request.name),
                          set_priority(state_, request.name, request.priority));
    case AdminAction::allow_channel:
      return confirm_allow({BlockKind::channel, request.name});
    case AdminAction::revoke_credential:
      return confirm_edit({BlockKind::credential, request.name}, revoke_credential(state_, request.name));
    case AdminAction::allow_credential:
      return confirm_allow({BlockKind::credential, request.name});
    case AdminAction::set_parameters:
      return parameter_changes_.start_change(request, send_reply);
    case AdminAction::check_credential:
      return send_reply(check_credential(state_, {.token_id = request.name, .key_id = request.key_id}));
    case AdminAction::locate_publisher:
      return send_reply(monitor_.get_channels().locate_publisher(request.name));
    case AdminAction::drain_node:
    case AdminAction::remove_node:
      if (auto reply = change_node(link.get_id(), request)) send_reply(std::move(*reply));
      return;
  }
  send_reply({AdminOutcome::invalid_request, fmt::format("unknown action={}", to_integer(request.action))});
}

void ActiveCoordinator::create_channel(AdminRequest request,
                                       const std::function<void(AdminReply)>& on_reply) {
  request = complete_creation(state_, std::move(request));
  if (auto conflict = check_creation(state_, request)) return on_reply(std::move(*conflict));
  if (request.channel.pipeline.empty() && request.channel.format == MediaFormat::h264_aac &&
      state_.get_policy().publish_pipeline) {
    return on_reply({AdminOutcome::invalid_request,
                     "the request has no pipeline, and the cluster has no security.publish_pipeline"});
  }
  lifecycle_->open_channel(request.channel, NodeId::none,
                           [=, this](const ChannelLifecycle::OpenResult& result) {
                             if (const Error* error = std::get_if<Error>(&result))
                               monitor_.record_refusal(request.name, *error);
                             on_reply(make_creation_reply(state_, request, result));
                           });
}

std::optional<AdminReply> ActiveCoordinator::change_node(LinkId admin_link, const AdminRequest& request) {
  const std::string& name = request.name;
  const NodeEntry* node = registry_.find_node_by_name(name);
  if (node == nullptr) return AdminReply{AdminOutcome::not_found, fmt::format("no node is named {:?}", name)};
  if (request.action == AdminAction::drain_node) {
    const auto node_link = node_links_.find(node->id);
    Link* link = node_link == node_links_.end() ? nullptr : links_.find(node_link->second);
    if (link == nullptr)
      return AdminReply{AdminOutcome::conflict, fmt::format("node {:?} is not connected", name)};
    const bool is_announced = node->state == NodeState::draining && !drain_requests_.contains(node->id);
    if (auto refusal = registry_.start_drain(node->id, request.is_forced))
      return AdminReply{AdminOutcome::conflict, std::move(*refusal)};
    link->send(DrainNode{});
    if (is_announced) return make_drain_reply(name);
    drain_requests_.emplace(node->id, admin_link);
    return std::nullopt;
  }
  if (node->state != NodeState::down) {
    return AdminReply{AdminOutcome::conflict,
                      fmt::format("node {:?} is not down; drain or stop it first", name)};
  }
  registry_.retire_node(node->id, "an operator requested it");
  return AdminReply{AdminOutcome::ok, fmt::format("node {:?} is removed", name)};
}

void ActiveCoordinator::answer_drain_requests(NodeId node, const AdminReply& reply) {
  while (const auto request = drain_requests_.extract(node))
    admin_replies_.emplace_back(request.mapped(), reply);
}

std::vector<StoreWrite> ActiveCoordinator::take_writes() {
  TRACKSPLIT_CHECK(!update_in_flight_ && committing_admin_replies_.empty());
  if (merged_history_ && !recovery_ && (are_merged_entries_taken_ || !has_changes()))
    start_branch(std::exchange(merged_history_, std::nullopt));
  if (has_changes() && std::exchange(may_need_branch_, false) && (is_first_leader_ || !has_running_merger_))
    start_branch(std::nullopt);
  if (!has_changes()) {
    // During a recovery, the changes that these replies confirm are not committed.
    if (!recovery_) committing_admin_replies_ = std::exchange(admin_replies_, {});
    return complete_writes({});
  }
  DirectoryUpdate& update =
      update_in_flight_.emplace(state_.take_changes(max_batch_entry_count, max_batch_size));
  is_complete_update_in_flight_ = are_merged_entries_taken_ = !state_.has_changes();
  if (is_complete_update_in_flight_) committing_admin_replies_ = std::exchange(admin_replies_, {});
  // A restored directory is committed in batches, and only the last one gets a version above the nodes'
  // views. After a crash in between, the store is still older than those views, so the recovery runs again.
  const uint64_t min_number = is_complete_update_in_flight_ ? base_version_.number : 0;
  const ViewVersion committed = get_committed_view().get_version();
  const uint64_t number = committed.cluster_id == base_version_.cluster_id ? committed.number : 0;
  update.version = {base_version_.cluster_id,
                    compute_next_version(std::max(number, min_number), is_store_verified())};
  return complete_writes(encode_store_writes(update));
}

std::vector<StoreWrite> ActiveCoordinator::complete_writes(std::vector<StoreWrite> writes) {
  const VerificationRecord verification{required_key_id_, {empty_mergers_.begin(), empty_mergers_.end()}};
  if (std::exchange(stored_verification_, verification) != verification)
    writes.push_back(encode_verification_record(verification));
  state_.get_intents().take_writes(writes);
  // A reply may confirm a record that has to wait for the next transaction.
  if (state_.get_intents().has_changes() && admin_replies_.empty())
    admin_replies_.swap(committing_admin_replies_);
  committing_refusals_ = std::exchange(refusals_, {});
  return monitor_.add_writes(std::move(writes));
}

void ActiveCoordinator::handle_commit() {
  ++counters_.commit_count;
  monitor_.handle_commit();
  if (update_in_flight_) {
    publisher_.publish(*std::exchange(update_in_flight_, std::nullopt));
    is_serving_ = is_serving_ || is_complete_update_in_flight_;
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

  if (recovery_ && recovery_->is_complete(state_.now(), !view_requests_.empty()) &&
      !(recovery_->get_cluster_id() == base_version_.cluster_id &&
        2 * contacted_mergers_.size() <= registry_.count_mergers() && recovery_->awaits_merger_view(state_)))
    complete_recovery();
  if (recovery_ || !is_serving_) return;
  std::vector<LinkId> dropped_links;
  for (const auto& [node, link_id] : node_links_) {
    const Link* link = links_.find(link_id);
    if (link != nullptr && link->get_queued_size() > max_queued_size) dropped_links.push_back(link_id);
  }
  for (const LinkId link : dropped_links) dismiss_node(link);
  update_suspicions();
  registry_.check_timeouts();
  state_.network.update(state_);
  if (is_store_verified()) record_verification();
  // During an outage, the delays that a node measures say little about the node.
  if (MoveBudget& budget = mover_.get_budget(); !budget.is_in_outage())
    update_avoided_nodes(state_, [&] { return budget.take_avoidance_token(); });
  monitor_.check_cluster();
  lifecycle_->check_timeouts(!registry_.is_in_grace_period());
  takeovers_.check_channels();
  parameter_changes_.check_timeouts();
  resources_.check_timeouts();
  mover_.plan_moves(monitor_.get_channels().compute_late_share(), !registry_.is_in_grace_period());
  free_disk_space();
}

void ActiveCoordinator::free_disk_space() {
  const DiskSpaceShedder::Actions disk_actions = disk_space_shedder_.plan_actions();
  for (const auto& [id, reason] : disk_actions.ended_channels) lifecycle_->shed_channel(id, reason);
  for (const ChannelId id : disk_actions.expired_channels) lifecycle_->remove_expired_channel(id);
}

void ActiveCoordinator::complete_recovery() {
  const std::optional<DirectoryUpdate> snapshot = recovery_->take_snapshot();
  const bool has_trusted_view = recovery_->has_trusted_view();
  recovery_.reset();
  registry_.start_grace_period();
  if (!snapshot) return;
  while (!node_links_.empty()) dismiss_node(node_links_.begin()->second);
  while (!view_requests_.empty()) dismiss_node(view_requests_.begin()->first);
  close_admin_links();
  waiting_replies_.clear();
  admin_replies_.clear();
  const bool is_same_cluster = snapshot->version.cluster_id == base_version_.cluster_id;
  const std::vector<ChannelEntry> edited_entries = list_edited_entries(state_, snapshot->blocks);
  const DirectoryUpdate previous = state_.get_view().make_snapshot();
  const ViewHistory history(*snapshot);
  // The edits of a store that outdated mergers have verified have no records, so none of its blocks is
  // lifted.
  const bool has_unrecorded_edits = has_verified_commit(
      ViewHistory(get_committed_view()).get_fork_version(history), get_committed_view().get_version().number);
  state_.restore_snapshot(*snapshot, !is_same_cluster || !has_trusted_view || has_unrecorded_edits);
  merged_history_.reset();
  start_branch(history);
  if (is_same_cluster) {
    keep_unknown_channels(state_, history, previous, ViewHistory(get_committed_view()));
  } else {
    state_.set_blocked(make_superseded_cluster_block(base_version_.cluster_id), true);
    required_key_id_.clear();
  }
  stop_blocked_channels(state_);
  if (!has_running_merger_) state_.skip_channel_ids(monitor_.get_unix_time());
  missing_configs_ = MissingConfigs(state_);
  lifecycle_.emplace(state_, counters_);
  for (const ChannelEntry& entry : edited_entries) {
    if (entry.is_ended_by_operator) {
      lifecycle_->end_channel(entry.name);
    } else {
      set_priority(state_, entry.name, entry.priority);
    }
  }
  base_version_ = snapshot->version;
  is_serving_ = false;
  ++counters_.restore_count;
  state_.record_event(
      fmt::format("the metadata store was behind the nodes; restored version={} with channel_count={}",
                  snapshot->version.number, snapshot->channels.size()));
}

}  // namespace tracksplit
