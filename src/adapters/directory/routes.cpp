#include "adapters/directory/routes.h"

#include "base/core/checksum.h"
#include "base/core/hash.h"

namespace tracksplit {

uint64_t hash_text(std::string_view text) {
  return combine_keys(compute_checksum({reinterpret_cast<const uint8_t*>(text.data()), text.size()}),
                      text.size());
}

MergerRanking::MergerRanking(const std::map<NodeId, NodeEntry>& nodes) {
  for (const auto& [id, node] : nodes) {
    if (node.role == Role::merger && node.state != NodeState::lost) mergers_[node.zone].push_back(id);
  }
}

std::vector<NodeId> MergerRanking::rank_mergers(uint64_t key, size_t count) const {
  using Score = std::pair<uint64_t, NodeId>;
  const uint64_t seed = combine_keys(key, 0);
  const auto compute_score = [&](NodeId id) { return Score{combine_keys(seed, to_integer(id)), id}; };
  std::vector<NodeId> ranking;
  const auto append_best = [&](std::vector<Score>& scores, size_t limit) {
    const auto end = scores.begin() + static_cast<ptrdiff_t>(std::min(scores.size(), limit - ranking.size()));
    std::ranges::partial_sort(scores, end, std::greater());
    for (auto score = scores.begin(); score != end; ++score) ranking.push_back(score->second);
  };
  std::vector<Score> scores;
  for (const auto& [zone, ids] : mergers_) {
    Score& best = scores.emplace_back(compute_score(ids.front()));
    for (const NodeId id : ids) best = std::max(best, compute_score(id));
  }
  append_best(scores, std::min(count, route_holder_count));
  if (ranking.size() == count) return ranking;
  scores.clear();
  for (const auto& [zone, ids] : mergers_) {
    for (const NodeId id : ids) {
      if (std::ranges::count(ranking, id) == 0) scores.push_back(compute_score(id));
    }
  }
  append_best(scores, count);
  return ranking;
}

const std::vector<NodeId>& RouteTable::get_holders(size_t bucket) const {
  std::vector<NodeId>& holders = holders_.at(bucket);
  if (holders.empty()) holders = ranking_.rank_mergers(bucket);
  return holders;
}

}  // namespace tracksplit
