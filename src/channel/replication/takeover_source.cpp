// Which log a takeover adopts.

#include "channel/replication/takeover.h"

namespace tracksplit {

NodeId Takeover::find_most_current_node(bool is_source) const {
  const auto get_rank = [&](NodeId node) {
    const SealAnswer& answer = answers_.at(node);
    return std::tuple(answer.last_entry, !answer.membership.voters.empty(), node == environment_.self);
  };
  NodeId best_node = NodeId::none;
  for (const auto& [node, answer] : answers_) {
    if (is_source && (!answer.has_head || excluded_generations_.contains(get_log_generation(answer))))
      continue;
    if (best_node == NodeId::none || get_rank(node) > get_rank(best_node)) best_node = node;
  }
  return best_node;
}

EntryId Takeover::find_earlier_commit(uint32_t generation_number) const {
  EntryId entry;
  for (const auto& [node, answer] : answers_) {
    if (answer.has_head && get_log_generation(answer) < generation_number)
      entry = std::max(entry, answer.committed_entry);
  }
  return entry;
}

bool Takeover::may_be_uncommitted(const GenerationEntry& generation) const {
  return !generation.is_established && std::ranges::none_of(answers_, [&](const auto& item) {
    return item.second.committed_entry.term >= generation.term;
  });
}

// Only a leader acknowledges units, and only once its commit index has passed the generation's record.
bool Takeover::is_proven_uncommitted(const GenerationEntry& generation) const {
  if (generation.voters.empty() || !may_be_uncommitted(generation)) return false;
  // The restart rule restores a log, but not its commit index.
  std::map<NodeId, Term> last_terms;
  for (const auto& [node, boot_id] : generation.voters) {
    const auto answer = answers_.find(node);
    if (answer != answers_.end() && answer->second.boot_id == boot_id &&
        std::ranges::count(answer->second.trusted_generations, get_generation_number(generation.term)) != 0)
      last_terms[node] = answer->second.last_entry.term;
  }
  if (last_terms.size() == generation.voters.size()) return true;
  // An absent voter may have led, but it has committed nothing unless a quorum has an entry of its term.
  const Term first_absent_term =
      last_terms.contains(generation.get_recovery_leader()) ? generation.term + 1 : generation.term;
  const auto may_have_entry = [&](NodeId node) {
    return !last_terms.contains(node) || last_terms.at(node) >= first_absent_term;
  };
  // A voter is a quorum by itself once the other of two is lost.
  const Membership membership = make_membership(generation);
  return !is_quorum(membership, may_have_entry) && !environment_.is_quorum(membership, may_have_entry);
}

void Takeover::record_comparison(NodeId source, EntryId entry, EntryId match, Term next_term) {
  missing_entries_[{get_log_generation(answers_.at(source)), entry}] =
      match == entry ? std::nullopt : std::optional(next_term);
}

bool Takeover::exclude_uncommitted_logs() {
  excluded_generations_.clear();
  for (NodeId source = choose_source(); source != NodeId::none; source = choose_source()) {
    const uint32_t number = get_log_generation(answers_.at(source));
    const auto generation =
        std::ranges::find(placement_.generations, number,
                          [](const GenerationEntry& item) { return get_generation_number(item.term); });
    if (generation == placement_.generations.end() || !may_be_uncommitted(*generation)) break;
    if (is_any_answer_expected()) return false;
    const EntryId entry = find_earlier_commit(number);
    if (entry <= answers_.at(source).committed_entry || !is_proven_uncommitted(*generation)) break;

    if (source == environment_.self) {
      const EntryId match = log_.find_possible_match(entry);
      const bool has_next = match.index >= log_.get_base_index() && match.index < log_.get_last_index();
      record_comparison(source, entry, match, has_next ? log_.get_entry_term(match.index + 1) : Term{});
    } else if (!missing_entries_.contains({number, entry})) {
      start_comparison(source, entry);
      return false;
    }
    const std::optional<Term> next_term = missing_entries_.at({number, entry});
    // The log can also have the entries of generations between that of `entry` and its own.
    const auto may_lose_units = [&](const GenerationEntry& earlier) {
      return earlier.term > entry.term &&
             get_generation_number(earlier.term) >= get_generation_number(*next_term) &&
             !is_proven_uncommitted(earlier);
    };
    if (!next_term || std::any_of(placement_.generations.begin(), generation, may_lose_units)) break;
    // The exclusion is a cut. If the ingest does not permit one, the most current log may need none.
    if (!is_ingest_sealed_ && !has_all_answers())
      return generation_.ingest == NodeId::none ||
             has_elapsed(start_time_, environment_.timing.links.get_operation_timeout());
    excluded_generations_.insert(number);
  }
  return true;
}

}  // namespace tracksplit
