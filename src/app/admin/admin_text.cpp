#include "app/admin/admin_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t shown_event_count = 10;
constexpr size_t shown_name_count = 8;
/// A larger cluster shows only the nodes that are not up, and at most this many.
constexpr size_t shown_node_count = 30;

struct Column {
  const char* heading;
  const char* key;
  /// Numbers are multiplied by it and shown with one decimal, unless it is zero.
  double scale = 0;
  /// Between the elements of an array.
  const char* separator = ",";
};

/// Control characters are replaced, so that text from a node or a stage cannot drive the terminal.
std::string format_value(const json& value, const char* separator = ",") {
  if (value.is_array()) {
    std::string text;
    for (const json& element : value) text += (text.empty() ? "" : separator) + format_value(element);
    return text.empty() ? "-" : text;
  }
  if (value.is_number_float()) return fmt::format("{:.2f}", value.get<double>());
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (!value.is_string()) return value.is_null() ? "-" : value.dump();
  auto text = value.get<std::string>();
  std::ranges::replace_if(
      text, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
  return text.empty() ? "-" : text;
}

std::string format_field(const json& object, const char* key) {
  return format_value(object.value(key, json()));
}

std::string format_export_status(const std::string& label, const json& status) {
  return fmt::format("  {:<17} {}{}{}\n", label, format_field(status, "state"),
                     status.contains("node") ? " on " + format_field(status, "node") : "",
                     status.contains("error") ? ": " + format_field(status, "error") : "");
}

std::string format_table(const json& rows, const std::vector<Column>& columns) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const Column& column : columns) {
    size_t width = 0;
    for (const std::string& line : lines) width = std::max(width, line.empty() ? 0 : line.size() + 2);
    for (std::string& line : lines) line.resize(width, ' ');
    lines.front() += column.heading;
    for (size_t index = 0; index < rows.size(); ++index) {
      const json value = rows[index].value(column.key, json());
      lines[index + 1] += column.scale != 0 && value.is_number()
                              ? fmt::format("{:.1f}", value.get<double>() * column.scale)
                              : format_value(value, column.separator);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

/// Returns a line with the first of `names`, or nothing if there is none.
std::string format_names(const std::string& heading, const json& names) {
  if (names.empty()) return "";
  const size_t count = std::min(names.size(), shown_name_count);
  return fmt::format("  ! {}: {}{}\n", heading,
                     format_value(json(names.begin(), names.begin() + static_cast<ptrdiff_t>(count))),
                     count < names.size() ? fmt::format(" and {} more", names.size() - count) : "");
}

std::string format_next_page(const json& body) {
  return body.value("has_more", false)
             ? fmt::format("\nMore with --cursor {}\n", format_field(body, "next_cursor"))
             : "";
}

std::string format_problems(const json& channels_by_problem) {
  std::string text;
  for (const auto& [problem, names] : channels_by_problem.items())
    text += format_names(problem == "fallback" ? "in fallback" : problem, names);
  return text;
}

std::string get_node_state(const json& node) {
  if (node.at("is_drained") == true && node.at("state") != "lost") return "drained";
  return node.value("is_avoided", false) && node.at("state") == "up" ? "avoided" : node.at("state");
}

std::string format_node_groups(const json& nodes) {
  std::map<std::pair<std::string, std::string>, json> groups;
  for (const json& node : nodes) {
    const json empty_group{{"role", node.at("role")}, {"zone", node.at("zone")}};
    json& group = groups.try_emplace({node.at("role"), node.at("zone")}, empty_group).first->second;
    const std::string state = get_node_state(node);
    group[state] = group.value(state, 0) + 1;
    if (node.at("is_connected") != true) continue;
    for (const char* key : {"item_count", "recovering_replica_count"}) {
      if (node.contains(key)) group[key] = group.value(key, uint64_t{0}) + node.at(key).get<uint64_t>();
    }
    group["pressure"] = std::max(group.value("pressure", 0.0), node.at("pressure").get<double>());
  }
  json rows = json::array();
  for (const auto& [key, group] : groups) rows.push_back(group);
  return format_table(rows, {{"ROLE", "role"},
                             {"ZONE", "zone"},
                             {"UP", "up"},
                             {"AVOIDED", "avoided"},
                             {"DRAINING", "draining"},
                             {"DOWN", "down"},
                             {"ITEMS", "item_count"},
                             {"RECOVERING", "recovering_replica_count"},
                             {"MAX LOAD %", "pressure", 100}});
}

std::string format_node_summary(const json& cluster) {
  const json& nodes = cluster.at("nodes");
  if (nodes.size() <= shown_node_count) return format_nodes(cluster);
  json shown_nodes = json::array();
  for (const json& node : nodes) {
    if (get_node_state(node) != "up" && shown_nodes.size() < shown_node_count) shown_nodes.push_back(node);
  }
  return fmt::format("{}{}'tracksplit node list' shows all {} nodes.\n", format_node_groups(nodes),
                     shown_nodes.empty() ? "" : '\n' + format_nodes({{"nodes", shown_nodes}}), nodes.size());
}

std::string format_late_hops(const json& owner) {
  const json hops = owner.value(json::json_pointer("/delays/late_hops"), json::array());
  if (hops.empty()) return "";
  return '\n' + format_table(hops, {{"AGE S", "age_ms", 1e-3},
                                    {"LATE", "location"},
                                    {"BY UP TO MS", "max_lateness_ms"},
                                    {"FOR S", "duration_ms", 1e-3},
                                    {"CHANNEL", "channel"}});
}

}  // namespace

std::string format_nodes(const json& body) {
  json nodes = body.at("nodes");
  for (json& node : nodes) node["state"] = get_node_state(node);
  std::sort(nodes.begin(), nodes.end(), [](const json& first, const json& second) {
    return std::tie(first.at("role"), first.at("name")) < std::tie(second.at("role"), second.at("name"));
  });
  return format_table(nodes, {{"NODE", "name"},
                              {"ROLE", "role"},
                              {"STATE", "state"},
                              {"ZONE", "zone"},
                              {"ITEMS", "item_count"},
                              {"REPLICAS", "replica_count"},
                              {"RECOVERING", "recovering_replica_count"},
                              {"LOAD %", "pressure", 100},
                              {"PEER ADDRESS", "peer_address"},
                              {"CLIENT ADDRESS", "client_address"}});
}

std::string format_cluster(const json& cluster) {
  const json& gauges = cluster.at("gauges");
  json pools = json::array();
  for (const char* name : {"video", "audio"}) pools.emplace_back(cluster.at("pools").at(name))["name"] = name;
  const json& events = cluster.at("events");
  const json recent_events(events.end() - static_cast<ptrdiff_t>(std::min(events.size(), shown_event_count)),
                           events.end());
  return fmt::format(
      "Channels: {} live, {} starting, {} in fallback, {} under-replicated, {} moving\n{}\n{}\n{}\n{}\n{}",
      format_field(gauges, "live_channel_count"), format_field(gauges, "starting_channel_count"),
      cluster.at("fallback_channels").size(), format_field(gauges, "under_replicated_channel_count"),
      format_field(gauges, "moving_channel_count"),
      format_problems(cluster.at("channels_by_problem")) +
          format_names("late", cluster.value(json::json_pointer("/delays/late_channels"), json::array())),
      format_table(cluster.at("coordinators"),
                   {{"COORDINATOR", "name"}, {"STATE", "state"}, {"ADDRESS", "address"}}),
      format_table(pools, {{"POOL", "name"},
                           {"NODES", "node_count"},
                           {"RESERVED CORES", "reserved_cores"},
                           {"USABLE CORES", "usable_cores"},
                           {"TRACKS", "reserved_track_count"},
                           {"MAX TRACKS", "usable_track_count"}}),
      format_node_summary(cluster) + format_late_hops(cluster),
      format_table(recent_events, {{"AGE S", "age_ms", 1e-3}, {"EVENT", "text"}}));
}

std::string format_channels(const json& body) {
  std::string text = format_table(body.at("channels"), {{"CHANNEL", "name"},
                                                        {"INCARNATION", "incarnation"},
                                                        {"STATE", "state"},
                                                        {"LANGUAGES", "languages"},
                                                        {"LEADER", "leader"},
                                                        {"REPLICAS", "replicas"},
                                                        {"RETIRING", "retiring"},
                                                        {"CONDITION", "condition"},
                                                        {"VIEWERS", "viewer_count"}});
  for (const auto& [label, key] : {std::pair("Stopped channels", "stopped_channels"),
                                   {"Revoked tokens and keys", "revoked_ids"},
                                   {"Channels with lasting settings", "created_channels"}}) {
    if (!body.value(key, json()).empty()) text += fmt::format("\n{}: {}\n", label, format_field(body, key));
  }
  return text + format_next_page(body);
}

std::string format_shows(const json& body) {
  return format_table(body.at("shows"), {{"SHOW", "name"},
                                         {"STATE", "state"},
                                         {"PIPELINE", "pipeline"},
                                         {"LANGUAGES", "languages"},
                                         {"DELAY_MS", "playout_delay_ms"},
                                         {"PRIORITY", "priority"},
                                         {"BLUR", "blur"}}) +
         format_next_page(body);
}

std::string format_recordings(const json& body) {
  return format_table(body.at("recordings"), {{"RECORDING", "id"},
                                              {"STATE", "state"},
                                              {"STARTED", "started_at"},
                                              {"SECONDS", "duration_s", 1},
                                              {"MB", "size_bytes", 1e-6},
                                              {"GAPS", "gap_count"},
                                              {"DESTINATION", "destination"}}) +
         format_next_page(body);
}

std::string format_recording_detail(const json& recording) {
  std::string text =
      fmt::format("Recording {} is {}.\n", format_field(recording, "id"),
                  recording.at("state") == "recording" ? "being written" : format_field(recording, "state"));
  for (const char* key : {"started_at", "duration_s", "size_bytes", "gap_count", "missing_s", "is_stopped",
                          "destination", "directory", "playback_path"})
    text += fmt::format("  {:<18}{}\n", key, format_field(recording, key));
  if (recording.contains("status")) text += format_export_status("status", recording["status"]);
  return text;
}

std::string format_pipelines(const json& body) {
  return format_table(body.at("pipelines"), {{"PIPELINE", "name"},
                                             {"FORMAT", "format"},
                                             {"LANGUAGES", "languages"},
                                             {"DEFAULT", "is_default"},
                                             {"STORED", "is_stored"}});
}

std::string format_pipeline_detail(const json& pipeline) {
  return format_pipelines({{"pipelines", json::array({pipeline})}}) + '\n' +
         format_table(pipeline.at("stages"), {{"STAGE", "name"},
                                              {"KIND", "kind"},
                                              {"SOURCE", "source"},
                                              {"INPUT", "input"},
                                              {"PER_LANGUAGE", "per_language"},
                                              {"CPU_US", "cpu_us"},
                                              {"PER_MEGAPIXEL_US", "cpu_per_megapixel_us"},
                                              {"MAX_LATENCY_MS", "max_latency_ms"}});
}

std::string format_show_detail(const json& show) {
  constexpr size_t max_line_size = 200;
  std::string text = fmt::format("Show {} is {}.\n", format_field(show, "name"), format_field(show, "state"));
  const auto add_line = [&](const std::string& label, const json& value) {
    if (value.empty()) return;
    const std::string line = format_value(value.is_object() ? json(value.dump(-1, ' ', true)) : value);
    text += fmt::format(
        "  {:<18}{}\n", label,
        value.is_object() && line.size() > max_line_size ? line.substr(0, max_line_size) + "..." : line);
  };
  for (const char* key : {"pipeline", "languages", "playout_delay_ms", "priority", "blur", "glossary",
                          "parameters", "recording", "outputs"})
    add_line(key, show.value(key, json()));
  if (show.value("dvr_window_s", 0) != 0) add_line("dvr_window_s", show["dvr_window_s"]);
  const json exports = show.value("exports", json::object());
  if (exports.contains("recording")) text += format_export_status("recorder", exports["recording"]);
  const json outputs = exports.value("outputs", json::object());
  for (const auto& [name, status] : outputs.items()) text += format_export_status("output " + name, status);
  for (const char* side : {"ingest", "playback"}) {
    for (const auto& [key, url] : show.at(side).items()) add_line(fmt::format("{} {}", side, key), url);
  }
  if (!show.at("pending").empty())
    text += fmt::format("  ! the running broadcast differs in: {}\n", format_field(show, "pending"));
  return text;
}

std::string format_channel_detail(const json& channel) {
  std::string text = fmt::format("Channel {} (incarnation {}) is {}.\n", format_field(channel, "name"),
                                 format_field(channel, "incarnation"), format_field(channel, "state"));
  if (channel.at("condition") != channel.at("state"))
    text += fmt::format("  Condition: {}\n", format_field(channel, "condition"));
  for (const json& finding : channel.at("diagnosis")) text += fmt::format("  ! {}\n", format_value(finding));
  if (channel.at("diagnosis").empty()) text += "  No problem found.\n";
  if (channel.at("state") == "live") {
    text += '\n' + format_table(json::array({channel}), {{"VIEWERS", "viewer_count"},
                                                         {"DELAY MS", "delay_ms"},
                                                         {"VIDEO KBPS", "video_kbps"},
                                                         {"AUDIO KBPS", "audio_kbps"},
                                                         {"PICTURE", "picture_size"},
                                                         {"PUBLISHER", "publisher_address"},
                                                         {"INGEST", "ingest"}});
  }
  if (channel.contains("frozen_ratio") || channel.value("hls_viewer_count", 0) > 0) {
    text += '\n' + format_table(json::array({channel}), {{"HLS VIEWERS", "hls_viewer_count"},
                                                         {"STARTUP MS", "startup_ms"},
                                                         {"PLAYER DELAY MS", "player_delay_ms"},
                                                         {"FREEZES PER HOUR", "freezes_per_hour"},
                                                         {"FROZEN %", "frozen_ratio", 100}});
  }
  const auto append_table = [&](const char* key, const std::vector<Column>& columns) {
    if (const json rows = channel.value(key, json()); !rows.empty())
      text += '\n' + format_table(rows, columns);
  };
  append_table("tracks", {{"TRACK", "name"},
                          {"PROCESSOR", "processor"},
                          {.heading = "EPOCH", .key = "epoch", .separator = "."},
                          {"WATERMARK S", "watermark_us", 1e-6},
                          {"LAG MS", "lag_us", 1e-3},
                          {"PENDING", "pending_count"},
                          {"IN FALLBACK", "is_in_fallback"},
                          {"FALLBACK UNITS", "fallback_count"}});
  append_table("members",
               {{"REPLICA", "name"}, {"STATE", "state"}, {"TERM", "term"}, {"COMMIT INDEX", "commit_index"}});
  append_table("recent_moves", {{"AGE S", "age_ms", 1e-3},
                                {"MOVED TRACK", "track"},
                                {"FROM", "from"},
                                {"TO", "to"},
                                {"REASON", "reason"}});
  append_table("late_frames", {{"AGE S", "age_ms", 1e-3},
                               {"LATE FRAMES", "count"},
                               {"BY UP TO MS", "max_lateness_ms"},
                               {"HOP", "hop"},
                               {"NODE", "node"}});
  return text + format_late_hops(channel);
}

}  // namespace tracksplit
