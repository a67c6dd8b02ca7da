#include "core/check.h"
#include "replication/quorum.h"
#include "replication/replica.h"

namespace tracksplit {
namespace {

constexpr Duration quorum_timeout = 1s;
/// Gives the coordinator time to adopt a newly elected leader as the preferred one, which saves a transfer.
constexpr Duration min_tenure = 2s;
/// A leader whose store stays congested this long admits nothing, so it hands over to a follower that can.
constexpr Duration congestion_timeout = 150ms;
constexpr Duration transfer_timeout = 300ms;
/// The least time between batched commits grows from zero to the maximum over this range of loop utilization.
constexpr float min_batching_utilization = 0.65F;
constexpr float batching_utilization_range = 0.2F;
constexpr Duration max_batching_interval = 40ms;

}  // namespace

void Replica::become_leader() {
  role_ = ReplicaRole::leader;
  last_uncongested_time_ = last_quorum_time_ = leader_change_time_ = context_.runtime.get_observed_time();
  replicator_.emplace(context_, log_, commit_index_);
  append({get_term(), TermStartRecord{context_.self}});
  request_commit();
}

void Replica::append(const LogEntry& entry) {
  TRACKSPLIT_CHECK(is_leader() && entry.term == get_term());
  log_.append(entry);
}

void Replica::handle(NodeId peer, const AppendReply& message) {
  if (is_recovering()) return;
  observe_term(message.term);
  // A node that is not ready may not know the term yet.
  if (replicator_ && (message.term == get_term() || message.status == AppendStatus::not_ready)) {
    replicator_->handle_reply(peer, message);
  }
}

void Replica::request_batched_commit() {
  const float excess =
      (context_.runtime.get_utilization() - min_batching_utilization) / batching_utilization_range;
  const auto interval = std::chrono::duration_cast<Duration>(std::min(excess, 1.0F) * max_batching_interval);
  if (context_.runtime.now() - last_write_time_ >= interval) request_commit();
}

LogIndex Replica::compute_commit_index(LogIndex own_synced_index) const {
  const auto get_synced_index = [&](NodeId node) {
    return node == context_.self ? own_synced_index : replicator_->get_synced_index(node);
  };
  const LogIndex index =
      is_leading_alone_ ? own_synced_index : compute_quorum_index(log_.get_membership(), get_synced_index);
  // An entry of an earlier term can be overwritten even after a majority holds it.
  return index > commit_index_ && log_.get_entry_term(index) == get_term() ? index : commit_index_;
}

uint32_t Replica::get_settled_placement_version() const {
  const bool is_settled = log_.get_outline().get_membership_index() <= commit_index_ &&
                          is_placement_reached(log_.get_membership(), placement_);
  return is_settled ? placement_.version : 0;
}

size_t Replica::count_complete_voters() const {
  return std::ranges::count_if(log_.get_membership().voters, [&](NodeId node) {
    return node == context_.self ? is_complete() : replicator_->is_complete(node);
  });
}

NodeId Replica::choose_successor() const {
  const Membership& membership = log_.get_membership();
  const bool is_placement_current =
      placement_.version >= membership.placement_version && !placement_.replicas.empty();
  const bool must_leave =
      context_.is_draining ||
      context_.runtime.get_observed_time() - last_uncongested_time_ > congestion_timeout ||
      !contains_node(membership.voters, context_.self);
  if (must_leave || (is_placement_current && !contains_node(placement_.replicas, context_.self))) {
    for (const NodeId node :
         must_leave ? merge_nodes(placement_.replicas, membership.voters) : placement_.replicas) {
      if (replicator_->can_take_leadership(node)) return node;
    }
  } else if (is_placement_current &&
             context_.runtime.get_observed_time() - leader_change_time_ >= min_tenure &&
             replicator_->can_take_leadership(placement_.replicas.front())) {
    return placement_.replicas.front();
  }
  return NodeId::none;
}

void Replica::tick_leader() {
  if (is_leading_alone_) return request_commit();
  const Instant now = context_.runtime.get_observed_time();
  const auto is_reachable = [&](NodeId node) { return node == context_.self || context_.peers.is_up(node); };
  if (is_quorum(log_.get_membership(), is_reachable)) last_quorum_time_ = now;
  if (!context_.store.is_congested()) last_uncongested_time_ = now;
  if (now - last_quorum_time_ > quorum_timeout) return become_follower(transfer_timeout);

  if (!std::exchange(has_written_since_tick_, false)) request_commit();
  replicator_->tick();
  // One membership change at a time, and none before this term has committed an entry.
  if (log_.get_entry_term(commit_index_) != get_term() ||
      log_.get_outline().get_membership_index() > commit_index_)
    return;

  if (!is_placement_reached(log_.get_membership(), placement_)) {
    const auto is_caught_up = [&](NodeId node) { return replicator_->is_caught_up(node); };
    if (auto next = plan_membership_change(log_.get_membership(), placement_, context_.self, is_caught_up)) {
      append({get_term(), std::move(*next)});
      request_commit();
      return replicator_->update_followers();
    }
  }
  if (const NodeId successor = choose_successor(); successor != NodeId::none) {
    replicator_->send_new_entries();
    context_.peers.send(successor, TakeLeadership{log_.get_channel(), get_term()});
    become_follower(transfer_timeout);
  }
}

}  // namespace tracksplit
