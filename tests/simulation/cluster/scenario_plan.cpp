#include "simulation/cluster/scenario_plan.h"

#include "bench/scenario.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"

namespace tracksplit {
namespace {

void add_workloads(RunPlan& plan, const bench::ChannelGroup& group, uint32_t scale) {
  const uint32_t count = (group.count + scale - 1) / scale;
  for (uint32_t index = 0; index < count; ++index) {
    plan.workloads.push_back(
        {.request = {.name = bench::get_channel_name(plan.workloads.size()),
                     .languages = group.languages,
                     .rates = {{group.frame_rate.get_duration(), static_cast<uint32_t>(group.kbps.video)},
                               {group.audio_packet_duration, static_cast<uint32_t>(group.kbps.audio)}}},
         .source = {.keyframe_interval = group.keyframe_interval, .has_full_payloads = true},
         .start_delay = group.start + group.ramp * index / count,
         .priority = group.priority,
         .may_be_refused = group.may_be_refused,
         .retries_refusal = false,
         .has_live_viewer = true});
  }
}

}  // namespace

RunPlan read_scenario_plan(const std::string& path, uint64_t seed, uint32_t scale) {
  const bench::Scenario scenario =
      bench::read_scenario(ConfigTable::parse_text(read_config_file(path), path));
  RunPlan plan{.seed = seed,
               .network = {.min_delay = 10us, .max_delay = 50us, .window_size = 4 << 20},
               .fault_end_time = scenario.duration,
               .forbids_stalls = true};
  for (auto& [role, count] : plan.cluster.node_counts) count = scenario.cluster.get_node_count(role);
  plan.cluster.zone_count = scenario.cluster.zones;
  plan.cluster.processor_core_count = scenario.cluster.processor_cores.value_or(2);
  plan.cluster.policy.retention = scenario.cluster.retention;
  const bench::WorkSpec& work = scenario.work;
  plan.cluster.policy.pipelines = {make_synthetic_pipeline(
      {make_synthetic_stage_config(work.video), make_synthetic_stage_config(work.denoise),
       make_synthetic_stage_config(work.captions), make_synthetic_stage_config(work.translate)})};
  plan.cluster.cpu_cost_scale = scale;
  for (const bench::ChannelGroup& group : scenario.channels) add_workloads(plan, group, scale);
  for (const FaultSpec& fault : scenario.faults) {
    std::optional<uint64_t>& disk_bandwidth = plan.scripted_faults.emplace_back(fault).disk_bandwidth;
    if (disk_bandwidth) *disk_bandwidth /= scale;
  }
  for (WorkloadOptions& workload : plan.workloads) {
    workload.may_be_ended =
        std::ranges::count(scenario.expectations, "min_ended_channel_count", &bench::Expectation::key) > 0;
  }
  for (const bench::Expectation& expectation : scenario.expectations) {
    if (expectation.key == "min_refused_channel_count")
      plan.min_refused_channel_count = static_cast<int64_t>(expectation.limit) / scale;
  }
  return plan;
}

}  // namespace tracksplit
