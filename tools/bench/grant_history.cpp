#include "bench/grant_history.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit::bench {

std::optional<std::string> GrantHistory::add_entry(LogIndex index, const LogEntry& entry) {
  TermHistory& term = terms_[entry.term];
  if (index < term.end_index) return std::nullopt;
  if (index > term.end_index) {
    term = {.first_index = index,
            .has_term_start = std::holds_alternative<TermStartRecord>(entry.record) ||
                              std::holds_alternative<GenerationRecord>(entry.record)};
  }
  term.end_index = index + 1;

  if (const auto* candidate = std::get_if<CandidateRecord>(&entry.record)) {
    candidates_.emplace(candidate->track, candidate->epoch);
  }
  const auto* grant = std::get_if<GrantRecord>(&entry.record);
  const auto* decision = std::get_if<DecisionRecord>(&entry.record);
  if (grant == nullptr && decision == nullptr) return std::nullopt;
  const TrackIndex track = grant != nullptr ? grant->track : decision->track;
  const Epoch epoch = grant != nullptr ? grant->epoch : decision->epoch;
  const std::vector<Grant> previous = list_grants({entry.term, index}, track);
  const Grant oldest = previous.empty() ? Grant{} : std::ranges::min(previous, {}, &Grant::epoch);
  auto& changes = term.changes[track];
  bool is_correct = false;
  if (grant != nullptr) {
    is_correct = (epoch.term == entry.term || candidates_.contains({track, epoch})) && epoch > oldest.epoch;
    changes[index] = {epoch, true};
  } else if (decision->fallback_reason != FallbackReason::none) {
    is_correct = epoch == Epoch{};
    if (changes.empty() || oldest.is_valid) changes[index] = {oldest.epoch, false};
  } else {
    is_correct = std::ranges::any_of(
        previous, [&](const Grant& other) { return other.is_valid && other.epoch == epoch; });
    if (is_correct && changes.empty()) changes[term.first_index] = {epoch, true};
    is_correct |= previous.empty();
  }
  if (decision != nullptr && !previous.empty()) ++checked_decision_count_;
  if (is_correct) return std::nullopt;
  return fmt::format("{} at index={} term={} has track={} epoch={}.{}, but granted_epoch={}.{} is_valid={}",
                     grant != nullptr ? "grant" : "decision", index, entry.term, track, epoch.term,
                     epoch.counter, oldest.epoch.term, oldest.epoch.counter, oldest.is_valid);
}

std::vector<GrantHistory::Grant> GrantHistory::list_grants(EntryId entry, TrackIndex track) const {
  const TermHistory& term = terms_.at(entry.term);
  if (const auto changes = term.changes.find(track); changes != term.changes.end()) {
    const auto next = changes->second.upper_bound(entry.index);
    if (next != changes->second.begin()) return {std::prev(next)->second};
  }
  if (!term.has_term_start) return {};
  const LogIndex previous_index = term.first_index - 1;
  if (previous_index == LogIndex{}) return {Grant{}};
  std::vector<Grant> grants;
  for (const auto& [earlier_term, earlier] : terms_) {
    if (earlier_term >= entry.term) break;
    if (previous_index < earlier.first_index && !earlier.has_term_start) return {};
    if (previous_index < earlier.first_index || previous_index >= earlier.end_index) continue;
    const std::vector<Grant> inherited = list_grants({earlier_term, previous_index}, track);
    if (inherited.empty()) return {};
    grants.insert(grants.end(), inherited.begin(), inherited.end());
  }
  return grants;
}

}  // namespace tracksplit::bench
