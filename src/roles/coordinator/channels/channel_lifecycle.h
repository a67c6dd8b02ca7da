#pragma once

#include <functional>

#include "roles/coordinator/admission/start_batch.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/coordinator_counters.h"

namespace tracksplit {

/// Takes channels from admission through starting, live, stopping and ended to removal.
class ChannelLifecycle {
 public:
  using OpenResult = std::variant<ChannelId, Error>;
  /// Runs once, possibly inside open_channel. The result is not committed yet.
  using OpenHandler = std::function<void(const OpenResult&)>;

  ChannelLifecycle(ClusterState& state, CoordinatorCounters& counters);

  /// `ingest` is none for an operator's request.
  void open_channel(const ChannelRequest& request, NodeId ingest, OpenHandler on_open);
  /// `report` must name a channel of the view.
  void handle_report(const ChannelReport& report);
  /// Admits the starts that have waited for the load that `node` has just reported.
  void handle_load(NodeId node);
  /// Ends the broadcast for an operator.
  AdminReply end_channel(const std::string& name);
  /// Ends a live channel, whose publisher gets `reason` with capacity_exhausted.
  void shed_channel(ChannelId id, const std::string& reason);
  /// Ends a running broadcast that lacks settings which the store did not have at its start.
  void end_outdated_broadcast(ChannelId id);
  /// Makes the publishers of the queued starts ask again, because the state has adopted a merger's copies.
  void handle_merged_copies();
  /// Withdraws overdue starts and removes expired channels. `is_link_state_known` is false while nodes are
  /// still reconnecting to this coordinator.
  void check_timeouts(bool is_link_state_known);

 private:
  struct Start {
    ChannelConfig config;
    /// `config` before the choice of lanes, which is repeated at admission for the space that is free then.
    /// Empty if an earlier coordinator has admitted the start.
    std::optional<ChannelConfig> unsplit_config;
    NodeId ingest = NodeId::none;
    Instant request_time;
    int attempt_count = 0;
    std::vector<OpenHandler> handlers;
  };

  /// Makes the leader of a live channel end it.
  void stop_channel(ChannelId id, std::string_view reason);
  /// Returns the batch for one more request or admission.
  StartBatch& take_batch_turn();
  void admit_queued_starts(size_t max_count);
  std::optional<Error> admit_start(Start& start, StartBatch& batch);
  /// Removes a starting channel. Nothing has been published to it, because no ingest has received its id.
  void withdraw_start(ChannelId id, std::string_view reason);
  void retry_start(ChannelId id, std::string_view reason);
  void finish_start(const std::string& name, const OpenResult& result);

  ClusterState& state_;
  CoordinatorCounters& counters_;
  std::map<std::string, Start> starts_;
  std::deque<std::string> queued_names_;
  /// The queued starts wait for the load reports of `awaited_nodes_`, or else for check_timeouts().
  bool is_pacing_ = false;
  std::set<NodeId> awaited_nodes_;
  std::optional<StartBatch> batch_;
  Instant last_check_time_ = state_.now();
};

}  // namespace tracksplit
