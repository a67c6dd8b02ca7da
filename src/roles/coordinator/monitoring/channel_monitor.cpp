#include "roles/coordinator/monitoring/channel_monitor.h"

#include "base/core/check.h"
#include "base/core/output_delay.h"
#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr std::string_view key_prefix = "incident/";
/// A problem that returns within this time belongs to the same incident.
constexpr Duration recovery_delay = max_normal_interruption;
/// Longer than a repair or a restart, or else each failed merger would cause hundreds of events.
constexpr Duration under_replication_event_delay = 10s;
/// Per check. Reports update a channel's problems at once, so beyond this many channels only the verdicts on
/// silence and the events come later: by up to 2 s with 20,000 channels.
constexpr ptrdiff_t max_checked_count = 2000;

struct StoredIncident {
  static constexpr size_t base_field_count = 2;
  ChannelId channel = ChannelId::none;
  std::vector<std::string> problem_names;
};

bool is_live(const ChannelEntry* channel) {
  return channel != nullptr && channel->state == ChannelState::live && channel->config;
}

}  // namespace

ChannelMonitor::ChannelMonitor(ClusterState& state, const std::vector<StoreWrite>& stored_entries)
    : state_(state) {
  for (const StoreWrite& entry : stored_entries) {
    if (!entry.key.starts_with(key_prefix)) continue;
    auto stored = decode_value<StoredIncident>(entry);
    incidents_[stored.channel] = {.problem_names = std::move(stored.problem_names), .is_inherited = true};
  }
}

ChannelHealth* ChannelMonitor::find_or_add_health(const ChannelEntry* channel, Instant now) {
  if (!is_live(channel)) return nullptr;
  const PerSource<SourceRate>& rates = channel->config->request.rates;
  return &healths_
              .try_emplace(channel->id, std::max(rates.video.unit_interval, rates.audio.unit_interval), now)
              .first->second;
}

void ChannelMonitor::add_report(NodeId node, const ReportActivity& report, Instant now) {
  if (state_.get_view().find_node(node) == nullptr) return;
  state_.get_status(node).storage = report.storage;
  // The problems follow each report at once, so that they always agree with their explanations.
  for (const OutputActivity& output : report.outputs) {
    const ChannelEntry* channel = state_.get_view().find_channel(output.channel);
    if (ChannelHealth* health = find_or_add_health(channel, now)) {
      health->add_report(output, now);
      update_problems(output.channel, *health, now);
    }
  }
  for (const EndedAudience& audience : report.ended_audiences)
    viewer_reports_[{audience.channel, node}] = {audience.viewer_count, now};
  for (const PlaybackActivity& playback : report.playbacks) {
    if (const ChannelEntry* channel = state_.get_view().find_channel_by_name(playback.channel))
      playbacks_.add_activity(channel->id, playback, now);
  }
  for (const PublisherActivity& publisher : report.publishers) {
    if (const auto item = healths_.find(publisher.channel); item != healths_.end()) {
      item->second.add_report(publisher, node, now);
      update_problems(item->first, item->second, now);
    }
  }
}

ReplicaHealth ChannelMonitor::assess_replicas(const ChannelEntry& channel) const {
  ReplicaHealth health{.is_under_replicated = channel.replicas.size() < replication_factor};
  // A retiring merger votes until the log commits its replacement.
  for (const std::vector<NodeId>* mergers : {&channel.replicas, &channel.retiring}) {
    for (const NodeId id : *mergers) {
      const NodeEntry* node = state_.get_view().find_node(id);
      health.is_under_replicated |= node == nullptr || node->state >= NodeState::down;
      if (node == nullptr || !state_.get_status(id).is_connected) {
        health.unreachable_mergers.push_back(node == nullptr ? "a removed merger" : node->name);
        continue;
      }
      if (const auto& storage = state_.get_status(id).storage; storage && storage->is_congested)
        health.congested_mergers.push_back(node->name);
    }
  }
  const size_t failed_count = health.unreachable_mergers.size();
  health.has_quorum = 2 * failed_count < channel.replicas.size();
  health.can_commit = 2 * (failed_count + health.congested_mergers.size()) < channel.replicas.size();
  return health;
}

void ChannelMonitor::update_problems(ChannelId id, ChannelHealth& health, Instant now) {
  using enum ChannelProblem;
  constexpr std::array late_problems{stalled, suspended, falling_behind, lagging};
  health.update_problems(now);
  if (std::ranges::find_first_of(health.get_problems(), late_problems) != health.get_problems().end()) {
    late_channels_.insert(id);
  } else {
    late_channels_.erase(id);
  }
}

float ChannelMonitor::compute_late_share() const {
  return static_cast<float>(late_channels_.size()) / static_cast<float>(std::max<size_t>(healths_.size(), 1));
}

void ChannelMonitor::check_channels(Instant now) {
  playbacks_.advance_time(now);
  const DirectoryView& view = state_.get_view();
  // Each check takes the next range of ids.
  const ChannelId first_id = next_checked_id_;
  const auto first_channel = view.get_channels().lower_bound(first_id);
  const auto end_channel = std::ranges::next(first_channel, max_checked_count, view.get_channels().end());
  const bool is_last_range = end_channel == view.get_channels().end();
  next_checked_id_ = is_last_range ? ChannelId::none : end_channel->first;
  for (auto item = healths_.lower_bound(first_id);
       item != healths_.end() && (is_last_range || item->first < next_checked_id_);) {
    const ChannelEntry* channel = view.find_channel(item->first);
    const bool is_needed =
        is_live(channel) || (channel != nullptr && channel->config &&
                             item->second.is_input_delayed(compute_max_viewer_delay(*channel->config), now));
    if (!is_needed) late_channels_.erase(item->first);
    item = is_needed ? std::next(item) : healths_.erase(item);
  }
  std::erase_if(viewer_reports_,
                [&](const auto& item) { return now - item.second.time > max_normal_interruption; });
  std::erase_if(incidents_, [&](const auto& item) {
    if (is_live(view.find_channel(item.first)) || changed_incidents_.size() >= max_write_count) return false;
    changed_incidents_.insert(item.first);
    return true;
  });
  const bool has_edge = std::ranges::any_of(view.get_nodes(), [](const auto& item) {
    return item.second.role == Role::edge && item.second.state < NodeState::down;
  });
  for (const auto& [id, channel] : std::ranges::subrange(first_channel, end_channel)) {
    // After an election, a leader's silence means nothing until its merger has had time to register.
    if (state_.is_awaiting_nodes && !healths_.contains(id)) continue;
    ChannelHealth* health = find_or_add_health(&channel, now);
    if (health == nullptr) continue;
    health->set_has_edge(has_edge);
    health->set_replicas(assess_replicas(channel), now);
    update_problems(id, *health, now);
    if (changed_incidents_.size() < max_write_count) announce_changes(channel, *health, now);
  }
}

void ChannelMonitor::announce_changes(const ChannelEntry& channel, const ChannelHealth& health, Instant now) {
  std::vector<ChannelProblem> problems = health.get_problems();
  // A missing replica may last for days, so it does not prolong the incident of another problem.
  const bool is_under_replicated = std::erase(problems, ChannelProblem::under_replicated) != 0;
  const bool is_under_replication_due =
      health.get_under_replication_time(now) >= under_replication_event_delay;
  const bool has_incident = incidents_.contains(channel.id) || is_under_replication_due;
  if (problems.empty() && (!has_incident || !health.get_output_age())) return;
  Incident& incident = incidents_[channel.id];
  // A stall is detected only after the channel has been watched for a while.
  const OutputActivity* output = health.get_output();
  if (!problems.empty() ||
      (output != nullptr && output->output_age && *output->output_age < max_normal_interruption))
    incident.is_inherited = false;
  const auto is_announced = [&](const char* name) {
    return std::ranges::count(incident.problem_names, name) != 0;
  };
  const bool has_improved = incident.improvement_time && now - *incident.improvement_time >= recovery_delay;
  const auto announce_problem = [&](ChannelProblem problem) {
    const char* name = get_problem_name(problem);
    incident.problem_names.emplace_back(name);
    changed_incidents_.insert(channel.id);
    state_.record_event(make_channel_event(
        problem == ChannelProblem::fallback ? event_types::channel_fell_back : event_types::channel_degraded,
        channel, "is degraded: " + health.explain_problem(problem, *channel.config), name));
  };
  for (const ChannelProblem problem : problems) {
    // A recovery passes through lesser problems, which are announced only if they last.
    const bool is_lesser = std::any_of(channel_problem_names.begin(),
                                       channel_problem_names.begin() + to_integer(problem), is_announced);
    if (!is_announced(get_problem_name(problem)) &&
        (!is_lesser || problem == ChannelProblem::fallback || has_improved))
      announce_problem(problem);
  }
  const bool remains_under_replicated =
      is_under_replication_due ||
      (is_under_replicated && is_announced(get_problem_name(ChannelProblem::under_replicated)));
  const bool has_other_problem_name = std::ranges::any_of(
      incident.problem_names,
      [](const std::string& name) { return name != get_problem_name(ChannelProblem::under_replicated); });
  if (std::ranges::any_of(problems, is_announced, get_problem_name)) {
    incident.improvement_time.reset();
  } else if (remains_under_replicated && !has_other_problem_name) {
    incident.improvement_time.reset();
    if (incident.problem_names.empty()) announce_problem(ChannelProblem::under_replicated);
  } else if (!has_improved) {
    incident.improvement_time = incident.improvement_time.value_or(now);
  } else if (remains_under_replicated) {
    incident = {};
    announce_problem(ChannelProblem::under_replicated);
  } else {
    incidents_.erase(channel.id);
    changed_incidents_.insert(channel.id);
    state_.record_event(make_channel_event(event_types::channel_recovered, channel, "has recovered"));
  }
}

void ChannelMonitor::take_writes(std::vector<StoreWrite>& writes) {
  TRACKSPLIT_CHECK(changed_incidents_.size() <= max_write_count);
  for (const ChannelId id : std::exchange(changed_incidents_, {})) {
    const auto incident = incidents_.find(id);
    writes.push_back({fmt::format("{}{:016x}", key_prefix, to_integer(id)),
                      incident == incidents_.end()
                          ? ""
                          : encode_value(StoredIncident{id, incident->second.problem_names})});
  }
}

const ChannelHealth* ChannelMonitor::find_health(const ChannelEntry& channel) const {
  const auto item = healths_.find(channel.id);
  return item == healths_.end() || !is_live(&channel) ? nullptr : &item->second;
}

std::vector<ChannelProblem> ChannelMonitor::list_problems(const ChannelEntry& channel) const {
  return list_problems(channel, find_health(channel));
}

std::vector<ChannelProblem> ChannelMonitor::list_problems(const ChannelEntry& channel,
                                                          const ChannelHealth* health) const {
  if (!is_live(&channel)) return {};
  std::vector<ChannelProblem> problems =
      health == nullptr ? std::vector<ChannelProblem>() : health->get_problems();
  if (health == nullptr && assess_replicas(channel).is_under_replicated)
    problems = {ChannelProblem::under_replicated};
  const auto incident = incidents_.find(channel.id);
  if (incident == incidents_.end() || !incident->second.is_inherited) return problems;
  std::vector<ChannelProblem> all_problems;
  for (size_t index = 0; index < channel_problem_names.size(); ++index) {
    const auto problem = static_cast<ChannelProblem>(index);
    if (std::ranges::count(problems, problem) != 0 ||
        std::ranges::count(incident->second.problem_names, get_problem_name(problem)) != 0)
      all_problems.push_back(problem);
  }
  return all_problems;
}

std::optional<uint32_t> ChannelMonitor::get_viewer_count(const ChannelEntry& channel) const {
  return get_viewer_count(channel, find_health(channel));
}

std::optional<uint32_t> ChannelMonitor::get_viewer_count(const ChannelEntry& channel,
                                                         const ChannelHealth* health) const {
  std::optional<uint32_t> count;
  if (health != nullptr) {
    count = health->get_viewer_count();
  } else {
    for (auto item = viewer_reports_.lower_bound({channel.id, NodeId::none});
         item != viewer_reports_.end() && item->first.first == channel.id; ++item)
      count = count.value_or(0) + item->second.viewer_count;
  }
  return count ? std::optional(*count + playbacks_.estimate_hls_viewers(channel.id)) : std::nullopt;
}

AdminReply ChannelMonitor::locate_publisher(const std::string& name) const {
  const ChannelEntry* channel = state_.get_view().find_channel_by_name(name);
  if (channel == nullptr ||
      (channel->state != ChannelState::live && channel->state != ChannelState::starting))
    return {AdminOutcome::not_found, fmt::format("no live channel is named {:?}", name)};
  const ChannelHealth* health = find_health(*channel);
  const NodeEntry* ingest = health == nullptr ? nullptr : state_.get_view().find_node(health->get_ingest());
  if (ingest == nullptr) return {AdminOutcome::unavailable, "no publisher is connected"};
  return {AdminOutcome::ok, ingest->peer_address};
}

const char* ChannelMonitor::get_condition(const ChannelEntry& channel) const {
  return get_condition(channel, find_health(channel));
}

const char* ChannelMonitor::get_condition(const ChannelEntry& channel, const ChannelHealth* health) const {
  if (channel.is_stopped && state_.get_view().get_blocks().contains({BlockKind::channel, channel.name}))
    return "stopped";
  const auto precedes_election = [&] { return state_.get_status(channel.id).state_time == Instant(); };
  if (channel.state == ChannelState::ended && !channel.is_stopped && channel.config &&
      compute_max_viewer_delay(*channel.config) > 0us) {
    // The time of the last input before the election is unknown.
    if (precedes_election() ? get_viewer_count(channel) > 0U : healths_.contains(channel.id))
      return "playing_out";
  }
  if (channel.state != ChannelState::live) return channel_state_names.at(to_integer(channel.state));
  if (const auto problems = list_problems(channel, health); !problems.empty())
    return get_problem_name(problems.front());
  if (health != nullptr && health->get_output_age()) return "healthy";
  return precedes_election() ? "unknown" : "starting";
}

std::vector<ChannelVerdict> ChannelMonitor::list_verdicts() const {
  std::vector<ChannelVerdict> verdicts;
  verdicts.reserve(state_.get_view().get_channels().size());
  auto item = healths_.begin();
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    while (item != healths_.end() && item->first < id) ++item;
    const bool has_health = item != healths_.end() && item->first == id && is_live(&channel);
    const ChannelHealth* health = has_health ? &item->second : nullptr;
    verdicts.push_back({id, &channel, get_condition(channel, health), list_problems(channel, health),
                        get_viewer_count(channel, health).value_or(0)});
  }
  return verdicts;
}

}  // namespace tracksplit
