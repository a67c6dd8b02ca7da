#pragma once

#include "adapters/directory/view_history.h"
#include "adapters/etcd/metadata_store.h"
#include "roles/coordinator/channels/channel_lifecycle.h"
#include "roles/coordinator/channels/disk_space_shedder.h"
#include "roles/coordinator/channels/parameter_changes.h"
#include "roles/coordinator/metadata/directory_publisher.h"
#include "roles/coordinator/metadata/directory_recovery.h"
#include "roles/coordinator/metadata/missing_configs.h"
#include "roles/coordinator/metadata/stored_directory.h"
#include "roles/coordinator/monitoring/cluster_monitor.h"
#include "roles/coordinator/nodes/node_registry.h"
#include "roles/coordinator/placement/replica_mover.h"
#include "roles/coordinator/resource_service.h"
#include "roles/coordinator/takeover/takeover_planner.h"

namespace tracksplit {

/// A node that falls this far behind the directory loses its session.
inline constexpr size_t max_queued_size = size_t{256} << 20;

/// One period of leadership. It turns the nodes' messages into changes of the ClusterState, hands those to
/// the store in batches, and publishes each batch once it is committed.
class ActiveCoordinator {
 public:
  /// `is_first_leader` says that this process has seen no earlier leader, so the store may be a backup.
  ActiveCoordinator(Runtime& runtime, LinkPool& links, const ClusterPolicy& policy,
                    CoordinatorCounters& counters, const DirectoryUpdate& stored_snapshot,
                    const MonitorOptions& monitor_options, const std::vector<StoreWrite>& stored_entries,
                    ViewSigner signer, bool is_first_leader);
  ~ActiveCoordinator();
  ActiveCoordinator(const ActiveCoordinator&) = delete;
  ActiveCoordinator& operator=(const ActiveCoordinator&) = delete;

  void handle_registration(Link& link, const RegisterNode& registration);
  void handle_frame(Link& link, const Frame& frame);
  /// Forgets what has arrived on `link`.
  void end_session(LinkId link, LinkLoss loss);
  bool is_subscribed(LinkId link) const { return publisher_.get_subscribers().contains(link); }

  bool has_changes() const {
    return !recovery_ && (!is_serving_ || state_.has_changes() ||
                          get_committed_view().get_version().number < base_version_.number);
  }
  /// An admin reply that changes nothing needs a commit too, which proves that this coordinator still leads.
  bool needs_commit() const {
    return has_changes() || state_.get_intents().has_changes() || (!recovery_ && !admin_replies_.empty());
  }
  std::vector<StoreWrite> take_writes();
  void handle_commit();

  /// False until the directory that this coordinator will serve is committed.
  bool is_serving() const { return is_serving_; }
  const ClusterState& get_state() const { return state_; }
  const ClusterMonitor& get_monitor() const { return monitor_; }
  const DirectoryView& get_committed_view() const { return publisher_.get_view(); }

 private:
  void record_merger_contact(const RegisterNode& registration);
  /// Most mergers have accepted the store, and so have most of those that could know a newer one.
  bool is_store_verified() const;
  void record_verification();
  /// Adds the writes that accompany those of the directory.
  std::vector<StoreWrite> complete_writes(std::vector<StoreWrite> writes);
  /// Returns false if the node has seen a directory that this coordinator's store does not hold.
  bool check_version(Link& link, const RegisterNode& registration);
  /// The merger's view has changes that this directory lacks.
  bool has_diverged_view(const RegisterNode& registration) const;
  void merge_view(Link& link, DirectoryUpdate snapshot);
  /// Starts a branch, with the next update, that includes the committed view and `other`.
  void start_branch(std::optional<ViewHistory> other);
  bool requires_signature() const;
  /// Returns whether this store must yield to the cluster of a node that has a view of another one.
  bool check_foreign_node(const RegisterNode& registration);
  bool may_have_missing_config(const RegisterNode& registration) const;
  void handle_view_frame(Link& link, const Frame& frame);
  void reject_link(Link& link, std::string rejection);
  /// Ends the session of a node, and tells the node.
  void dismiss_node(LinkId link, const RedirectNode& message = {});
  void close_admin_links();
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
    const auto link_id = node_links_.find(node);
    if (Link* link = link_id != node_links_.end() ? links_.find(link_id->second) : nullptr)
      link->send(message);
  }
  /// Returns false, and sends nothing, while the channel of `reply` is not committed as live, with its latest
  /// reservation.
  bool try_send_reply(LinkId link, OpenChannelReply& reply);
  /// Answers with `unavailable`, and returns null, while the directory is being restored.
  ParameterChanges::ReplyHandler accept_admin_request(Link& link);
  void handle_admin_request(Link& link, const AdminRequest& request);
  void create_channel(AdminRequest request, const std::function<void(AdminReply)>& on_reply);
  /// Returns nothing if the reply waits in `drain_requests_`.
  std::optional<AdminReply> change_node(LinkId admin_link, const AdminRequest& request);
  void answer_drain_requests(NodeId node, const AdminReply& reply);
  void advance_time();
  void update_suspicions();
  void free_disk_space();
  void complete_recovery();

  Runtime& runtime_;
  LinkPool& links_;
  CoordinatorCounters& counters_;
  ClusterState state_;
  ClusterMonitor monitor_;
  NodeRegistry registry_;
  std::optional<ChannelLifecycle> lifecycle_;
  ParameterChanges parameter_changes_{state_, monitor_.get_channels()};
  ResourceService resources_{state_, monitor_, parameter_changes_,
                             std::bind_front(&ActiveCoordinator::send_to_node<CheckStage>, this),
                             std::bind_front(&ActiveCoordinator::send_to_node<AssignExports>, this)};
  ReplicaMover mover_;
  DiskSpaceShedder disk_space_shedder_{state_};
  MissingConfigs missing_configs_{state_};
  DirectoryPublisher publisher_;

  bool is_serving_;
  /// The cluster id of all updates, and the version that the update which starts the service must exceed.
  ViewVersion base_version_;
  /// See unverified_edits.h; zero until the first such edit.
  uint64_t edit_epoch_ = 0;
  /// By cluster id, the mergers of other clusters that have offered their views.
  std::map<uint64_t, std::set<NodeId>> foreign_mergers_;
  /// The mergers that have tried to register, and whether one of them has run since an earlier coordinator.
  std::set<NodeId> contacted_mergers_;
  bool has_running_merger_ = false;
  VerificationRecord stored_verification_;
  /// The current values of that record.
  std::string required_key_id_ = stored_verification_.key_id;
  std::set<NodeId> empty_mergers_{stored_verification_.empty_mergers.begin(),
                                  stored_verification_.empty_mergers.end()};
  bool was_store_verified_ = false;
  std::optional<DirectoryUpdate> update_in_flight_;
  bool is_complete_update_in_flight_ = false;
  Instant last_commit_time_;
  Instant last_commit_observed_time_;
  Instant next_suspicion_time_;
  std::map<NodeId, LinkId> node_links_;
  TakeoverPlanner takeovers_{runtime_, state_, registry_, {runtime_, links_, state_, node_links_}, counters_};
  std::vector<std::pair<LinkId, OpenChannelReply>> waiting_replies_;
  /// Refusals whose events wait for the next transaction, and for the one in flight.
  std::vector<std::pair<LinkId, OpenChannelReply>> refusals_;
  std::vector<std::pair<LinkId, OpenChannelReply>> committing_refusals_;
  /// Admin replies that wait for the next transaction, and for the one in flight.
  std::vector<std::pair<LinkId, AdminReply>> admin_replies_;
  std::vector<std::pair<LinkId, AdminReply>> committing_admin_replies_;
  /// Closed when this coordinator is deposed, so that no command waits for a reply that cannot come.
  std::set<LinkId> admin_links_;
  /// The admin links that wait for each node to announce its drain.
  std::multimap<NodeId, LinkId> drain_requests_;
  std::optional<DirectoryRecovery> recovery_;
  /// The links on which a node has been asked for its view.
  std::map<LinkId, NodeEntry> view_requests_;
  /// Those of them that lead to a diverged view, with the configurations that have arrived.
  std::map<LinkId, ConfigCopies> merge_requests_;
  /// Of a view that has been merged. Its mergers are admitted only when all its entries are committed.
  std::optional<ViewHistory> merged_history_;
  bool are_merged_entries_taken_ = false;
  bool is_first_leader_;
  /// The next update starts a branch, unless it follows a failover that a running merger has outlasted.
  bool may_need_branch_;
};

}  // namespace tracksplit
