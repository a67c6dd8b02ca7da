#include "roles/coordinator/shows/show_updater.h"

#include <fmt/format.h>

#include "base/core/channel_settings.h"
#include "roles/coordinator/channels/stage_parameters.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

constexpr size_t max_waiting_edit_count = 16;
constexpr size_t max_show_size = size_t{192} << 10;
/// A ChannelConfig::show_version that no show has.
constexpr uint64_t unsettled_show_version = 1;
/// A file that the parameters name can change.
constexpr Duration passed_check_lifetime = 60s;
constexpr Duration min_retry_delay = 1s;
constexpr Duration max_retry_delay = 60s;

/// A stage shows that it accepts parameters only by answering a unit.
bool has_input(const ChannelEntry& channel) { return channel.session_id != 0; }

std::optional<StageChange> find_next_change(const ClusterState& state, const Show& show,
                                            const ChannelConfig& config) {
  for (StageChange& change : list_stage_changes(state, show, config)) {
    const Source source = config.tracks[find_stage_tracks(config, change.stage).front()].source;
    if (config.request.rates[source].is_present()) return std::move(change);
  }
  return std::nullopt;
}

}  // namespace

void ShowUpdater::edit_show(const std::string& name, bool must_exist, EditFunction edit,
                            ReplyHandler on_reply, std::optional<SourceTime> change_time) {
  std::deque<Edit>& edits = updates_[name].edits;
  if (edits.size() >= max_waiting_edit_count) {
    return on_reply({AdminOutcome::capacity_exhausted,
                     fmt::format("max_waiting_edit_count={} changes of this show wait for its broadcast",
                                 max_waiting_edit_count)});
  }
  edits.push_back({must_exist, std::move(edit), std::move(on_reply), change_time});
  advance_update(name);
}

void ShowUpdater::handle_report(const ChannelReport& report) {
  const ChannelEntry* channel = state_.get_view().find_channel(report.channel);
  if (channel == nullptr || !channel->config) return;
  const IntentRecord* record = state_.get_intents().find_value(make_show_key(channel->name));
  const bool is_outdated = record != nullptr && record->timestamp != channel->config->show_version;
  if (is_outdated || updates_.contains(channel->name)) advance_update(std::string(channel->name));
}

void ShowUpdater::check_timeouts() {
  for (auto item = updates_.begin(); item != updates_.end();) advance_update(std::string(item++->first));
}

void ShowUpdater::advance_update(const std::string& name) {
  Update& update = updates_[name];
  while (update.phase == Phase::idle || update.change_result) {
    if (update.change_result) {
      handle_change_result(update, *std::exchange(update.change_result, std::nullopt));
    } else if (update.edits.empty()) {
      if (follow_show(name, update)) return void(updates_.erase(name));
      if (!update.change_result) return;
    } else if (std::optional<AdminReply> reply = advance_edit(name, update)) {
      update.edits.front().on_reply(std::move(*reply));
      update.edits.pop_front();
    } else if (!update.change_result) {
      return;
    }
  }
}

void ShowUpdater::handle_change_result(Update& update, const AdminReply& result) {
  const Phase phase = std::exchange(update.phase, Phase::idle);
  const ChannelEntry* channel = state_.get_view().find_channel(update.changed_channel);
  const bool has_ended = channel == nullptr || channel->state != ChannelState::live;
  if (result.outcome == AdminOutcome::ok || (has_ended && phase != Phase::checking_edit)) return;
  if (phase != Phase::following_show) {
    // follow_show then reverts the stages that have accepted the edit.
    update.edits.front().on_reply(result);
    return update.edits.pop_front();
  }
  if (update.retry_delay == 0us) {
    state_.record_event(make_channel_event(event_types::cluster_notice, *channel,
                                           "does not follow its show: " + result.message));
  }
  update.retry_delay = std::clamp(2 * update.retry_delay, min_retry_delay, max_retry_delay);
  update.retry_time = state_.now() + update.retry_delay;
}

std::optional<AdminReply> ShowUpdater::advance_edit(const std::string& name, Update& update) {
  IntentStore& intents = state_.get_intents();
  const std::optional<Show> stored = find_show(intents, name);
  if (!stored && update.edits.front().must_exist)
    return AdminReply{AdminOutcome::not_found, fmt::format("no show is named {:?}", name)};
  std::optional<Show> show;
  try {
    show = update.edits.front().apply(stored ? &*stored : nullptr);
    if (show) complete_show(state_, name, *show);
  } catch (const std::invalid_argument& error) {
    return AdminReply{AdminOutcome::invalid_request, error.what()};
  }
  const std::string key = make_show_key(name);
  std::optional<std::string> value;
  if (show) {
    value = format_show(*show).dump();
    if (value->size() > max_show_size) {
      return AdminReply{AdminOutcome::invalid_request,
                        fmt::format("the show has size={}, above max_size={}", value->size(), max_show_size)};
    }
    if (!intents.has_capacity(key, value->size())) {
      return AdminReply{AdminOutcome::capacity_exhausted,
                        fmt::format("the cluster stores up to {} shows with {} MiB; delete unused ones first",
                                    IntentStore::max_value_count, IntentStore::max_total_size >> 20)};
    }
    const ChannelEntry* channel = find_live_channel(name);
    const bool is_on_air = channel != nullptr && has_input(*channel);
    // The broadcast cannot try the parameters of another pipeline.
    const bool needs_trial =
        !is_on_air || get_effective_settings(*channel->config).pipeline != show->settings.pipeline;
    if ((needs_trial && start_trial(name, *show, stored ? &*stored : nullptr, update)) ||
        (is_on_air && start_next_change(*channel, *show, update, Phase::trying_edit)))
      return std::nullopt;
  }
  if (!stored || value != intents.find_value(key)->value)
    intents.write_value(key, std::move(value), get_unix_time_());
  update.retry_time = state_.now();
  // The reply describes the broadcast with its new priority.
  if (update.edits.size() == 1) follow_show(name, update);
  return AdminReply{};
}

bool ShowUpdater::start_trial(const std::string& name, const Show& show, const Show* stored, Update& update) {
  if (std::exchange(update.edits.front().has_had_trial, true)) return false;
  if (state_.now() >= passed_checks_end_time_) {
    passed_checks_.clear();
    passed_checks_end_time_ = state_.now() + passed_check_lifetime;
  }
  StageTrials::Trial trial;
  std::set<size_t> hashes;
  for (CheckStage& check : list_stage_checks(state_, show, stored)) {
    const size_t hash = std::hash<std::string>()(check.track.stage.kind + ' ' + check.track.stage.parameters);
    if (passed_checks_.contains(hash)) continue;
    hashes.insert(hash);
    trial.checks.push_back(std::move(check));
  }
  if (trial.checks.empty()) return false;
  update.phase = Phase::checking_edit;
  const auto has_started = std::make_shared<bool>(false);
  trials_.start_trial(trial, [=, this, &update](AdminReply result) {
    const bool is_accepted = result.outcome == AdminOutcome::ok;
    update.change_result = std::move(result);
    // Without a processor the trial ends at once, and has shown nothing.
    if (!*has_started) return;
    if (is_accepted) passed_checks_.insert(hashes.begin(), hashes.end());
    advance_update(name);
  });
  *has_started = true;
  return true;
}

bool ShowUpdater::start_next_change(const ChannelEntry& channel, const Show& show, Update& update,
                                    Phase phase) {
  // An earlier coordinator has started it, or `channel set` before the show existed.
  if (channel.config->parameter_change.is_pending()) return true;
  std::optional<StageChange> change = find_next_change(state_, show, *channel.config);
  if (!change) return false;
  // If this coordinator fails before it stores the edit, the next one reverts the change.
  if (phase == Phase::trying_edit && channel.config->show_version > unsettled_show_version) {
    ChannelEntry unsettled = channel;
    unsettled.config->show_version = unsettled_show_version;
    state_.put_channel(std::move(unsettled));
  }
  update.phase = phase;
  update.changed_channel = channel.id;
  parameter_changes_.start_change(
      channel.name, change->stage, [&](const StageConfig&) { return change->parameters; },
      phase == Phase::trying_edit ? update.edits.front().change_time : std::nullopt,
      [&update](AdminReply result) { update.change_result = std::move(result); });
  return true;
}

bool ShowUpdater::follow_show(const std::string& name, Update& update) {
  const ChannelEntry* live = find_live_channel(name);
  const std::optional<Show> show = live != nullptr ? find_show(state_.get_intents(), name) : std::nullopt;
  if (!show) return true;
  if (state_.now() < update.retry_time) return false;
  ChannelEntry channel = *live;
  channel.priority = show->priority;
  const bool has_parameters =
      !channel.config->parameter_change.is_pending() && !find_next_change(state_, *show, *channel.config);
  if (has_parameters) channel.config->show_version = show->version;
  if (channel != *live) state_.put_channel(channel);
  // The report of the first unit starts another update.
  return has_parameters || !has_input(channel) ||
         !start_next_change(channel, *show, update, Phase::following_show);
}

const ChannelEntry* ShowUpdater::find_live_channel(const std::string& name) const {
  const ChannelEntry* channel = state_.get_view().find_channel_by_name(name);
  return channel != nullptr && channel->state == ChannelState::live && channel->config ? channel : nullptr;
}

}  // namespace tracksplit
