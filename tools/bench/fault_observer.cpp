#include "bench/fault_observer.h"

#include "base/core/timing.h"

namespace tracksplit::bench {
namespace {

/// The injector would also apply a fault at exactly the run's duration, which the plan leaves out.
bool is_node_fault(const Scenario& scenario, const ScenarioFault& fault) {
  return !fault.targets_publishers && fault.at < scenario.duration;
}

NodeEffect get_node_effect(const FaultSpec& spec, Role role) {
  // A unit and then its decision each wait for the sync in progress and for their own.
  constexpr Duration max_usable_sync_duration = max_resume_time / 4;
  switch (spec.action) {
    case FaultAction::slow:
      return role == Role::merger && spec.factor * 1ms >= max_usable_sync_duration ? NodeEffect::unavailable
                                                                                   : NodeEffect::degraded;
    case FaultAction::fill_disk:
      return role == Role::merger ? NodeEffect::unavailable : NodeEffect::degraded;
    case FaultAction::drain:
    case FaultAction::starve:
      return NodeEffect::degraded;
    default:
      return NodeEffect::unavailable;
  }
}

}  // namespace

std::vector<FaultSpec> get_node_faults(const Scenario& scenario) {
  std::vector<FaultSpec> specs;
  for (const ScenarioFault& fault : scenario.faults) {
    if (is_node_fault(scenario, fault)) specs.push_back(fault);
  }
  return specs;
}

FaultObserver::FaultObserver(const RunPlan& plan, ClusterState& cluster, NoticeHandler on_notice)
    : plan_(plan), cluster_(cluster), on_notice_(std::move(on_notice)), outcomes_(plan_fault_outcomes(plan)) {
  for (const ScenarioFault& spec : plan.scenario.faults) {
    if (!is_node_fault(plan.scenario, spec)) continue;
    auto& indices = unstarted_faults_.emplace_back();
    for (size_t index = plan.faults.size(); index-- > 0;) {
      if (plan.faults[index].spec == &spec) indices.push_back(index);
    }
  }
}

size_t FaultObserver::find_fault_index(const FaultEvent& event) {
  const auto [entry, is_new] = fault_indices_by_occurrence_.try_emplace(event.occurrence_index);
  if (is_new) {
    auto& indices = unstarted_faults_.at(event.spec_index);
    entry->second = indices.at(indices.size() - 1);
    indices.pop_back();
  }
  return entry->second;
}

void FaultObserver::handle_before_event(const FaultEvent& event, const LeaseSnapshot& leases, Duration now) {
  const size_t index = find_fault_index(event);
  count_moved_tracks(leases, now);
  auto notice = std::make_shared<FaultNotice>();
  notice->fault_index = index;
  notice->is_start = event.phase == FaultPhase::start;
  notice->time = now;
  if (notice->is_start) move_counts_[index].initial_leases = leases;

  std::set<std::string> names;
  std::set<std::string> ingest_addresses;
  for (const NodeInfo& node : event.nodes) {
    names.insert(node.name);
    if (node.role == Role::ingest) ingest_addresses.insert(node.client_address);
    if (node.role == Role::edge) notice->edge_addresses.push_back(node.client_address);
    if (const auto http = node.other_addresses.find("--http-listen"); http != node.other_addresses.end())
      notice->edge_addresses.push_back(http->second);
    if (!notice->is_start) continue;
    const NodeEffect effect = get_node_effect(*plan_.faults[index].spec, node.role);
    cluster_.add_node_change(
        {.name = node.name, .role = node.role, .effect = effect, .start = now, .fault_index = index});
    const Duration duration = plan_.faults[index].spec->duration.value_or(unbounded_time);
    if (node.role == Role::merger && effect == NodeEffect::unavailable &&
        (duration >= default_timing.silence_timeout ||
         plan_.faults[index].spec->action != FaultAction::pause)) {
      MergerFailure& failure = merger_failures_.emplace_back(MergerFailure{node.name, now});
      for (const auto& [channel_name, channel] : leases) {
        if (channel.voters.contains(node.name)) failure.channels.insert(channel_name);
      }
    }
  }
  for (const ChannelModel& channel : plan_.channels) {
    ChannelImpact impact{.affects_all_outputs =
                             ingest_addresses.contains(cluster_.get_ingest_address(channel.get_index()))};
    if (const auto entry = leases.find(channel.get_name()); entry != leases.end()) {
      if (names.contains(entry->second.leader)) impact.affects_all_outputs = true;
      for (const auto& [track_name, lease] : entry->second.tracks) {
        if (!names.contains(lease.processor)) continue;
        // Viewers see a lane only through the track that renders it.
        const std::string visible_name = track_name.substr(0, track_name.find(lane_separator));
        const auto visible = entry->second.tracks.find(visible_name);
        impact.held_tracks[visible_name] =
            (visible == entry->second.tracks.end() ? lease : visible->second).epoch;
      }
    } else if (cluster_.get_phase(channel.get_index()) == ChannelPhase::live) {
      // A live channel without a leader has none on another node either.
      impact.affects_all_outputs = true;
    }
    if (impact.affects_all_outputs || !impact.held_tracks.empty())
      notice->channels[channel.get_index()] = std::move(impact);
  }
  unapplied_notices_[index] = notice;
  on_notice_(notice);
}

void FaultObserver::handle_event(const FaultEvent& event, Duration action_time, Duration now) {
  const size_t index = find_fault_index(event);
  if (const auto notice = unapplied_notices_.extract(index)) notice.mapped()->applied_time = now;
  FaultOutcome& outcome = outcomes_[index];
  if (!event.error.empty()) outcome.error = event.error;
  if (event.phase == FaultPhase::end) {
    cluster_.end_node_changes(index, now);
    return;
  }
  outcome.time = action_time;
  for (const NodeInfo& node : event.nodes) {
    outcome.targets.push_back(node.name);
    if (plan_.faults[index].spec->action == FaultAction::add) {
      cluster_.add_node_change({.name = node.name,
                                .role = node.role,
                                .effect = NodeEffect::added,
                                .start = now,
                                .fault_index = index});
    }
  }
}

void FaultObserver::count_moved_tracks(const LeaseSnapshot& leases, Duration now) {
  for (auto& [index, count] : move_counts_) {
    collect_moved_tracks(count.initial_leases, leases, count.moved_tracks);
    outcomes_[index].moved_track_count = count.moved_tracks.size();
  }
  std::erase_if(move_counts_,
                [&](const auto& entry) { return now >= plan_.faults[entry.first].attribution_end; });
}

}  // namespace tracksplit::bench
