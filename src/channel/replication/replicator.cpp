#include "channel/replication/replicator.h"

#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

/// A follower that is at most this far behind is streamed to without a catch-up slot.
constexpr uint64_t max_streaming_lag = 256;
constexpr uint64_t max_unacknowledged_count = 8192;
constexpr size_t max_queued_size = 32 * 1024 * 1024;

}  // namespace

Replicator::Replicator(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement)
    : environment_(environment), log_(log), placement_(placement) {
  update_followers();
}

void Replicator::update_followers() {
  const std::vector<NodeId> members = list_members(log_.get_membership());
  std::erase_if(followers_, [&](const Follower& follower) { return !contains_node(members, follower.node); });
  for (const NodeId node : members) {
    if (node == environment_.self || find_follower(node) != nullptr) continue;
    followers_.push_back({.node = node,
                          .round = ++last_round_,
                          .next_index = log_.get_last_index() + 1,
                          .has_head = is_voter(log_.get_membership(), node),
                          .shared_domain_count = environment_.count_shared_domains(node),
                          .healthy_time = environment_.now});
  }
  sorted_version_.reset();
  assign_duties();
}

const Replicator::Follower* Replicator::find_follower(NodeId node) const {
  const auto found = std::ranges::find(followers_, node, &Follower::node);
  return found == followers_.end() ? nullptr : &*found;
}

Replicator::Follower* Replicator::find_follower(NodeId node) {
  return const_cast<Follower*>(std::as_const(*this).find_follower(node));
}

LogIndex Replicator::get_synced_index(NodeId peer) const {
  const Follower* follower = find_follower(peer);
  return follower == nullptr ? LogIndex{} : follower->synced_index;
}

LogIndex Replicator::compute_two_disk_index(LogIndex own_synced_index) const {
  LogIndex highest = own_synced_index;
  LogIndex second_highest{};
  for (const Follower& follower : followers_) {
    second_highest = std::max(second_highest, std::min(highest, follower.synced_index));
    highest = std::max(highest, follower.synced_index);
  }
  return second_highest;
}

bool Replicator::is_caught_up(NodeId peer) const {
  const Follower* follower = find_follower(peer);
  if (follower == nullptr || follower->synced_index == LogIndex{} || !environment_.is_up(peer)) return false;
  if (follower->mode == Mode::skipping) return follower->synced_index >= follower->awaited_index;
  return follower->mode == Mode::streaming &&
         follower->synced_index + max_streaming_lag >= log_.get_last_index();
}

bool Replicator::is_ready_to_lead(NodeId peer) const {
  if (!is_caught_up(peer)) return false;
  const Follower& follower = *find_follower(peer);
  return follower.mode == Mode::streaming && follower.can_lead && follower.has_head &&
         environment_.is_responsive(peer) && contains_node(log_.get_membership().voters, peer);
}

bool Replicator::can_take_leadership(NodeId peer) const {
  return is_ready_to_lead(peer) && (get_cut_off_mask(peer) & ~environment_.cut_off_mask) == 0;
}

bool Replicator::can_lead_after_queued_entries(NodeId peer) const {
  const Follower* follower = find_follower(peer);
  return follower != nullptr && follower->mode == Mode::streaming && follower->synced_index > LogIndex{} &&
         follower->can_lead && follower->has_head && follower->cut_off_mask == 0 &&
         environment_.is_responsive(peer) && contains_node(log_.get_membership().voters, peer);
}

bool Replicator::is_complete(NodeId peer) const {
  if (!is_caught_up(peer)) return false;
  const Follower& follower = *find_follower(peer);
  return has_all_entries(follower) ||
         (follower.duty != ReplicaDuty::holder && has_all_copies_ && follower.can_lead);
}

void Replicator::rewind_follower(Follower& follower, Mode mode, LogIndex next_index) {
  follower.mode = mode;
  follower.round = ++last_round_;
  follower.next_index = std::max(next_index, log_.get_base_index() + 1);
  follower.is_reading = false;
  follower.awaited_index = follower.last_chunk_index = LogIndex{};
  if (mode != Mode::catching_up) follower.catch_up_slot = follower.head_chunk_time = nullptr;
}

void Replicator::restart_follower(NodeId peer) {
  Follower* follower = find_follower(peer);
  if (follower == nullptr) return;
  follower->synced_index = LogIndex{};
  follower->last_send_time = environment_.now - environment_.timing.get_probe_interval();
  follower->can_lead = false;
  rewind_follower(*follower, follower->mode == Mode::skipping ? Mode::skipping : Mode::probing,
                  log_.get_last_index() + 1);
}

void Replicator::send_suffix(Follower& follower, LogSuffix suffix) {
  follower.next_index = suffix.previous.index + suffix.entries.count + 1;
  if (follower.catch_up_slot != nullptr) log_.allow_skip(suffix, find_skip_index());
  if (follower.mode == Mode::skipping || may_skip_to_commit(follower))
    log_.allow_skip(suffix, log_.get_commit_index());
  // A standby must not take itself for a follower that catches up.
  const LogIndex commit_index =
      follower.mode == Mode::skipping ? suffix.previous.index : log_.get_commit_index();
  const bool is_needed = follower.is_needed || follower.has_needed_copy;
  environment_.send(follower.node,
                    Append{log_.get_channel(), log_.get_state().term, follower.round, commit_index, is_needed,
                           std::move(suffix), is_isolated_, follower.duty});
  follower.last_send_time = environment_.now;
}

void Replicator::send_new_entries() {
  if (log_.has_stream_end()) update_modes();
  for (Follower& follower : followers_) {
    if (follower.mode == Mode::streaming) stream_entries(follower);
  }
  if (log_.has_standbys())
    holder_timer_.record_write(log_.get_last_index(), environment_.now, environment_.network_delay);
}

void Replicator::stream_entries(Follower& follower) {
  while (follower.next_index <= log_.get_last_index()) {
    const PeerState peer = environment_.get_peer_state(follower.node);
    const bool is_stalled = follower.synced_index > LogIndex{} &&
                            follower.next_index > follower.synced_index + max_unacknowledged_count;
    if (!peer.is_up || peer.queued_size > max_queued_size || is_stalled ||
        !log_.is_cached(follower.next_index)) {
      return rewind_follower(follower, Mode::probing, follower.next_index);
    }
    send_suffix(follower, log_.get_cached_suffix(follower.next_index, replication_chunk_size));
  }
}

bool Replicator::is_needed_for_commit(NodeId peer) const {
  const Membership& membership = log_.get_membership();
  const auto is_counted = [&](NodeId node) {
    return node == environment_.self || (node != peer && is_caught_up(node));
  };
  return is_voter(membership, peer) && !environment_.is_quorum(membership, is_counted);
}

// Viewers wait for a generation's first commit, and its new voters are empty. They therefore fetch even the
// head afterwards, with the history, and cannot lead until then.
LogIndex Replicator::find_skip_index() const {
  const LogIndex commit_index = log_.get_commit_index();
  const bool awaits_first_commit =
      get_generation_number(log_.get_entry_term(commit_index)) < log_.get_generation();
  return awaits_first_commit ? commit_index : log_.find_head_base();
}

void Replicator::continue_catch_up(Follower& follower) {
  if (follower.is_reading || follower.synced_index < follower.awaited_index) return;
  const LogIndex skipped_index = may_skip_to_commit(follower) ? log_.get_commit_index() : LogIndex{};
  follower.next_index = std::max({follower.next_index, log_.get_base_index() + 1, skipped_index + 1});
  if (log_.is_cached(follower.next_index) &&
      follower.next_index + max_streaming_lag > log_.get_last_index()) {
    follower.mode = Mode::streaming;
    follower.catch_up_slot = follower.head_chunk_time = nullptr;
    return stream_entries(follower);
  }
  const Transfer transfer = is_needed_for_commit(follower.node) ? Transfer::needed_head : Transfer::head;
  if (std::exchange(follower.transfer, transfer) != transfer || follower.catch_up_slot == nullptr) {
    follower.catch_up_slot = environment_.transfer_slots.acquire_slot(follower.node, transfer);
    if (follower.catch_up_slot == nullptr) return;
    follower.head_chunk_time =
        transfer == Transfer::head ? environment_.work_budget.try_send_head() : nullptr;
    if (transfer == Transfer::head && follower.head_chunk_time == nullptr)
      return follower.catch_up_slot.reset();
    if (follower.next_index <= log_.find_head_base() + 1) follower.next_index = find_skip_index() + 1;
  }

  environment_.extend_head_copy();
  if (follower.head_chunk_time != nullptr) *follower.head_chunk_time = environment_.now;
  follower.is_reading = true;
  environment_.effects.reads.push_back(
      {LogRead::Purpose::catch_up, follower.node, make_read_token(follower), follower.next_index,
       transfer == Transfer::head ? ReadPriority::background : ReadPriority::urgent});
}

// The token includes the term, because round numbers restart in each term and a read may finish in a later
// one.
uint64_t Replicator::make_read_token(const Follower& follower) const {
  return uint64_t{to_integer(log_.get_state().term)} << 32U | follower.round;
}

void Replicator::handle_read(const LogRead& read, LogSuffix suffix) {
  Follower* follower = find_follower(read.peer);
  if (follower == nullptr || make_read_token(*follower) != read.token) return;
  if (suffix.entries.count == 0) return rewind_follower(*follower, Mode::probing, follower->next_index);
  follower->is_reading = false;
  follower->awaited_index =
      std::exchange(follower->last_chunk_index, suffix.previous.index + suffix.entries.count);
  if (follower->transfer == Transfer::head) follower->awaited_index = follower->last_chunk_index;
  environment_.work_budget.record_copied_bytes(suffix.entries.bytes.size());
  send_suffix(*follower, std::move(suffix));
}

void Replicator::check_sync_delay(Follower& follower) {
  if (!follower.is_needed || follower.mode != Mode::streaming ||
      follower.synced_index >= follower.timed_index) {
    follower.timed_index = follower.next_index - 1;
    follower.timed_since = environment_.now;
  } else if (environment_.now - follower.timed_since >= environment_.timing.links.get_retry_delay()) {
    environment_.effects.awaited_followers.push_back(follower.node);
  }
}

void Replicator::handle_tick() {
  const bool was_isolated =
      std::exchange(is_isolated_, !environment_.is_quorum(log_.get_membership(), [&](NodeId node) {
        return node == environment_.self || environment_.is_responsive(node);
      }));
  assign_duties();
  for (Follower& follower : followers_) {
    follower.is_needed = is_needed_for_commit(follower.node);
    check_sync_delay(follower);
    // A standby that recovers needs a position as recent as its peers' answers before it votes.
    const bool is_probed =
        follower.mode == Mode::probing || (follower.mode == Mode::skipping && !follower.can_lead);
    const Duration interval =
        is_probed ? environment_.timing.get_probe_interval() : environment_.timing.get_heartbeat_interval();
    const auto is_heartbeat_due = [&] {
      return environment_.now - follower.last_send_time >= interval || is_isolated_ != was_isolated;
    };
    if (follower.mode == Mode::skipping) {
      if (is_heartbeat_due()) send_skip(follower);
      continue;
    }
    if (follower.mode != Mode::streaming || !environment_.is_up(follower.node))
      environment_.effects.expects_reads = true;
    if (follower.mode == Mode::catching_up) {
      if (!environment_.is_up(follower.node)) rewind_follower(follower, Mode::probing, follower.next_index);
      if (follower.mode == Mode::catching_up) continue_catch_up(follower);
    }
    if (is_heartbeat_due()) {
      send_suffix(follower, log_.get_empty_suffix(std::max(follower.next_index, log_.get_base_index() + 1)));
    }
  }
}

void Replicator::handle_reply(NodeId peer, const AppendReply& reply) {
  Follower* follower = find_follower(peer);
  if (follower == nullptr || reply.round != follower->round) return;
  follower->can_lead = reply.can_lead || reply.cut_off_mask != 0;
  follower->cut_off_mask = reply.cut_off_mask;
  follower->is_complete = reply.is_complete;
  follower->has_head = reply.has_head;
  follower->is_busy = reply.is_busy;
  if (follower->mode == Mode::skipping) {
    follower->synced_index = reply.status == AppendStatus::synced ? reply.position.index : LogIndex{};
    return;
  }
  if (reply.status == AppendStatus::not_ready) {
    if (follower->mode != Mode::probing) rewind_follower(*follower, Mode::probing, follower->next_index);
    return;
  }
  if (reply.status == AppendStatus::mismatch) {
    follower->synced_index = std::min(follower->synced_index, reply.position.index);
    rewind_follower(*follower, Mode::catching_up, log_.find_possible_match(reply.position).index + 1);
  } else {
    if (follower->can_lead && reply.position.index > follower->synced_index)
      follower->healthy_time = environment_.now;
    follower->synced_index = std::max(follower->synced_index, reply.position.index);
    if (follower->synced_index + 1 >= follower->next_index && !follower->is_reading) {
      follower->next_index = follower->synced_index + 1;
      if (follower->mode == Mode::probing) follower->mode = Mode::catching_up;
    }
  }
  if (follower->mode == Mode::catching_up) continue_catch_up(*follower);
}

}  // namespace tracksplit
