#pragma once

#include "roles/coordinator/admin_commands.h"
#include "roles/coordinator/channels/disk_space_shedder.h"
#include "roles/coordinator/coordinator.h"
#include "roles/coordinator/metadata/store_loader.h"
#include "roles/coordinator/placement/replica_mover.h"
#include "roles/coordinator/resource_service.h"
#include "roles/coordinator/takeover/takeover_planner.h"

namespace tracksplit {

/// One period of leadership. It turns the nodes' messages into changes of the ClusterState, hands those to
/// the store in batches, and publishes each batch once it is committed.
class ActiveCoordinator {
 public:
  /// Throws std::runtime_error if one of `stored_entries` is damaged.
  ActiveCoordinator(Runtime& runtime, LinkPool& links, const CoordinatorOptions& options,
                    CoordinatorCounters& counters, const std::vector<StoreWrite>& stored_entries);
  ~ActiveCoordinator();
  ActiveCoordinator(const ActiveCoordinator&) = delete;
  ActiveCoordinator& operator=(const ActiveCoordinator&) = delete;

  void handle_registration(Link& link, const RegisterNode& registration) {
    sessions_.handle_registration(link, registration);
  }
  void handle_frame(Link& link, const Frame& frame);
  /// Forgets what has arrived on `link`.
  void end_session(LinkId link, LinkLoss loss);
  bool is_subscribed(LinkId link) const { return publisher_.get_subscribers().contains(link); }

  /// An admin reply that changes nothing needs a commit too, which proves that this coordinator still leads.
  bool needs_commit() const {
    return state_.has_changes() || !admin_replies_.empty() || !converted_keys_.empty();
  }
  std::vector<StoreWrite> take_writes();
  void handle_commit();

  /// False until the first commit, which starts the tenure.
  bool is_serving() const { return is_serving_; }
  const ClusterState& get_state() const { return state_; }
  const ClusterMonitor& get_monitor() const { return monitor_; }
  const ExportService& get_exports() const { return resources_.get_exports(); }
  const DirectoryView& get_committed_view() const { return publisher_.get_view(); }

 private:
  ActiveCoordinator(Runtime& runtime, LinkPool& links, const CoordinatorOptions& options,
                    CoordinatorCounters& counters, const std::vector<StoreWrite>& stored_entries,
                    LoadedStore store);

  void handle_merged_copies(const std::vector<IntentRecord>& adopted_records);
  void handle_message(LinkId link, NodeId node, const OpenChannel& message);
  void handle_message(LinkId link, NodeId node, const ReportChannel& message);
  void handle_message(LinkId link, NodeId node, const RequestTakeover& message);
  void handle_message(LinkId link, NodeId node, const ReportLoad& message);
  void handle_message(LinkId /*link*/, NodeId node, const ReportActivity& message) {
    monitor_.add_report(node, message);
  }
  void handle_message(LinkId /*link*/, NodeId node, const RepeatActivity& message) {
    monitor_.add_report(node, message);
  }
  void handle_message(LinkId /*link*/, NodeId node, const ReportFrameTimes& message) {
    monitor_.add_report(node, message);
  }
  void handle_message(LinkId /*link*/, NodeId node, const CheckStageReply& message) {
    resources_.handle_stage_reply(node, message);
  }
  void handle_message(LinkId link, NodeId /*node*/, const WatchNames& message) {
    publisher_.watch_names(link, message);
  }
  void handle_message(LinkId /*link*/, NodeId node, const ReportExports& message) {
    resources_.get_exports().handle_report(node, message);
  }
  void handle_message(LinkId /*link*/, NodeId node, const FindRecording& message) {
    send_to_node(node, resources_.get_exports().find_access(message));
  }
  template <class Message>
  void send_to_node(NodeId node, const Message& message) {
    if (Link* link = sessions_.find_link(node)) link->send(message);
  }
  /// Returns false, and sends nothing, while the channel of `reply` is not committed as live, with its latest
  /// reservation.
  bool try_send_reply(LinkId link, OpenChannelReply& reply);
  /// Returns a handler that sends the reply once the state's changes are committed.
  AdminCommands::ReplyHandler accept_admin_request(Link& link);
  void advance_time();
  void update_suspicions();
  void free_disk_space();

  Runtime& runtime_;
  LinkPool& links_;
  CoordinatorCounters& counters_;
  ClusterState state_;
  ClusterMonitor monitor_;
  NodeRegistry registry_{state_};
  ChannelLifecycle lifecycle_{state_, counters_};
  ParameterChanges parameter_changes_{state_, monitor_.get_channels()};
  ResourceService resources_{state_, monitor_, parameter_changes_,
                             std::bind_front(&ActiveCoordinator::send_to_node<CheckStage>, this),
                             std::bind_front(&ActiveCoordinator::send_to_node<AssignExports>, this)};
  ReplicaMover mover_{state_, counters_};
  DiskSpaceShedder disk_space_shedder_{state_};
  CommitHistory history_;
  DirectoryPublisher publisher_;
  NodeSessions sessions_{links_,
                         state_,
                         registry_,
                         history_,
                         publisher_,
                         counters_,
                         std::bind_front(&ActiveCoordinator::handle_merged_copies, this)};
  AdminCommands commands_{state_, monitor_, registry_, sessions_, lifecycle_, parameter_changes_};
  TakeoverPlanner takeovers_{
      runtime_, state_, registry_, {runtime_, links_, state_, sessions_.get_node_links()}, counters_};

  bool is_serving_ = false;
  /// See LoadedStore.
  std::vector<std::string> converted_keys_;
  std::optional<CommitChanges> changes_in_flight_;
  /// The state has had no further changes.
  bool are_changes_in_flight_complete_ = false;
  Instant last_commit_time_;
  Instant last_commit_observed_time_;
  Instant next_suspicion_time_;
  std::vector<std::pair<LinkId, OpenChannelReply>> waiting_replies_;
  /// Refusals whose events wait for the next transaction, and for the one in flight.
  std::vector<std::pair<LinkId, OpenChannelReply>> refusals_;
  std::vector<std::pair<LinkId, OpenChannelReply>> committing_refusals_;
  /// Admin replies that wait for the next transaction, and for the one in flight.
  std::vector<std::pair<LinkId, AdminReply>> admin_replies_;
  std::vector<std::pair<LinkId, AdminReply>> committing_admin_replies_;
  /// Closed when this coordinator is deposed, so that no command waits for a reply that cannot come.
  std::set<LinkId> admin_links_;
};

}  // namespace tracksplit
