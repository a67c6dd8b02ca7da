#include "bench/run_plan.h"

#include "adapters/stage/synthetic_payload.h"

namespace tracksplit::bench {
namespace {

/// The effects of faults that start within this time of each other cannot be told apart.
constexpr Duration simultaneous_fault_interval = 1s;

}  // namespace

RunPlan::RunPlan(Scenario source_scenario) : scenario(std::move(source_scenario)) {
  channels.reserve(scenario.get_channel_count());
  for (const ChannelGroup& group : scenario.channels) {
    for (uint32_t member = 0; member < group.count; ++member) {
      channels.emplace_back(scenario, group, channels.size(), get_ramp_time(group, member));
    }
  }
  for (const ScenarioFault& spec : scenario.faults) {
    for (Duration start = spec.at; start < scenario.duration;
         start += spec.repeat_interval.value_or(unbounded_time)) {
      faults.push_back({.spec = &spec, .start = start, .seed = combine_keys(scenario.seed, faults.size())});
    }
  }
  std::ranges::stable_sort(faults, {}, &PlannedFault::start);
  for (PlannedFault& fault : faults) {
    const auto next =
        std::ranges::lower_bound(faults, fault.start + simultaneous_fault_interval, {}, &PlannedFault::start);
    if (next != faults.end()) fault.attribution_end = next->start;
    if (fault.spec->targets_publishers) select_publishers(fault);
  }
}

void RunPlan::select_publishers(PlannedFault& fault) {
  const ScenarioFault& spec = *fault.spec;
  for (const ChannelModel& channel : channels) {
    const bool is_down = !channel.get_outages().empty() && channel.get_outages().back().end > fault.start;
    const bool is_eligible = !spec.holder_of || spec.holder_of->channel == channel.get_name();
    if (is_eligible && !is_down && channel.is_live_at(fault.start))
      fault.channels.push_back(channel.get_index());
  }
  // A channel that may be refused may have no publisher, so it is the last choice.
  std::ranges::sort(fault.channels, {}, [&](uint32_t index) {
    const ChannelGroup& group = channels[index].get_group();
    const double load = spec.selector == FaultSelector::busiest ? group.kbps.video : 0;
    return std::tuple(group.may_be_refused, -load, combine_keys(fault.seed, index));
  });
  if (spec.selector != FaultSelector::all && std::ssize(fault.channels) > spec.count)
    fault.channels.resize(spec.count);
  const Duration end = spec.duration ? fault.start + *spec.duration : unbounded_time;
  for (const uint32_t index : fault.channels) {
    channels[index].add_outage({fault.start, end, spec.action == FaultAction::kill});
  }
}

}  // namespace tracksplit::bench
