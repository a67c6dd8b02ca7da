#include "roles/coordinator/coordinator.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/status/status_document.h"
#include "roles/coordinator/active_coordinator.h"
#include "roles/coordinator/metadata/leader_election.h"
#include "roles/coordinator/monitoring/cluster_status.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

/// Per loop iteration. A registration or a start can cost milliseconds, and heartbeats, commits and failovers
/// run between iterations.
constexpr size_t max_request_count = 8;
/// Further starts go straight to admission, which refuses what it cannot queue.
constexpr size_t max_queued_start_count = 20'000;

bool is_operator_command(const Frame& frame) {
  return frame.type == AdminRequest::type || frame.type == ResourceRequest::type;
}

}  // namespace

class Coordinator::Impl {
 public:
  Impl(Runtime& runtime, MetadataStore& store, CoordinatorOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        links_(runtime, Hello{NodeId{generate_nonzero_random(runtime)}, Role::coordinator},
               {.on_frame = [this](Link& link, const Frame& frame) { handle_frame(link, frame); },
                .on_down = [this](Link& link, LinkLoss loss) { handle_link_down(link.get_id(), loss); },
                .on_status =
                    [this](const StatusRequest& request) { return format_status(get_status(request)); }},
               control_timing),
        address_(options_.node.get_advertised_address(links_.listen(options_.node.listen_address))),
        election_(
            runtime, store, address_,
            {.on_elected = [this](const std::vector<StoreWrite>& entries) { activate_coordinator(entries); },
             .take_writes = [this] { return active_->take_writes(); },
             .on_committed = [this] { handle_commit(); },
             .on_leadership_lost = [this] { deactivate_coordinator(); },
             .on_observed = [this] { record_leader_address(); }}),
        request_timer_(runtime.create_timer([this] { answer_requests(); })) {
    for (const PipelineConfig& pipeline : options_.policy.pipelines) validate_pipeline(pipeline);
  }

  void start_drain(std::function<void()> on_drained) { election_.resign_leadership(std::move(on_drained)); }
  const std::string& get_address() const { return address_; }
  bool is_leader() const { return active_ && active_->is_serving(); }

  /// Without a `request`, it omits the lists that metrics do not need.
  StatusDocument get_status(const std::optional<StatusRequest>& request) const {
    const std::string leader_address = is_leader() ? address_ : election_.get_live_leader_address();
    StatusDocument status{.name = options_.node.name,
                          .role = Role::coordinator,
                          .node_id = options_.node_id,
                          .is_ready = election_.is_store_reachable() && !leader_address.empty(),
                          .counters = {{"election_count", counters_.election_count},
                                       {"commit_count", counters_.commit_count},
                                       {"restore_count", counters_.restore_count},
                                       {"rejected_registration_count", counters_.rejected_registration_count},
                                       {"admitted_channel_count", counters_.admitted_channel_count},
                                       {"refused_channel_count", counters_.refused_channel_count},
                                       {"shed_channel_count", counters_.shed_channel_count},
                                       {"withdrawn_start_count", counters_.withdrawn_start_count},
                                       {"takeover_count", counters_.takeover_count},
                                       {"cut_takeover_count", counters_.cut_takeover_count},
                                       {"lost_range_count", counters_.lost_range_count},
                                       {"replica_move_count", counters_.replica_move_count},
                                       {"leader_move_count", counters_.leader_move_count}},
                          .gauges = {{"active_coordinator", is_leader() ? 1 : 0},
                                     {"loop_utilization", runtime_.get_utilization()}},
                          .details = {{"zone", options_.node.zone},
                                      {"admin_address", options_.admin_address},
                                      {"is_leader", is_leader()},
                                      {"leader_address", leader_address}}};
    if (options_.get_store_status)
      status.details["store"] = nlohmann::json::parse(options_.get_store_status());
    if (is_leader()) {
      const ViewVersion version = active_->get_committed_view().get_version();
      status.details["cluster_id"] = fmt::format("{:016x}", version.cluster_id);
      status.gauges["directory_version"] = version.number;
      status.gauges["cluster_version"] = active_->get_committed_view().get_cluster_version();
      status.gauges.update(active_->get_exports().count_exports());
      request ? add_cluster_status(status, active_->get_state(), active_->get_monitor(), request->channel)
              : add_cluster_metrics(status, active_->get_state(), active_->get_monitor());
    }
    return status;
  }

 private:
  void activate_coordinator(const std::vector<StoreWrite>& entries) {
    ++counters_.election_count;
    active_.emplace(runtime_, links_, options_, counters_, entries);
    active_->get_state().record_event(
        ClusterEvent{.type = event_types::coordinator_elected,
                     .node = options_.node.name,
                     .text = fmt::format("coordinator {:?} is active", options_.node.name)});
    announce_leader(election_.get_revision(), "");
  }

  void deactivate_coordinator() {
    active_.reset();
    registrations_.clear();
    starts_.clear();
    announce_leader(0, "");
  }

  void record_leader_address() {
    if (const std::string address = election_.get_live_leader_address(); !address.empty())
      announce_leader(0, address);
  }

  void announce_leader(int64_t revision, const std::string& leader_address) {
    if (revision == leader_revision_ && leader_address == leader_address_) return;
    leader_revision_ = revision;
    leader_address_ = leader_address;
    for (const auto& [link_id, serial] : session_serials_) {
      if (Link* link = links_.find(link_id)) send_notice(*link);
    }
  }

  void send_notice(Link& link) const {
    link.send(
        CoordinatorNotice{session_serials_.at(link.get_id()), leader_revision_, address_, leader_address_});
  }

  void handle_commit() {
    active_->handle_commit();
    schedule_requests({});
    commit_changes();
  }

  void commit_changes() {
    if (active_ && active_->needs_commit()) election_.request_commit();
  }

  void handle_frame(Link& link, const Frame& frame) {
    if (frame.type == ResetSession::type) {
      if (link.get_queued_size() > max_queued_size)
        throw ProtocolError(
            fmt::format("the node has over max_queued_size={} unread bytes", max_queued_size));
      session_serials_[link.get_id()] = decode<ResetSession>(frame.body).serial;
      forget_session(link.get_id(), LinkLoss::closed);
      send_notice(link);
    } else if (frame.type == RegisterNode::type) {
      auto registration = decode<RegisterNode>(frame.body);
      link.get_permissions().require_role(registration.node.role);
      // The node is about to receive the notice that this coordinator is a standby.
      if (!active_) return;
      if (active_->is_subscribed(link.get_id())) {
        active_->handle_registration(link, registration);
      } else {
        registrations_[link.get_id()] = std::move(registration);
        schedule_requests({});
      }
    } else if (is_operator_command(frame) && !link.get_permissions().allows_operator_commands()) {
      link.send(AdminReply{AdminOutcome::invalid_request,
                           "this command needs the operator's credentials, not a node's"});
    } else if (active_ && frame.type == OpenChannel::type && starts_.size() < max_queued_start_count &&
               is_new_broadcast(decode<OpenChannel>(frame.body))) {
      starts_.emplace_back(link.get_id(), frame);
      schedule_requests({});
    } else if (active_) {
      active_->handle_frame(link, frame);
    } else if (is_operator_command(frame) || frame.type == EventQuery::type) {
      link.send(AdminReply{AdminOutcome::unavailable, "this coordinator is not the active one"});
    }
    commit_changes();
  }

  /// A node's link outlasts a silence, whose cause may be a load to which a handshake would add.
  void handle_link_down(LinkId link, LinkLoss loss) {
    forget_session(link, loss);
    if (loss == LinkLoss::silent && session_serials_.contains(link)) {
      links_.find(link)->send(RedirectNode{});
    } else {
      session_serials_.erase(link);
      links_.close_link(link);
    }
  }

  void forget_session(LinkId link, LinkLoss loss) {
    registrations_.erase(link);
    std::erase_if(starts_, [link](const auto& start) { return start.first == link; });
    if (active_) active_->end_session(link, loss);
  }

  /// Requests wait until the directory that this coordinator will serve is committed.
  void schedule_requests(Duration delay) {
    if (is_leader() && !(registrations_.empty() && starts_.empty()) && !request_timer_->is_running())
      request_timer_->start_at(runtime_.now() + delay);
  }

  void answer_requests() {
    for (size_t count = 0; count < max_request_count && is_leader(); ++count) {
      if (!registrations_.empty()) {
        const auto registration = registrations_.extract(registrations_.begin());
        if (Link* link = links_.find(registration.key()))
          active_->handle_registration(*link, registration.mapped());
      } else if (!starts_.empty()) {
        const auto [link_id, frame] = std::move(starts_.front());
        starts_.pop_front();
        if (Link* link = links_.find(link_id)) active_->handle_frame(*link, frame);
      }
    }
    // A timer that is due now would run in this iteration.
    schedule_requests(1us);
    commit_changes();
  }

  Runtime& runtime_;
  CoordinatorOptions options_;
  CoordinatorCounters counters_;
  LinkPool links_;
  std::string address_;
  LeaderElection election_;
  /// The links of nodes, each with the serial of its latest ResetSession.
  std::map<LinkId, uint64_t> session_serials_;
  /// As last announced; see CoordinatorNotice.
  int64_t leader_revision_ = 0;
  std::string leader_address_;
  std::map<LinkId, RegisterNode> registrations_;
  std::deque<std::pair<LinkId, Frame>> starts_;
  std::unique_ptr<Timer> request_timer_;
  std::optional<ActiveCoordinator> active_;
};

Coordinator::Coordinator(Runtime& runtime, MetadataStore& store, CoordinatorOptions options)
    : impl_(std::make_unique<Impl>(runtime, store, std::move(options))) {}

Coordinator::~Coordinator() = default;

void Coordinator::start_drain(std::function<void()> on_drained) { impl_->start_drain(std::move(on_drained)); }

StatusDocument Coordinator::get_status() const { return impl_->get_status(std::nullopt); }

const std::string& Coordinator::get_address() const { return impl_->get_address(); }

bool Coordinator::is_leader() const { return impl_->is_leader(); }

}  // namespace tracksplit
