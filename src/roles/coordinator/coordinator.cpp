#include "roles/coordinator/coordinator.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/status/status_document.h"
#include "roles/coordinator/active_coordinator.h"
#include "roles/coordinator/metadata/leader_election.h"
#include "roles/coordinator/metadata/stored_directory.h"
#include "roles/coordinator/monitoring/cluster_status.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {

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
             .on_leadership_lost = [this] { active_.reset(); },
             .on_observed = [this] { answer_registrations(); }}) {
    for (const PipelineConfig& pipeline : options_.policy.pipelines) validate_pipeline(pipeline);
  }

  void start_drain(std::function<void()> on_drained) { election_.resign_leadership(std::move(on_drained)); }
  const std::string& get_address() const { return address_; }
  bool is_leader() const { return active_ && active_->is_serving(); }

  StatusDocument get_status(const StatusRequest& request) const {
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
                                       {"superseded_channel_count", counters_.superseded_channel_count},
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
      add_cluster_status(status, active_->get_state(), active_->get_monitor(), request.channel);
    }
    return status;
  }

 private:
  void activate_coordinator(const std::vector<StoreWrite>& entries) {
    ++counters_.election_count;
    active_.emplace(runtime_, links_, options_.policy, counters_, decode_store_entries(entries),
                    options_.monitor, entries, ViewSigner(options_.load_view_key()),
                    counters_.election_count == 1 && !election_.has_observed_leader());
    active_->get_state().record_event(
        ClusterEvent{.type = event_types::coordinator_elected,
                     .node = options_.node.name,
                     .text = fmt::format("coordinator {:?} is active", options_.node.name)});
    answer_registrations();
  }

  void handle_commit() {
    active_->handle_commit();
    answer_registrations();
    commit_changes();
  }

  void commit_changes() {
    if (active_ && active_->has_changes()) election_.request_commit();
  }

  void handle_frame(Link& link, const Frame& frame) {
    if (frame.type == RegisterNode::type) {
      auto registration = decode<RegisterNode>(frame.body);
      link.get_permissions().require_role(registration.node.role);
      registrations_[link.get_id()] = std::move(registration);
      answer_registrations();
    } else if (frame.type == AdminRequest::type && !link.get_permissions().allows_operator_commands()) {
      link.send(AdminReply{AdminOutcome::invalid_request,
                           "this command needs the operator's credentials, not a node's"});
    } else if (active_) {
      active_->handle_frame(link, frame);
    } else if (frame.type == AdminRequest::type || frame.type == EventQuery::type) {
      link.send(AdminReply{AdminOutcome::unavailable, "this coordinator is not the active one"});
    }
    commit_changes();
  }

  /// A silent link is closed too, so that a node always starts over with a registration.
  void handle_link_down(LinkId link, LinkLoss loss) {
    registrations_.erase(link);
    if (active_) active_->handle_link_down(link, loss);
    links_.close_link(link);
  }

  /// While an election is under way, registrations wait here, so that nodes find the winner without polling.
  void answer_registrations() {
    const std::string leader_address = active_ ? "" : election_.get_live_leader_address();
    if (!is_leader() && leader_address.empty() && election_.is_store_reachable()) return;
    while (!registrations_.empty()) {
      const auto registration = registrations_.extract(registrations_.begin());
      Link* link = links_.find(registration.key());
      if (link == nullptr) continue;
      if (is_leader()) {
        active_->handle_registration(*link, registration.mapped());
      } else {
        link->send(RedirectNode{.leader_address = leader_address});
        links_.close_link(link->get_id());
      }
    }
  }

  Runtime& runtime_;
  CoordinatorOptions options_;
  CoordinatorCounters counters_;
  LinkPool links_;
  std::string address_;
  LeaderElection election_;
  std::map<LinkId, RegisterNode> registrations_;
  std::optional<ActiveCoordinator> active_;
};

Coordinator::Coordinator(Runtime& runtime, MetadataStore& store, CoordinatorOptions options)
    : impl_(std::make_unique<Impl>(runtime, store, std::move(options))) {}

Coordinator::~Coordinator() = default;

void Coordinator::start_drain(std::function<void()> on_drained) { impl_->start_drain(std::move(on_drained)); }

StatusDocument Coordinator::get_status() const { return impl_->get_status({}); }

const std::string& Coordinator::get_address() const { return impl_->get_address(); }

bool Coordinator::is_leader() const { return impl_->is_leader(); }

}  // namespace tracksplit
