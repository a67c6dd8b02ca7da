#include "simulation/cluster/run_plan.h"

#include "adapters/stage/synthetic_work.h"
#include "bench/scenario.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"

namespace tracksplit {
namespace {

template <class Value>
Value draw_one_of(Random& random, std::initializer_list<Value> values) {
  return *(values.begin() + random.draw_index(values.size()));
}

PipelineConfig draw_pipeline(Random& random, bool has_jitter) {
  const auto draw_stage = [&](Duration delay) {
    return make_synthetic_stage_config(
        {.seed = random.generate() >> 32, .delay = delay, .jitter = has_jitter ? delay / 2 : 0us});
  };
  return make_synthetic_pipeline(
      {draw_stage(draw_one_of(random, {10ms, 150ms})), draw_stage(20ms), draw_stage(20ms), draw_stage(20ms)});
}

/// Stages that load for seconds, or have seconds of latency.
PipelineConfig draw_slow_pipeline(Random& random) {
  const auto draw_stage = [&](Duration delay) {
    return make_synthetic_stage_config(
        {.delay = delay, .jitter = delay / 8, .startup = draw_one_of(random, {0ms, 1500ms, 8000ms})});
  };
  return make_synthetic_pipeline({draw_stage(150ms), draw_stage(20ms), draw_stage(20ms),
                                  draw_stage(draw_one_of(random, {20ms, 2500ms}))});
}

/// Any stage may be slow, also in a chain, or declare much more latency than it needs.
PipelineConfig draw_extreme_pipeline(Random random) {
  const auto draw_stage = [&] {
    StageConfig stage =
        make_synthetic_stage_config({.seed = random.generate() >> 32,
                                     .delay = draw_one_of(random, {20ms, 20ms, 150ms, 2500ms}),
                                     .jitter = draw_one_of(random, {0ms, 30ms}),
                                     .startup = draw_one_of(random, {0ms, 0ms, 900ms, 3000ms})});
    stage.max_latency += draw_one_of(random, {0s, 0s, 3s});
    return stage;
  };
  return make_synthetic_pipeline({draw_stage(), draw_stage(), draw_stage(), draw_stage()});
}

/// Splits the video stage of a seventh of the runs into lanes, and puts a second analyser after half of
/// those.
void draw_lanes(RunPlan& plan) {
  if (plan.seed <= 1000 || plan.seed % 7 != 0) return;
  Random random(plan.seed);
  std::vector<PipelineStage>& stages = plan.cluster.policy.pipelines.front().stages;
  stages.front().config.min_lane_count = random.draw_integer(2, 7);
  if (random.draw_boolean(0.5)) return;
  stages.front().name = "detect";
  StageConfig stage = make_synthetic_stage_config({.delay = 10ms});
  stages.push_back({.name = "classify", .source = Source::video, .input = "detect", .config = stage});
  stages.back().config.min_lane_count = random.draw_integer(1, 3);
  stages.push_back(
      {.name = "video", .source = Source::video, .input = "classify", .config = std::move(stage)});
}

WorkloadOptions draw_workload(Random& random, size_t index, bool is_fault_free) {
  WorkloadOptions workload;
  workload.request.name = fmt::format("channel{}", index);
  workload.request.languages = {"es", "fr", "de", "ja"};
  workload.request.languages.resize(draw_one_of(random, {1, 1, 2, 2, 4}));
  workload.request.rates.video = {draw_one_of(random, {33'333us, 66'667us, 66'667us}), 100};
  workload.request.rates.audio = {draw_one_of(random, {20ms, 40ms, 60ms, 60ms}), 16};
  workload.source.keyframe_interval = draw_one_of(random, {300ms, 1000ms, 2000ms});
  workload.source.first_timestamp =
      SourceTime(random.draw_boolean(0.5) ? 0us : random.draw_duration(0h, 1000h));
  if (is_fault_free) return workload;
  if (random.draw_boolean(0.15)) workload.request.playout_delay = 1s;
  if (random.draw_boolean(0.2)) workload.source.dropout_probability = 0.01;
  if (random.draw_boolean(0.2))
    workload.source.send_lag[random.draw_element(all_sources)] = random.draw_duration(0ms, 300ms);
  return workload;
}

/// Each run leaves out some kinds, so that the others occur often enough to combine.
std::vector<FaultKind> draw_subset(Random& random, std::vector<FaultKind> kinds) {
  random.shuffle(kinds);
  kinds.resize(random.draw_integer<size_t>(2, kinds.size()));
  return kinds;
}

FaultOptions draw_faults(Random& random, FaultProfile profile) {
  using enum FaultKind;
  std::vector kinds{kill, power_loss, pause, isolate, block_link, reset_connections, drain, add_node};
  if (profile == FaultProfile::processors) {
    return {.kinds = draw_subset(random, kinds),
            .roles = {Role::video_processor, Role::audio_processor},
            .mean_interval = draw_one_of(random, {400ms, 1500ms}),
            .max_duration = 3s};
  }
  if (profile == FaultProfile::wipes_and_rollbacks) {
    return {.kinds = {wipe, rollback, rollback, kill, isolate},
            .roles = {Role::merger},
            .trigger_probability = 0.1,
            .exceeds_durability_promise = true};
  }
  if (profile == FaultProfile::disk_losses) {
    return {
        .kinds = {wipe, wipe, kill, isolate}, .roles = {Role::merger}, .exceeds_durability_promise = true};
  }
  kinds.insert(kinds.end(), {kill, isolate, block_link, slow_disk, full_disk, wipe, rollback, rollback});
  FaultOptions options{.roles = {Role::merger},
                       .mean_interval = draw_one_of(random, {150ms, 400ms, 1000ms}),
                       .max_duration = draw_one_of(random, {1s, 1s, 3s, 8s}),
                       .trigger_probability = draw_one_of(random, {0.0, 0.05, 0.2})};
  if (profile == FaultProfile::mixed) {
    kinds.insert(kinds.end(),
                 {cluster_power_loss, metadata_outage, client_fault, client_fault, publisher_restart});
    options.roles = {Role::coordinator,     Role::ingest,          Role::merger, Role::merger,
                     Role::video_processor, Role::audio_processor, Role::edge};
  }
  options.kinds = draw_subset(random, kinds);
  return options;
}

void draw_environment(Random& random, RunPlan& plan) {
  plan.network.max_delay = draw_one_of(random, {300us, 2000us, 20'000us});
  plan.network.spike_probability = draw_one_of(random, {0.0, 0.0, 0.002});
  plan.network.max_spike_delay = 400ms;
  plan.network.window_size = draw_one_of(random, {8 << 10, 1 << 20, 1 << 20});
  plan.cluster.disk.max_sync_latency = draw_one_of(random, {1ms, 5ms, 30ms});
  plan.cluster.disk.max_read_latency = draw_one_of(random, {1ms, 20ms});
  plan.cluster.host.clock_drift_ppm = draw_one_of(random, {0, 100, 50'000});
  plan.cluster.policy.repair_delay = draw_one_of(random, {500ms, 3000ms});
  if (random.draw_boolean(0.5)) {
    // Relay trees and steering normally start with many more edges and viewers.
    plan.cluster.edge.max_direct_edge_count = 1;
    plan.cluster.edge.relay_fanout = random.draw_integer(1, 2);
    plan.cluster.edge.spread_viewer_count = random.draw_integer(1, 3);
  }
  // The short retention makes logs truncate and replicas start from a checkpoint.
  plan.cluster.policy.retention = draw_one_of(random, {2s, 600s, 600s});
}

/// Leaves each pool only the headroom that admission requires, so that offers are refused during faults.
void limit_processor_capacity(RunPlan& plan) {
  PerSource<uint32_t> track_counts;
  for (const WorkloadOptions& workload : plan.workloads) {
    for (const TrackConfig& track :
         predict_channel_config(workload.request, plan.cluster.policy.pipelines, {}).tracks)
      ++track_counts[track.source];
  }
  for (const Source source : all_sources) {
    const size_t node_count =
        plan.cluster.node_counts.at(source == Source::video ? Role::video_processor : Role::audio_processor);
    plan.cluster.max_track_counts[source] = (track_counts[source] + node_count - 2) / (node_count - 1);
  }
}

FaultOptions draw_fleet_faults(Random& random, FaultProfile profile) {
  using enum FaultKind;
  if (profile == FaultProfile::double_failures) {
    return {.kinds = {double_failure, double_failure, majority_partition},
            .roles = {Role::merger},
            .min_duration = draw_one_of(random, {0s, 4s}),
            .max_duration = 4s,
            .exceeds_durability_promise = true,
            .min_intervals = {{Role::merger, 10s}}};
  }
  // Repair has 3 s. Every other role is complete again before its next fault.
  FaultOptions options{
      .kinds = draw_subset(random, {kill, power_loss, pause, isolate, drain, slow_disk, full_disk}),
      .roles = {Role::merger, Role::merger},
      .mean_interval = draw_one_of(random, {200ms, 800ms}),
      .min_duration = draw_one_of(random, {0s, 4s}),
      .max_duration = 4s,
      .min_intervals = {{Role::merger, draw_one_of(random, {3s, 6s})}}};
  options.kinds.insert(options.kinds.end(), options.kinds.size(), replace);
  for (const Role role : {Role::ingest, Role::video_processor, Role::audio_processor, Role::edge}) {
    options.roles.push_back(role);
    options.min_intervals[role] = 12s;
  }
  return options;
}

/// Network and disks are as small a share of a real machine's as the channels are of its load, so that
/// copying a merger's logs takes seconds here too.
void draw_fleet_plan(Random& random, RunPlan& plan) {
  plan.forbids_stalls = true;
  plan.cluster.node_counts = {{Role::coordinator, 1},
                              {Role::ingest, 2},
                              {Role::merger, random.draw_integer<size_t>(6, 7)},
                              {Role::video_processor, 2},
                              {Role::audio_processor, 2},
                              {Role::edge, 2}};
  plan.cluster.policy.pipelines = {draw_pipeline(random, true)};
  if (random.draw_boolean(0.75)) plan.cluster.policy.retention = 15s;
  plan.cluster.host = {.clock_drift_ppm = 100, .max_wake_delay = 2ms};
  plan.network.max_delay = draw_one_of(random, {300us, 2000us});
  plan.network.bytes_per_second = draw_one_of(random, {6'000'000, 25'000'000});
  plan.cluster.disk.max_sync_latency = draw_one_of(random, {2ms, 10ms});
  plan.cluster.disk.bytes_per_second = draw_one_of(random, {4'000'000, 12'000'000});
  for (size_t index = 0, count = random.draw_integer(1, 3); index < count; ++index) {
    WorkloadOptions& workload = plan.workloads.emplace_back(draw_workload(random, index, true));
    workload.request.rates.video.kbps = draw_one_of(random, {300, 2400}) / count;
    workload.source.has_full_payloads = true;
  }
  // An eighth more than admission requires of a merger that holds all channels of the heaviest workload.
  plan.cluster.disk.capacity = (plan.cluster.policy.retention + 10s) / 1s * 800'000;
  plan.faults = draw_fleet_faults(random, plan.profile);
  plan.fault_start_time = plan.cluster.policy.retention;
  plan.fault_end_time = plan.fault_start_time + random.draw_duration(10s, 25s);
  if (random.draw_boolean(0.25)) plan.cluster.policy.pipelines = {draw_slow_pipeline(random)};
}

/// Leaves the nodes what `carried_count` channels need.
FaultSpec draw_starvation(Random& random, Duration start_time, Duration duration, double carried_count) {
  // Measured without faults, for the channels of draw_shortage_plan.
  constexpr double idle_merger_cores = 0.07;
  constexpr double merger_cores_per_channel = 0.019;
  constexpr double idle_ingest_cores = 0.011;
  constexpr double ingest_cores_per_channel = 0.0065;
  constexpr double disk_bytes_per_channel = 58'000;
  FaultSpec fault{.at = start_time,
                  .action = FaultAction::starve,
                  .role = Role::merger,
                  .count = random.draw_integer(1, 2),
                  .selector = random.draw_boolean(0.7) ? FaultSelector::all : FaultSelector::random,
                  .duration = duration};
  switch (random.draw_integer(0, 2)) {
    case 0:
      fault.core_count = idle_merger_cores + carried_count * merger_cores_per_channel;
      break;
    case 1:
      fault.disk_bandwidth = static_cast<uint64_t>(carried_count * disk_bytes_per_channel);
      break;
    default:
      fault.role = Role::ingest;
      fault.core_count = idle_ingest_cores + carried_count * ingest_cores_per_channel;
  }
  return fault;
}

/// Few channels stand for many, so that a run is cheap. The last one starts during the first starvation.
void draw_shortage_plan(Random& random, RunPlan& plan) {
  plan.forbids_stalls = plan.profile == FaultProfile::shortages;
  plan.cluster.node_counts = {{Role::coordinator, 1},
                              {Role::ingest, random.draw_integer<size_t>(1, 2)},
                              {Role::merger, draw_one_of<size_t>(random, {3, 3, 4})},
                              {Role::video_processor, 2},
                              {Role::audio_processor, 2},
                              {Role::edge, 2}};
  plan.cluster.cpu_cost_scale = 32;
  plan.cluster.policy.pipelines = {draw_pipeline(random, true)};
  plan.cluster.host.clock_drift_ppm = 100;
  plan.network.max_delay = draw_one_of(random, {300us, 2000us});
  plan.fault_start_time = 5s;
  const size_t channel_count = random.draw_integer(6, 10);
  for (size_t index = 0; index <= channel_count; ++index) {
    const bool is_late = index == channel_count;
    plan.workloads.push_back(
        {.request = {.name = fmt::format("channel{}", index),
                     .languages = {"es"},
                     .rates = {{66'667us, 160}, {60ms, 16}}},
         .source = {.keyframe_interval = draw_one_of(random, {500ms, 2000ms}), .has_full_payloads = true},
         .start_delay =
             is_late ? plan.fault_start_time + random.draw_duration(0s, 4s) : random.draw_duration(0s, 2s),
         .priority = static_cast<int16_t>(is_late ? 0 : draw_one_of(random, {0, 0, 0, 0, 1, -1})),
         .may_be_refused = is_late,
         .has_live_viewer = true});
  }
  Duration time = plan.fault_start_time;
  Duration backlog{};
  for (int count = random.draw_integer(1, 2); count > 0; --count) {
    const int percent = random.draw_integer(25, 100);
    const Duration duration = random.draw_duration(1s, draw_one_of(random, {2s, 8s, 16s}));
    plan.scripted_faults.push_back(
        draw_starvation(random, time, duration, static_cast<double>(channel_count + 1) * percent / 100));
    backlog += duration * (100 - percent) / 100;
    time += duration + random.draw_duration(100ms, 4s);
  }
  // Such starvations leave no channel 2 s late, even though a result queues as long as its unit.
  const bool costs_only_delay = plan.forbids_stalls && backlog < 800ms;
  for (WorkloadOptions& workload : plan.workloads) workload.may_be_ended = !costs_only_delay;
  // The suspended channels get time to resume.
  plan.fault_end_time = time + (plan.forbids_stalls ? 9s : 0s);
  if (!plan.forbids_stalls) plan.faults = draw_faults(random, FaultProfile::mixed);
}

RunPlan create_sentence_plan(uint64_t seed) {
  using enum FaultProfile;
  Random random(seed);
  RunPlan plan = create_run_plan(seed, draw_one_of(random, {mergers, mixed, churn, double_failures}));
  const auto draw_stage = [&](double sentence_probability) {
    if (!random.draw_boolean(sentence_probability)) return make_synthetic_stage_config({.delay = 20ms});
    return make_synthetic_stage_config({.delay = 20ms,
                                        .jitter = draw_one_of(random, {0ms, 30ms}),
                                        .startup = draw_one_of(random, {0ms, 0ms, 900ms}),
                                        .sentence_duration = draw_one_of(random, {1s, 3s}),
                                        .sentence_interval = draw_one_of(random, {3s, 4s}),
                                        .sentence_latency = draw_one_of(random, {200ms, 1500ms})});
  };
  plan.cluster.policy.pipelines = {
      make_synthetic_pipeline({draw_stage(0), draw_stage(0.3), draw_stage(0.3), draw_stage(1)})};
  // The output's delay adds to the retention.
  if (plan.forbids_stalls) plan.cluster.disk.capacity *= 2;
  return plan;
}

RunPlan create_playout_delay_plan(uint64_t seed) {
  using enum FaultProfile;
  Random random(seed);
  RunPlan plan = create_run_plan(seed, draw_one_of(random, {mergers, mixed, mixed, churn, double_failures}));
  const Duration delay = draw_one_of(random, {8s, 20s});
  for (WorkloadOptions& workload : plan.workloads) workload.request.playout_delay = delay;
  // The faults hit bundles that are due, and bundles that wait.
  plan.fault_start_time += delay;
  plan.fault_end_time += delay;
  // The delay adds to the retention.
  if (plan.forbids_stalls) plan.cluster.disk.capacity *= 2;
  return plan;
}

RunPlan create_congested_takeover_plan(uint64_t seed) {
  using enum FaultKind;
  Random random(seed);
  RunPlan plan = create_run_plan(seed, FaultProfile::double_failures);
  plan.forbids_stalls = false;
  uint64_t source_bytes_per_second = 0;
  for (WorkloadOptions& workload : plan.workloads) {
    workload.may_be_ended = workload.has_live_viewer = true;
    for (const Source source : all_sources)
      source_bytes_per_second += workload.request.rates[source].kbps * 125;
  }
  // A leader sends each unit and its results to two followers, a processor and an edge.
  plan.network.bytes_per_second = source_bytes_per_second * draw_one_of(random, {8, 12, 20});
  plan.faults = {.kinds = {double_failure, double_failure, reset_connections, client_fault},
                 .roles = {Role::ingest},
                 .mean_interval = draw_one_of(random, {500ms, 1500ms}),
                 .min_duration = 400ms,
                 .exceeds_durability_promise = true};
  return plan;
}

RunPlan create_cue_plan(uint64_t seed) {
  using enum FaultProfile;
  Random random(seed);
  RunPlan plan =
      create_run_plan(seed, draw_one_of(random, {mergers, mixed, mixed, disk_losses, churn, double_failures,
                                                 triple_failures, playout_delays, sentences}));
  for (WorkloadOptions& workload : plan.workloads)
    workload.cue_interval = draw_one_of(random, {110ms, 700ms});
  return plan;
}

RunPlan create_restore_plan(uint64_t seed) {
  RunPlan plan = create_run_plan(seed, FaultProfile::mixed);
  plan.faults.kinds.insert(plan.faults.kinds.end(), 2, FaultKind::metadata_restore);
  // A restore takes over 2 s, and further faults must meet the restored store.
  plan.fault_end_time += 6s;
  return plan;
}

RunPlan create_triple_failure_plan(uint64_t seed) {
  RunPlan plan = create_run_plan(seed, FaultProfile::double_failures);
  plan.faults.failed_replica_count = 3;
  return plan;
}

}  // namespace

RunPlan create_run_plan(uint64_t seed, std::optional<FaultProfile> profile) {
  if (profile == FaultProfile::sentences) return create_sentence_plan(seed);
  if (profile == FaultProfile::playout_delays) return create_playout_delay_plan(seed);
  if (profile == FaultProfile::congested_takeovers) return create_congested_takeover_plan(seed);
  if (profile == FaultProfile::restores) return create_restore_plan(seed);
  if (profile == FaultProfile::cues) return create_cue_plan(seed);
  if (profile == FaultProfile::triple_failures) return create_triple_failure_plan(seed);
  Random random(~seed);
  using enum FaultProfile;
  RunPlan plan{.seed = seed,
               .profile = draw_one_of(random, {processors, processors, mergers, mergers, mergers, mergers,
                                               mixed, mixed, mixed, disk_losses})};
  // Chosen without a draw, and only above the seeds of the test suite, whose runs therefore stay the same.
  if (plan.profile == disk_losses && seed > 1000 && seed % 2 == 0) plan.profile = wipes_and_rollbacks;
  if (seed > 1000 && seed % 10 == 3) plan.profile = churn;
  plan.profile = profile.value_or(plan.profile);
  if (plan.profile == churn || plan.profile == double_failures) {
    draw_fleet_plan(random, plan);
    draw_lanes(plan);
    return plan;
  }
  if (plan.profile == shortages || plan.profile == shortages_and_faults) {
    draw_shortage_plan(random, plan);
    return plan;
  }
  const bool is_fault_free = plan.profile == processors;
  plan.cluster.node_counts = {
      {Role::coordinator, plan.profile == mixed ? draw_one_of<size_t>(random, {1, 3}) : 1},
      {Role::ingest, plan.profile == mixed ? 2 : 1},
      {Role::merger, is_fault_free ? 3 : random.draw_integer<size_t>(3, 5)},
      {Role::video_processor, is_fault_free ? random.draw_integer<size_t>(2, 3) : 2},
      {Role::audio_processor, is_fault_free ? random.draw_integer<size_t>(2, 6) : 2},
      {Role::edge, plan.profile == mixed ? random.draw_integer<size_t>(2, 5) : 1}};
  plan.cluster.host.max_wake_delay = draw_one_of(random, {0us, 500us, 2000us});
  plan.cluster.policy.pipelines = {draw_pipeline(random, random.draw_boolean(0.5))};
  if (seed > 1000 && seed % 3 == 0) plan.cluster.duplicates.min_viewer_count = 1;
  if (seed > 1000 && seed % 5 == 0) plan.cluster.policy.pipelines = {draw_extreme_pipeline(Random(seed))};
  draw_lanes(plan);
  if (!is_fault_free) draw_environment(random, plan);
  const size_t channel_count = draw_one_of(random, {1, 1, 2, 3});
  for (size_t index = 0; index < channel_count; ++index)
    plan.workloads.push_back(draw_workload(random, index, is_fault_free));
  if (random.draw_boolean(0.3)) limit_processor_capacity(plan);
  plan.faults = draw_faults(random, plan.profile);
  plan.fault_start_time = !is_fault_free && random.draw_boolean(0.3) ? 0ms : 500ms;
  // A few long runs reach the slow timers: rebalancing, link expiry and the end of a suspicion.
  plan.fault_end_time =
      random.draw_boolean(0.04) ? random.draw_duration(15s, 40s) : random.draw_duration(2s, 8s);
  if (plan.fault_end_time > 15s && random.draw_boolean(0.5)) plan.faults.mean_interval = 6s;
  return plan;
}

std::string describe_run_plan(const RunPlan& plan) {
  std::string starvations;
  for (const FaultSpec& fault : plan.scripted_faults) {
    if (fault.action != FaultAction::starve || !fault.role) continue;
    starvations += fmt::format(" starve=({} at_ms={} duration_ms={} cores={:.3f} disk_kb_s={})",
                               bench::role_names.at(to_integer(*fault.role)), fault.at / 1ms,
                               fault.duration.value_or(plan.fault_end_time - fault.at) / 1ms,
                               fault.core_count.value_or(1), fault.disk_bandwidth.value_or(0) / 1000);
  }
  return fmt::format(
      "profile={} mergers={} channels={} retention_s={} max_delay_us={} max_sync_us={} fault_end_ms={}{}",
      fault_profile_names.at(to_integer(plan.profile)), plan.cluster.node_counts.at(Role::merger),
      plan.workloads.size(), plan.cluster.policy.retention / 1s, plan.network.max_delay.count(),
      plan.cluster.disk.max_sync_latency.count(), plan.fault_end_time / 1ms, starvations);
}

}  // namespace tracksplit
