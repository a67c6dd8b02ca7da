#include "roles/coordinator/takeover/merger_probe.h"

namespace tracksplit {
namespace {

constexpr Duration round_interval = default_timing.get_min_jitter();
/// After a longer pause between two rounds, the answers to the first one are obsolete.
constexpr Duration max_round_interval = default_timing.get_reply_timeout();
/// Beyond the round trip, for a responsive merger and for one that is not silent.
constexpr Duration max_answer_delay = 2 * default_timing.get_min_jitter();
constexpr Duration probe_timeout = 2 * default_timing.heartbeat_interval;
/// Outlasts the queues of a congestion. One repair must not delay the next takeover for longer than that.
constexpr Duration congestion_duration = 5s;

bool has_congested_network(const ClusterState& state, NodeId merger) {
  return state.get_status(merger).signal.get_network().was_high_within(congestion_duration);
}

bool is_cluster_congested(const ClusterState& state) {
  size_t merger_count = 0;
  size_t congested_count = 0;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != Role::merger || !state.get_status(id).is_connected) continue;
    ++merger_count;
    congested_count += has_congested_network(state, id) ? 1 : 0;
  }
  return 4 * congested_count > merger_count;
}

}  // namespace

void MergerProbe::detect_own_pause() {
  const Duration previous = std::exchange(stalled_time_, runtime_.now() - runtime_.get_observed_time());
  if (stalled_time_ - previous >= default_timing.get_reply_timeout())
    resumption_end_time_ = runtime_.get_observed_time() + default_timing.get_stall_timeout();
}

bool MergerProbe::is_congested(NodeId merger) const {
  return is_cluster_congested_ ||
         (state_.get_node_state(merger) != NodeState::lost && has_congested_network(state_, merger));
}

void MergerProbe::probe_mergers(bool is_link_state_known) {
  detect_own_pause();
  is_link_state_known_ = is_link_state_known;
  const Instant now = runtime_.get_observed_time();
  const Instant first_answer_time = first_round_time_ + max_answer_delay;
  const bool are_first_answers_due = last_round_time_ < first_answer_time && now >= first_answer_time;
  if (last_round_time_ && now - *last_round_time_ < round_interval && !are_first_answers_due) return;
  if (!last_round_time_ || now - *last_round_time_ > max_round_interval) first_round_time_ = now;
  last_round_time_ = now;
  is_cluster_congested_ = is_cluster_congested(state_);
  liveness_.clear();
  for (const auto& [id, link_id] : node_links_) {
    const NodeEntry* node = state_.get_view().find_node(id);
    Link* link = links_.find(link_id);
    if (node == nullptr || node->role != Role::merger || link == nullptr) continue;
    const NodeLoad& load = state_.get_status(id).load;
    // Takeovers would add to the load that delays the answer.
    const Duration allowance =
        2 * (link->get_round_trip_time() + load.network_delay + runtime_.get_lag()) +
        (load.is_starved || is_congested(id) ? default_timing.get_lag_allowance() : 0us);
    const Duration delay = links_.probe_link(*link) - allowance;
    const bool has_answered = delay < max_answer_delay && now - first_round_time_ >= max_answer_delay;
    liveness_[id] = has_answered             ? Liveness::responsive
                    : delay >= probe_timeout ? Liveness::silent
                                             : Liveness::unknown;
  }
}

Liveness MergerProbe::get_liveness(NodeId merger) const {
  const NodeState node_state = state_.get_node_state(merger);
  if (node_state == NodeState::lost) return Liveness::disconnected;
  const NodeStatus& status = state_.get_status(merger);
  if (!status.is_connected) {
    const bool is_confirmed =
        (is_link_state_known_ || status.start_time) && runtime_.get_observed_time() >= resumption_end_time_;
    return is_confirmed || node_state == NodeState::down ? Liveness::disconnected : Liveness::unknown;
  }
  const auto found = liveness_.find(merger);
  return found == liveness_.end() ? Liveness::unknown : found->second;
}

bool MergerProbe::is_silent(NodeId merger) const {
  return last_round_time_ >= runtime_.get_observed_time() - max_round_interval &&
         get_liveness(merger) == Liveness::silent;
}

std::vector<NodeId> MergerProbe::list_responsive_mergers() const {
  std::vector<NodeId> mergers;
  for (const auto& [merger, liveness] : liveness_) {
    if (is_responsive(merger)) mergers.push_back(merger);
  }
  return mergers;
}

}  // namespace tracksplit
