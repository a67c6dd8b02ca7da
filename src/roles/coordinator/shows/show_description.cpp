#include "roles/coordinator/shows/show_description.h"

#include "base/core/channel_settings.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 4> state_names{"idle", "starting", "live", "stopped"};
/// A page ends early after it has decoded this much, so that no filter stalls the event loop.
constexpr size_t max_decoded_size = size_t{256} << 10;

const ChannelEntry* find_broadcast(const ClusterState& state, const std::string& name) {
  const ChannelEntry* channel = state.get_view().find_channel_by_name(name);
  return channel != nullptr && channel->is_broadcast_running() ? channel : nullptr;
}

std::string_view get_show_state(const ClusterState& state, const std::string& name) {
  if (state.get_view().get_blocks().contains({BlockKind::channel, name})) return "stopped";
  const ChannelEntry* channel = find_broadcast(state, name);
  return channel == nullptr ? "idle" : channel->timeline_limit ? "live" : "starting";
}

/// Returns the fields that the running broadcast does not have as the show sets them.
json list_pending_fields(const ClusterState& state, const Show& show, const ChannelConfig& config) {
  const ChannelSettings running = get_effective_settings(config);
  json fields = json::array();
  if (show.settings.pipeline != running.pipeline) fields.push_back("pipeline");
  if (!show.settings.languages.empty() &&
      !std::ranges::is_permutation(show.settings.languages, running.languages))
    fields.push_back("languages");
  if (show.settings.playout_delay != running.playout_delay) fields.push_back("playout_delay_ms");
  if ((show.exports.recording ? show.exports.recording->destination : "") != config.recording_store)
    fields.push_back("recording");
  if (config.show_version != show.version && !list_stage_changes(state, show, config).empty())
    fields.push_back("parameters");
  return fields;
}

/// Rendezvous hashing spreads the shows over the nodes, and keeps a show's URLs while its node runs.
const NodeEntry* choose_node(const ClusterState& state, Role role, const std::string& name) {
  const NodeEntry* chosen = nullptr;
  std::tuple<bool, bool, size_t> best_rank;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != role) continue;
    const std::tuple rank(node.state == NodeState::up, !node.base_urls.empty(),
                          std::hash<std::string>()(name + ' ' + node.name));
    if (chosen != nullptr && rank <= best_rank) continue;
    chosen = &node;
    best_rank = rank;
  }
  return chosen;
}

json describe_endpoints(const ClusterState& state, Role role, const std::string& name) {
  const ClusterPolicy& policy = state.get_policy();
  std::vector<std::string> base_urls = role == Role::ingest ? policy.ingest_urls : policy.playback_urls;
  json endpoints = json::object();
  if (const NodeEntry* node = choose_node(state, role, name)) {
    endpoints["address"] = node->client_address;
    if (base_urls.empty()) base_urls = node->base_urls;
  }
  for (const std::string& base_url : base_urls) {
    const std::string scheme = base_url.substr(0, base_url.find(':'));
    if (scheme == "srt") {
      endpoints[scheme] = fmt::format("{}?streamid={}", base_url, name);
    } else if (scheme.starts_with("rtmp")) {
      endpoints[scheme] = fmt::format("{}/live/{}", base_url, name);
    } else {
      const bool is_ingest = role == Role::ingest;
      endpoints[is_ingest ? "whip" : "hls"] =
          fmt::format("{}/live/{}/{}", base_url, name, is_ingest ? "whip" : "index.m3u8");
      endpoints["page"] = fmt::format("{}/?channel={}", base_url, name);
    }
  }
  return endpoints;
}

json summarize_show(const ClusterState& state, const std::string& name, const Show& show) {
  json document = format_show(show);
  hide_stream_keys(document);
  document["name"] = name;
  document["version"] = show.version;
  document["state"] = get_show_state(state, name);
  if (const ChannelEntry* channel = find_broadcast(state, name))
    document["incarnation"] = to_integer(channel->id);
  return document;
}

}  // namespace

json describe_show(const ClusterState& state, const std::string& name, const Show& show) {
  json document = summarize_show(state, name, show);
  const ChannelEntry* channel = find_broadcast(state, name);
  document["pending"] = channel != nullptr && channel->config
                            ? list_pending_fields(state, show, *channel->config)
                            : json::array();
  document["ingest"] = describe_endpoints(state, Role::ingest, name);
  document["playback"] = describe_endpoints(state, Role::edge, name);
  if (json& playback = document["playback"]; show.exports.dvr_window > 0s && playback.contains("hls")) {
    const std::string url = playback["hls"];
    playback["dvr"] = url.substr(0, url.rfind('/')) + "/dvr.m3u8";
  }
  return document;
}

std::string find_thumbnail_url(const ClusterState& state, const ChannelEntry& channel) {
  if (channel.state != ChannelState::live || !channel.config ||
      channel.config->request.format != MediaFormat::h264_aac ||
      !channel.config->request.rates.video.is_present())
    return "";
  std::vector<std::string> base_urls = state.get_policy().playback_urls;
  if (base_urls.empty()) {
    const NodeEntry* edge =
        channel.entry_edges.empty() ? nullptr : state.get_view().find_node(channel.entry_edges.front());
    if (edge == nullptr || edge->state != NodeState::up || edge->base_urls.empty())
      edge = choose_node(state, Role::edge, channel.name);
    if (edge != nullptr) base_urls = edge->base_urls;
  }
  return base_urls.empty() ? "" : fmt::format("{}/live/{}/thumbnail.jpg", base_urls.back(), channel.name);
}

json list_shows(const ClusterState& state, const ListQuery& query) {
  require_condition(query.state.empty() || std::ranges::count(state_names, query.state) != 0,
                    "state={:?} is not one of {}", query.state, fmt::join(state_names, ", "));
  const IntentStore::Records& records = state.get_intents().get_records();
  const std::string key_prefix = make_show_key(query.prefix);
  const auto has_prefix = [&](auto item) {
    return item != records.end() && item->first.starts_with(key_prefix);
  };
  auto item = query.cursor < query.prefix ? records.lower_bound(key_prefix)
                                          : records.upper_bound(make_show_key(query.cursor));
  json shows = json::array();
  std::string name = query.cursor;
  for (size_t size = 0; has_prefix(item); ++item) {
    const IntentRecord& record = item->second;
    if (!record.value) continue;
    if (shows.size() >= query.max_count || size >= max_decoded_size) break;
    name = record.key.substr(show_key_prefix.size());
    if (!query.state.empty() && get_show_state(state, name) != query.state) continue;
    size += record.value->size();
    const Show show = decode_show(record);
    if (!query.pipeline.empty() && show.settings.pipeline != query.pipeline) continue;
    json& summary = shows.emplace_back(summarize_show(state, name, show));
    summary.erase("glossary");
    summary.erase("parameters");
  }
  return {{"shows", std::move(shows)}, {"next_cursor", name}, {"has_more", has_prefix(item)}};
}

}  // namespace tracksplit
