#include "roles/edge/edge_load.h"

#include "base/core/load_level.h"

namespace tracksplit {
namespace {

constexpr Duration lag_measurement_interval = 50ms;
/// Keeps a single pause from counting as overload.
constexpr Duration max_lag_sample = 450ms;
/// Runtime::get_lag() of a loop whose iterations last longer than a frame.
constexpr Duration saturation_lag = 20ms;
/// On a shared core, work takes longer than its CPU time. The bound keeps the late wake-ups of an idle loop
/// from counting as work.
constexpr double max_slowdown = 2.5;
/// So many resumptions in one sample mean that another edge has failed. Above this load, the remaining time
/// would make their handshakes last for over a second.
constexpr size_t min_surge_count = 8;
constexpr double min_surge_load = 0.35;
/// A stall matters if its backlog is this much work for a full edge.
constexpr Duration min_backlog_time = 100ms;
constexpr Duration max_catch_up_time = 2s;
constexpr StreamRate typical_rate{.bytes_per_second = 2.5e6 / 8, .frame_interval = 33ms};
/// With fewer, the first keyframe would dominate the rate.
constexpr BundleIndex min_measured_bundle_count = 16;

double estimate_demand(const Audience& audience, Duration write_interval) {
  return static_cast<double>(audience.viewer_count) * estimate_viewer_cost(audience.rate, write_interval);
}

}  // namespace

EdgeLoad::EdgeLoad(Runtime& runtime, const FeedPool& feeds, WriteGroupPool& write_groups,
                   const EdgeOptions& options)
    : runtime_(runtime),
      feeds_(feeds),
      write_groups_(write_groups),
      options_(options),
      capacity_(options.core_count),
      sample_time_(runtime.now()),
      cpu_times_(options.read_cpu_times ? options.read_cpu_times() : CpuTimes{}),
      lag_measurement_time_(runtime.now()),
      catch_up_time_(runtime.now()),
      sample_timer_(runtime, EdgeCapacity::sampling_interval, [this] { sample_cpu_time(); }),
      lag_timer_(runtime, lag_measurement_interval, [this] { measure_loop_lag(); }) {}

void EdgeLoad::add_viewer(const std::string& channel_name, ChannelId incarnation, bool is_resuming) {
  Audience& audience = audiences_.try_emplace(channel_name, Audience{.rate = typical_rate}).first->second;
  audience.incarnation = incarnation;
  update_rate(audience);
  ++audience.viewer_count;
  ++viewer_count_;
  coalesced_demand_ += estimate_viewer_cost(audience.rate, get_max_write_interval());
  if (is_resuming && ++resumed_count_ >= min_surge_count && predict_load() > min_surge_load)
    write_groups_.maximize_write_interval();
}

void EdgeLoad::remove_viewer(const std::string& channel_name) {
  const auto found = audiences_.find(channel_name);
  TRACKSPLIT_CHECK(viewer_count_ > 0 && found != audiences_.end());
  --viewer_count_;
  coalesced_demand_ -= estimate_viewer_cost(found->second.rate, get_max_write_interval());
  if (--found->second.viewer_count == 0) audiences_.erase(found);
}

Audience EdgeLoad::get_audience(const std::string& channel_name) const {
  const auto found = audiences_.find(channel_name);
  return found == audiences_.end() ? Audience{} : found->second;
}

double EdgeLoad::predict_load(std::optional<ChannelId> incarnation) const {
  if (!options_.read_cpu_times) return 0;
  const double added_demand =
      incarnation
          ? estimate_viewer_cost(measure_rate(*incarnation).value_or(typical_rate), get_max_write_interval())
          : 0;
  return capacity_.predict_load(coalesced_demand_ + added_demand);
}

std::optional<StreamRate> EdgeLoad::measure_rate(ChannelId incarnation) const {
  const Feed* feed = feeds_.find_live_feed(incarnation);
  const BundleCache* cache = feed != nullptr ? feed->get_cache() : nullptr;
  if (cache == nullptr || cache->get_video_end() - cache->get_first_index() < min_measured_bundle_count)
    return std::nullopt;
  return StreamRate{cache->get_byte_rate(0, best_rendition), feed->get_frame_interval()};
}

Duration EdgeLoad::get_max_write_interval() const {
  return std::max(options_.write_interval, options_.max_adaptive_write_interval);
}

// The input that follows a stall precedes the timer that would notice it.
Instant EdgeLoad::predict_catch_up_time() const {
  const Duration stall = runtime_.now() - lag_measurement_time_ - lag_measurement_interval;
  if (stall < min_backlog_time) return catch_up_time_;
  const auto backlog_time = std::chrono::round<Duration>(stall * predict_load());
  if (backlog_time < min_backlog_time) return catch_up_time_;
  // Live output goes on meanwhile.
  return std::max(catch_up_time_, runtime_.now() + std::min(2 * backlog_time, max_catch_up_time));
}

void EdgeLoad::update_rate(Audience& audience) {
  coalesced_demand_ -= estimate_demand(audience, get_max_write_interval());
  audience.rate = measure_rate(audience.incarnation).value_or(audience.rate);
  coalesced_demand_ += estimate_demand(audience, get_max_write_interval());
}

void EdgeLoad::sample_cpu_time() {
  resumed_count_ = 0;
  const Duration write_interval = write_groups_.get_write_interval();
  const double previous_demand = std::exchange(demand_, 0);
  total_mbit_s_ = 0;
  for (auto& [name, audience] : audiences_) {
    update_rate(audience);
    demand_ += estimate_demand(audience, write_interval);
    total_mbit_s_ += static_cast<double>(audience.viewer_count) * audience.rate.bytes_per_second * 8 / 1e6;
  }
  if (!options_.read_cpu_times) return;
  const Duration elapsed = runtime_.now() - std::exchange(sample_time_, runtime_.now());
  const CpuTimes previous = std::exchange(cpu_times_, options_.read_cpu_times());
  const Duration loop_time = cpu_times_.loop - previous.loop;
  // A pause of this process is no spare time.
  if (loop_time <= 0us || elapsed - loop_time > 2 * EdgeCapacity::sampling_interval) return;
  // The write threads run only while the loop does. This bound leaves out most of the handshakes, so that
  // refused clients cannot keep the edge full.
  const double used_time_s = std::min(to_seconds(cpu_times_.process - previous.process),
                                      to_seconds(loop_time) * std::max(options_.core_count, 1.0));
  const double slowdown =
      std::clamp(runtime_.get_utilization() * to_seconds(elapsed) / to_seconds(loop_time), 1.0, max_slowdown);
  capacity_.add_sample({.used_cores = slowdown * used_time_s / to_seconds(elapsed),
                        .demand = (previous_demand + demand_) / 2,
                        .is_saturated = write_interval == get_max_write_interval() &&
                                        compute_load_level(runtime_.get_utilization()) > 0.75F &&
                                        runtime_.get_lag() > saturation_lag});
}

void EdgeLoad::measure_loop_lag() {
  catch_up_time_ = predict_catch_up_time();
  const Duration elapsed = runtime_.now() - std::exchange(lag_measurement_time_, runtime_.now());
  loop_lag_ += (std::min(elapsed - lag_measurement_interval, max_lag_sample) - loop_lag_) / 8;
}

}  // namespace tracksplit
