#include "roles/coordinator/nodes/node_sessions.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"

namespace tracksplit {
namespace {

/// Every running node registers within this time.
constexpr Duration collection_time = 10 * control_timing.heartbeat_interval;
constexpr size_t max_subscription_count_per_check = 128;

AdminReply make_drain_reply(const std::string& name) {
  return {AdminOutcome::ok, fmt::format("node {:?} is draining, and exits when its work has moved", name)};
}

RedirectNode make_signature_rejection() {
  return {.rejection =
              "the merger has changes that the metadata store lacks, but admin.key has not signed them; to "
              "discard them, restart the merger without its file metadata_copies"};
}

}  // namespace

NodeSessions::NodeSessions(LinkPool& links, ClusterState& state, NodeRegistry& registry,
                           CommitHistory& history, DirectoryPublisher& publisher,
                           CoordinatorCounters& counters, MergeHandler on_merge)
    : links_(links),
      state_(state),
      registry_(registry),
      history_(history),
      publisher_(publisher),
      counters_(counters),
      on_merge_(std::move(on_merge)) {}

void NodeSessions::handle_registration(Link& link, const RegisterNode& registration) {
  const auto subscriber = publisher_.get_subscribers().find(link.get_id());
  const bool is_subscribed = subscriber != publisher_.get_subscribers().end();
  const auto waiting = waiting_nodes_.find(link.get_id());
  const bool is_waiting = waiting != waiting_nodes_.end();
  if ((is_subscribed && subscriber->second.node != registration.node.id) ||
      (is_waiting && waiting->second.registration.node.id != registration.node.id))
    throw ProtocolError("a link cannot register a second node id");
  if (!check_identity(link, registration)) return;
  if (is_waiting) {
    waiting->second.registration.node = registration.node;
    return;
  }
  if (!is_subscribed && registration.node.role == Role::merger)
    merge_.add_inventory(registration.node.id, registration.copies);
  const bool is_included = history_.includes_commit(registration.version.get_commit()) &&
                           history_.has_records_of(registration.version.intent_commit) &&
                           history_.includes_commit(registration.copies.commit);
  is_subscribed || is_included ? subscribe_node(link, registration) : start_waiting(link, registration);
}

bool NodeSessions::check_identity(Link& link, const RegisterNode& registration) {
  const DirectoryView& view = publisher_.get_view();
  const NodeEntry* known = view.find_node(registration.node.id);
  if ((known != nullptr && known->state == NodeState::lost) ||
      view.get_blocks().contains(make_lost_merger_block(registration.node.id))) {
    dismiss_node(link.get_id(), {.rejection = "it was declared lost", .is_lost = true});
    return false;
  }
  if (history_.accepts_cluster_id(registration.version.cluster_id)) return true;
  dismiss_node(link.get_id(),
               {.rejection = fmt::format(
                    "the node belongs to cluster_id={:x}, but the coordinators have cluster_id={:x}; to join "
                    "this cluster, restart the node with an empty data directory",
                    registration.version.cluster_id, history_.get_cluster_id())});
  return false;
}

void NodeSessions::start_waiting(Link& link, const RegisterNode& registration) {
  const NodeEntry& node = registration.node;
  if (auto rejection = validate_node_entry(node))
    return dismiss_node(link.get_id(), {.rejection = std::move(*rejection)});
  const bool needs_report =
      node.role == Role::merger && !history_.includes_commit(registration.copies.commit);
  if (const auto reporter = reporters_.find(node.id);
      needs_report && reporter != reporters_.end() && !reporter->second)
    return dismiss_node(link.get_id(), make_signature_rejection());
  waiting_nodes_[link.get_id()] = {registration, state_.now() + collection_time, needs_report};
  if (node.role == Role::merger) merge_.set_waiting(node.id, true);
  // The first directory that a waiting node gets must list the others.
  needs_report ? link.send(FetchCopies{}) : registry_.add_unregistered_node(node);
}

void NodeSessions::handle_report(Link& link, CopyReport report) {
  const auto waiting = waiting_nodes_.find(link.get_id());
  if (waiting == waiting_nodes_.end() || !waiting->second.is_report_pending) return;
  const RegisterNode& registration = waiting->second.registration;
  const NodeId merger = registration.node.id;
  const bool is_complete = !report.has_more;
  // A merger that keeps reconnecting must not keep the others waiting.
  if (!reporters_.contains(merger)) {
    collection_end_time_ = state_.now() + collection_time;
    registry_.start_grace_period();
  }
  merge_phase_ = MergePhase::collecting;
  if (is_complete) registry_.add_unregistered_node(registration.node);
  const CopyMerge::Result result = merge_.merge_report(merger, registration.copies.commit, std::move(report));
  on_merge_(result.adopted_records);
  if (is_complete || result.has_invalid_signature) reporters_[merger] = !result.has_invalid_signature;
  if (result.has_invalid_signature) return dismiss_node(link.get_id(), make_signature_rejection());
  waiting->second.is_report_pending = !is_complete;
}

void NodeSessions::publish(const CommitChanges& changes, bool is_complete) {
  copies_.publish(changes);
  publisher_.publish(changes.directory);
  if (is_complete && merge_phase_ == MergePhase::committing) merge_phase_ = MergePhase::committed;
}

void NodeSessions::check_sessions() {
  std::vector<LinkId> dropped_links;
  for (const auto& [node, link_id] : node_links_) {
    const Link* link = links_.find(link_id);
    if (link != nullptr && link->get_queued_size() > max_queued_size) dropped_links.push_back(link_id);
  }
  for (const LinkId link : dropped_links) dismiss_node(link);

  if (merge_phase_ == MergePhase::collecting && state_.now() >= collection_end_time_) {
    ++counters_.restore_count;
    merge_.complete_merge();
    merge_phase_ = state_.has_changes() ? MergePhase::committing : MergePhase::committed;
  }
  if (merge_phase_ != MergePhase::committed) return;
  subscribe_waiting_nodes();
  const std::string& key_id = state_.get_intents().get_signer().get_key_id();
  if (history_.get_key_id() != key_id && waiting_nodes_.empty() && !state_.get_intents().has_changes() &&
      !registry_.is_in_grace_period() && registry_.has_merger_majority())
    history_.set_key_id(key_id);
}

bool NodeSessions::may_subscribe(const WaitingNode& waiting) const {
  if (waiting.is_report_pending || state_.now() < waiting.min_end_time) return false;
  const RegisterNode& registration = waiting.registration;
  if (registration.node.role == Role::merger || is_processor(registration.node.role)) return true;
  // An ingest or an edge would drop its channels, and the stops, revocations and settings that it knows.
  return (copies_.has_merger() && history_.has_records_of(registration.version.intent_commit)) ||
         state_.now() >= Instant(state_.get_policy().lost_timeout);
}

void NodeSessions::subscribe_waiting_nodes() {
  size_t count = 0;
  for (const bool is_merger : {true, false}) {
    std::vector<LinkId> link_ids;
    for (const auto& [link_id, waiting] : waiting_nodes_) {
      if ((waiting.registration.node.role == Role::merger) == is_merger && may_subscribe(waiting))
        link_ids.push_back(link_id);
    }
    for (const LinkId link_id : link_ids) {
      if (++count > max_subscription_count_per_check) return;
      const RegisterNode registration = std::move(waiting_nodes_.extract(link_id).mapped().registration);
      if (is_merger) merge_.set_waiting(registration.node.id, false);
      Link* link = links_.find(link_id);
      if (link != nullptr && check_identity(*link, registration)) subscribe_node(*link, registration);
    }
  }
}

void NodeSessions::subscribe_node(Link& link, const RegisterNode& registration) {
  const NodeEntry& node = registration.node;
  const bool is_subscribed = publisher_.get_subscribers().contains(link.get_id());
  // The node has restarted or reconnected before its old link timed out.
  const auto old_link = node_links_.find(node.id);
  if (!is_subscribed && old_link != node_links_.end()) dismiss_node(old_link->second);
  if (auto rejection = registry_.register_node(node, registration.start_time))
    return dismiss_node(link.get_id(), {.rejection = std::move(*rejection)});
  if (node.state == NodeState::draining) answer_drain_requests(node.id, make_drain_reply(node.name));
  if (is_subscribed) return;
  node_links_[node.id] = link.get_id();
  if (node.role == Role::merger)
    copies_.add_merger(link, node.id, registration.copies,
                       history_.includes_commit(registration.copies.commit));
  publisher_.add_subscriber(link, registration);
}

void NodeSessions::end_session(LinkId link, LinkLoss loss) {
  if (const auto waiting = waiting_nodes_.extract(link);
      waiting && waiting.mapped().registration.node.role == Role::merger)
    merge_.set_waiting(waiting.mapped().registration.node.id, false);
  const auto subscriber = publisher_.get_subscribers().find(link);
  if (subscriber == publisher_.get_subscribers().end()) return;
  const NodeId node = subscriber->second.node;
  registry_.handle_disconnect(node, loss == LinkLoss::silent ? control_timing.silence_timeout : 0us);
  answer_drain_requests(node, {AdminOutcome::conflict,
                               "the node was disconnected before it confirmed the drain; "
                               "it drains only if it has received the request"});
  node_links_.erase(node);
  copies_.remove_merger(node);
  publisher_.remove_subscriber(link);
}

void NodeSessions::dismiss_node(LinkId link_id, const RedirectNode& message) {
  if (!message.rejection.empty()) ++counters_.rejected_registration_count;
  end_session(link_id, LinkLoss::closed);
  if (Link* link = links_.find(link_id)) link->send(message);
}

void NodeSessions::drain_node(const NodeEntry& node, bool is_forced, const ReplyHandler& on_reply) {
  Link* link = find_link(node.id);
  if (link == nullptr)
    return on_reply({AdminOutcome::conflict, fmt::format("node {:?} is not connected", node.name)});
  const bool is_announced = node.state == NodeState::draining && !drain_requests_.contains(node.id);
  if (auto refusal = registry_.start_drain(node.id, is_forced))
    return on_reply({AdminOutcome::conflict, std::move(*refusal)});
  link->send(DrainNode{});
  if (is_announced) return on_reply(make_drain_reply(node.name));
  drain_requests_.emplace(node.id, on_reply);
}

void NodeSessions::answer_drain_requests(NodeId node, const AdminReply& reply) {
  while (const auto request = drain_requests_.extract(node)) request.mapped()(reply);
}

Link* NodeSessions::find_link(NodeId node) const {
  const auto link_id = node_links_.find(node);
  return link_id != node_links_.end() ? links_.find(link_id->second) : nullptr;
}

bool NodeSessions::has_waiting_holder(const ChannelEntry& channel) const {
  return std::ranges::any_of(channel.replicas, [this](NodeId merger) { return merge_.is_waiting(merger); });
}

}  // namespace tracksplit
