#pragma once

// When a log needs a forced takeover. docs/internals/control-plane.md has the rules as a table.

#include "protocol/peer/takeover_messages.h"
#include "roles/coordinator/takeover/merger_probe.h"

namespace tracksplit {

enum class TakeoverCause : uint8_t {
  no_majority,
  failed_takeover,
  rolled_back_log,
  /// From here on, the log may still recover by itself, and load can be the cause.
  no_leader,
  slow_majority,
};

inline constexpr std::array takeover_cause_names{"no_majority", "failed_takeover", "rolled_back_log",
                                                 "no_leader", "slow_majority"};

/// What the nodes have recently said about a log that makes no progress. The times are observed times.
struct LogOutage {
  struct Request {
    NodeId ingest = NodeId::none;
    RequestTakeover message;
    Instant time;
  };
  struct Report {
    ReplicaReport replica;
    Term term{};
    Instant time;
  };

  std::optional<Request> request;
  /// Of the replicas that have no leader.
  std::map<NodeId, Report> reports;
  /// The first of these reports, or the latest generation if that came later.
  Instant leaderless_time;
  /// When this coordinator created the pending generation, or first heard of its outage.
  Instant generation_time;
};

/// Returns nothing while the log should get more time, or a takeover cannot help.
std::optional<TakeoverCause> find_takeover_cause(const ClusterState& state, const MergerProbe& probe,
                                                 const ChannelEntry& channel, const LogOutage& outage,
                                                 Instant now);

/// A takeover copies the log's head over the same full links, so the log then gets much more time. That
/// does not hold if most of its disks are slow, because those alone then explain a stall.
bool is_channel_congested(const ClusterState& state, const MergerProbe& probe, const ChannelEntry& channel);

bool has_fast_disk(const ClusterState& state, NodeId merger);
size_t count_slow_disks(const ClusterState& state, const ChannelEntry& channel);

/// Whether `merger` commits at its usual speed, as far as its load reports show.
bool is_merger_fast(const ClusterState& state, NodeId merger);

}  // namespace tracksplit
