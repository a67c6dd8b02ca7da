#include "roles/coordinator/channels/parameter_changes.h"

#include <fmt/format.h>

#include "base/core/parameter_change.h"
#include "roles/coordinator/channels/stage_parameters.h"

namespace tracksplit {

std::optional<SourceTime> ParameterChanges::find_output_time(const std::string& name) const {
  const ChannelEntry* entry = state_.get_view().find_channel_by_name(name);
  const ChannelHealth* health = entry != nullptr ? monitor_.find_health(*entry) : nullptr;
  const OutputActivity* output = health != nullptr ? health->get_output() : nullptr;
  return output != nullptr && output->output_age ? std::optional(output->output_time) : std::nullopt;
}

std::optional<SourceTime> ParameterChanges::take_change_time(AdminRequest& request) const {
  check_parameters_size({}, {.parameters = request.parameters});
  nlohmann::json patch = parse_json_object("the parameters", request.parameters);
  const auto change_time = take_overlay_timing(patch, find_output_time(request.name)).change_time;
  request.parameters = patch.dump();
  return change_time;
}

void ParameterChanges::start_change(AdminRequest request, ReplyHandler on_reply) {
  std::optional<SourceTime> change_time;
  try {
    change_time = take_change_time(request);
  } catch (const std::invalid_argument& error) {
    return on_reply({AdminOutcome::invalid_request, error.what()});
  }
  const auto apply_patch = [&](const StageConfig& stage) {
    nlohmann::json parameters = parse_stage_parameters(stage);
    parameters.merge_patch(parse_json_object("the parameters", request.parameters));
    return parameters.dump();
  };
  start_change(request.name, request.stage, apply_patch, change_time, std::move(on_reply));
}

void ParameterChanges::start_change(const std::string& name, const std::string& stage,
                                    const std::function<std::string(const StageConfig&)>& get_parameters,
                                    std::optional<SourceTime> change_time, ReplyHandler on_reply) {
  const ChannelEntry* entry = state_.get_view().find_channel_by_name(name);
  if (entry == nullptr || entry->state != ChannelState::live || !entry->config)
    return on_reply({AdminOutcome::not_found, fmt::format("no live channel is named {:?}", name)});
  ChannelConfig config = *entry->config;
  ParameterChange& change = config.parameter_change;
  if (change.is_pending() || pending_changes_.contains(entry->id))
    return on_reply({AdminOutcome::conflict, "another change of this channel's parameters is in progress"});
  change.tracks = find_stage_tracks(config, stage);
  if (change.tracks.empty())
    return on_reply({AdminOutcome::not_found, fmt::format("the channel has no stage {:?}", stage)});
  try {
    const StageConfig& current = config.tracks[change.tracks.front()].stage;
    change.parameters =
        add_overlay_history(current, get_parameters(current), {change_time, find_output_time(name)});
    check_parameters_size(config, change);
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

void ParameterChanges::adopt_changes() {
  for (const ChannelId id : state_.get_index().get_changing_ids()) {
    const ChannelEntry& channel = *state_.get_view().find_channel(id);
    if (channel.config && channel.config->parameter_change.is_pending())
      pending_changes_.try_emplace(id, PendingChange{state_.now()});
  }
}

void ParameterChanges::check_timeouts() {
  // An election or a restore brings changes that no handler here has started. They only need their timeout.
  adopt_changes();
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
