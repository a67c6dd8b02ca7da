#pragma once

#include "base/core/retry_policy.h"
#include "roles/coordinator/coordinator_counters.h"
#include "roles/coordinator/nodes/node_registry.h"
#include "roles/coordinator/takeover/takeover_cause.h"

namespace tracksplit {

/// Continues a log that has lost its quorum on other voters, by adding a generation to its entry. A broadcast
/// that is under way adds no load, so this needs no admission.
class TakeoverPlanner {
 public:
  TakeoverPlanner(Runtime& runtime, ClusterState& state, const NodeRegistry& registry, MergerProbe probe,
                  CoordinatorCounters& counters)
      : runtime_(runtime),
        state_(state),
        registry_(registry),
        probe_(std::move(probe)),
        counters_(counters) {}

  void handle_request(NodeId ingest, const RequestTakeover& request);
  /// Both reports must name a channel of the view. The second is from its latest known leader.
  void handle_replica_report(NodeId merger, const ChannelReport& report);
  void handle_leader_report(const ChannelReport& report);
  /// Call it a few times per second. It also ends the channels of which no copy and no publisher is left.
  void check_channels();
  const MergerProbe& get_probe() const { return probe_; }

 private:
  /// Bounds the takeovers of one channel, which would otherwise repeat as long as their cause.
  struct ChannelBudget {
    RetryBudget failures{8, 2s};
    RetryBudget doubtful_causes{2, 10s};
  };

  LogOutage& get_outage(ChannelId id);
  /// Returns false if nothing current is left of `outage`.
  bool expire_evidence(LogOutage& outage) const;
  void examine_outage(const ChannelEntry& channel, LogOutage& outage);
  /// The responsive holders, those with the most current log first.
  std::vector<NodeId> list_survivors(const ChannelEntry& channel, const LogOutage& outage) const;
  /// See TakeoverSites::failure_scores.
  std::map<NodeId, int> score_failed_voters(const ChannelEntry& channel) const;
  bool has_budget(ChannelId id, TakeoverCause cause);
  void take_budget(ChannelId id, TakeoverCause cause);
  void add_generation(ChannelEntry channel, LogOutage& outage, std::vector<NodeId> voters,
                      TakeoverCause cause);
  void establish_generation(ChannelEntry channel, bool is_lossless);
  void announce_losses(const ChannelEntry& channel, const std::vector<LostRange>& losses);
  void end_lost_channel(ChannelEntry channel);

  Runtime& runtime_;
  ClusterState& state_;
  const NodeRegistry& registry_;
  MergerProbe probe_;
  CoordinatorCounters& counters_;
  std::map<ChannelId, LogOutage> outages_;
  std::map<ChannelId, ChannelBudget> channel_budgets_;
  /// For all channels. The first covers those that a few mergers share, at once.
  RetryBudget failure_budget_{1024, 2ms};
  RetryBudget doubtful_budget_{64, 25ms};
  /// Since when a live channel has had neither a holder nor a publisher, on the clock of `state_`.
  std::map<ChannelId, Instant> abandon_times_;
};

}  // namespace tracksplit
