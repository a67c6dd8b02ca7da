// Admission, placement and the processors' reservation tables together, on seeded mixes of channels.

#include <gtest/gtest.h>

#include <random>

#include "adapters/stage/synthetic_work.h"
#include "channel/lease/processor_placement.h"
#include "roles/coordinator/admission/processor_capacity.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/processor/reservation_table.h"

namespace tracksplit {
namespace {

/// Equal processors, whose load reports and moves take no time.
class InstantPool {
 public:
  InstantPool(size_t node_count, uint64_t capacity_microcores) {
    for (size_t index = 1; index <= node_count; ++index) {
      const NodeId id{index};
      placement_.get_processors()[id] = std::make_shared<ProcessorView>(ProcessorView{
          .is_in_window = true, .entry = {.id = id, .capacity_microcores = capacity_microcores}});
      tables_.try_emplace(id, capacity_microcores, 0, [](const LeaseKey&) { return false; });
      start_node(id);
    }
  }

  /// Each of these two returns false if a track finds no processor.
  bool start_channel(ChannelId channel, const ChannelConfig& config) {
    for (size_t index = 0; index < config.tracks.size(); ++index) {
      if (config.tracks[index].source != Source::video) continue;
      const LeaseKey key{channel, static_cast<TrackIndex>(index)};
      tracks_[key].cost_microcores = config.tracks[index].cost_microcores;
      if (!place_track(key, Reservation::planned)) return false;
    }
    return true;
  }
  bool kill_node(NodeId node) {
    placement_.find_processor(node)->health = ProcessorHealth::disconnected;
    return std::ranges::all_of(
        tracks_, [&](const auto& entry) { return entry.second.node != node || move_track(entry.first); });
  }

  void start_node(NodeId node) {
    placement_.find_processor(node)->health = ProcessorHealth::responsive;
    report_load(node);
  }
  void stop_channel(ChannelId channel) {
    std::erase_if(tracks_, [&](const auto& entry) {
      if (entry.first.channel == channel) release_track(entry.first);
      return entry.first.channel == channel;
    });
  }

 private:
  struct PlacedTrack {
    uint64_t cost_microcores = 0;
    NodeId node = NodeId::none;
  };

  void report_load(NodeId node) {
    placement_.find_processor(node)->load = tables_.at(node).compute_load();
    placement_.find_processor(node)->offered = {};
  }
  void release_track(const LeaseKey& key) {
    tables_.at(tracks_.at(key).node).release(key);
    report_load(tracks_.at(key).node);
  }
  bool move_track(LeaseKey key) {
    release_track(key);
    return place_track(key, Reservation::failover);
  }
  bool place_track(const LeaseKey& key, Reservation reservation) {
    const PlacementRequest request{tracks_.at(key).cost_microcores, reservation};
    ProcessorHandle target = placement_.choose_processor(request, {});
    if (target == nullptr) target = placement_.choose_displacement_target(request, {});
    if (target == nullptr) return false;
    const NodeId node = tracks_.at(key).node = target->entry.id;
    if (tables_.at(node)
            .reserve({key, reservation, 0, request.cost_microcores}, Eviction::smaller_tracks)
            .refusal)
      return false;
    report_load(node);
    while (!target->load->displaced.empty()) {
      if (!move_track(target->load->displaced.front())) return false;
    }
    return target->load->reserved.microcores <= target->entry.capacity_microcores;
  }

  ProcessorPlacement placement_;
  std::map<NodeId, ReservationTable> tables_;
  std::map<LeaseKey, PlacedTrack> tracks_;
};

ChannelConfig make_channel(Duration cpu, Duration decode_cpu, int frame_rate) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  pipeline.stages.front().config = make_synthetic_stage_config({.cpu = cpu, .decode_cpu = decode_cpu});
  return expand_request({.name = "news", .rates = {{Duration(1s) / frame_rate, 3000}, {20ms, 64}}},
                        {pipeline}, 60s);
}

/// Starts and stops channels and kills nodes. Returns the lowest share of the cores that stage work would
/// have had with a channel that was refused.
double run_mix(uint64_t seed, int64_t core_count) {
  std::mt19937_64 random(seed);
  const auto choose_value = [&](std::initializer_list<int> values) {
    return values.begin()[random() % values.size()];
  };
  const size_t node_count = choose_value({12, 13, 16, 24, 40});
  const ProcessorCapacity capacity(std::vector<PoolNode>(node_count, {core_count * 1'000'000}), {});
  InstantPool pool(node_count, core_count * 1'000'000);
  PoolUsage usage;
  struct Channel {
    ChannelConfig config;
    double stage_share = 0;
  };
  std::map<ChannelId, Channel> channels;
  double stage_share = 0;
  const auto count_channel = [&](const Channel& channel, int count) {
    stage_share += count * channel.stage_share;
    for (const TrackConfig& track : channel.config.tracks) {
      if (track.source == Source::video) usage.count_track(track, count);
    }
  };
  std::vector<Duration> models(1 + random() % 4);
  for (Duration& cpu : models) cpu = Duration(5'000 + random() % 145'000);
  const int decode_ratio = choose_value({150, 200, 500});

  double min_refused_share = 1;
  for (uint64_t step = 1, refusal_count = 0; refusal_count < 30; ++step) {
    const Duration cpu = models[random() % models.size()];
    const int frame_rate = choose_value({15, 24, 25, 30, 50, 60});
    const Channel channel{choose_lanes(make_channel(cpu, cpu / decode_ratio, frame_rate), capacity, usage),
                          std::chrono::duration<double>(cpu).count() * frame_rate /
                              static_cast<double>(node_count * core_count)};
    count_channel(channel, 1);
    if (!capacity.find_shortage(usage)) {
      channels.emplace(ChannelId{step}, channel);
      if (pool.start_channel(ChannelId{step}, channel.config)) continue;
      ADD_FAILURE() << "an admitted channel has no processor: seed=" << seed << " step=" << step;
      break;
    }
    ++refusal_count;
    min_refused_share = std::min(min_refused_share, stage_share);
    count_channel(channel, -1);
    const NodeId node{1 + random() % node_count};
    if (!pool.kill_node(node)) {
      ADD_FAILURE() << "a failover has no processor: seed=" << seed << " step=" << step;
      break;
    }
    pool.start_node(node);
    while (!channels.empty() && random() % 2 == 0) {
      const auto stopped = std::next(channels.begin(), static_cast<ptrdiff_t>(random() % channels.size()));
      count_channel(stopped->second, -1);
      pool.stop_channel(stopped->first);
      channels.erase(stopped);
    }
  }
  return min_refused_share;
}

using PackingProperty = testing::TestWithParam<int>;

TEST_P(PackingProperty, AdmittedChannelsSurviveAFailureAndFillThePool) {
  std::vector<double> shares;
  for (uint64_t seed = 1; seed <= 40; ++seed) shares.push_back(run_mix(seed, GetParam()));
  // On a dozen small nodes, the lanes of one channel can take half of the pool, and round badly.
  const bool is_small = GetParam() <= 2;
  EXPECT_GE(std::ranges::min(shares), is_small ? 0.75 : 0.8);
  EXPECT_LE(std::ranges::count_if(shares, [](double share) { return share < 0.8; }), 4);
}

INSTANTIATE_TEST_SUITE_P(CoreCounts, PackingProperty, testing::Values(1, 2, 3, 4, 8, 16));

TEST(InstantPool, DetectsATrackWithoutAProcessor) {
  InstantPool pool(2, 1'000'000);
  EXPECT_TRUE(pool.start_channel(ChannelId{1}, make_channel(20ms, 0us, 30)));
  EXPECT_TRUE(pool.start_channel(ChannelId{2}, make_channel(20ms, 0us, 30)));
  EXPECT_FALSE(pool.kill_node(NodeId{1}));
}

}  // namespace
}  // namespace tracksplit
