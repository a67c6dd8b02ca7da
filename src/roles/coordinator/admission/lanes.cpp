#include "roles/coordinator/admission/lanes.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "adapters/stage/synthetic_work.h"

namespace tracksplit {
namespace {

/// What a processor spends on receiving, scheduling and answering one unit, apart from the stage itself.
constexpr Duration processor_overhead_per_unit = 4us;

/// Moves the work of the synthetic video stage into an analyser, and leaves a renderer that only decodes.
void separate_synthetic_renderer(ChannelConfig& config) {
  TrackConfig analyser = config.tracks[video_track];
  analyser.lane = Lane{};
  const SyntheticWork work = parse_synthetic_work(analyser.stage.parameters);
  TrackConfig& renderer = config.tracks[video_track];
  renderer.stage =
      make_synthetic_stage_config({.seed = work.seed, .cpu = work.decode_cpu, .decode_cpu = work.decode_cpu});
  renderer.stage.privacy = analyser.stage.privacy;
  // Lanes finish out of order, so their frames arrive in bursts.
  renderer.stage.max_latency += config.request.rates.video.unit_interval;
  renderer.cost_microcores = compute_cost_microcores(renderer.stage, config.request.rates.video);
  renderer.analyser = config.tracks.size();
  config.tracks.push_back(std::move(analyser));
}

}  // namespace

uint64_t compute_cost_microcores(const StageConfig& stage, const SourceRate& rate, int lane_count) {
  if (!rate.is_present()) return 0;
  const Duration cpu_per_round = stage.cpu_per_unit + (lane_count - 1) * stage.decode_cpu_per_unit +
                                 lane_count * processor_overhead_per_unit;
  return cpu_per_round * 1'000'000 / (lane_count * rate.unit_interval);
}

LaneCounts get_lane_counts(const ChannelConfig& config) {
  LaneCounts counts;
  for (const TrackConfig& track : config.tracks) {
    if (track.lane) counts[track.get_name_without_lane()] = track.lane->count;
  }
  return counts;
}

std::vector<LaneCounts> list_lane_counts(const ChannelConfig& config) {
  std::vector<LaneCounts> splits;
  std::vector<const TrackConfig*> analysers;
  for (const TrackConfig& track : config.tracks) {
    if (track.lane) analysers.push_back(&track);
  }
  size_t count = 1;
  if (analysers.empty()) {
    const TrackConfig& video = config.tracks[video_track];
    if (video.stage.min_lane_count == 1) splits.emplace_back();
    const bool should_split = video.stage.kind == synthetic_stage_kind &&
                              video.stage.cpu_per_unit > video.stage.decode_cpu_per_unit;
    if (!splits.empty() && !should_split) return splits;
    analysers.push_back(&video);
    count = 2;
  }
  // The costliest analyser gets `count` lanes, and the others get lanes of about the same size.
  const uint64_t max_cost =
      std::max<uint64_t>(std::ranges::max(analysers, {}, &TrackConfig::cost_microcores)->cost_microcores, 1);
  for (; count <= max_lane_count; ++count) {
    LaneCounts counts;
    size_t total_count = 0;
    for (const TrackConfig* track : analysers) {
      counts[track->name] = std::max<uint64_t>((count * track->cost_microcores + max_cost - 1) / max_cost,
                                               track->stage.min_lane_count);
      total_count += counts[track->name];
    }
    if (total_count > max_lane_count) break;
    if (splits.empty() || splits.back() != counts) splits.push_back(std::move(counts));
  }
  return splits;
}

ChannelConfig split_into_lanes(ChannelConfig config, const LaneCounts& counts) {
  if (const TrackConfig& video = config.tracks[video_track];
      !video.analyser && video.stage.kind == synthetic_stage_kind && counts.contains(video.name)) {
    separate_synthetic_renderer(config);
  }
  const auto first_analyser =
      std::ranges::find_if(config.tracks, [](const TrackConfig& track) { return track.lane.has_value(); });
  std::vector<TrackConfig> analysers(first_analyser, config.tracks.end());
  config.tracks.erase(first_analyser, config.tracks.end());

  const SourceRate& rate = config.request.rates.video;
  std::optional<TrackIndex> first_lane;
  size_t total_count = 0;
  for (TrackConfig& track : analysers) {
    const std::string name = track.name;
    const uint8_t count =
        std::max(counts.contains(name) ? counts.at(name) : uint8_t{1}, track.stage.min_lane_count);
    total_count += count;
    if (total_count > max_lane_count)
      throw std::invalid_argument(
          fmt::format("lane_count={} exceeds max_lane_count={}", total_count, max_lane_count));
    track.analyser = std::exchange(first_lane, config.tracks.size());
    track.cost_microcores = compute_cost_microcores(track.stage, rate, count);
    // On a full processor, a frame may wait for a core until the lane's next frame arrives.
    track.stage.max_latency += count * rate.unit_interval;
    for (uint8_t index = 0; index < count; ++index) {
      track.name = fmt::format("{}{}{}", name, lane_separator, index);
      track.lane = Lane{index, count};
      config.tracks.push_back(track);
    }
  }
  config.tracks[video_track].analyser = first_lane;
  return config;
}

}  // namespace tracksplit
