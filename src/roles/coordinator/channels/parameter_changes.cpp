#include "roles/coordinator/channels/parameter_changes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "adapters/stage/media_stage_configs.h"
#include "base/core/parameter_change.h"

namespace tracksplit {
namespace {

/// The directory holds them once for each track.
constexpr size_t max_parameters_size = 4096;

void check_size(const std::string& parameters) {
  if (parameters.size() > max_parameters_size) {
    throw std::invalid_argument(fmt::format("the parameters have size={}, above max_size={}",
                                            parameters.size(), max_parameters_size));
  }
}

/// Throws std::invalid_argument.
std::string apply_patch(const std::string& parameters, const std::string& patch_text) {
  check_size(patch_text);
  const auto patch = nlohmann::json::parse(patch_text, nullptr, false);
  if (!patch.is_object()) throw std::invalid_argument("the parameters are not a JSON object in UTF-8");
  auto patched = nlohmann::json::parse(parameters.empty() ? "{}" : parameters);
  patched.merge_patch(patch);
  std::string text = patched.dump();
  check_size(text);
  return text;
}

std::vector<TrackIndex> find_stage_tracks(const ChannelConfig& config, const std::string& stage) {
  std::vector<TrackIndex> tracks;
  for (size_t index = 0; index < config.tracks.size(); ++index) {
    const TrackConfig& track = config.tracks[index];
    const std::string name = track.get_name_without_lane();
    if (name.substr(0, name.find('.')) == stage && track.stage.kind != untranslated_stage_kind)
      tracks.push_back(static_cast<TrackIndex>(index));
  }
  // A synthetic stage in lanes leaves its name to a renderer, which has parameters of its own.
  if (!tracks.empty() && config.tracks[tracks.back()].lane) std::erase(tracks, video_track);
  return tracks;
}

}  // namespace

void ParameterChanges::start_change(const AdminRequest& request, ReplyHandler on_reply) {
  const ChannelEntry* entry = state_.get_view().find_channel_by_name(request.name);
  if (entry == nullptr || entry->state != ChannelState::live || !entry->config)
    return on_reply({AdminOutcome::not_found, fmt::format("no live channel is named {:?}", request.name)});
  ChannelConfig config = *entry->config;
  ParameterChange& change = config.parameter_change;
  if (change.is_pending() || pending_changes_.contains(entry->id))
    return on_reply({AdminOutcome::conflict, "another change of this channel's parameters is in progress"});
  change.tracks = find_stage_tracks(config, request.stage);
  if (change.tracks.empty())
    return on_reply({AdminOutcome::not_found, fmt::format("the channel has no stage {:?}", request.stage)});
  try {
    change.parameters =
        apply_patch(config.tracks[change.tracks.front()].stage.parameters, request.parameters);
  } catch (const std::invalid_argument& error) {
    return on_reply({AdminOutcome::invalid_request, error.what()});
  }
  ++change.version;
  pending_changes_[entry->id] = {state_.now(), std::move(on_reply)};
  ChannelEntry changed = *entry;
  changed.config = std::move(config);
  state_.put_channel(std::move(changed));
}

void ParameterChanges::handle_report(const ChannelReport& report) {
  const ChannelEntry* entry = state_.get_view().find_channel(report.channel);
  if (entry == nullptr || entry->state != ChannelState::live || !entry->config || !report.parameter_result)
    return;
  const ParameterChange& change = entry->config->parameter_change;
  if (!change.is_pending() || report.parameter_result->version != change.version) return;
  const std::optional<std::string>& error = report.parameter_result->error;
  finish_change(entry->id, error ? AdminOutcome::invalid_request : AdminOutcome::ok, error.value_or(""));
}

void ParameterChanges::check_timeouts() {
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    if (channel.config && channel.config->parameter_change.is_pending())
      pending_changes_.try_emplace(id, PendingChange{state_.now()});
  }
  for (auto item = pending_changes_.begin(); item != pending_changes_.end();) {
    const auto& [id, pending] = *item++;
    const ChannelEntry* entry = state_.get_view().find_channel(id);
    if (entry == nullptr || entry->state != ChannelState::live) {
      finish_change(id, AdminOutcome::unavailable, "the incarnation is no longer live");
    } else if (state_.now() - pending.start_time >= parameter_change_timeout) {
      finish_change(id, AdminOutcome::unavailable, "the stage did not start with them in time");
    }
  }
}

void ParameterChanges::finish_change(ChannelId id, AdminOutcome outcome, std::string_view reason) {
  const bool is_applied = outcome == AdminOutcome::ok;
  std::string message = fmt::format("the parameters are unchanged: {}", reason);
  if (const ChannelEntry* entry = state_.get_view().find_channel(id); entry != nullptr && entry->config) {
    ChannelConfig config = *entry->config;
    const ParameterChange change = std::exchange(config.parameter_change, {config.parameter_change.version});
    if (is_applied) {
      for (const TrackIndex index : change.tracks) change.apply_to(config.tracks[index].stage);
      message = "the parameters are now " + change.parameters;
    }
    ChannelEntry changed = *entry;
    changed.config = std::move(config);
    state_.put_channel(std::move(changed));
  }
  if (const auto pending = pending_changes_.extract(id); pending && pending.mapped().on_reply)
    pending.mapped().on_reply({outcome, std::move(message)});
}

}  // namespace tracksplit
