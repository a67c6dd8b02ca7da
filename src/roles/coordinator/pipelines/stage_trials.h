#pragma once

#include "protocol/peer/stage_check_messages.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Asks processors whether stages would start, before any channel depends on them.
class StageTrials {
 public:
  using Sender = std::function<void(NodeId, const CheckStage&)>;
  using ResultHandler = std::function<void(AdminReply)>;

  struct Trial {
    std::vector<CheckStage> checks;
    /// Each check runs on up to this many processors of its pool.
    size_t max_node_count = 1;
    /// Otherwise a check passes if its pool has no processor.
    bool needs_processor = false;
  };

  /// Serials start after `first_serial`, so that no reply to an earlier coordinator counts.
  StageTrials(const ClusterState& state, Sender send_check, uint64_t first_serial)
      : state_(state), send_check_(std::move(send_check)), last_serial_(first_serial) {}

  /// `on_result` runs once, possibly inside the call. Its outcome is invalid_request if a stage is rejected.
  void start_trial(const Trial& trial, const ResultHandler& on_result);
  void handle_reply(NodeId node, const CheckStageReply& reply);
  void check_timeouts();

 private:
  struct PendingCheck {
    NodeId node = NodeId::none;
    Instant deadline;
    ResultHandler on_result;
  };

  std::vector<NodeId> choose_processors(Source pool, size_t max_count);
  void finish_check(uint64_t serial, AdminOutcome outcome, const std::string& cause);

  const ClusterState& state_;
  Sender send_check_;
  uint64_t last_serial_;
  /// Processors take turns.
  size_t turn_count_ = 0;
  std::map<uint64_t, PendingCheck> pending_checks_;
};

}  // namespace tracksplit
