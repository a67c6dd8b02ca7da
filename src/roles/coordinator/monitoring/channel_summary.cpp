#include "roles/coordinator/monitoring/channel_summary.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/core/output_delay.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/shows/show_description.h"

namespace tracksplit {
namespace {

using nlohmann::json;

json get_node_name(const ClusterState& state, NodeId id) {
  const NodeEntry* node = state.get_view().find_node(id);
  return node == nullptr ? json() : json(node->name);
}

json list_node_names(const ClusterState& state, const std::vector<NodeId>& ids) {
  json names = json::array();
  for (const NodeId id : ids) names.push_back(get_node_name(state, id));
  return names;
}

constexpr std::array<std::string_view, 7> other_condition_names{
    "healthy", "unknown", "starting", "playing_out", "stopping", "stopped", "ended"};

/// Returns the incarnation that stands for a name: the live one, or else the latest.
const ChannelEntry& select_current_incarnation(const ClusterState& state, const std::set<ChannelId>& ids) {
  const ChannelEntry* current = nullptr;
  for (const ChannelId id : ids) {
    const ChannelEntry* channel = state.get_view().find_channel(id);
    if (current == nullptr || current->state != ChannelState::live || channel->state == ChannelState::live)
      current = channel;
  }
  return *current;
}

std::vector<const char*> list_problem_names(const ChannelMonitor& monitor, const ChannelEntry& channel) {
  std::vector<const char*> names;
  std::ranges::transform(monitor.list_problems(channel), std::back_inserter(names), get_problem_name);
  return names;
}

void add_figures(json& description, const ClusterState& state, const ChannelEntry& channel,
                 const ChannelHealth& health) {
  const std::optional<PublisherActivity>& publisher = health.get_publisher();
  if (publisher) {
    description["publisher_address"] = publisher->address;
    description["ingest"] = get_node_name(state, health.get_ingest());
  }
  if (const auto age = health.get_output_age()) description["output_age_ms"] = *age / 1ms;
  const OutputActivity* output = health.get_output();
  if (output == nullptr) return;
  description["video_kbps"] = output->kbps.video;
  description["audio_kbps"] = output->kbps.audio;
  if (output->picture_size != PictureSize{}) description["picture_size"] = output->picture_size.format();
  if (health.is_output_advancing()) {
    const Duration delay = output->delay + (publisher ? publisher->backlog : 0us);
    description["delay_ms"] = std::max(delay, compute_max_viewer_delay(*channel.config)) / 1ms;
  }
}

/// The directory keeps the last leader, also when that merger has failed or lost its quorum.
NodeId find_current_leader(const ClusterState& state, const ChannelEntry& channel,
                           const ChannelHealth* health) {
  const NodeId leader = state.get_status(channel.id).leader;
  const bool has_quorum =
      health == nullptr || std::ranges::count(health->get_problems(), ChannelProblem::no_quorum) == 0;
  const bool is_connected =
      state.get_view().find_node(leader) != nullptr && state.get_status(leader).is_connected;
  return has_quorum && is_connected ? leader : NodeId::none;
}

json describe_audience(const ChannelMonitor& monitor, const ChannelEntry& channel) {
  json figures = monitor.get_playbacks().describe_playback(channel.id);
  if (const auto viewer_count = monitor.get_viewer_count(channel)) {
    figures["viewer_count"] = *viewer_count;
    figures["hls_viewer_count"] = monitor.get_playbacks().estimate_hls_viewers(channel.id);
  }
  return figures;
}

json describe_channel(const ClusterState& state, const ChannelMonitor& monitor, const ChannelEntry& channel) {
  const ChannelHealth* health = monitor.find_health(channel);
  // Initializer lists would copy every member, for thousands of channels, on the event loop.
  json description;
  description["name"] = channel.name;
  description["incarnation"] = to_integer(channel.id);
  description["state"] = channel_state_names.at(to_integer(channel.state));
  description["condition"] = monitor.get_condition(channel);
  description["problems"] = list_problem_names(monitor, channel);
  description["diagnosis"] = json::array();
  description["languages"] = json::array();
  description["leader"] = get_node_name(state, find_current_leader(state, channel, health));
  description["replicas"] = list_node_names(state, channel.replicas);
  description["retiring"] = list_node_names(state, channel.retiring);
  description["placement_version"] = channel.placement_version;
  description["generation"] = get_generation_number(channel.get_generation_term());
  if (!channel.shed_reason.empty())
    description["diagnosis"].push_back("the cluster has ended it: " + channel.shed_reason);
  description.update(describe_audience(monitor, channel));
  if (!channel.config) return description;
  for (const OutputConfig& output : channel.config->outputs)
    description["languages"].push_back(output.language);
  if (health == nullptr) return description;
  for (const ChannelProblem problem : health->get_problems())
    description["diagnosis"].push_back(health->explain_problem(problem, *channel.config));
  add_figures(description, state, channel, *health);
  return description;
}

json describe_incarnation(const ClusterState& state, const ChannelMonitor& monitor, ChannelId id) {
  const ChannelEntry& channel = *state.get_view().find_channel(id);
  json description = describe_channel(state, monitor, channel);
  description["is_current"] =
      &select_current_incarnation(state, state.get_view().get_incarnations().at(channel.name)) == &channel;
  return description;
}

void add_channel_gauges(StatusDocument& status, const std::vector<ChannelVerdict>& verdicts) {
  std::array<size_t, channel_state_names.size()> state_counts{};
  std::array<size_t, channel_problem_names.size()> problem_counts{};
  size_t moving_count = 0;
  uint64_t viewer_count = 0;
  for (const ChannelVerdict& verdict : verdicts) {
    const ChannelEntry& channel = *verdict.channel;
    ++state_counts.at(to_integer(channel.state));
    moving_count += channel.state == ChannelState::live && !channel.retiring.empty();
    for (const ChannelProblem problem : verdict.problems) ++problem_counts.at(to_integer(problem));
    viewer_count += verdict.viewer_count;
  }
  const auto add_gauges = [&](const auto& names, const auto& counts) {
    for (size_t index = 0; index < names.size(); ++index)
      status.gauges[fmt::format("{}_channel_count", names.at(index))] = counts.at(index);
  };
  add_gauges(channel_state_names, state_counts);
  add_gauges(channel_problem_names, problem_counts);
  status.gauges.update({{"moving_channel_count", moving_count}, {"cluster_viewer_count", viewer_count}});
  status.item_count = state_counts.at(to_integer(ChannelState::live));
}

/// Only for the most-watched channels, which bounds the number of time series.
void add_audience_metrics(StatusDocument& status, const ChannelMonitor& monitor,
                          const std::vector<ChannelVerdict>& verdicts) {
  constexpr size_t max_channel_count = 100;
  std::multimap<uint32_t, const ChannelEntry*> channels;
  for (const ChannelVerdict& verdict : verdicts) {
    if (verdict.viewer_count > (channels.size() < max_channel_count ? 0 : channels.begin()->first) &&
        verdict.channel->state == ChannelState::live)
      channels.emplace(verdict.viewer_count, verdict.channel);
    if (channels.size() > max_channel_count) channels.erase(channels.begin());
  }
  for (const auto& [count, channel] : channels)
    status.channel_gauges[channel->name] = describe_audience(monitor, *channel);
}

void add_name_lists(json& details, const ClusterState& state, const std::vector<ChannelVerdict>& verdicts) {
  json& by_condition = details["channels_by_condition"] = json::object();
  json& by_problem = details["channels_by_problem"];
  for (const char* problem : channel_problem_names) by_problem[problem] = json::array();
  const auto& channels = state.get_view().get_incarnations();
  for (const auto& [name, ids] : channels) {
    const ChannelId id = ids.size() == 1 ? *ids.begin() : select_current_incarnation(state, ids).id;
    const ChannelVerdict& verdict = *std::ranges::lower_bound(verdicts, id, {}, &ChannelVerdict::id);
    by_condition[std::string_view(verdict.condition)].push_back(name);
    for (const ChannelProblem problem : verdict.problems)
      by_problem[get_problem_name(problem)].push_back(name);
  }
  // A stop outlasts the channel's entry.
  for (const AccessBlock& block : state.get_view().get_blocks()) {
    if (block.kind == BlockKind::channel && !channels.contains(block.name))
      by_condition["stopped"].push_back(block.name);
  }
}

}  // namespace

void add_channel_summary(StatusDocument& status, const ClusterState& state, const ChannelMonitor& monitor,
                         const std::string& selector) {
  const std::vector<ChannelVerdict> verdicts = monitor.list_verdicts();
  add_channel_gauges(status, verdicts);
  status.counters.update(monitor.get_playbacks().get_counters());
  if (selector.empty()) return add_audience_metrics(status, monitor, verdicts);
  json& descriptions = status.details["channels"] = json::array();
  if (selector == "!") return add_name_lists(status.details, state, verdicts);
  for (const auto& [id, channel] : state.get_view().get_channels())
    descriptions.push_back(describe_incarnation(state, monitor, id));
  status.details["stopped_channels"] = status.details["revoked_ids"] = status.details["created_channels"] =
      json::array();
  for (const AccessBlock& block : state.get_view().get_blocks()) {
    if (block.kind == BlockKind::channel) status.details["stopped_channels"].push_back(block.name);
    if (block.kind == BlockKind::settings) status.details["created_channels"].push_back(block.name);
    if (block.kind == BlockKind::credential) status.details["revoked_ids"].push_back(block.name);
  }
}

json describe_named_channels(const ClusterState& state, const ChannelMonitor& monitor,
                             const std::string& names, std::set<NodeId>& mergers) {
  std::set<ChannelId> ids;
  for (const auto name : absl::StrSplit(names, ','))
    std::ranges::copy(state.get_view().list_incarnations(std::string(name)), std::inserter(ids, ids.end()));
  json descriptions = json::array();
  for (const ChannelId id : ids) {
    const ChannelEntry& channel = *state.get_view().find_channel(id);
    mergers.insert(channel.replicas.begin(), channel.replicas.end());
    mergers.insert(channel.retiring.begin(), channel.retiring.end());
    json& description = descriptions.emplace_back(describe_incarnation(state, monitor, id));
    if (const std::string url = find_thumbnail_url(state, channel); !url.empty())
      description["thumbnail_url"] = url;
  }
  return descriptions;
}

json list_channels(const ClusterState& state, const ChannelMonitor& monitor, const ListQuery& query) {
  require_condition(query.state.empty() || std::ranges::count(channel_state_names, query.state) != 0,
                    "state={:?} is not one of {}", query.state, fmt::join(channel_state_names, ", "));
  require_condition(query.condition.empty() ||
                        std::ranges::count(channel_problem_names, query.condition) != 0 ||
                        std::ranges::count(other_condition_names, query.condition) != 0,
                    "condition={:?} is not one of {}, {}", query.condition,
                    fmt::join(channel_problem_names, ", "), fmt::join(other_condition_names, ", "));
  const auto& names = state.get_view().get_incarnations();
  const auto has_prefix = [&](auto item) {
    return item != names.end() && item->first.starts_with(query.prefix);
  };
  auto item = query.cursor < query.prefix ? names.lower_bound(query.prefix) : names.upper_bound(query.cursor);
  json channels = json::array();
  const std::string* cursor = &query.cursor;
  for (; has_prefix(item) && channels.size() < query.max_count; ++item) {
    cursor = &item->first;
    for (const ChannelId id : item->second) {
      const ChannelEntry& channel = *state.get_view().find_channel(id);
      if ((query.state.empty() || query.state == channel_state_names.at(to_integer(channel.state))) &&
          (query.condition.empty() || query.condition == monitor.get_condition(channel)))
        channels.push_back(describe_incarnation(state, monitor, id));
    }
  }
  return {{"channels", std::move(channels)}, {"next_cursor", *cursor}, {"has_more", has_prefix(item)}};
}

}  // namespace tracksplit
