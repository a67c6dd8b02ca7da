#include "roles/coordinator/monitoring/channel_monitor.h"

#include "base/core/check.h"
#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr std::string_view key_prefix = "incident/";
/// A problem that returns within this time belongs to the same incident.
constexpr Duration recovery_delay = max_normal_interruption;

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
      health->update_problems(now);
    }
  }
  for (const PublisherActivity& publisher : report.publishers) {
    if (const auto item = healths_.find(publisher.channel); item != healths_.end()) {
      item->second.add_report(publisher, node, now);
      item->second.update_problems(now);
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

void ChannelMonitor::check_channels(Instant now) {
  const DirectoryView& view = state_.get_view();
  std::erase_if(healths_, [&](const auto& item) { return !is_live(view.find_channel(item.first)); });
  std::erase_if(incidents_, [&](const auto& item) {
    if (is_live(view.find_channel(item.first)) || changed_incidents_.size() >= max_write_count) return false;
    changed_incidents_.insert(item.first);
    return true;
  });
  const bool has_edge = std::ranges::any_of(view.get_nodes(), [](const auto& item) {
    return item.second.role == Role::edge && item.second.state < NodeState::down;
  });
  for (const auto& [id, channel] : view.get_channels()) {
    // After an election, a leader's silence means nothing until its merger has had time to register.
    if (state_.is_awaiting_nodes && !healths_.contains(id)) continue;
    ChannelHealth* health = find_or_add_health(&channel, now);
    if (health == nullptr) continue;
    health->set_has_edge(has_edge);
    health->set_replicas(assess_replicas(channel));
    health->update_problems(now);
    if (changed_incidents_.size() < max_write_count) announce_changes(channel, *health, now);
  }
}

void ChannelMonitor::announce_changes(const ChannelEntry& channel, const ChannelHealth& health, Instant now) {
  std::vector<ChannelProblem> problems = health.get_problems();
  // Viewers do not notice a missing replica, and each failed merger would cause hundreds of events.
  std::erase(problems, ChannelProblem::under_replicated);
  if (problems.empty() && (!incidents_.contains(channel.id) || !health.get_output_age())) return;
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
  for (const ChannelProblem problem : problems) {
    // A recovery passes through lesser problems, which are announced only if they last.
    const bool is_lesser = std::any_of(channel_problem_names.begin(),
                                       channel_problem_names.begin() + to_integer(problem), is_announced);
    const bool is_fallback = problem == ChannelProblem::fallback;
    const char* name = get_problem_name(problem);
    if (is_announced(name) || (is_lesser && !is_fallback && !has_improved)) continue;
    incident.problem_names.emplace_back(name);
    changed_incidents_.insert(channel.id);
    state_.record_event(make_channel_event(
        is_fallback ? event_types::channel_fell_back : event_types::channel_degraded, channel,
        "is degraded: " + health.explain_problem(problem, *channel.config), name));
  }
  if (std::ranges::any_of(problems, is_announced, get_problem_name)) {
    incident.improvement_time.reset();
  } else if (!has_improved) {
    incident.improvement_time = incident.improvement_time.value_or(now);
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
  if (!is_live(&channel)) return {};
  const ChannelHealth* health = find_health(channel);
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

const char* ChannelMonitor::get_condition(const ChannelEntry& channel) const {
  if (channel.is_stopped && state_.get_view().get_blocks().contains({BlockKind::channel, channel.name}))
    return "stopped";
  if (channel.state != ChannelState::live) return channel_state_names.at(to_integer(channel.state));
  if (const auto problems = list_problems(channel); !problems.empty())
    return get_problem_name(problems.front());
  const ChannelHealth* health = find_health(channel);
  if (health != nullptr && health->get_output_age()) return "healthy";
  const bool was_live_at_election = state_.get_status(channel.id).state_time == Instant();
  return was_live_at_election ? "unknown" : "starting";
}

}  // namespace tracksplit
