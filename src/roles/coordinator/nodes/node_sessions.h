#pragma once

#include "roles/coordinator/coordinator_counters.h"
#include "roles/coordinator/metadata/copy_merge.h"
#include "roles/coordinator/metadata/copy_publisher.h"
#include "roles/coordinator/metadata/directory_publisher.h"

namespace tracksplit {

/// A node that falls this far behind the directory loses its session.
inline constexpr size_t max_queued_size = size_t{256} << 20;

/// Accepts or rejects registrations, and keeps the accepted nodes subscribed to what is committed.
///
/// A node that has seen a commit which the store lacks keeps its view, and waits until the mergers' copies
/// are merged and committed. All other nodes are served meanwhile.
class NodeSessions {
 public:
  using ReplyHandler = std::function<void(AdminReply)>;
  /// Runs after each report of a merger, with the records that were newer than the store's.
  using MergeHandler = std::function<void(const std::vector<IntentRecord>&)>;

  NodeSessions(LinkPool& links, ClusterState& state, NodeRegistry& registry, CommitHistory& history,
               DirectoryPublisher& publisher, CoordinatorCounters& counters, MergeHandler on_merge);

  void handle_registration(Link& link, const RegisterNode& registration);
  void handle_report(Link& link, CopyReport report);
  /// Forgets what has arrived on `link`.
  void end_session(LinkId link, LinkLoss loss);
  /// Replies once the node has announced its drain, or cannot.
  void drain_node(const NodeEntry& node, bool is_forced, const ReplyHandler& on_reply);

  /// Sends committed changes to the nodes. `is_complete` says that the state had no further ones.
  void publish(const CommitChanges& changes, bool is_complete);
  /// Subscribes the nodes that have waited long enough, and dismisses those that do not read. No transaction
  /// may be in flight.
  void check_sessions();

  /// Of the subscribed nodes.
  const std::map<NodeId, LinkId>& get_node_links() const { return node_links_; }
  Link* find_link(NodeId node) const;
  /// A merger of `channel` runs, but is not subscribed yet.
  bool has_waiting_holder(const ChannelEntry& channel) const;

 private:
  struct WaitingNode {
    RegisterNode registration;
    Instant min_end_time;
    bool is_report_pending = false;
  };
  /// The progress of the copies that have been reported.
  enum class MergePhase : uint8_t { collecting, committing, committed };

  /// Returns false if the registration is rejected.
  bool check_identity(Link& link, const RegisterNode& registration);
  void start_waiting(Link& link, const RegisterNode& registration);
  bool may_subscribe(const WaitingNode& waiting) const;
  void subscribe_waiting_nodes();
  void subscribe_node(Link& link, const RegisterNode& registration);
  /// Ends the session of a node, and tells the node.
  void dismiss_node(LinkId link, const RedirectNode& message = {});
  void answer_drain_requests(NodeId node, const AdminReply& reply);

  LinkPool& links_;
  ClusterState& state_;
  NodeRegistry& registry_;
  CommitHistory& history_;
  DirectoryPublisher& publisher_;
  CoordinatorCounters& counters_;
  MergeHandler on_merge_;
  CopyPublisher copies_{links_, publisher_.get_view(), state_.get_intents()};
  CopyMerge merge_{state_, registry_, history_};

  std::map<NodeId, LinkId> node_links_;
  std::map<LinkId, WaitingNode> waiting_nodes_;
  MergePhase merge_phase_ = MergePhase::committed;
  Instant collection_end_time_;
  /// The mergers that have completed a report, each with whether its signatures were valid.
  std::map<NodeId, bool> reporters_;
  std::multimap<NodeId, ReplyHandler> drain_requests_;
};

}  // namespace tracksplit
