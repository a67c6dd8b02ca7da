#include "app/admin/merger_activity.h"

#include <nlohmann/json.hpp>
#include <set>

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t max_move_group_count = 100;
constexpr int64_t max_move_interval_ms = 3000;

int64_t get_age_ms(const json& move) { return move.value("age_ms", int64_t{0}); }

/// Joins moves of one cause that follow each other closely, because one failure moves thousands of tracks.
json group_moves(std::vector<json> moves) {
  std::ranges::sort(moves, {}, get_age_ms);
  struct OpenGroup {
    size_t index = 0;
    int64_t oldest_age_ms = 0;
  };
  std::map<std::pair<json, json>, OpenGroup> groups_by_cause;
  json groups = json::array();
  for (json& move : moves) {
    const int64_t age_ms = get_age_ms(move);
    const auto [found, is_new] = groups_by_cause.try_emplace({move["from"], move["reason"]});
    OpenGroup& group = found->second;
    if (is_new || age_ms - group.oldest_age_ms > max_move_interval_ms) {
      if (groups.size() == max_move_group_count) break;
      group.index = groups.size();
      groups.push_back(std::move(move));
    } else {
      json& track_count = groups[group.index]["track_count"];
      track_count = track_count.get<size_t>() + move.value("track_count", size_t{0});
    }
    group.oldest_age_ms = age_ms;
  }
  return groups;
}

}  // namespace

void add_merger_activity(json& cluster, std::vector<json> merger_statuses) {
  // Two mergers may report one channel while its leader changes.
  std::set<json> fallback_channels;
  std::set<json> lagging_channels;
  std::vector<json> moves;
  for (json& status : merger_statuses) {
    if (!status.is_object() || !status["channels"].is_object()) continue;
    json& channels = status["channels"];
    fallback_channels.insert(channels["fallback"].begin(), channels["fallback"].end());
    lagging_channels.insert(channels["lagging"].begin(), channels["lagging"].end());
    std::move(channels["moves"].begin(), channels["moves"].end(), std::back_inserter(moves));
    for (json& node : cluster["nodes"]) {
      if (node["name"] == status["name"] && node["is_connected"] == true)
        node["recovering_replica_count"] = status["gauges"]["recovering_replica_count"];
    }
  }
  cluster["fallback_channels"] = fallback_channels;
  cluster["lagging_channels"] = lagging_channels;
  cluster["recent_moves"] = group_moves(std::move(moves));
}

}  // namespace tracksplit
