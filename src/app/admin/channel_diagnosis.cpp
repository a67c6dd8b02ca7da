#include "app/admin/channel_diagnosis.h"

#include <fmt/format.h>

#include "base/core/channel_config.h"

namespace tracksplit {
namespace {

using nlohmann::json;

std::string get_text(const json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

std::string explain_fallback(const json& track, const char* pool_name, const json& pool) {
  const std::string reason = get_text(track, "last_fallback_reason");
  const double reserved_cores = pool.value("reserved_cores", 0.0);
  const double usable_cores = pool.value("usable_cores", 0.0);
  const std::string pool_state = fmt::format("now node_count={} reserved_cores={:.2f} usable_cores={:.2f}",
                                             pool.value("node_count", 0), reserved_cores, usable_cores);
  std::string text = "its results missed their deadline";
  if (reason == "stage_error") {
    text = "its stage failed";
  } else if (reason == "no_processor" || reason.empty()) {
    // There is no reason until a unit has fallen back, as in a channel that cannot start.
    text = fmt::format("no {} processor could take it ({})", pool_name, pool_state);
  } else if (reserved_cores > usable_cores) {
    text += fmt::format(", and the {} pool lacks capacity ({})", pool_name, pool_state);
  }
  const std::string lease_end = get_text(track, "last_lease_end");
  return lease_end.empty() ? text : fmt::format("{}; its last lease ended with: {}", text, lease_end);
}

}  // namespace

void add_replica_status(json& channel, const std::string& name, const json& merger_status) {
  json& member = channel["members"].emplace_back(
      json{{"name", name}, {"state", merger_status.is_object() ? "missing" : "unreachable"}});
  if (!merger_status.is_object()) return;
  const json gauges = merger_status.value("gauges", json::object());
  if (gauges.value("is_store_congested", 0) != 0) {
    member["disk_problem"] = "is full or too slow, and takes no entries";
  } else if (gauges.value("is_store_low_on_space", 0) != 0) {
    member["disk_problem"] = "is nearly full, which shortens the retention";
  }
  for (const json& replica : merger_status.value("channels", json::array())) {
    if (replica.value("incarnation", json()) != channel["incarnation"]) continue;
    for (const char* key : {"state", "term", "commit_index", "last_index"})
      member[key] = replica.value(key, json());
    if (!replica.contains("tracks") || member["term"] < channel.value("term", json(0))) continue;
    for (const char* key : {"term", "tracks", "recent_moves", "late_frames", "has_publisher"})
      channel[key] = replica.value(key, json());
    channel["leader"] = name;
  }
}

std::vector<std::string> list_encoder_problems(const std::vector<json>& ingest_statuses) {
  std::vector<std::string> findings;
  for (const json& status : ingest_statuses) {
    const std::string problem = get_text(status, "encoder_problem");
    if (!problem.empty())
      findings.push_back(fmt::format("an encoder on {} {}", get_text(status, "name"), problem));
  }
  return findings;
}

std::vector<std::string> diagnose_channel(const json& channel, const json& pools,
                                          const std::vector<std::string>& encoder_problems) {
  auto findings = channel.value("diagnosis", std::vector<std::string>());
  if (get_text(channel, "state") == "ended") {
    findings.insert(findings.end(), encoder_problems.begin(), encoder_problems.end());
    return findings;
  }
  std::vector<std::string> fallback_findings;
  std::vector<std::string> past_findings;
  const json tracks = channel.value("tracks", json::array());
  for (size_t index = 0; index < tracks.size(); ++index) {
    const json& track = tracks[index];
    const char* pool_name =
        index == 0 || get_text(track, "name").find(lane_separator) != std::string::npos ? "video" : "audio";
    const std::string cause = explain_fallback(track, pool_name, pools.value(pool_name, json::object()));
    const auto fallback_count = track.value("fallback_count", uint64_t{0});
    if (track.value("is_in_fallback", false)) {
      fallback_findings.push_back(fmt::format("track {} is in fallback: {}", get_text(track, "name"), cause));
    } else if (fallback_count != 0) {
      past_findings.push_back(fmt::format("track {} is processed now, but {} units fell back: {}",
                                          get_text(track, "name"), fallback_count, cause));
    }
  }
  const json problems = channel.value("problems", json::array());
  if (const auto fallback = std::find(problems.begin(), problems.end(), "fallback");
      fallback != problems.end() && !fallback_findings.empty())
    findings.erase(findings.begin() + (fallback - problems.begin()));
  if (get_text(channel, "condition") == "unknown")
    findings.emplace_back("the new active coordinator has no report of its output yet");
  if (get_text(channel, "condition") == "starting") findings.emplace_back("it has had no output yet");
  if (!channel.contains("tracks")) findings.emplace_back("no merger leads the channel");
  findings.insert(findings.end(), fallback_findings.begin(), fallback_findings.end());
  findings.insert(findings.end(), encoder_problems.begin(), encoder_problems.end());
  for (const json& hop : channel.value(json::json_pointer("/delays/late_hops"), json::array())) {
    if (hop.at("is_lasting") != true) continue;
    findings.push_back(fmt::format("frames are up to {} ms late {}", hop.at("max_lateness_ms").dump(),
                                   get_text(hop, "location")));
  }
  for (const json& member : channel.value("members", json::array())) {
    const std::string state = get_text(member, "state");
    if (state != "leader" && state != "follower") {
      findings.push_back(fmt::format("the replica on {} is {}", get_text(member, "name"), state));
    }
    if (const std::string problem = get_text(member, "disk_problem"); !problem.empty())
      findings.push_back(fmt::format("the disk of {} {}", get_text(member, "name"), problem));
  }
  if (get_text(channel, "state") == "live" && get_text(channel, "condition") != "no_input" &&
      channel.value("has_publisher", json()) == false) {
    findings.emplace_back("no publisher is connected");
  }
  findings.insert(findings.end(), past_findings.begin(), past_findings.end());
  return findings;
}

}  // namespace tracksplit
