// A replica's part in a forced takeover: trust by generation, the seal, and the start of a generation.

#include "channel/replication/replica.h"

namespace tracksplit {

bool Replica::is_detached() const {
  const uint32_t generation = get_generation_number(get_term());
  return log_.get_generation() < generation && is_recovering() &&
         (get_generation_number(followed_generation_term_) < generation ||
          (!contains_node(placement_.replicas, environment_.self) && member_generation_ < generation));
}

void Replica::set_placement(Placement placement) {
  placement_ = std::move(placement);
  if (!placement_.generations.empty() && placement_.generations.back().term > followed_generation_term_)
    follow_generations();
}

void Replica::follow_generations() {
  const GenerationVoter self{environment_.self, environment_.boot_id};
  for (const GenerationEntry& generation : placement_.generations) {
    // This process may have deleted an earlier replica, but only once the generation was established.
    const bool is_first_replica = !generation.is_established ||
                                  log_.get_state().created_placement_version <= generation.placement_version;
    if (generation.term > followed_generation_term_ && is_first_replica &&
        std::ranges::count(generation.voters, self) != 0)
      trusted_generations_.insert(get_generation_number(generation.term));
  }
  const GenerationEntry& generation = placement_.generations.back();
  const uint32_t number = get_generation_number(generation.term);
  followed_generation_term_ = generation.term;
  observe_term(generation.term);
  if (get_generation_number(get_term()) != number || !trusted_generations_.contains(number)) return;
  // A Seal may have arrived before the directory.
  recovery_.reset();
  if (get_term() != generation.term || log_.get_generation() == number) return;
  if (generation.voters.front() == self) {
    state_.emplace<Takeover>(environment_, log_, placement_);
  } else if (!unanswered_seal_) {
    unanswered_seal_ = {generation.get_recovery_leader(), 0};
  }
}

void Replica::restart_recovery(uint32_t generation) {
  recovery_ = trusted_generations_.contains(generation)
                  ? nullptr
                  : std::make_unique<Recovery>(environment_, log_, placement_);
}

// A lossy takeover overwrites committed entries, possibly before this log has its record. The log then proves
// nothing about the earlier generations.
void Replica::withdraw_trust_if_truncated(uint64_t truncation_count) {
  if (log_.get_truncation_count() == truncation_count) return;
  trusted_generations_.erase(trusted_generations_.begin(),
                             trusted_generations_.lower_bound(get_generation_number(get_term())));
}

// Any step can choose a source, and discard the local log for it.
void Replica::run_takeover_step(const std::function<void()>& step) {
  const uint64_t truncation_count = log_.get_truncation_count();
  step();
  withdraw_trust_if_truncated(truncation_count);
}

SealAnswer Replica::make_seal_answer(uint32_t round) const {
  const LogIndex commit_index = std::max(get_commit_index(), log_.get_base_index());
  return {.channel = log_.get_channel(),
          .term = get_term(),
          .round = round,
          .boot_id = environment_.boot_id,
          .has_replica = true,
          .trusted_generations = {trusted_generations_.begin(), trusted_generations_.end()},
          .last_entry = log_.get_last_entry(),
          .committed_entry = {log_.get_entry_term(commit_index), commit_index},
          .membership = log_.get_membership(),
          // Only the recovery leader itself can adopt the entries before a damaged one.
          .has_head = log_.has_head() && (is_taking_over() || !log_.is_head_damaged()),
          .has_stream_end = log_.has_stream_end(),
          .is_synced = log_.is_state_synced()};
}

void Replica::send_seal_answers() {
  const auto may_answer = [&](uint32_t round) { return round == 0 || log_.is_state_synced(); };
  // The first answer can start a confirmation.
  for (auto* takeover = std::get_if<Takeover>(&state_); takeover != nullptr;) {
    const std::optional<uint32_t> round = takeover->find_own_round();
    if (!round || !may_answer(*round)) break;
    run_takeover_step([&] { takeover->handle_answer(environment_.self, make_seal_answer(*round)); });
  }
  if (!unanswered_seal_) return;
  const auto [peer, round] = *unanswered_seal_;
  if (!may_answer(round) || !environment_.is_up(peer)) return;
  unanswered_seal_.reset();
  environment_.send(peer, make_seal_answer(round));
}

void Replica::handle_message(NodeId peer, const Seal& message) {
  observe_term(message.term);
  if (message.term < get_term()) return environment_.send(peer, make_seal_answer(0));
  unanswered_seal_ = {peer, message.round};
  if (message.round != 0 && !log_.is_state_synced()) environment_.send(peer, make_seal_answer(message.round));
  send_seal_answers();
}

void Replica::handle_message(NodeId peer, const SealAnswer& message) {
  observe_term(message.term);
  if (message.term != get_term()) return;
  if (auto* takeover = std::get_if<Takeover>(&state_)) {
    // A restored etcd has issued the number twice. The coordinator issues a higher one.
    if (message.last_entry.term >= make_first_term(get_generation_number(get_term())))
      return become_leaderless(0us);
    run_takeover_step([&] { takeover->handle_answer(peer, message); });
  } else if (auto* leadership = std::get_if<Leadership>(&state_)) {
    Replicator& replicator = leadership->get_replicator();
    if (replicator.get_synced_index(peer) == LogIndex{}) replicator.restart_follower(peer);
  }
}

void Replica::handle_ingest_seal(NodeId ingest, Term term, std::optional<SourceTime> released_bound) {
  auto* takeover = std::get_if<Takeover>(&state_);
  if (takeover != nullptr && term == get_term())
    run_takeover_step([&] { takeover->handle_ingest_seal(ingest, released_bound); });
}

const Takeover::Adoption* Replica::find_adoption() const {
  const auto* takeover = std::get_if<Takeover>(&state_);
  return takeover == nullptr ? nullptr : takeover->find_adoption();
}

void Replica::withdraw_adoption(LogIndex unreadable_index) {
  std::get<Takeover>(state_).handle_unreadable_entry(unreadable_index);
  // The cut may remove committed entries.
  trusted_generations_ = {get_generation_number(get_term())};
}

void Replica::start_generation(std::vector<BundleIndex> shared_bundle_ends) {
  log_.append({get_term(), std::get<Takeover>(state_).make_record(std::move(shared_bundle_ends))});
  state_.emplace<Leadership>(environment_, log_, placement_);
}

}  // namespace tracksplit
