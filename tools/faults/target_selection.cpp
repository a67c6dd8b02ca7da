#include "faults/target_selection.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tracksplit {
namespace {

/// Returns the name of the holder according to the leader with the highest term, or an empty string.
std::string find_holder(const HolderSelector& selector, std::vector<NodeInfo> nodes,
                        const StatusSource& get_statuses) {
  std::erase_if(nodes, [](const NodeInfo& node) {
    return node.role != Role::merger || node.state == ProcessState::stopped ||
           node.state == ProcessState::paused;
  });
  const std::vector<nlohmann::json> statuses = get_statuses(nodes, selector.channel);
  std::string holder;
  std::pair<uint64_t, uint64_t> newest_version;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!statuses[index].contains("channels")) continue;
    for (const nlohmann::json& channel : statuses[index]["channels"]) {
      const std::pair<uint64_t, uint64_t> version(channel.at("incarnation"), channel.at("term"));
      if (channel.at("name") != selector.channel || channel.at("state") != "leader" ||
          version < newest_version)
        continue;
      newest_version = version;
      holder = selector.track.empty() ? nodes[index].name : "";
      for (const nlohmann::json& track : channel.value("tracks", nlohmann::json::array())) {
        if (track.at("name") == selector.track && track.at("processor").is_string())
          holder = track["processor"];
      }
    }
  }
  return holder;
}

}  // namespace

bool is_candidate(const FaultSpec& spec, const NodeInfo& node) {
  return node.state == ProcessState::running && spec.role.value_or(node.role) == node.role &&
         spec.zone_index.value_or(node.zone_index) == node.zone_index;
}

std::vector<NodeInfo> select_targets(const FaultSpec& spec, const std::vector<NodeInfo>& nodes,
                                     const StatusSource& get_statuses, std::mt19937_64& random) {
  std::vector<NodeInfo> candidates = nodes;
  std::erase_if(candidates, [&](const NodeInfo& node) { return !is_candidate(spec, node); });
  if (spec.holder_of) {
    const std::string holder = find_holder(*spec.holder_of, nodes, get_statuses);
    std::erase_if(candidates, [&](const NodeInfo& node) { return node.name != holder; });
    return candidates;
  }
  if (spec.selector == FaultSelector::all || (!spec.role && spec.zone_index)) return candidates;

  // The shuffle also breaks ties among equally busy nodes.
  std::ranges::shuffle(candidates, random);
  if (spec.selector != FaultSelector::random) {
    const std::vector<nlohmann::json> statuses = get_statuses(candidates, "");
    std::map<std::string, int64_t> scores;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const nlohmann::json& status = statuses[index];
      scores[candidates[index].name] = !status.is_object() ? -1
                                       : spec.selector == FaultSelector::leader
                                           ? int64_t{status.value("is_leader", false)}
                                           : status.value("item_count", int64_t{0});
    }
    std::ranges::stable_sort(candidates, std::greater(),
                             [&](const NodeInfo& node) { return scores[node.name]; });
    if (spec.selector == FaultSelector::leader && !candidates.empty() && scores[candidates.front().name] != 1)
      return {};
  }
  candidates.resize(std::min<size_t>(candidates.size(), spec.count));
  return candidates;
}

}  // namespace tracksplit
