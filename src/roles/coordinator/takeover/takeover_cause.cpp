#include "roles/coordinator/takeover/takeover_cause.h"

#include "adapters/directory/holders.h"
#include "roles/coordinator/placement/connectivity.h"

namespace tracksplit {
namespace {

constexpr Duration silence_timeout = default_timing.silence_timeout;
/// An election and its first commit, with time to repeat both.
constexpr Duration election_timeout = default_timing.get_stall_timeout();
/// Elections fail while mergers lack CPU time or bandwidth, and a takeover would cost them more.
constexpr Duration overloaded_election_timeout = default_timing.close_timeout;
/// The backlog that a slow majority may cause. The rest of max_output_delay is for the takeover.
constexpr Duration max_backlog = max_output_delay - 4 * max_commit_queue_time;
/// A failover needs several syncs in sequence on each remaining disk.
constexpr Duration max_failover_sync_delay = 100ms;
/// The time that a generation gets to find its leader doubles this many times.
constexpr int max_timeout_doubling_count = 5;

/// True while the mergers start one after another, after an outage that left no two for a takeover. The rest
/// of a log's disks are then about to return, and with them its last units.
bool are_mergers_returning(const ClusterState& state) {
  constexpr Duration max_return_interval = 1s;
  constexpr Duration max_return_duration = 5s;
  size_t established_count = 0;
  bool has_recent_return = false;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    const NodeStatus& status = state.get_status(id);
    if (node.role != Role::merger || !status.is_connected) continue;
    const Duration up_time = state.now() - status.return_time.value_or(Instant());
    if (up_time >= max_return_duration) ++established_count;
    has_recent_return |= status.return_time && up_time < max_return_interval;
  }
  return has_recent_return && established_count <= replication_factor / 2;
}

class OutageDiagnosis {
 public:
  OutageDiagnosis(const ClusterState& state, const MergerProbe& probe, const ChannelEntry& channel,
                  const LogOutage& outage, Instant now)
      : state_(state), probe_(probe), channel_(channel), outage_(outage), now_(now) {
    // While a member changes, the log may still need a majority of the former voters.
    if (!channel.retiring.empty() && !is_takeover_pending(channel) &&
        !state.get_status(channel.id).are_voters_settled) {
      std::vector<NodeId>& former_voters = voter_sets_.emplace_back(channel.replicas);
      former_voters.back() = channel.retiring.back();
    }
  }

  std::optional<TakeoverCause> find_cause() const {
    if (is_takeover_pending(channel_))
      return has_takeover_failed() ? std::optional(TakeoverCause::failed_takeover) : std::nullopt;
    if (outage_.request && outage_.request->message.is_log_behind) return TakeoverCause::rolled_back_log;
    const auto cause = outage_.request ? find_stall_cause() : find_idle_cause();
    return cause && !are_all_holders_responsive() && are_mergers_returning(state_) ? std::nullopt : cause;
  }

 private:
  /// For a log whose publisher waits.
  std::optional<TakeoverCause> find_stall_cause() const {
    const Duration stall_time = outage_.request->message.stall_time;
    if (lacks_majority([&](NodeId merger) { return probe_.get_liveness(merger) == Liveness::disconnected; }))
      return TakeoverCause::no_majority;
    if (stall_time < silence_timeout) return std::nullopt;
    if (has_lost_quorum()) return TakeoverCause::no_majority;
    const bool has_failure = has_failed_voter();
    const auto is_slow = [&](NodeId merger) {
      // A disk that lacks bandwidth is ineligible if others have more. Otherwise a takeover only adds copies.
      const bool is_slow_at_any_load = has_failure || !lacks_throughput(state_.get_status(merger).load);
      return probe_.has_failed(merger) || (state_.has_slow_disk(merger) && is_slow_at_any_load) ||
             (stall_time >= max_backlog && state_.get_status(merger).ineligibility_reason != nullptr) ||
             (stall_time >= max_backlog && has_failure && !is_merger_fast(state_, merger));
    };
    if (!is_congested_ && stall_time >= (has_failure ? silence_timeout * 3 / 2 : max_backlog) &&
        (lacks_majority(is_slow) || (stall_time >= max_backlog && is_leader_overloaded())))
      return TakeoverCause::slow_majority;
    if (stall_time >= get_election_timeout() && !has_leader()) return TakeoverCause::no_leader;
    return std::nullopt;
  }

  /// Without an ingest to seal, a takeover must not leave behind a unit that an absent holder has.
  std::optional<TakeoverCause> find_idle_cause() const {
    if (has_leader()) return std::nullopt;
    const Duration leaderless_time = now_ - outage_.leaderless_time;
    if (are_all_holders_responsive()) {
      if (has_lost_quorum()) return TakeoverCause::no_majority;
      if (leaderless_time >= 2 * get_election_timeout()) return TakeoverCause::no_leader;
    } else if (has_lost_quorum() && leaderless_time >= silence_timeout &&
               std::ranges::any_of(outage_.reports, [&](const auto& item) {
                 return item.second.replica.has_stream_end && probe_.is_responsive(item.first);
               })) {
      return TakeoverCause::no_majority;
    }
    return std::nullopt;
  }

  bool has_takeover_failed() const {
    const GenerationEntry& generation = channel_.generations.back();
    const auto is_gone = [&](const GenerationVoter& voter) {
      return probe_.has_failed(voter.id) || state_.get_view().find_node(voter.id)->boot_id != voter.boot_id;
    };
    if (is_gone(generation.voters.front()) ||
        std::all_of(generation.voters.begin() + 1, generation.voters.end(), is_gone))
      return true;
    const Duration age = now_ - outage_.generation_time;
    const bool is_overdue = age >= get_election_timeout() / 4;
    // A recovery leader that already leads needs no seal any more.
    if (outage_.request && outage_.request->ingest != generation.ingest && is_overdue &&
        state_.get_status(channel_.id).leader == NodeId::none)
      return true;
    const auto report = outage_.reports.find(generation.get_recovery_leader());
    const bool has_given_up = report != outage_.reports.end() && report->second.term >= generation.term &&
                              !report->second.replica.is_taking_over;
    if (has_given_up && is_overdue) return true;
    // Without an ingest, the recovery leader waits for the absent holders.
    if (!outage_.request && !are_all_holders_responsive()) return false;
    const auto& generations = channel_.generations;
    const auto failed_count = std::find_if(generations.rbegin(), generations.rend(),
                                           std::mem_fn(&GenerationEntry::is_established)) -
                              generations.rbegin() - 1;
    // A holder that has just restarted reads the log's head from its disk, and so would the next one.
    const NodeId leader = generation.get_recovery_leader();
    const bool reads_head = contains_node(generation.former_holders, leader) &&
                            state_.get_status(leader).return_time > state_.now() - age - election_timeout;
    const int64_t doubling_count = std::max<int64_t>(failed_count, reads_head ? 1 : 0);
    return age >=
           get_election_timeout() * (1 << std::min<int64_t>(doubling_count, max_timeout_doubling_count));
  }

  template <class Predicate>
  bool lacks_majority(Predicate is_unable) const {
    return std::ranges::any_of(voter_sets_, [&](const std::vector<NodeId>& voters) {
      return 2 * std::ranges::count_if(voters, is_unable) >= std::ssize(voters);
    });
  }

  bool has_failed_voter() const {
    return std::ranges::any_of(voter_sets_, [&](const std::vector<NodeId>& voters) {
      return std::ranges::any_of(voters, [&](NodeId merger) { return probe_.has_failed(merger); });
    });
  }

  bool has_lost_quorum() const {
    // A restarted voter needs the answers of the others, and gets them unless one has failed.
    const bool has_failure = has_failed_voter();
    const auto cannot_vote = [&](NodeId merger) {
      const auto report = outage_.reports.find(merger);
      return probe_.has_failed(merger) ||
             (has_failure && report != outage_.reports.end() && !report->second.replica.is_trusted);
    };
    // Congestion also breaks links, briefly.
    const auto is_partitioned = [&](const auto& voters) { return is_quorum_partitioned(state_, voters); };
    return lacks_majority(cannot_vote) ||
           (!is_congested_ && std::ranges::any_of(voter_sets_, is_partitioned));
  }

  /// A leader that loses its followers resigns, and then reports like them.
  bool has_leader() const {
    const NodeId leader = state_.get_status(channel_.id).leader;
    if (leader != NodeId::none && !probe_.has_failed(leader) && !outage_.reports.contains(leader))
      return true;
    // The leader may only be cut off from this coordinator.
    return outage_.reports.empty();
  }

  /// The followers cannot commit without the leader, and its handover can take longer than a takeover.
  bool is_leader_overloaded() const {
    const NodeId leader = state_.get_status(channel_.id).leader;
    return state_.is_available(leader) && !state_.is_eligible(leader) &&
           state_.get_status(leader).signal.get_cpu().get_level() == LoadLevel::severe;
  }

  bool are_all_holders_responsive() const {
    return std::ranges::all_of(holders_, [&](NodeId merger) { return probe_.is_responsive(merger); });
  }

  Duration get_election_timeout() const {
    const bool is_starved = std::ranges::any_of(channel_.replicas, [&](NodeId merger) {
      return !probe_.has_failed(merger) && state_.get_status(merger).load.is_starved;
    });
    return is_starved || is_congested_ ? overloaded_election_timeout : election_timeout;
  }

  const ClusterState& state_;
  const MergerProbe& probe_;
  const ChannelEntry& channel_;
  const LogOutage& outage_;
  const Instant now_;
  const std::vector<NodeId> holders_ = list_remaining_holders(channel_, state_.get_view().get_nodes());
  const bool is_congested_ = is_channel_congested(state_, probe_, channel_);
  std::vector<std::vector<NodeId>> voter_sets_{channel_.replicas};
};

}  // namespace

std::optional<TakeoverCause> find_takeover_cause(const ClusterState& state, const MergerProbe& probe,
                                                 const ChannelEntry& channel, const LogOutage& outage,
                                                 Instant now) {
  return OutageDiagnosis(state, probe, channel, outage, now).find_cause();
}

size_t count_slow_disks(const ClusterState& state, const ChannelEntry& channel) {
  return std::ranges::count_if(channel.replicas, [&](NodeId merger) { return state.has_slow_disk(merger); });
}

bool is_channel_congested(const ClusterState& state, const MergerProbe& probe, const ChannelEntry& channel) {
  return 2 * count_slow_disks(state, channel) <= channel.replicas.size() &&
         std::ranges::any_of(channel.replicas, [&](NodeId merger) { return probe.is_congested(merger); });
}

bool has_fast_disk(const ClusterState& state, NodeId merger) {
  const auto& disk = state.get_status(merger).load.disk;
  return !state.has_slow_disk(merger) && !disk.is_full && disk.sync_delay < max_failover_sync_delay;
}

bool is_merger_fast(const ClusterState& state, NodeId merger) {
  return state.is_eligible(merger) && has_fast_disk(state, merger);
}

}  // namespace tracksplit
